---
summary: A damaged third copy of a save was never mended, yet counted as a copy
status: fixed
release: 0.3.0
---

# A damaged third copy of a save was never mended, yet counted as a copy

**Found by** an independent test of the operator's tools, run by a model, as a lead.

**How it showed.** A pack has three copies once a holder has been away and returns. One of them rots, and every scrub finds it and does nothing.
When a sound holder is then lost, the quick count still sees two, so the save rests on one disk until the next scrub.

**Cause.** `ensure_two` stopped as soon as two copies were sound.

**Fix.** When it has read the copies through, it also rewrites every damaged one. A failure to do so delays no save.

**Cost.** One more write of that pack.

**Test.** `test_a_damaged_third_copy_is_mended_too`.
