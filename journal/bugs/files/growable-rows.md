---
summary: An HDF5 scan that may grow along its rows or columns was read as garbage
status: fixed
release: 0.3.0
---

# An HDF5 scan that may grow along its rows or columns was read as garbage

- **Found by:** the independent test of clients and files, run by a model.
- **How it showed:** With `libver="latest"` and one unlimited axis other than the first, volumes were 93% off.
- **Cause:** HDF5 2.0.0 lists the chunks of such a dataset at wrong places. Frames that got no offset kept −1, which the
  system reads as the file's current position.
- **Fix:** Such frames are read through the library, and a negative offset is an error. Missing chunks are found by
  reading each, since the look-up by place is wrong too.
- **Cost and limits:** These files read more slowly. Their frames' digest changes, and with it the job's id.
- **Test:** `test_frames_that_may_grow_along_rows_or_columns` in `tests/scans/test_lost_parts.py`.
