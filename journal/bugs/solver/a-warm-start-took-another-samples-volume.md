---
summary: An initial volume that fits worse than zeros is dropped, and one of a mistaken slab or tilt gives only its detail
status: fixed
release: 0.5.0
---

# A warm start took another sample's volume

- **Found by:** an independent review, run by a model. Its other forms turned up while the fix was tried.
- **How it showed:** From a denser sample's volume, a wide scan ended over 10% from its cold solve. After 30 iterations from its own volume of 10 slices in place of 16, a scan was up to 64% off,
  and from one whose tilt was 5° wrong, up to 45%.
- **Cause:** The data has no gradient in the missing cone, so each slice's level stays near the start's. Nothing compared the start with the scan.
- **Fix:** One short step down the gradient gives the share of the start's detail that the scan shows. Under a half, zeros fit better, so the solve begins from those and says so.
  Under a tilt, a start loses its broad levels, with a note, if it has another tilt, or lacks a tenth of the slices beyond an end that is no air. Both then end where a cold solve does.

| Start, on 7 scans of 96 columns: wide, offset, noisy, dense, untilted, half a turn | Outcome |
|---|---|
| The same scan: solved, backprojected, binned by 4, a corner, the whole depth, an axis one column off, no TV, phase-filtered | All 56 are used |
| An axis 5 columns off, or no phase filter where the job has a strong one | 13 of 14 are dropped |
| Another seed of the phantom | 6 are dropped, with shares of 0 to 7%. One has the same outline and density, and ends 2% off |

- **What failed:** At first such starts stopped the run. That refused documented uses: another slab, another axis, a first volume without Paganin's filter. Judging coarser detail too still stopped 13 of those 14.
  Then every thinner start lost its levels, in silence, though one that ends in air is sound. A review and a retest, both run by models, found these faults.
- **Not taken:** Accepting only volumes that name this scan would refuse repeated scans and other programs' volumes. The plain misfit would refuse a region, which leaves most of the data unexplained.
- **Limits:** Another noisy scan's volume without TV may be dropped, since its noise counts as detail. A look-alike that shares most of the detail is used. `solve` makes no checks, and takes any array.
- **Cost:** One more iteration, and a second reading of the volume. A start without its levels saves no iterations.
- **Tests:** `tests/recon/volumes/test_initial.py`, and one in `tests/recon/volumes/test_region.py`.
