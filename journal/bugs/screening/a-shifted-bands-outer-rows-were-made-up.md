---
summary: A band keeps the rows beside it until its stripes, gaps and shifts have been dealt with
status: fixed
release: 0.5.0
---

# A shifted band's outer rows were made up

**Found by.** Our own tests of options together.

**How it showed.** With stripe removal or gaps, vertical shifts spoilt a band's outer slices, with only a note.

**Cause.** Stripes and gaps belong to the detector's rows, so such a band can't follow its image, and its edge is repeated.

**Fix.** Prepared frames keep as many spare rows on each side as the largest shift. Stripes and gaps are treated in those, and each view's band is then cut out.
A view's gaps are filled only in the rows that show the band, since the small solve knows no others. Drawing on the others doubled one error, to 11%.

| 14 scans of 96 columns, against a steady, flawless one | Before | Now |
|---|---|---|
| Untilted, with stripes or a dead row | 3 refused, and one 5.2% off | 4 to 7% off |
| Tilted, across a gap of three rows | 11.6% | 7.1% |
| The other nine | 4 to 11% | the same, or up to 0.8 points less |

Flawless scans are 4 to 5% off there, since the simulated pixels alias.

**Under `--align`.** An independent test, run by a model, found a band's end slices 28 and 36% off in silence, since only given shifts were followed.
The found ones are not known when the rows are chosen. So such a band keeps a quarter of its height on each side, which is as far as they may reach. Those slices are now 5% off, as under given shifts.
An earlier release's job is held against a new reading under the shifts that it found.

**What failed.** A stop where the repeated rows changed the views by over 2%. An independent review, run by a model, held it against the promise that all corrections combine.

Interpolating shifts before the spare rows were dropped failed too. An independent retest, run by a model, found that an opaque holder two rows away rang into the band, whose end slices went from 8 to 30% off.
The same retest found that a batch didn't compare the rows beside an aligned band. And checking gaps where the shifts put them stopped 5 of its 41 sound bands. All three are mended, with tests.
Checking only the unshifted rows then let a gap pass that every view had moved into, and a further retest by a model found four slices 37 to 70% off. The check now follows the median shift.

**Cost.** Stripe removal holds the spare rows in memory, and `plan` counts them. `--align` reads up to half as many rows again for a band.

**Test.** `test_a_band_that_bobs_gives_the_whole_frames_slices` and its neighbours in `tests/recon/volumes/test_options_together.py`.

**A gap at the edge of the spare rows** was taken for the detector's edge, so the check never saw it. With a shift of six rows in every view, the same retest found six end slices 43 to 120% off.
The cause lay in the references, not in the check: unlit rows at either end of those that are read were cut off, and the last lit row repeated.
If an end is unlit, the references are now measured in the whole frame, and unlit rows with light beyond them stay as a gap. Other scans read no more than before. The test is `test_one_that_they_bring_into_every_view_stops_the_run`.
Our own trial of that cure found that rows which died after the flats still passed there, since screening had seen only the chosen rows. The rows that the median given shift brings in are now searched for dead blocks too. [The others followed](dead-rows-beside-a-band-were-solved.md).
