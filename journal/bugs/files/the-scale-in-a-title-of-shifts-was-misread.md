---
summary: A title may give the pixels' size, but one that scales the pixels is refused
status: fixed
release: 0.5.0
---

# The scale in a title above shifts was misread

**Found by.** An independent test of the fixes for scans, and then a review of the reader, both of which a model ran.

**How it showed.** `shifts in 0.65 um pixels` was refused. `in units of 0.1 px` and `in 1/16 pixel` were read as whole pixels, in silence.

**Cause.** Any number after `in` was taken for the size of the unit that followed it. And `px` after a number was dropped from every line, titles included, so that cells such as `1.5 px` could be read.

**Fix.** `px` is dropped only from cells. A number with a unit before `pixels` is the pixels' size. Any other number than 1 before `pixels` is a scale, and an error. `steps of 0.1 px` gives a precision, and passes.

**Test.** `tests/scans/test_shift_text.py`, the two tests of titles.

## More of the kind

An independent test of scans, which a model ran, found that any number with a word after it turned the refusals off: `sy sx (pixel size 0.65 um)` was read swapped (45% off), and `shifts [1e-3 mm]` and `x (0.25 px), y (0.25 px)` as pixels (71 and 82%).
A line now also counts as possible headings without its remark, a number in a heading's brackets is an error, and so are a binning and words of order. The guess that two words with one capital are a title is gone, since `Axial lateral` passed by it. So an unknown title of two words over a table without headings stops the run.

## Free titles were refused

That fix refused `# tomopy align_seq, 10 iterations`, as an independent review by a model found: without its remark it has a word for each column.
A comment with words to spare, or with a word of origin such as `tomopy`, now counts as headings only if it looks like them. A cell names a direction, or two are short symbols or variants of one name. A version such as `v1.14` is no longer the heading `v`.
Two bare unknown words still stop the run.

## Headings then passed for titles

An independent test by a model found tables under `# samy, samx (from encoder)` or `# tomopy v1.14: sy, sx` read swapped, 57% off. The remark counted as words to spare, and the version excused its whole line.
Now a remark without a number doesn't count, a version is only dropped, and single words between commas are always headings. Two words in a row that differ only in x, y or z name an order, wherever they stand.
Two unknown words beside a remark with a number, as in `# Sandstone core (20 keV)`, are still a title.
A retest by a model found the same behind a label of several words, as in `# registration output: i, j`, and with `# axis 0, axis 1`. What follows a colon is now judged by itself too, and two numbered axes name an order.
Another found `# registration output (i, j)`, so a lone word on either side of the comma suffices. An initial and a name after a colon are no headings.
