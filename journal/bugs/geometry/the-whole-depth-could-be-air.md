---
summary: Under --slices all, a band of air or a frame that misses its plate was solved; the search beyond the frame now runs without a slab too
status: fixed
release: 0.7.0
---

# The whole depth could be air

- **Found by:** an independent test, which a model ran.
- **How it showed:** Tilted rays cross a plate that meets the axis above or below the chosen rows. Under `--slices all` the volume then showed a sample where there is only air, with status 0.
- **Cause:** The search for the sharpest depth beyond the frame ran only as a part of the check of a given slab.
- **Fix:** It runs for every tilted scan whose shadow is cut. Without a slab, the frame's own depth takes its place.

| Tilts of 20° to 50°, 12 to 32 rows, unless said | Stopped before | Now |
|---|---|---|
| 40 bands of air beside a plate | 23 | 40 |
| 20 whole frames that miss their plate | 6 | 20 |
| 40 sound bands around a plate | 2 | 2 |
| 100 sound varied and plain scans, of any tilt and height | 0 | 0 |

- **Cost:** Typically 0.03 s of one core on those scans, and at most 0.17 s.
- **Limit:** A plate without texture has no sharpest depth, and a second, fainter plate beyond the frame is not reported.
- **Tests:** those of the whole depth in `tests/recon/volumes/test_band_of_rows.py`.
