---
summary: A callback kept a closed state's arrays until the collector ran
status: fixed
release: 0.7.0
---

# A callback kept a closed state's arrays until the collector ran

**Found by** running an independent test's script again after all the mends were merged. No release had this form of it. Sixteen solves in a row held 2.8 GiB under `memory="400M"`.

**Cause.** The mend for late commits gave the `Saver` a callback into its `Saving`, and so made a cycle. The earlier test of this leak looked only at the one object that had caused it then.

**Fix.** The callback holds a weak reference.

**Test.** `test_a_closed_state_keeps_no_array_for_the_collector`, which goes through `open_state` and so finds any such cycle.
