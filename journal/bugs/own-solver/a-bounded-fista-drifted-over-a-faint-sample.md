---
summary: A true FISTA under an upper bound ended 2 to 4% off over a faint sample.
status: fixed
release: 0.3.0
---

# A true FISTA under an upper bound ended 2 to 4% off over a faint sample.

**Found by** an independent retest, run by a model. 0.2.0 has it too.

**Showed as** 16 of 501 random deblurrings of 60 to 200 iterations, all with an active upper bound and half the pixels measured. Their structure was 4 to 10% of the mean, and their whole drift under 0.4%.

**Cause.** The cap on errors is a share of the input's norm, and was whole from 4.5% of structure on. These solves drift by a few times as much as others under the same cap. We infer that the bound turns errors into directions that the operator doesn't see, where nothing takes them back.

**Fix.** For `"plain-fista"` the cap is in proportion to the structure up to 12% (`share_for_lasting_errors`). With 0.6 of the cap, one of the 16 was still over 2%. With 0.35, several split solves had no hit. Now the worst of them is 1.2%. That of 356 fresh solves, most with the bound and the mask, is 1.5%.

**Cost.** In those 16, split operators lose a quarter to two thirds of their hits, and `wrap` almost none. The hits of `benchmarks.reuse.families` through `wrap` are unchanged. `recon` and `"fixed-step"` are not affected.

**Test.** `test_fista_under_an_upper_bound_keeps_its_course_over_a_faint_sample`.
