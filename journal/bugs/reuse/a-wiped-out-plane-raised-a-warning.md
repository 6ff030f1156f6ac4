---
summary: The planner multiplied a gain of zero by an unknown, infinite roughness, and NumPy printed a warning
status: fixed
release: 0.7.0
---
# A wiped-out plane raised a warning

**Found** by an independent test, which a model ran, as a `RuntimeWarning` under `--detector-blur`.

**Cause.** A blur leaves some planes a gain of zero, and a plane's roughness counts as infinite until its keys have a history. Their product was NaN, which allowed no hit, as infinity does.

**Fix.** An infinite swing stays infinite. No plan changes.

**Test.** `test_a_plane_that_the_operator_wipes_out_raises_no_warning`.
