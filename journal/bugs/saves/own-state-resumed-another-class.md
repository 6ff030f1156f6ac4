---
summary: A user's solver resumed the save of a geometry that differed in its class, and ended 45% off
status: fixed
release: 0.7.0
---

# A user's solver resumed the save of a geometry that differed in its class, and ended 45% off

**Found by** two independent tests, which a model ran. `Ridge(0.5)` resumed `Lasso(0.5)`'s save. A tilt that was no field of its dataclass, and the names of a named tuple or a structured array, were missed too.

**Cause.** `open_state` had a digest of its own, which encoded only fields.

**Fix.** It uses the cache's digest. A cached property that isn't plain data is skipped, since the cache's answer to one is a random digest, with which no save could be found again.

A save of 0.6.0 holds only the old digest, so that is still computed and accepted. Nothing can tell which class made such a save. The next save has the new digest.

**Cost.** Renaming the class, or moving it to another module, now refuses its save. A dataclass with an attribute that isn't plain data is refused.

**Tests.** `tests/jobs/test_own_state_faults.py`, and `tests/recon/upgrade/test_released_0_6_0.py` for old saves.
