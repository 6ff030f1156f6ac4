---
summary: A list of masked frames was solved with the values under its masks
status: fixed
release: 0.7.0
---

# A list of masked frames was solved with the values under its masks

**Found by** an independent test of the clients, which a model ran. One masked array was refused, but a list of them passed.

**Cause.** The check asked the list itself, and making an array of it dropped the masks.

**Fix.** It looks into lists and tuples, at any depth.

**Test.** `test_masked_values_are_refused_also_inside_lists`.
