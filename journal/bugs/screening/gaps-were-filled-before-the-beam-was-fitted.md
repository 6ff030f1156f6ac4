---
summary: The small solve that fills a detector's gaps fits a wide sample's beam first
status: fixed
release: 0.5.0
---

# Gaps were filled before the beam was fitted

**Found by.** An independent test of scans and instruments, which a model ran.

**How it showed.** A wide plate behind a detector with gaps, under a beam that fell by 30%, came out 26% off with status 0. Either fault alone gave 8%.

**Cause.** The gaps, and a roll's corners, were filled from a volume that had been fitted to the uncorrected views.

**Fix.** That solve fits the beam too, and the plate is 9% off. It costs one more coarse fit.

**Test.** `tests/recon/volumes/test_changing_beam.py::test_gaps_are_filled_from_views_whose_beam_is_taken_out`.
