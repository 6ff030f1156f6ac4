---
summary: Under binning, `--lamino-start-row` and `--lamino-end-row` chose other slices
status: fixed
release: 0.3.0
---

# Under binning, `--lamino-start-row` and `--lamino-end-row` chose other slices

- **Found by:** a lead from a review by a model, confirmed with a bead.
- **How it showed:** With 54 rows at 30° and `--binning 2`, the slice that holds a bead unbinned gave a binned slice
  beside it, with 40% of the bead's value.
- **Cause:** The rows were only divided by the binning factor. But the binned volume rounds its own depth up, and has Z
  = 0 at its own middle row, so it can begin a binned slice or more away from the unbinned one.
- **Fix:** `rows_as_binned` shifts the range by that distance, for solves and trials. Shifting every range exactly made
  those of whole binned slices one thicker, which lowers a wide sample's density, so they move by whole slices. Moving
  every range by whole slices missed the bead again.
- **Cost and limits:** A range of whole binned slices can still be half a slice off. Where the range now covers other
  slices, the job has another id and starts afresh. Slice numbers must be read off an unbinned backprojection.
- **Test:** `tests/recon/volumes/test_binned_slab.py`.
