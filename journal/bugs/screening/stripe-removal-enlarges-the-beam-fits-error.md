---
summary: A sorting stripe filter turns a fitted beam's tiny errors into another volume, which is no further from the truth
status: fixed
release: 0.5.0
---

# Stripe removal enlarges the error of the beam's fit

- **Found by:** a model, in testing the two corrections together. **Open.**
- **How it showed:** With `vo-all`, six plates under a changing beam were 2 to 9% of their contrast from their volumes under a steady one. Without it they were 0.5 to 7%.
- **Cause:** The beam is already fitted first, to between 0.0005 and 0.005. But the filter sorts each column's views, so any offset changes their order.
  Offsets of 0.001 that are added before it and taken out exactly afterwards move those volumes by up to 6.5%.

| Tried on those plates | From the steady volume | Error from the truth, over that of today's steady volume |
|---|---|---|
| As it is | 1.9 to 8.6% | 0.98 to 1.01 |
| Fitting again after the filter | 1.9 to 8.7% | |
| Filtering the views without their means | 0.6 to 6.8% | 0.97 to 1.02 |

The last passes the test, but was not kept. It moves every steady scan's volume by 5 to 8%, also in jobs that have begun, and left four of the six further from the truth.

- **Test:** `tests/recon/volumes/test_changing_beam.py`, an expected failure.

**Since 0.6.0.** The expected failure measured the filter's chaos, and no harm: gains of a ten-thousandth alone move a volume by 0.6%. Against the true volume, three plates are 0.224, 0.321 and 0.213 off with the fit, and 0.230, 0.311 and 0.216 under a steady beam. The test now compares with the truth.
