---
summary: A trial that failed had already deleted the earlier one, and its error had no cause
status: fixed
release: 0.3.0
---

# A trial that failed had already deleted the earlier one, and its error had no cause

**Found by** the independent test of deletions, run by a model. Eleven files became a few stumps, and the error ended in "None".

**Cause.** The old files went before the first new one was written. NumPy's writing raises an `OSError` without a number.

**Fix.** A trial is made in a hidden folder within its own, and moved up when whole. The old record goes before the old slices, and the new one comes last.
Slices are encoded in memory and written by Python.

**Cost.** The disk must hold both trials for a moment.

**Test.** `test_a_failed_trial_leaves_the_earlier_one_and_names_its_cause` in `tests/test_replacing_outputs.py`.
