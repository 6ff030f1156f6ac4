---
summary: Missing parts of virtual and external datasets were read as zeros
status: fixed
release: 0.3.0
---

# Missing parts of virtual and external datasets were read as zeros

- **Found by:** the independent test of files, run by a model.
- **How it showed:** A source with too few rows gave a volume 48% off, and a hole in a `%b` series one 10% off. Short
  sources of unlimited mappings and cut raw files gave zeros too. A `%b` series was also not in the scan's stamp, so a
  rewritten part resumed the old job.
- **Cause:** Only the first axis of mappings with an end was compared. Numbered series and raw files were skipped.
- **Fix:** `hdf5_virtual.py` lists every mapping, with one for each source of a series, and `Storage` checks each on all
  axes. Frames past the end of an unlimited source count as unwritten, so `--end-proj` works. Raw files are measured,
  and read by us, beside the file that names them. Only the mapped frames of a source need to be written.
- **Cost and limits:** A series that has lost its last files, or 200 in a row, looks like a shorter scan; the count of
  angles then stops it. A large `%b` scan's stamp now has its parts, so its stored job is not taken on the old stamp
  alone.
- **Test:** `tests/scans/test_lost_parts.py`.

A writer may skip chunks that hold only zeros, and such a file is refused too. That stays: HDF5 stores a skipped chunk exactly as one that a crashed
writer never reached, so nothing in the file tells them apart. A copy of the dataset with every chunk written is read.
