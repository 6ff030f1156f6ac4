---
summary: A test's floor lay at the median over the keys' seeds
status: fixed
release: 0.5.0
---

# A floor on hits hung on one seed

**Found by.** A failure of `test_without_a_bright_part_it_still_hits`.

**How it showed.** Hits fell from 10 to 7.3%, under the floor of 8%, when the digest of a geometry began to hold its class's module.

**Cause.** The geometry's digest seeds the keys. Over 30 geometries that solve gets 8 to 15 hits of 150, with a mean of 8.0%, and each count is the same before and after the change.

**Fix.** The test was wrong. It now needs all of 16 seeds to be on course and over 4%, and their mean over 7%. The old floor noticed a loss of a fifth of the hits; this one notices a twelfth. An independent check, run by a model, confirmed that on 96 seeds.

**Test.** That test.

**Wrong guess.** That the cap for hard thresholds had cost these hits.
