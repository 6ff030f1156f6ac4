---
summary: Beside many dense markers, `recon` changed unresolved features by 12%, and without a tilt by far more
status: fixed
release: 0.3.0
replaced: Its fix, by [one-rule](../../decisions/reuse/one-rule.md)
---

# Beside many dense markers, `recon` changed unresolved features by 12%, and without a tilt by far more

**Found by** the project's own random search, run by a model. A wider one, with up to 200 markers, limited
arcs and no tilt, then gave changes of up to 700% at 256 pixels. Drift stayed under 0.2%. The exact solve
doesn't resolve these features: their measured contrast is mostly the markers' streaks.

**Cause.** There were three.

- The markers are blurred at first, so the first steps were rounded, and the state was narrow.
- As the blur cleared, all else sank to the level of air. The input then looked even, and hits began again.
- Without a tilt, crowded markers never stood out from the bulk at all.

**Fix.** A bright part that has shown ends hits for good. If it shows within 40 iterations, the solve
starts again without the cache, and so gives the volume of `--no-cache`. A dim part counts too: at once under 5° of
tilt, and otherwise from iteration 20, which mends a change of 28% on a dense substrate.
Saves record this, so a resumed job stays out of the cache.

**What failed.** Twelve bits or whole values for the first steps left 5.6%, from the narrow state. A wide
state alone left 9.7%. Keeping the least share of the cap, rather than none, left 14%. Looking only at the
first 10 or 20 iterations missed limited arcs.

**Cost.** The iterations before the new start, usually 1 to 4. Such scans had hardly any hits, and ran
slower than exactly. An untilted sample that fills under about a third of the volume looks the same, and
loses its 30% of hits. So does a small tilted sample at very low noise, which had few, and it repeats 20 to 40 iterations.

Sparse particles in air lose theirs too, at any tilt: balls that got 37 to 45% now get none. The whole suite showed it. We looked for a limit between the two kinds, over 24 scans of balls and 90 with markers. The balls' least `bulk_share` ran from 0.02 to 0.74 and the markers' from 0.01 up, and 23 of the 24 also had a dim part. Markers in a matrix that is too light to see are balls in air, so the fix was kept. `test_sparse_particles_in_air_get_hits` is expected to fail.

**Test.** `tests/cache/test_bright_parts.py`, `test_a_job_starts_again_when_markers_show`.
