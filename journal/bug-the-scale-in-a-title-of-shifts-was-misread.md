---
topic: Bugs
summary: A title may give the pixels' size, but one that scales the pixels is refused
---

# The scale in a title above shifts was misread

**Found by.** A review of the reader of shifts, which a model ran.

**How it showed.** `shifts in 0.65 um pixels` was refused. `in units of 0.1 px` and `in 1/16 pixel` were read as whole pixels, in silence.

**Cause.** Any number after `in` was taken for the size of the unit that followed it. And `px` after a number was dropped from every line, titles included, so that cells such as `1.5 px` could be read.

**Fix.** `px` is dropped only from cells. A number with a unit before `pixels` is the pixels' size. Any other number than 1 before `pixels` is a scale, and an error. `steps of 0.1 px` gives a precision, and passes.

**Test.** `tests/scans/test_shift_text.py`, the two tests of titles.
