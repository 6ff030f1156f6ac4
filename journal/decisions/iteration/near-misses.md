---
summary: A miss travels as a few bits of difference
status: stands
release: 0.1.0
replaced: Its routes, by [one-path](one-path.md)
---

# Near misses

## The problem

Between machines the job waited for the plane exchange: 100 s of a cached 213 s at 1024³ on 8, with another
28 s in the cache's blending. Hits stop near two thirds ([why](../reuse/why-hits-stop-near-two-thirds.md)), so the
misses had to become small.

## Options

The exchange's bytes as a share of the exact solve's, then drift, at 256 pixels
(`python -m experiments.iteration.near_or_blended`):

| Scan | Hits in place | Two results blended | **Hits in place, and 4-bit differences** |
|---|---|---|---|
| Chip | 38.6%, 0.14% | 41.6%, 0.07% | 5.3%, 0.14% |
| Chip, plain least squares | 40.5%, 0.25% | 42.5%, 0.11% | 5.7%, 0.28% |
| Tissue | 36.9%, 0.10% | 34.1%, 0.08% | 5.0%, 0.11% |
| Wide | 38.3%, 0.11% | 40.2%, 0.08% | 5.4%, 0.12% |
| Untilted | 64.5%, 0.03% | 62.7%, 0.02% | 9.1%, 0.03% |

Blending halves the drift and saves nothing, for as much memory as differences take. `recon` no longer
blends. The split operator still does for undeclared solvers, which can't bear a result that lags.

## How it is cut

- **The cache rounds, and the caller carries.** Rounded planes are just smaller planes, so they go through
  the exchange that already existed. The cache needs three hooks (`Stages`), and no transport of its own.
- **New inputs are rounded as they are made.** The planes hold results, so a whole new input would need a
  third copy. Instead the z transform writes half a megabyte at a time, which is rounded while in the cache.
- **A checksum for each row.** A row is verified just before it is built on and sealed just after, in the
  same native call. That lets threads work on different rows of a plane. Damage therefore shows only during
  the exchange, so there is a second vote after it, and those planes are done again whole.
- **One width for each iteration**, the fewest bits whose error fits the policy's allowance. Faint plates
  that get no hits at all still send only 17 to 27% of the bytes, and stay within 0.01% over the sample.

## What went wrong

**Four bits are not safe without TV.** Every scan of the drift benchmark passed, but the one with no TV went
from 0.35% to 0.75%, so we looked further. A rounded answer has noise in every direction, including the
missing cone, where the operator is zero. Carrying the error forward mends the result, but not what
momentum has already taken from it. Only TV and non-negativity remove that. At 128 pixels, with negative
values allowed:

| Scan | Hits alone | 4 bits | A tenth of the allowance, mostly 8 bits |
|---|---|---|---|
| No TV, tissue at 30° | 0.25% | **1.38%** | 0.28% |
| No TV, chip, 250 iterations | 0.19% | **3.75%** | 0.31% |
| TV weight 0.3, chip at 30°, high dose | 0.34% | 0.43% | 0.34% |
| TV weight 0.3, particles, 6 angles | 0.43% | 0.60% | 0.45% |

So the finer rounding is the default, and a caller has to say that its solver is damped. `recon` does from a
TV weight of 0.3.

**Nor are eight bits, in a long solve.** We took the last column for the end of it. At 64 pixels and with no TV,
a chip drifted 5.2% in 3,000 iterations, and a faint plate 5.4% over the sample in 600; hits alone gave 0.13%
and 0.26%. A sum of differences keeps single precision's errors, and momentum amplifies an error that lasts.
Users' operators now resend each location whole now and then. `recon` sends every miss whole under a TV weight
of 0.3; at that weight, 3,000 iterations drifted under 0.01%.

**The cost rule would have switched it off.** It weighs hits against the cache's time, and a faint plate has
no hits. While differences pay, the operator now never steps aside.

