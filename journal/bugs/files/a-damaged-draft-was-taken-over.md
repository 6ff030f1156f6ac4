---
summary: A resumed job kept a draft's committed rows although one of its files had been deleted or cut short
status: fixed
release: 0.6.0
---

# A damaged draft was taken over

A later epoch keeps the rows that an earlier one committed. It trusted their markers, and checked only that the volume existed.
An independent tester, a model, deleted or cut a file of the draft while the job was down. In three of three runs the job published it: a Zarr with a slice of zeros, a TIFF stack without one, and an unreadable HDF5 file.

Every file has its full size from the start, so the layout now stores their total, and a draft with another is made anew. No release had the fault. Changed bytes went unnoticed until [checksums replaced this](changed-bytes-in-a-draft-were-published.md).
