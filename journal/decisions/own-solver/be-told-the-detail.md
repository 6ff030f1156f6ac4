---
summary: Near hits need `detail=`, which caps the norm of each error; the search for an input's faintest part is gone
status: stands
release: 0.6.0
---

# Be told the detail

## The problem

The cap on a hit's error followed the input's faintest part, which four surveys looked for: runs, squares, slabs and singular values.
[No survey can work](../../bugs/own-solver/planes-hid-a-light-slice.md) where a client sees only some planes of a transform, and a light slice then ended 40% off.
A model's study also timed the surveys at 53 to 59% of a miss's cost.

## The choice

The user gives the faintest contrast that matters. Without it, only identical inputs hit. The two caps stay as they were, but their level is now
`detail × √min(values, 64)`, and at most a tenth of the input's norm, which keeps the drift under any detail.

The caps have since become [one gate](one-gate.md), and [planned lives](planned-lives.md) have their own.

## What it gains

All on fresh seeds, without stepping aside. *Contrast* is the largest change at any square of two by two values, as a share of the detail. Its limit is 10%.
The first table has 27 FISTAs to a row, with one light slice among 12, whose planes are a flat vector or are shared by two clients or split operators. The detail is 0.3 of that slice's density.

| Times lighter | 0.5.0: hits | Worst contrast | Now: hits | Worst contrast |
|---|---|---|---|---|
| 10 | 11% | 0.2% | 14% | 0.2% |
| 100 | 12% | 2.7% | 10% | 0.7% |
| 1,000 | 12% | **25%** | 1% | 2.9% |
| 10,000 | 11% | **260%** | 0 | 0 |

| Sweep | 0.5.0 | Now |
|---|---|---|
| `details`, 600 solves: hits of FISTA, ISTA, ADMM, primal-dual | 2.5%, 9%, 7%, 3% | 3%, 16%, 13%, 6% |
| Its worst contrast: FISTA, others | 7.4%, 3.0% | 6.1%, 1.1% |
| `light_parts`, 1,000 solves: worst drift over the light part | 1.74%, on other seeds | 0.23% |
| `families`, 520 solves: hits of FISTA, ISTA, primal-dual | 6%, 18%, 9% | 8%, 18%, 14% |

The drawn volumes seldom hold the case that 0.5.0 got wrong, so neither release left the limits in those sweeps. The first two were run before the rule on the largest input, below.

| A miss through `wrap` beyond its function, in ms of CPU | 64 KB | 512 KB | 4 MB |
|---|---|---|---|
| `"fixed-step"`: 0.5.0, now | 0.8–1.4, 0.4–0.6 | 5.5–8.6, 1.0–1.3 | 18–23, 5.5–6.3 |
| `"plain-fista"`: 0.5.0, now | 0.9–1.7, 0.7–0.8 | 6.0–7.8, 1.5–1.7 | 21–27, 7.9–9.0 |

Those are three runs in turn on a busy machine, over eight locations of 128 columns.

## Why the cap doesn't grow with the input

The first guess was a cap on the root mean square, `detail × √values`. But errors gather where the dense parts are, and air or plain matrix dilutes their mean.
These are the seeds of `benchmarks.reuse.details` that chose the constants:

| Values counted | 173 FISTAs: hits | Worst contrast | 127 others: hits | Worst contrast |
|---|---|---|---|---|
| All | 6.8% | **21.9%**, a grain in air | 17.1% | 3.0% |
| 4,096 | 6.3% | 6.9% | 16.6% | 1.9% |
| 256 | 4.5% | 2.9% | 15.0% | 1.1% |

So 4,096 seemed enough, which was the second wrong guess. Each plane along z holds a little of a bead, and their errors meet there again.
These are beads in 48² pixels, under details of 1e-5 to 1e-2 of their density:

| Planes | Worst contrast: 4,096 values | 64 values, and 3% in place of 5% without momentum |
|---|---|---|
| 2 | 4% | |
| 32 | **14%** | |
| 256 | **20%** in FISTA, **37%** in ISTA | 4% |

