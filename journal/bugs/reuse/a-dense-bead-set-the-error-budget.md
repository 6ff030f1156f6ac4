---
summary: One dense bead let the cache change faint features' contrast by up to 130%
status: fixed
release: 0.3.0
replaced: In `recon`, by [one-rule](../../decisions/reuse/one-rule.md)
---

# One dense bead let the cache change faint features' contrast by up to 130%

**Found by** the independent test of the solver, run by a model.

**How it showed.** Tissue with one bead 1000 times as dense, on a limited arc or few views. Drift
stayed under 0.5%, since the bead is also most of the norm that drift is measured against. With
`--allow-negative` it passed 1% too. A small sample in air of exactly zero drifted 4 to 18%.

**Cause.** The cap on errors, the bits of a near miss and the audits' limit are all shares of the
norm, which the bead sets, while errors spread over the whole volume. The bead's streaks also pass
for structure, which switched off the guard for faint samples. And a solve counted as damped by its
nominal TV weight, although TV follows the frames' 99% quantile: the tissue's, or zero.

**Fix.** `cache/keys/bulk.py` compares the norm with two figures that a bright part can't raise.
The cap falls with the cube of that share, and rounding, audits and widening follow the cap. Where
the share is under 0.8, or TV's real threshold is under 3e-4 of the volume's root mean square, the
solve counts as undamped: its state widens and its differences travel whole. A new job whose
quantile is zero takes TV's scale from its brightest pixel. A stored job keeps its TV.

**What failed.**

- A lower cap alone. With no hits at all, contrast still moved by 12%: a rounded answer's error
  reaches the missing wedge, where weak TV never removes it. Hence whole differences.
- The clipped norm alone misses 25 solder balls, and the quantile alone misses a bead at 60 times.
- Without a floor at the noise, any small sample in noisy air passed for a bright part.
- A least share of 0.02 kept 12% hits beside many markers, and contrast errors of 7%.

**Cost.** Such scans get almost no hits, and a wide state. So does a sample that fills under a
quarter of the volume at very low noise (a chip of 0.4 widths at 10⁶ photons now gets 10%), as its
haze can't be told from a faint matrix. The tilted phantoms of 256 pixels keep 57 to 67%.

**Test.** `tests/cache/test_bright_parts.py`, and the scans with markers in `benchmarks/reuse/drift.py`.
