---
summary: A title's units count whatever its length, and paths, names and pixel sizes stop nothing
status: fixed
release: 0.5.0
---

# Titles of tables of shifts were misread

**Found by.** An independent test of [an earlier fix](tables-of-shifts-were-guessed.md), which a model ran.

**How it showed.** `# all shifts in um` over four columns was read as pixels: 41% off, with status 0. A path, `Operator: M. Smith` or `Measured shifts` stopped the run.

**Cause.** A title with one word for each column passed for a line of units, of which only two words were read. In other titles, any word could be a unit.

**Fix.** A line holds the columns' units only if it says pixels above both shifts. Any other line is read whole, less its paths, initials and stated quantities. A phrase in sentence case, or one that ends in a word such as `log`, is no pair of headings.

**Still open.** Other comments that name a length's unit without a number are refused, on purpose: they may speak of the shifts.

**Test.** `tests/scans/test_shift_text.py`.
