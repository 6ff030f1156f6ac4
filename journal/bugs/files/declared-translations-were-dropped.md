---
summary: A declared translation is undone, refuted by the frames with a note, or stops the run by name
status: fixed
release: 0.5.0
---

# Declared translations were dropped, or refused

**Found by.** An independent test of scans and instruments, which a model ran.

**How it showed.** Runs ended with status 0 and volumes 44 to 91% off: a helix with rounded readings, moves along a pillar or behind a fixed pattern, a field behind a broken link or on the `depends_on` chain, and a camera's pixel size beside a magnified one. Exact moves across a wide pillar were refused, and so was a scan whose unused energy lay in a missing file.

**Cause.** A field whose measured effect was zero counted as a move along the beam. But the measurement saw only changes of pace, which in a helix are all rounding, and its fixed window pulled every move of a large sample towards zero. The reader looked at three names, took a broken link for an absent field, and raised for fields that nothing used.

**Fix.** Views are compared only where they overlap, once as they are and once less their mean. A field is left alone only if it has no slow course and both looks refute it, and the run says so. Transformations of the sample and the detector are read, as are magnified and per-frame pixel sizes. If all moves seem harmless, the frames are still asked, since the pixel size may be the camera's. An unreadable field carries its fault, which stops only a run that needs it. Broken links to the monitor and the pixel size stop the run. The cost: a drift along the beam now stops the run too, since the frames can't tell it from a helix. A declared step is no longer taken for a seam in the frames' order. Frame numbers behind a broken link stop a scan with even angles, while another detector's, or complete ones in another order, stop nothing. Rotations on the chain, such as a tilt, are still not read.

**Test.** `tests/scans/test_translations.py`.
