---
summary: Only known headings choose the columns of a table of shifts, or reorder its lines
status: fixed
release: 0.5.0
---

# The columns and the order of a table of shifts were guessed

**Found by.** An independent test of scans and instruments, which a model ran.

**How it showed.** A table with angles in steps of 1° was sorted by them (39% off). Headings that put the rows first were lost behind a line of units, a comment or another delimiter (42% off). Both ended with status 0.

**Cause.** Any column whose sorted values stepped by 1 was the counter. Only the last line that was divided like the numbers gave headings, and unknown ones meant columns first.

**Fix.** Every line above the numbers is read, however it is divided. Only a column that is headed as the views' numbers reorders lines. Unknown or contradictory headings, other units and file names that go back are errors. The cost: headings such as `a,b` must be replaced. Tables of angles were read for the same guesses: they are never reordered, and stop if the column or the order is unclear.

**Test.** `tests/scans/test_shift_text.py`.
