---
summary: Reuse changed faint features in plain and light parts by 20 to 90%, and a plain region by 2.7%, so the limit is now low for every scan
status: open
release: 0.5.0
---
# Faint features that no detector finds

**Found by** independent tests, run by models. Where 10% is promised, the cache changed faint contrast by 19% in a pocket of a dense frame, by 22 to 50% in a wide plate's light half,
and by 12 to 23% [beside beads, wires or a textured layer](../../decisions/reuse/errors-in-plain-parts.md). A plain `--region` under TV weight 3 was 2.7% off over the sample, where 2% is promised.

**Cause.** Hits, rounding and the narrow state each left errors of tens to hundreds of millionths of the dense parts' density, everywhere. The limits were lowered only where 16 views showed a reason, and these samples show none.
The region's error was mostly the narrow state's, whose guard judged by the whole sample.

**Fix.** [One low limit](../../decisions/reuse/one-low-limit.md) for every scan. That entry has the measurements, the failed attempts and the cost. The region is now 0.06% off.

**What is left.** Features of under about 50 millionths of the dense parts' density [can still change by over 10%](../../../docs/tolerance.md#what-reuse-can-still-change).
`test_a_light_part_that_is_not_found_keeps_them_too` expects that: its features are 1.5 millionths, and change by 35%. A last bit of the data term moves its exact solve by 16%.

No reuse can mend that scan:

| Attempt | Hits | Change of contrast |
|---|---|---|
| The usual limit | 17% | 35% |
| 0.3 of it | 3% | 7% |
| A tenth | 0 | 18% |
| The finest rounding | 0 | 18% |

The 7% is chance. TV's 16-bit dual turns any changed bit into that much noise, so only a result with the exact solve's bits is safe, and a hit never has them.
In a NumPy copy of the solver, a dual of floats took a last bit's effect from 12% to 0.1%. But there, holding just one frequency along z for one iteration changed the features by up to 5%,
and a solve with 17% of hits holds hundreds of planes. Nor can such a scan be singled out, since its light part is far under the noise of any view.

**Tests:** `tests/engine/test_faint_features.py`, and `test_the_faintest_features_keep_their_contrast`, of which three cases were expected to fail.

## With turns, and a finer dual

[Turns](../../decisions/reuse/turns.md) repay the errors of hits, so we tried the finer dual again: in a NumPy solver under the product's own planner, with 24% of hits.
Cells are the worst change of contrast from the data term's last bit, and from the cache.

| TV's dual | The scan above | Another seed | A bead cube of 128³ |
|---|---|---|---|
| 16 bits | 13.0%, 0.8% | 1.0%, 2.4% | 1.1%, 2.4% |
| 20 bits | 0.4%, 24.7% | 0.1%, 2.8% | 0.8%, 4.1% |
| Floats | 1.7%, 17.9% | 0.1%, 2.9% | 0.7%, 3.2% |

The 0.8% is chance again. Twenty bits would mend the reference, but the cache's local change is the same for every width: 4.3 millionths in the first scan, whose features have 1.5, and 38 in the cube.
The last bit's is also the same, at 1.4 and about 10. So the dual's rounding is not what amplifies errors. A float dual would add 6 bytes to the state's 14 and change the exact solve's bits, and was not built.
