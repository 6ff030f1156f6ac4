---
summary: A source of a virtual dataset that went away during the read was read as zeros
status: fixed
release: 0.3.0
---

# A source of a virtual dataset that went away during the read was read as zeros

- **Found by:** the independent test of jobs, run by a model.
- **How it showed:** One part file was moved while the nodes read. The run ended well, with a volume 36% off.
- **Cause:** We checked the sources once and closed them. HDF5 opens each again at its first read, and gives the fill
  value, without an error, if it can't. Once open, a source stays open.
- **Fix:** Before a read, `Storage` reads one line from each source that it is about to use for the first time. Any
  value but the fill value proves that HDF5 has it open. Otherwise the file must be among the process's open files.
  Rejected: looking for the file before and after the read, which misses a short outage; and opening all sources at the
  start, which decodes a whole scan that has a file for each frame.
- **Cost and limits:** One more line is read from each source. For a compressed scan with a file for each frame, that
  decodes each frame twice on the first pass.
- **Test:** `tests/scans/test_lost_parts.py`, the first three tests.
