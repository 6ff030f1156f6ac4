---
summary: A plate that met the axis above or below the frame passed the checks, and air was solved as a plate
status: fixed
release: 0.3.0
---

# A plate that met the axis above or below the frame passed the checks, and air was solved as a plate

- **Found by:** an independent test of the core, run by a model.
- **How it showed:** 72 × 160 frames at 25°, a textured plate at Z = 52 or -60, and `--slices 16`: 14 of 16 runs wrote a
  volume. Its slices were pure air, and read up to 1.12 of a wide plate's density. So did rows 0 to 64 of a centred
  plate in 160 rows. 0.2.0 does the same.
- **Cause:** `Focus` looked only at the depths that the frame's rows see on the axis. Tilted rays reach
  `W sin(tilt) / 2` rows further.
- **Fix:** If the detector cuts the shadow, a second pass covers those depths too. It stops the run if the strongest
  depth lies past the frame's rows, with over 5 times the energy of the slab's strongest. The first pass and its limits
  are unchanged. The stop has its own message, since `--slices all` and a backprojection don't reach such a plate. All
  16 runs and the range of rows now stop.
- **Failed attempts:**
  - Only widening the first pass, with its limit of 0.04, stopped 2 of about 550 sound scans. It also left out cut
    outlines, and most of the missed plates pass for those.
  - A limit of 2 stopped none of 964 sound scans, but a drifting pattern in the beam, behind a plain sample, reached 1.97.
- **Measured** on simulated scans that tuned nothing, 64 to 800 columns wide, at 6° to 55°:

  | Scans | Count | Stopped by other checks | Newly stopped | Largest ratio past the rows |
  |---|---|---|---|---|
  | Sound, many cropped to flat frames | 806 | 26 | 0 | 0.71 |
  | The same kinds, with a drifting pattern of 1% or 5% | 1,152 | 65 | 0 | 1.61 |
  | A plate beyond the frame | 165 | 42 | 81 | |

  The small solves that follow this check were left out, except those that test the slab in the last row.
- **Cost and limits:** The pass takes 0.05 to 1.2 CPU seconds and no more memory than the first took: it sums a ring in
  eight parts, and uses the lowest 96 rings. The other 42 of the 165 plates still pass; the set includes plain plates
  and scans of 40 views or 100 photons. Such a plate can also be stopped for a right tilt or axis, as 2 of the 16 runs
  are. Nothing checks the depth under `--slices all`.
- **Test:** `test_a_plate_that_meets_the_axis_above_or_below_the_frame_is_noticed` in `tests/lamino/test_given_slab.py`.
  Open: `test_a_plate_beyond_the_frame_is_noticed_in_few_views`. In 30 to 90 views, a textured plate reached only 1.3
  to 3.9 times the slab's energy, which is too near what a drifting beam gives.
