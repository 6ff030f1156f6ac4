---
summary: Odd or damaged HDF5 metadata, or over 1,000 source files, ended in a traceback
status: fixed
release: 0.3.0
---

# Odd or damaged HDF5 metadata, or over 1,000 source files, ended in a traceback

- **Found by:** the independent test of files, run by a model.
- **How it showed:** A Latin-1 name, an empty mapping, a compressed setting, a damaged chunk of angles, a loop of links,
  and a virtual scan of 1,200 files under `ulimit -Sn 1024`. A detector group in another file was refused.
- **Cause:** h5py's errors were not caught, filters were loaded only for frames, and only workers raised the limit on
  open files.
- **Fix:** All values are read through `Storage`, which loads filters and raises the limit, or says that it can't. Links
  are listed as bytes, also in linked files. What is left becomes an error that names the file.
- **Cost and limits:** None.
- **Test:** `tests/scans/test_lost_parts.py` and `test_found_declarations.py`.
