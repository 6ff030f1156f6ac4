---
summary: A volume that a notebook had open in h5py was called another program's file
status: fixed
release: 0.3.0
---

# A volume that a notebook had open in h5py was called another program's file

**Found by** the independent test of scans, run by a model.

**Cause.** HDF5 refuses to open a file a second time in one process with other locking flags, and any error counted as "another kind".

**Fix.** The kind is read through a Python file object. A file that can't be opened is now an error with its cause.

**Cost.** None.

**Test.** `test_a_volume_that_this_process_has_open_can_be_replaced` in `tests/test_replacing_outputs.py`.
