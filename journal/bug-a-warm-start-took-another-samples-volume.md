---
topic: Bugs
summary: An initial volume must show the scan's detail, and under a tilt fill its slab
---

# A warm start took another sample's volume

- **Found by:** an independent review, run by a model. Its second form turned up while the fix was tried.
- **How it showed:** From a denser sample's volume, a wide scan ended over 10% from its cold solve. From its own volume of 10 slices in place of 16, it ended up to 64% off after 30 iterations.
- **Cause:** The data has no gradient in the missing cone, so each slice's level stays near the start's. Nothing compared the start with the scan.
- **Fix:** One short step down the gradient gives the share of the start's detail that the scan shows. Under a half, zeros would fit better, and the run stops.
  Under a tilt it also stops if the start lacks over a tenth of the slices. `--no-checks` goes on.

| Start, on 7 scans of 96 columns: wide, offset, noisy, dense, untilted, half a turn | Outcome |
|---|---|
| The same scan: solved, backprojected, binned by 4, a corner, the whole depth, an axis one column off, no TV | All 49 go on |
| Another seed of the phantom | 6 stop, with shares of 0 to 7%. One has the same outline and density, and ends 2% off |
| A faint board | 3 stop. 4 go on, and end as near as from a start that is mostly zeros |

- **Not taken:** Accepting only volumes that name this scan would refuse repeated scans and other programs' volumes. The plain misfit would refuse a region, which leaves most of the data unexplained.
- **Limits:** A look-alike that shares most of the detail passes. So does a start with the right detail and wrong levels. `solve` makes no checks, and takes any array.
- **Cost:** One more iteration, and a second reading of the volume.
- **Tests:** `tests/recon/test_initial.py`, and one in `tests/recon/test_region.py`.
