---
summary: A dense part that filled a quarter of the sample passed for its bulk, and spoilt the rest
status: fixed
release: 0.3.0
replaced: In `recon`, by [one-rule](../../decisions/reuse/one-rule.md)
---

# A dense part that filled a quarter of the sample passed for its bulk, and spoilt the rest

**Found by** the independent retest of the fix for dense beads, run by a model. Faint features in a
light layer on a patterned substrate changed by 20% in `recon`, and by up to 89% in a declared FISTA.

**Cause.** The bulk was the 75% quantile, which such a part sets.

**Fix.** `dim_share` also compares the 40% quantile with the root mean square: at least 0.25 in
ordinary scans, and at most 0.11 in those that failed. It multiplies the cap in `recon`, and to the
power of 1.5 for `"plain-fista"`. The substrate's scans now change by 1.6% at most, and the reported
FISTA solves get no hits. `"fixed-step"` does without it, as ISTA changed by 0.4% at most.

**What failed.** Counting only values that agree with their neighbours, to tell matter from haze:
with few views the light part is all streaks. The first power left FISTA's features 8% off at 100 times.

**Cost.** The phantoms of 128 pixels keep their hits, also at 10⁶ photons. A user's image with much
hazy background loses some: `examples/pyproximal_fista.py` goes from 81 to about 62 of 150. Floors in
tests followed: declared FISTA over five kinds, 30% to 25% (it gets 28%); on a power-law spectrum,
40% to 30% (34%), 35% to 20% (22%) and, handed over, 15% to 10% (11%). A falsely declared split ADMM
is now noticed on the undersampled problem, since on blur it gets no hit to warn of.

**Later.** A substrate 50 times as dense still changed an unresolved feature by 28% in `recon`: see
`bug-markers-showed-too-late.md`. And a FISTA of 600 iterations ended 2.2 to 2.9% off beside a half 8 to 10
times as dense, since early errors grow for longer. In a solve of `T` over 150 iterations the cap is now
`150/T` times as high: 0.25% at worst, for 4 points of hits at 8 times, and 34 at worst. That needs `iterations=`.
For solves without it, see `bug-short-and-unannounced-fistas-drifted.md`.
A falsely declared solve that two tests expected to be refused now ends on course, so they use another.

**What is left.** Under a bound at zero, the streaks of a large part over 100 times as dense hold the
light part at zero, where it looks like air. A declared FISTA then ends under 0.4% off, but 2 to 30% over the
light part. In every such solve that we looked at, the exact answer holds only streaks there: its
correlation with the truth is at most 0.33. Of 100 solves with more views, the 51 that resolve the light part
kept it within 1.2%.

No rule can mend this and keep hits for an object in air. As the light part's density goes to zero, the
calls become those of the dense part alone, so the cache must treat both alike. And errors that are safe
for the dense part are as large as the light one. What we tried, on the 14 failing solves:

| Rule for `"plain-fista"` | Worst over the light part | Cost |
|---|---|---|
| A dim part that has once shown counts for good | 10% | `examples/pyproximal_fista.py` falls from 61 hits to 10 |
| Almost no cap where over 40% of the values are zero, beside haze | 2.5% | The inputs of both examples are such. Tomography in `families` falls from 42% to 1% |
| The gates of `"fixed-step"` | 1.4% | Plain samples fall from 44% of hits to 8%, and to none through a split operator |

Only the last keeps the limit, and it ends the gain for every FISTA. An undeclared solver is exact.

**Test.** `tests/cache/test_bright_parts.py`.
