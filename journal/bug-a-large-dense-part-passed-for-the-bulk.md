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

**What is left.** Under a bound at zero, the streaks of a large part 300 or more times as dense hold
the light part at exactly zero, where it looks like air. A declared FISTA then ends 0.1% off, but 6 to
21% over the light part. Counting zeros as matter would end reuse for every small or sparse object.

**Test.** `tests/cache/test_bright_parts.py`.
