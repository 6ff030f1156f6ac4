---
summary: About 80 tests of FISTA passed without a near hit, since they did not announce a length
status: fixed
release: 0.5.0
---

# Tests of FISTA had no hits

- **Found by:** a review, which a model ran, of the [limit to the last 50 iterations](../own-solver/a-threshold-amplified-early-hits.md).
- **Cause:** Without `iterations=` a FISTA is solved exactly, so those cases passed whatever the gates did. Solvers that stop long before their announced end were exact too.
- **Fix:** They announce their length, and differ only in whether they mark iterations. So do the drawn solves of `benchmarks/reuse/light_parts.py`. Tests of restarts and stopping rules lift the caps, and then get 8 to 800 hits each.
- **What stays exact:** Long solves with a light part, where the caps refuse every hit, and false declarations that are never believed, such as L-BFGS. That is what those test.
- **Removed:** One case of `test_light_half.py`, which became the twin of another. `test_amplified_errors.py` checks that a FISTA without its length is exact.
