---
summary: After a move, a scan's content decides whether it has a name
status: fixed
release: 0.5.0
---
# A moved batch gave a name to another scan

**Found by** an independent test of parameter files, batches and warm starts, which a model ran.

**How it showed.** After `current/` was renamed, a new scan at an old path replaced a finished scan's volume under `--overwrite`.

**Cause.** A name's owner was known by an absolute and a relative path, and either match counted.

**Fix.** The record also holds a digest of 16 blocks of the scan. If only one path matches, that digest must too; otherwise the scan gets a name of its own. A record of 0.4.0 has no digest, so it holds unless its two paths now lead to different scans.

**Cost.** Up to 1 MiB is read from each scan. A scan that is both moved and changed between two batches is solved under a new name.

**Tests.** `tests/recon/batch/test_batch_names.py`. The fixture of `test_batch.py` now claims its names after copying the folder.

**Two candidates.** If a record of 0.4.0 leads to two different scans, the volume decides: its job's noted request holds the scan's content. That needs the same options and a finished volume.
Otherwise neither gets the name, since a wrong guess would replace a volume. The test is in `test_released_0_4_0.py`.
