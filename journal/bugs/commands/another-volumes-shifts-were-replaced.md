---
summary: A list of shifts or a batch's report stays with a volume that stays
status: fixed
release: 0.5.0
---
# Another volume's shifts were replaced

**Found by** an independent test of parameter files, batches and warm starts, which a model ran.

**How it showed.** `cell_3.2V` and `cell_3.7V` both wrote `cell_3.shifts.txt`. Two formats, a sweep and a doubtful rerun of one name shared a list and a report too.

**Cause.** `Path.stem` drops any ending, and any list could replace any other.

**Fix.** Only a format's suffix is dropped, for trials' folders too. A list names its volumes in its last line. If one of those stays, the new file takes its volume's whole name (`recon/command/companions.py`).

**Not changed.** A sweep of `cell_3.2V` is still `cell_3_tv1.0.2V`. Those names never collide, and stored jobs are found by them.

**Tests.** `tests/recon/command/test_companions.py`.

**After a second independent test.** A third sweep replaced the second's list, since only the plain name was checked. Every name is now.
