---
topic: Bugs
summary: Open. A sound table of shifts is refused under the comment `shifts in 0.65 um pixels`.
---
# A title in sized pixels is refused

**Found by** an independent test of the fixes for scans, which a model ran.

**How it showed.** The table is refused. 0.4.0 reads it rightly.

**Cause.** In `scans/read/shift_columns.py`, `_SCALE` removes "in 0.65" before `_ASIDE` can remove "0.65 um", so "um" is taken for the table's unit.

**Fix.** None has been tried.

**Tests.** `test_a_title_may_give_the_size_of_its_pixels` in `tests/scans/test_shift_text.py`, an expected failure.
