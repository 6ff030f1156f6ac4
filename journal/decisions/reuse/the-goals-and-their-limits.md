---
summary: Faint features are kept on fresh seeds, at a tenth of 0.5.0's local change. 35% of hits and 6% of the bytes are missed, since either would spend that accuracy
status: stands
release: 0.6.0
---

# Reuse's goals, and the limits that stop them

## Faint features: met

The same 560 fresh bead plates, between machines. Version 0.6.0 also resumed twice in each.

| Plates | Scans | Over 10% off: 0.5.0, 0.6.0 | Worst | Median local change, millionths | Median hits |
|---|---|---|---|---|---|
| 128²×24 | 400 | 8, 0 | 22%, 1.6% | 39, 3 | 17%, 0% |
| 192²×64 | 120 | 7, 0 | 13%, 1.5% | 59, 5 | 24%, 0% |
| 128³ | 40 | 11, 0 | 32%, 2.1% | 68, 7 | 26%, 0% |

[The manual](../../../docs/performance/reuse.md#faint-features) has the other samples. These plates could not have found the last faults, which needed thin pins, steep tilts, fast links or the real command:
[overflowing codes](../../bugs/reuse/dense-parts-overflowed-their-codes.md), [steep tilts](../../bugs/reuse/steep-tilts-moved-faint-features.md), [half floats](../../bugs/reuse/half-floats-beside-dense-beads.md) and [the set-up's rounding](../job/rounding-the-set-up.md).

## 35% of hits: missed, at 0 to 19%

- A plane can rest only in every other iteration, since neighbours that rest together diverge. So 35% needs turns in 56 of 80 iterations, on every plane.
- The stiff planes can't take turns, and hits before iteration 40 leave errors that TV and the floor make lasting. That leaves 19% at most.
- [Turns from iteration 20](a-budget-for-hits.md#the-limit-on-hits) gave 30% of hits, and moved features at the worst spots by up to 40%. No linear repayment undid that.

## 6% of the bytes: missed, at about 10% on large chips and 13% at 256 pixels

- 6% is 1.9 bits a value. The planes of a chip of 512 take 3.1, and Rice's code is within a quarter of a bit of their entropy.
- [Every predictor tried](../iteration/a-cheaper-codec.md#the-goals-and-what-stops-them), with a perfect coder, would reach 1.9 bits only in the last iterations, and need 6 in the first ten.
- What is left is coarser rounding, at one bit for each doubling of the error. There is no such room: beside dense pins today's steps move features by up to 6%.
