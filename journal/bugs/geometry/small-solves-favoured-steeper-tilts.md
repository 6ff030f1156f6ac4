---
summary: The second look stopped sound scans, and named a tilt that was 1 to 4° too steep
status: fixed
release: 0.3.0
---

# The second look stopped sound scans, and named a tilt that was 1 to 4° too steep

- **Found by:** an independent retest of the small solves, run by a model. Version 0.2.0 solved these scans.
- **How it showed:** 5 of 103 wide plates, all over a half turn at 6 to 10°, and 3 of 277 scans with a mildly hardened beam.
- **Cause:** The misfit of the held-out views leans towards steeper tilts wherever the model lacks something. For the plates we did not find what: a wider volume and more
  iterations changed nothing.
- **Fix:** Over an arc, a cut sample is not stopped for a steeper tilt nearby. Elsewhere a steeper one must gain 7%. The two hardened scans that we measured gained 1.5 and 3.7%,
  and two true mistakes of 1.5° gained 14 and 19%.
- **What failed:** Asking for a gain of 0.01 in the misfit itself, which lost those two true stops.
- **Cost:** A tilt that is given slightly too low is caught less often. The counts of mistakes in the manual were not taken again.
- **Test:** `tests/lamino/test_second_look.py`.
