---
summary: Plan misses an iteration early, and let a tenth be late
status: stands
release: 0.2.0
replaced: Its bands, by [bands](bands.md)
---

# Deciding an iteration early, and not waiting for the last answers

This replaces the verdict of `between-two-steps.md`, whose pipeline tied on two imitation machines.

## The problem

On 64 machines half of all core time was idle, while the links ran at a seventh of their rate. An iteration was a chain:
step, sum, vote, transform, send, convolve, return, sum. Each link of it waited for the slowest of 64, and cores and links
took turns.

## How we measured

Real machines that share hosts change speed by up to twofold within minutes, so two whole runs can't show a gain of a
tenth. Instead, one job undoes one change in every other run of a few iterations, and we compare the medians of the
two sets (`experiments/iteration_trace`, with `WITHOUT`). The machines have 4 cores.

| Change | An iteration with it, s | Without | Gain by itself | Kept |
|---|---|---|---|---|
| Early plans and streaming, in four bands; 1280³ on 16 | 0.818 | 0.948 | 1.16 | |
| Early plans, streaming and late answers, in one band; the slab on 16 | 0.776 | 0.828 | 1.07 | yes |
| Up to a tenth of the answers late; the slab on 64 | 0.376 | 0.402 | 1.07 | yes |
| The gradient step a band ahead, on its own thread; 1280³ on 16 | 0.920 | 0.971 | 1.06 | when offloaded |
| Owners' misses dealt by their measured speed; the slab on 16 | 0.809 | 0.838 | 1.04 | no: one run, within its noise |
| Solver threads at a lower priority than the links' | | | none | no |

The means gain less than the medians: 1.05 for the second row. With one band, then, streaming earns little more than late answers do by themselves,
and it stays only because they need it.

Runs of three iterations twice showed streaming to *lose*, by 4 and 13%. The second iteration of a streamed run exchanges its own misses and
makes the next ones too, and that was half of the samples. The second row has runs of six, less their first two. The first row has that bias.

## The design

Keys are linear, so after a step one small sum gives every plane's distance from its entry, its last step, and their
product. From those three the distance after one more such step follows without another pass. The plan for the next
iteration is made from that, with 0.9 of the tolerance. Every node computes it from the same bits, so there is no vote; a
digest of the plan rides on the next sum to prove it.

With the plan known, the misses are transformed, rounded and sent by the step itself, before its sum. At first that was done
band by band, which turned out to cost more than it gained (`bands.md`). The next sum brings the
true keys before any result is used. A hit that they put outside the tolerance is computed after all, on the stacked
route. They also say which misses' old results are still good enough, and only those may be late.

## Options for late answers

| At most this share late | Drift at 128 pixels, with as many late as allowed, on the hardest scan |
|---|---|
| None | 1 of 36 seeds over the contrast limit, at 10.8% |
| **A tenth** | none of 36 |
| A quarter | 3 of 36, up to 13.4% |

We first chose a quarter, on the prototype's word, and it gained only 2 to 7% in time.

## What failed, and wrong guesses

- **Early plans cost hits on small scans**: 4 to 5 points at 128 pixels, and 1 point on the slab. So nodes that share
  memory, and have no link to keep busy, don't plan early.
- **With `--weighting 0` early plans made the steps oscillate.** A short step was then taken for a restart, which shut
  the gates for good: 29% hits in place of 47%. `recon` knows its solver, so it no longer looks for restarts.
- **Late answers gain less than we expected.** We thought the slowest owner set the pace. The trace shows that the slowest
  *rows* do: every plane needs a part from every node, so one slow node delays all answers alike, and none of them can be
  left out. Applying all answers late fails the drift limits in every form.
- **Bands** (2×2 means for most misses) were not built. By count they would save 12 to 18% of the cores' work, but the cores
  are not the limit, and the prototype broke the contrast limit at 45° and with few views.

## Where the time goes now

One node of the cube on 64 machines, as shares of its four cores, while it still had four bands:

| Idle | Transforms and TV | Codes, checksums, keys | Python and copies | The worker's kernel time | Tunnel |
|---|---|---|---|---|---|
| 42% | 26% | 9% | 7% | 6% | 8% |

With one band, `RUN.json` gives 47% idle for the cube on 64, 54% for the slab on 64, and 31% for the slab on 16. The aim was 20%.
The cause is the machines' unequal speed. In the slab's trace on 64, the median node's step took 0.115 s and each
iteration's slowest 0.25 s, and all wait for that one. Replaying three such traces with rows shared out by speed:

| Speed is taken from | The slowest node's step, s |
|---|---|
| Nothing: equal rows | 0.47, 0.47, 0.25 |
| Iterations 4 to 8 | 0.41, 0.31, 0.23 |
| The whole run, with hindsight | 0.31, 0.29, 0.19 |

The last figure in each row is with one band. There, moving rows would save 2 s of the slab's 68, and even hindsight only 5,
before the price of moving them. The slow machines change within a job.

The cube's 142 s were 9 s before any node worked, 29 s of examining, making frames and backprojecting, and 3 s for the misfit.
Its 80 iterations would take 70 s at their median. Iterations 2 to 5, in which everything misses and the data term is
saved, took 18 s more, and the three saves of the state 9 s.
