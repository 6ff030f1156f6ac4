---
summary: A mosaic failed with more tiles than open files, and one of over 16,384² pixels a slice could not be opened
status: fixed
release: 0.7.0
---
# Large mosaics could not be joined or read

**Found by** an independent test, which a model ran.

**How it showed.** All tiles were solved, and the join ended with "Too many open files". A wide HDF5 mosaic was refused by `compare` and by its own command.

**Cause.** The join keeps every tile open under the soft limit. Volumes were held to the limit for a detector's frames.

**Fix.** The join raises the soft limit to the hard one. A volume that is labelled as a mosaic has a limit of its own.

**Cost.** None. `compare` still holds several whole slices in memory.

**Tests.** `tests/mosaic/test_written_mosaic.py`.
