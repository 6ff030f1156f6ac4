---
summary: Solvers that are declared by their kind get one cap on a blend's residual, in place of two sets of gates and the watch for false declarations
status: stands
release: 0.6.0
---

# One gate

## The problem

`wrap`, `lookup` and split operators had about 3,000 lines of gates, watches and near misses, and gave a laminography solver 0 to 1% of hits. [Planned lives](planned-lives.md) now serve those who want speed.
Programs that declare `solver=` must keep near hits, on course.

## The choice

One cap for both kinds of solver, on the norm of a blend's residual: 6% of the detail, and 3e-5 of the input. It counts on no weakening by the operator, so it needs no gain, no norm and no knowledge of the step.
FISTA keeps its last 50 iterations, and never hits twice in a row.

| Mean hits on ten problems of `benchmarks/reuse/families.py` | ISTA | SIRT | FISTA | A line search, declared `"fixed-step"` |
|---|---|---|---|---|
| The gates before, on other seeds | 17% | 23% | 7% | on course |
| The cap alone | 27% | 23% | 7% | **12% off** |
| Also residual × input under the step squared | 1% | 5% | 1% | on course |
| The same, times ten | 5% | 10% | 3% | **12% off** |
| **The cap, and blends scaled to keep `xᵀy`** | 27% | 25% | 8% | on course |

So the correction of `policy/energy.py` was deleted and put back, at half its size. It no longer guesses whether an operator is symmetric: it is applied wherever it is as small as the residual.

## What went

| Part | Why it could |
|---|---|
| The watch for restarts, halved steps and coasting | With the correction, no hit makes an objective seem to grow, and under this cap a restart's time seldom moves. A first rewrite in 15 lines raised false errors in true FISTAs of a few unknowns |
| The watch for momentum | Both kinds have the same cap |
| The weakest runs of a result | A solver that amplifies its rounding shows that in its inputs, whose residuals then exceed 3e-5. At 3e-4, five tests of weak pixels were up to 4% off |
| The rule on an operator's largest input | The case of two clients, which it could not see, now has no hits either |
| Near misses of split operators | Their gain between machines was never measured. Under `step=` over half of the planes don't travel at all |
| Scouts, and notes for `wrap` | No declaration waits to be believed. Chunks that move use `linear` |
| Trust that recovers after a bad audit | A bad audit means that the function is not what it was said to be |

## What it costs

Of 1,040 falsely declared solves, one FISTA with restarts ended 1.7% off without an error. On 100 more such solves, the worst was 0.7% off, under the old gates too. That known issue stays.

A FISTA under a bound gets fewer near hits: 1 to 2.5% in place of over 3% on discs in air, and none with noise or under a step that differs by pixel.
With the cost rule, an operator with one location whose store takes 15% of a call can miss its hits altogether.
