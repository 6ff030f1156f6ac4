---
summary: A resumed job or mosaic published a draft that had been damaged meanwhile
status: fixed
release: 0.7.0
---
# Changed bytes in a draft were published

**Found by** an independent test, which a model ran.

**How it showed.** One bit flipped in a failed job's draft, and the resumed job published 7.5e37 for 0.22. A mosaic published a draft that lacked a chunk, a slice or half of its file.

**Cause.** A later epoch compared only sizes. A mosaic always used epoch 1, so it never reached even that check.

**Fix.** Rows that may be kept are committed with a checksum for each block. The layout has a digest of all other bytes, and slices outside the slab must be zero. Every `begin` of an existing draft checks all that, and so does a command that comes only to name it. A mosaic's attempts are epochs.

**Cost.** Hashing what the command or a mosaic writes, and one read of the kept rows on a resume. Rows that nodes write directly are never kept, and pay nothing.

**Tests.** `tests/scans/test_draft_checksums.py`.
