---
summary: Dropped frames that the camera had numbered, and darks that nothing named, gave wrong volumes with status 0
status: fixed
release: 0.4.0
---

# What the files recorded was ignored

- **Found by** a model that made files after those of public beamline software.
- **Dropped frames.** With 2 of 96 lost, `--angle-step` gave a volume 47% off. A list of planned angles with `--skip-angles` has the same fault, so the check is on the angles in use: they must not go on evenly across a gap in the numbers.
  Working the angles out from the numbers was rejected, since a camera also numbers frames that it only showed, and those of a stage that stood still.
- **Darks.** `img_dark` beside `img_tomo` was taken as zero, which left a volume 14% off. A name doesn't prove whose darks they are, so the run stops. `--dark-path none` is the answer for a file that can't be changed.
- Both stops are in the screening and not in the reader, so that a stored job still opens its scan.
- **Short exposures** are now believed too. An earlier try amplified an aborted frame. A frame now has no beam if its own counts are under 0.3% of the flats', whatever its exposure.
- **Tests.** `tests/scans/test_dropped_frames.py`, `test_unused_darks.py` and `test_odd_references.py`.