**Rounding was slow.** Written one block at a time, the four passes took 3.9 ns for each missed value.
Explicit vectors alone made it slower still, because the chain from a block's largest value through a
division to its integers set the pace. Doing each link for 16 blocks at once gave 2.4 ns (one core of a busy
machine, best of five).

**Small planes did not overlap.** A node's rounded planes all fitted into the two groups that are under way at
a time, so it received, convolved and sent in turn. Groups are now as small as gives each thread a plane and
each message 256 KB, with four under way. On 8 real machines the plane stage took 28.0 s against 31.4 s, but
other phases of those two runs differed by more, so the gain is not established.

## On 64 machines

A 2048³ job took 194 s against 418 s before, at 0.26% drift. We had hoped for a third of the time. Bytes fell
fourfold and the plane stage threefold, but the leader spends only 33 s in the z transforms and TV, and waits
in every collective step for whichever link or processor is slowest just then.

The first groups of an exchange are now sent unasked, which saves a barrier and a round trip. It made no
difference that we could measure: the 512²×128 job on imitation links took 10.4 to 11.1 s before, and 10.8 to
11.8 s with it and other changes.

Our first runs were spoilt by our own script. Only one machine had the scan's recipe, so the command made every
frame for all 64, and held 10 GB doing so. Its reads for nodes are now bounded.

## Fewer bits

The first rule had only 4, 8 and 16 bits to choose from, and mostly left its allowance unused. With every width
from 2 to 6 as well, we multiplied the allowance by a factor for inputs and one for answers. 39 scans with TV at
128 pixels; bytes are the chip's, as a share of the exact exchange:

| Factors | Bytes | Mean hits | Worst drift | Worst contrast change |
|---|---|---|---|---|
| Hits alone | | 45.8% | 0.20% | 4.9% |
| **1 and 1, answers at least 3 bits** | 4.5% | 45.0% | 0.44% | 3.7% |
| 2 and 1 | 4.1% | 44.1% | 0.48% | 6.8% |
| 4 and 2 | 4.1% | 44.1% | 0.49% | 8.4% |
| 8 and 4 | 4.1% | 43.9% | 0.50% | 17% |
| 8 and 4, answers from 2 bits | 3.5% | 42.7% | 1.01% | 13% |

We had expected inputs to bear much more error than answers. They do as far as drift goes, but their noise
costs hits, so the allowance stayed. On eight other seeds, 3-bit answers took an untilted chip without weighting
from 0.20% to 0.38%, and one with a TV weight of 0.3 from 0.24% to 0.36%. Solves with a lower cap therefore keep
4, 8 and 16. So do faint samples: at 256 pixels, one's features changed by 8.6%, against 6.3% with hits
alone and a limit of 10%. A 3-bit pass takes about 15% longer than a 4-bit one.

[The rest of the path between two steps](between-two-steps.md) has its own entry.

## On 64 machines again

Before shortening anything, we traced every node and timed the bare network with the job's own messages. All-to-all
of 25 MB a node took 0.10 s, and the same in two hops over an 8 × 8 grid 0.27 s. A 16 MB halo took 0.44 s, and a 4 MB
one 0.11 s. So the halo was the dearest message, and cores were idle 55% of the time. We guessed that BBR's pacing
caused the slow iterations. With Cubic they stayed, and iterations took about 1.25 s instead of 1.1.

Those machines ran the job in 114 and 117 s. The next set, with rounded halos and fewer bits, took 199 and 181 s, but
needed 1.8 times the processor time for the same gradient step. We lost the direct comparison by not keeping the
machines, and can't rule out that part of that is ours. Waits for halos fell from up to 16 s to 0.3 s, and bytes from
0.57 to 0.35 TB. Against `--no-cache` the job gained 3.1 and 3.4 times, where we wanted 4, and against
version 0.1.0 2.2 and 2.4 times, where we wanted 3. Set-up took 27 to 31 s against that version's 24. The plane stage is still a
third of the job, and now mostly processor time: 69 s on the median node, and 129 s on the busiest.
