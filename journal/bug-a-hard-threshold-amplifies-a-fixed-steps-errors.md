---
topic: Bugs
summary: Open. ISTA with a hard threshold can end 3% off
---

# A hard threshold amplifies the errors of a fixed step

**Found by.** An independent test of the cache's fixes, which a model ran.

**How it showed.** ISTA with a hard threshold on a cosine transform, declared as `"fixed-step"`, ended 3.0% off in silence. On a blurred beam, 4 of 300 further samples passed 2%.

**Cause.** Probably, any error can decide whether a term passes the threshold. That was not traced.

**Fix.** None has been tried. A horizon like a FISTA's is the first thing to try.

**Test.** `test_a_fixed_step_keeps_its_course_under_a_hard_threshold`, an expected failure.