| Not built | Why |
|---|---|
| Measuring how concentrated the input or its step is | A spectrum hides that, so it is another guess, and another pass at each miss |
| Sharing one cap among an operator's locations | A client doesn't know the other clients' planes. It would allow more only under 64 locations |

The price is that large inputs get few hits. A FISTA whose input has a norm of thousands of details gets next to none.

## Single pixels

3% without momentum was the third wrong guess. Every sweep above judged squares of two by two values, but all of an error may land on one, and 3% of 64 details' norm is 24% of a detail.
An independent test, which a model ran, found that in ISTA on a blurred and half-hidden image, with a step that differs by pixel: a feature of one pixel changed by 11.9%.
These are 107 such solves in double precision. For the *aimed* figure, a feature was put on each of the two light pixels that had moved most, and the solve was run again.

| Cap | Hits | Worst pixel, as a share of the detail | Solves with one over 10% | Worst aimed feature | The feature that was found |
|---|---|---|---|---|---|
| 3% | 8.0% | **31%** | 8 | **12.3%** | **11.9%** |
| **1%** | 5.4% | 7.2% | 0 | 4.1% | 0.5% |
| 0.5% | 3.9% | 4.5% | 0 | 1.9% | 1.9% |

The cap is now 1%, so that one residual is at most 8% of a detail. On 118 fresh seeds the worst pixel moved by 9.1%, and the worst aimed feature by 6.4%.
That margin is thin, and no proof: errors of several hits can add up. If a feature is found that leaves the limit, 0.5% is the next step.

| Hits, on the same seeds | 3% | 1% |
|---|---|---|
| `details`, 10 to 100 times lighter: ISTA, ADMM, primal-dual | 20%, 16%, 7% | 18%, 13%, 6% |
| 100 to 1,000 times | 12%, 9%, 5% | 9%, 8%, 3% |
| `families`: ISTA, SIRT, primal-dual | 18%, 23%, 14% | 17%, 23%, 14% |

The other tables of this entry are from before that change. Two tests of `test_detail.py` lost all their hits, and now ask for them under three times the detail, with the same limit on the error's size.
`test_uneven_steps.py` has five solves in which a pixel moved by 9 to 11% of the detail, and now moves by under 5%.

## A detail under the solver's own rounding

Slices that are alike put nearly all of their norm into one plane. That plane was shut for its rounding, but the small ones hit, and any hit changes the rounding of the whole solve.
With details of 1e-5 to 1e-4 of the density, 10 of 150 solves in single precision changed the contrast by 12 to 140%. Now an operator's largest input shuts all of its locations.

**Still open:** 6 of them remain, in which another client or split operator has the large plane. In five, the uncached solve is itself 2 to 7 details from that in double precision, and the cached one is nearer.
A cap on the residual without its gain might see that noise, but would end most hits in small inputs. It was not tried.

## What the detail does not replace

| Guard | Without it |
|---|---|
| The weakest runs of a result (`policy/weakness.py`) | Where the step makes up for weights of 1e-6 or 1e-7, near misses changed values by 12 to 44% of the detail, and drifted by 1.5%. It was deleted, and put back. It also shuts a FISTA whose results are a steep spectrum |
| The watch for false declarations | Not tried: an error of any size can flip a line search or a restart. So the detail doesn't end that known issue, although none of 520 falsely declared solves went off course in silence |
| The last 50 iterations of a FISTA | See below |

A FISTA that announces a first leg of 50 iterations and runs 250 more on another client still ends 5 to 11% off in a faint half, under that half's true detail of 0.01.
Changing the last bits of its data, with no cache, moves it by the same 5 to 11%. So no cap that allows a hit can mend that. Under a detail of 0.003 it has none.

`connect` lost `gates=` and `key_folds=`, and the gates lost the ceiling and the second stride, which only those could reach.
`cost_rule=False` stays, since a small trial needs it to show any hits. `cache/entering.py` stays, since without it a hit beside a busy thread [breaks the deadline](../../bugs/own-solver/hits-were-late-again-beside-a-thread.md).
