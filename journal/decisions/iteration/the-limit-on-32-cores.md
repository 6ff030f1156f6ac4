---
summary: Idle threads share the last planes and verify the total; fusing the gradient step with TV gained nothing
status: stands
release: 0.4.0
---

# What limits an iteration on 32 cores

## The problem

A cached iteration was to be 1.5 times as fast as 3bf9bc0's. The 80 iterations of `simulate --size 1024` on 8 nodes took 17.7 to 18.4 s against 21.0 to 22.4,
which is 1.18 times. [The last attempt](fewer-instructions.md) had blamed memory. That is true only of TV.

## The machine

A virtual machine with 32 cores of an AMD EPYC (Zen 3, AVX2). Small loops, in three runs:

| | One core | All 32 |
|---|---|---|
| Fused multiply-adds of 8 floats, 10⁹ a second | 6.2 to 6.4 | 147 to 154 |
| Adding 1 to 2 MiB a core, GB/s read and written | 110 to 125 | 2,200 to 2,300 |
| The same to 128 MiB a core | 36 to 40 | 127 to 134 |
| The same in scattered runs of 128 bytes | 20 to 22 | 125 to 131 |

So 32 cores do the arithmetic of 24. With all busy, equal work took some of them twice as long as others.

## The roofline

Milliseconds of one iteration at 1024²×256, with 37% of the planes missed at 8 bits. Instructions are callgrind's count, and bytes are counted from the code.
"Alone" is one core's time over 24. "Copies" is the mean of 32 processes that run only that step and never wait, over 32. In "no memory" their arrays overlap, so that all stays in the cache.

| Step | 10⁹ instructions | B a voxel | At 130 GB/s | Alone | Copies, no memory | Copies | In the job | In 3bf9bc0's |
|---|---|---|---|---|---|---|---|---|
| Making misses | 4.1 | 7.3 | 15 | 20 | 20 | 25 | 28 | 43 |
| Planes | 14.6 | 18 | 37 | 62 | 72 | 74 | 88 | 101 |
| Verifying the total, and keys | | 2 | 4 | | | | 9 | 10 |
| Adding answers | 4.1 | 4.8 | 10 | 18 | 20 | 23 | 26 | 36 |
| TV | 6.2 | 20.5 | 42 | 29 | 31 | 52 | 55 | 54 |
| Waiting for the slowest node | | | | | | | 10 | 11 |

The larger of each step's two limits adds up to 146 ms, and the copies to 174. The aim needs 168, since the kernels are made in the first iteration.
So these loops would miss it even if no thread ever waited. Each runs about three instructions a cycle on a core by itself.
3bf9bc0 also hits more on this scan, 67% against 63, which is worth about 10 ms.

## What we kept

The host's speed drifts by a tenth within minutes, more than any of these gains. Whole jobs in turn misled us, so the first two changes took turns within one job,
an iteration at a time.

| Change | By itself |
|---|---|
| A convolution is three rounds of tasks, which idle threads of its node join, with the same bits | 4.7 ms an iteration. It should give more where a node has fewer planes than cores; we did not time that |
| The total is verified by the threads that run out of planes first | 3.7 ms |
| With AVX2, passes of 4 and 6 in place of 8 and 9 | One run: planes 5 to 6%, z transforms 8 to 13%. On a Xeon 0 to 6% with AVX2, and a loss of up to 5% with AVX-512, which keeps its plans |
| TV's rims are copied within its pass, and a narrow state's take half the memory | Not timed by itself |
| The first pass along x reads the tiles directly; requests for memory are spread evenly | Within the noise of 3% |
| Ports give spans; codes are unpacked in registers; fewer spills in the innermost pass; keys skip their squares | 5% fewer instructions, and no gain that we could measure |

## What failed

**The gradient step within TV's pass** (commit 0a84b269). One waits for arithmetic and the other for memory, so we counted on 15 to 20 ms. Each thread took its tiles
through a few rows in a turn, and whichever came to a row first took that row's gradient step. The slowest node's step, as the median of 14 iterations each:

| Two passes | Turns of 4 rows | Of 16 | Of 32 | Of 16, tiles 64 deep | Of 16, tiles 16 deep |
|---|---|---|---|---|---|
| **84** | 96 | 85 | 86 | 91 | 91 |

Three whole jobs each had shown a gain of 14 ms for turns of 16, and we believed that for a while. Our guess is that fetching each turn's wavefront again costs what the overlap gains.

| Other idea | Result |
|---|---|
| Ordinary stores to the planes' work array | 1 to 8% slower |
| Non-temporal prefetches; building with clang | Within the noise |
| 4 nodes of 8 threads | One run: later iterations 4 to 7% faster, but the first two took 2 s longer |
| Fewer bits in the work array | Not built. Without any traffic planes gain only 3% |

## All together

In turn on one host, with the fused step and without the smaller passes:

| | Command, s | Iterations, s | Median, ms | Hits |
|---|---|---|---|---|
| 3bf9bc0 | 33.1 | 22.3 | 255 | 67% |
| Now | 23.4, 22.7 | 18.4, 17.9 | 214, 210 | 63% |
| `--no-cache` | 45.5 | 39.6 | 487 | |

**The aim is missed:** iterations are 1.23 times as fast, and the job is 2.0 times `--no-cache`, not 2.5. What remains is fewer misses, or a smaller state.

Twelve iterations at 2048²×192 took 19.2 s against 31.3, in one run each. But 3bf9bc0 got no hits in them, so that is not the comparison asked for.
A full comparison at 2048 pixels on one machine was left out for lack of time.
