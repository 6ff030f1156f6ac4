---
summary: A state in memory is one band
status: stands
release: 0.2.0
---

# A state in memory is one band

## The problem

The new iteration passed over each node's rows in four bands and two boundary rows. It sent each band's misses as TV
left it, so that links and cores would work together. We tuned that on 16 machines, where a node has 128 rows, and never
tried it without. On 64 machines, with 32 rows each, the slab's iteration took 0.61 to 0.64 s, against a86eac3's 0.79.
A quarter of the rows should have taken 0.1 s of the median node's step, and they took 0.2.

## Options

Ways to cut the rows took turns within one job, three iterations at a time (`experiments/iteration_trace`, with `BANDS`).
Mean seconds of an iteration, on machines of 4 cores. The standard errors are 0.01 to 0.04.

| Bands between the boundary rows | Slab on 64 | Cube on 64 | Slab on 16 |
|---|---|---|---|
| Four | 0.547 | 1.190 | 1.053 |
| Two | 0.497 | 0.956 | 1.029 |
| One | 0.452 | 0.916 | |
| **All rows as one band** | **0.403** | **0.881** | **0.890** |

The first two columns had each thread bound to a core by the experiment. Unbound, as in the product, the last way took 0.378 on
the slab. A whole job with one band had a median of 0.408 s, minutes after those of 0.61 and 0.64.

Keeping the bands and sending them in one message gained only 1 to 4%, so messages were not the cost.

## Why

- Each band needs float32 fronts on both sides, and each ends in four waits for all threads. On virtual machines, one of
  four cores is often taken away for milliseconds, and each such wait pays for that.
- The overlap had little to give. The slowest node sets the pace, and it is short of cores. Here the network itself runs
  on those cores, at about 11 ns a byte, so sending beside the pass only slows the pass.

## What was chosen

In memory there is one band. Its two boundary rows still take their gradient step first, and are swapped while the others take
theirs: the trace of the cube showed 0.1 s of 0.88 spent waiting for them. We didn't time that change by itself.
An offloaded state keeps its bands, since they are how it passes through memory.

Two things followed.

- The exact solve's planes are no longer streamed. With one band they took 5 s an iteration either way, and streaming
  took fresh memory in every iteration, 15% of all core time.
- A stack of planes that is too large for memory can't be cut small any more. So the plan counts codes as wide as the entries, and none
  are sent wider. The cube's memory for full speed went from 3.8 to 3.9 GiB, and is 4.0 with the plan's slack.

## Wrong guesses

- We took the prototype's design, "send from within the TV pass, band by band", as settled, and compared only streaming with
  stacking. Both had the bands, so that comparison could not show their cost.
- We believed that 16 machines with the cube's load stand in for 64. They have its voxels for each node, but four times its rows.
