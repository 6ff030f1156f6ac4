---
summary: On a few dozen columns, views in which an opaque rod covered one more column were left out as blocked
status: fixed
release: 0.3.0
---

# On a few dozen columns, views in which an opaque rod covered one more column were left out as blocked

Found by an independent test, run by a model, and kept as a failing test.

**Cause.** The logarithm of a patch that is nearly covered leaps with each line of pixels, and in so narrow a frame that moves the mean by over 0.1.

**Fix.** A slightly darker run is kept if it differs from the view beside it only in patches that already hold an opaque part (`not_by_an_edge`).

**Cost.** A small obstruction that comes in right beside an opaque part is missed.

**Test.** `test_a_tall_opaque_rod_on_a_photon_counter_is_left_alone`.
