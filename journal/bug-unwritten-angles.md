# Angles that were never written were used as 0°

- **Found by:** the independent test of files, run by a model.
- **How it showed:** With the last 16 of 96 unwritten, the volume was 12% off, without a note.
- **Cause:** HDF5 gives the fill value for what was not written, and only a list that was constant throughout was
  refused.
- **Fix:** Absent chunks read as NaN, which is refused for angles and image keys. Where the list jumps to or from the
  fill value, the frames decide: the run stops if those either side of the jump are as alike as neighbours, and much
  more alike than others that far apart. Stopping on the jump alone was rejected, since many stages return to 0° at the
  end.
- **Cost and limits:** Four frames are read for each such jump. Where noise or symmetry hides the rotation, or the
  angles are in random order, a preallocated list passes.
- **Test:** `tests/scans/test_unwritten_angles.py`.
