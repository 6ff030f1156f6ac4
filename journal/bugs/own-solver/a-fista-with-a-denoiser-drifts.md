---
summary: A FISTA whose prior is a denoiser or a hard threshold ends up to 8% off without the closing error.
status: replaced
release: 0.3.0
replaced: By [capping-the-results-error](../../decisions/reuse/capping-the-results-error.md)
---

# A FISTA whose prior is a denoiser or a hard threshold ends up to 8% off without the closing error.

**Open.** Independent testing by a model found it. The manual's terms for `"plain-fista"` did not ask for a convex prior. It now advises against declaring such a solver.

**Cause.** Such a step lengthens differences, so errors grow for as long as the solve runs. With a median filter, 6 to 11 hits move the answer by 2%. With a hard threshold, computing the operator in double precision moves it by 1.2 to 1.8%, so no approximate result is safe.

**Tried.** The cache sees inputs and results, but not the prior, so it would have to know such a solver by its path before the first hit. In nine solves of 200 iterations:

| Prior | Steps that no convex prior allows (`outruns_its_step`) | Bend before the first hit | Narrowness |
|---|---|---|---|
| Soft threshold | 0 | 0.22–0.32 | 0 |
| Hard threshold | 0 | 0.24–0.29 | 0 |
| Median filter | 0 | 0.29–0.39 | 0 |

The first figure stays 0 through a whole exact solve. A tenth of the cap keeps these solves on course, but only since they then get no hit at all. It would have to apply to every declared FISTA.

**Test.** `test_fista_with_a_denoiser_ends_on_course_or_in_an_error`, an expected failure.
