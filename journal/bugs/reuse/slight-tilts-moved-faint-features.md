---
summary: At tilts of 5 to 9°, or without TV, hits changed features of 300 millionths by up to 29%
status: fixed
release: 0.5.0
---

# Slight tilts and weak TV moved faint features

- **Found by:** a model, in 218 scans with varied options, after it had mended [strong TV](strong-tv-moves-faint-features.md).
- **How it showed:** Three plates with beads had a feature that changed by 10 to 28%. All had a tilt of 5 to 8°, and two had no TV.
- **Cause:** The limit had been measured at 15 to 40° and weights from 1. Errors fade more slowly below those, but it was lowered only under 5°.
- **Fix:** That lower limit now holds under 10°, and under a weight of 0.3. On 108 other such plates at 5 to 9°, the worst change fell from 29% to 8%, and with TV from 9.7% to 4.4%.
- **Cost:** Their hits fell from 21% to 10%, and without TV from 15% to 3%. On one machine, such jobs are solved exactly. One test's floor on hits at 8° fell from 14% to 9%.
- **Test:** `test_they_keep_it_under_a_slight_tilt_or_without_tv`.

**What was left.** Of 150 such plates at 20°, each with 132 features, two with the default weight changed by 17 and 33%, where the usual worst is 1%. Their errors were no larger than the others'.
For the second, 0.3 of the limit left 25%, no hits in the last 10 iterations 25%, and hits in only the top 30% of planes 17%. None in the last 20 left 7%, for 14% of hits in place of 19%,
but lowered the usual error by only a third, so it would just move the exception to another scan.
A tenth of the limit leaves that scan 0.4% off, but no hits, and takes an ordinary scan of 192 pixels from 20% of hits to none. So it was not kept.

**No limit between those serves both.** We lowered the limit on hits for every scan, with 400 fresh plates of 128 pixels at 20°, and one scan of each of ten ordinary families at 256:

| Share of the limit | Fresh plates over 10% | The worst | The scan above | Ordinary hits: median (range) | A textured scan's at 512 |
|---|---|---|---|---|---|
| **1** | 6 | 29% | 33% | 22% (14–26) | 26% |
| 0.5 | 2 | 12% | 28% | | |
| 0.3 | 0 | 8.7% | 25% | 7% (0–20) | 15% |
| 0.2 | 0 | 5.5% | 2.4% | 3% (0–12) | 9% |
| 0.1 | 0 | 3.3% | 0.4% | 0% (0–2) | 0% |

For the plates the rounding's limit fell too. It plays no part: a tenth of it alone left the same six.
The loosest share that holds every plate, 0.2, leaves four of the ten families no hits and none over 12%. A plain plate's short steps earn it more hits than an ordinary scan under any low limit.
So the default stays. These features have 300 millionths of the plate's density, beside beads of 5 to 30 times it.

**Stronger features are not safe either**, though the manual had put the bound at 300 millionths. With 600 and 1,000, two of the same 400 plates were over 10%, at 11 and 12%. With 3,000 the worst was 3.2%.
Grids of 128 pixels are solved exactly by default. Of 100 plates at 256, which use the cache between machines, one changed by 13%.

**The cure.** The cause was not the limit, but that a hit's error was never repaid. With [turns](../../decisions/reuse/turns.md), none of 562 fresh plates and cubes is over 10%, the worst is 6.3%, and they get 30% of hits.
Slight tilts and weak TV now get no hits. `test_they_keep_it_among_the_streaks_of_beads` passes.

**Features that are placed to fail.** An independent tester, a model, solved each scan once, and put features of 300 millionths at the plain spots where the cache had changed most and the exact solve all but cancels them.
Six scans at the default weight then had changes of 10 to 25%, the worst 19 millionths, judged against a quarter of the true contrast. Its randomly placed features stayed under 3%, and its median local change was 3.9 against 0.5.0's 9.9.
To rule that out, the local change would have to stay under 7.5 millionths everywhere. With only 6% of hits a cube's was 22, and its last bit gives 3 to 10.
One scan with a weighting of 1, no floor and a tilt of 45° had a local change of 110, against 4 in 0.5.0.
Two of its features that the exact solve does show, at 118 and 130 millionths, also changed by 12 and 11%.

[Keeping hits to the middle of a solve](../../decisions/reuse/turns.md#hits-only-in-the-middle-of-a-solve) brought all of its scans under 8%, and that local change to 6, for half of the hits.
One deep pocket that we then tried still reached 14%. The turns were unstable there, and [a budget](../../decisions/reuse/a-budget-for-hits.md) now holds them. `test_nor_does_any_in_a_deep_plate` passes.
