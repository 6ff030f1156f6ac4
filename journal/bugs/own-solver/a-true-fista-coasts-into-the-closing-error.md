---
summary: A bounded FISTA on undersampled data is taken for one whose step has vanished
status: fixed
release: 0.5.0
---

# A true FISTA coasts into the closing error

- **Found by:** an independent test, which a model ran.
- **How it showed:** 7 of 24 non-negative FISTAs with a missing wedge raised on closing, though they were on course. Under 0.4.0, or without the bound, none of 12 did.
- **Cause:** such a solve really coasts, in the operator's null space. The [check for a vanished step](a-halved-step-coasted-in-silence.md) excuses that if the slope is small.
  But the slope is renewed only when a blend's residual exceeds rounding, which it doesn't on a straight path.
- **Fix:** the check has its own slope, from every miss whose distance exceeds rounding.
- **Test:** `test_a_true_fista_may_coast_in_a_missing_wedge` in `tests/cache/test_unusual_programs.py`.
