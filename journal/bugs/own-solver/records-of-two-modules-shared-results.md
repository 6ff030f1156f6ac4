---
summary: A record or enum counted by its class's name, without the module.
status: fixed
release: 0.5.0
---

# Records of two modules shared results

**Found by.** An independent test of the cache's clients, which a model ran.

**How it showed.** Two modules' `Geometry(2.0)` shared results, which were 1,000 times off.

**Cause.** Arguments, locations and geometries all used `__qualname__` alone.

**Fix.** One function, `class_name`, adds the module. Two classes of one module and name remain alike, since processes have only names in common.

**Constants that are code.** A further independent test, which a model ran, gave two runs records whose classes differed in `dtype = np.float16` or `window = staticmethod(np.hanning)`. They shared results, since anything callable was taken for a method.
A type or function that is not defined in the class now counts by its name. A `partial` or a bound method is refused like any other object.
A retest by a model found that the first version refused a decorated static method, and took `RampFilter.weights` for a method of `Filter`. Names are now compared whole, and a closure counts with all that it holds, defaults included. If that is no plain data, it is refused: a version that skipped such values let two windows share results.

**Test.** `tests/cache/test_argument_classes.py`.
