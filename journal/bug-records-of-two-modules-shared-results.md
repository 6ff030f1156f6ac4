---
topic: Bugs
summary: A record or enum counted by its class's name, without the module.
---

# Records of two modules shared results

**Found by.** An independent test of the cache's clients, which a model ran.

**How it showed.** Two modules' `Geometry(2.0)` shared results, which were 1,000 times off.

**Cause.** Arguments, locations and geometries all used `__qualname__` alone.

**Fix.** One function, `class_name`, adds the module. Two classes of one module and name remain alike, since processes have only names in common.

**Test.** `tests/cache/test_argument_classes.py`.
