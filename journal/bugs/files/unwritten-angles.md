---
summary: Angles that were never written were used as 0°
status: fixed
release: 0.3.0
---

# Angles that were never written were used as 0°

- **Found by:** the independent test of files, run by a model.
- **How it showed:** With the last 16 of 96 unwritten, the volume was 12% off, without a note.
- **Cause:** HDF5 gives the fill value for what was not written, and only a list that was constant throughout was
  refused.
- **Fix:** Absent chunks read as NaN, which is refused for angles and image keys. Where the list jumps to or from the
  fill value, the frames decide: the run stops if those either side of the jump are as alike as neighbours, and much
  more alike than others that far apart. Stopping on the jump alone was rejected, since many stages return to 0° at the
  end.
- **In random order** no step is a jump. There, four or more such entries at the end stop the run if their frames
  differ like those of any angles.
- **Cost and limits:** A few frames are read for each jump. Where noise or symmetry hides the rotation, a preallocated
  list passes, but its wrong angles then matter little.
- **Test:** `tests/scans/test_unwritten_angles.py`.
