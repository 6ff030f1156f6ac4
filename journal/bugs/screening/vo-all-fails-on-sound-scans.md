---
summary: `--remove-stripe-method vo-all` failed on a smooth rod, and made NaN of phase data
status: fixed
release: 0.3.0
---

# `--remove-stripe-method vo-all` failed on a smooth rod, and made NaN of phase data

Found by the independent test of clients and files, run by a model.

**Cause.** algotom's search for stripes raises an error if most columns equal their neighbours' median, as on any smooth slope. And `exp` overflowed on phase below −88.

**Fix.** The three steps are called one by one, and a row skips a step that finds no scale for its stripes. Values beyond 10 are scaled to 1 first.

**Cost.** A row that skips the step for large stripes keeps those that the sorting filter is too narrow for.

**Test.** `test_stripes_are_removed_from_a_smooth_rod_and_from_phase`.
