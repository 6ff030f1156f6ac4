---
summary: A bad pixel's mark in flats of a wider type than the projections gave a traceback
status: fixed
release: 0.3.0
---

# A bad pixel's mark in flats of a wider type than the projections gave a traceback

Found by an independent test, run by a model, and also in 0.2.0: 4294967295 in a float32 flat, with uint16 projections.

**Cause.** Gap values from the flats were cast to the projections' type.

**Fix.** `pixel_values.equal_to` makes every such comparison, and a value that doesn't fit matches nothing.

**Test.** `test_a_mark_in_the_flats_need_not_fit_the_projections_type`.

**Cost.** Not timed by itself. [This release's fixes](../../decisions/code/what-each-release-cost.md) were timed together.
