---
summary: An arc whose brightness runs from one extreme to another asks for the beam, and a full turn fits a lean beside a straight drift
status: fixed
release: 0.5.0
---

# A settling beam passed for a lean, and a lean for part of a decay

- **Found by:** a model, in measuring the beam's fit on other courses of the beam.
- **How it showed:** Through the command, wide plates on a half turn read 5 to 11% too dense under a beam that fell in an S. On a full turn, plates that lean by 2° read 2 to 6% off under a straight decay.
- **Cause:** On an arc, any cosine that beat a parabola was a lean, but half a cosine is an S. On a full turn, a drift spoilt the cosine's fit, so the view beside the flats set the density.
- **Fix:** The run asks if an arc reads as a lean, both its ends lie at extremes, and over 2% of the density depends on the answer. `--beam changing` then left those plates within 0.3%.
  A full turn takes the middle of a lean beside a straight drift, if that fits within the errors and clearly better than a cubic, and the cosine is no sag.

Fresh plates, with changes of 3 to 15% and leans of 0.5° to 2° that were imitated by offsets:

| Scans | Of | Asked, before | now | Over 2% off, before | now |
|---|---|---|---|---|---|
| Half turn, a falling or rising S | 248 | 21 | 167 | 158 | 15 |
| 270°, the same or a sag | 192 | 8 | 85 | 94 | 18 |
| Half turn, a lean | 124 | 7 | 53 | 8 | 8 |
| Half turn, a lean and a straight decay | 124 | 27 | 42 | 57 | 45 |
| Full turn, the same | 172 | 0 | 0 | 113 | 46 |
| Full turn, a lean and a curved decay | 172 | 2 | 2 | 109 | 92 |
| Level and steady, any arc | 412 | 1 | 2 | 0 | 0 |

None of these 6,180 scans, under 15 courses, got worse by 1%. Of the 7,950 on which the rules were chosen, 5 did. Of ten plates that truly lean, eight are now within 1.1%.

- **Cost:** Two in five leaning plates on half turns are asked about. They have the very frames of a level plate under an S. `--no-checks` reads them as before.
- **Failed:** A lean beside a drift on arcs too. It took 81 wrong half turns to 36, but 28 of 174 wavy beams got worse, 20 of them over 5% off. Beside a parabola, on full turns,
  it mended 60 of 141 curved decays, and spoilt 12 scans that have no lean. Asking whenever an arc starts at its brightest missed the rising S.
- **A ripple** of about one turn passed for a lean beside the drift, as a retest by a model found: a level plate read 4% light, even with `--beam changing`. That option now always takes the flats' level there,
  and the lean must fit better than ripples of 0.8 and 1.2 a turn. Of 630 such beams 9 are still worse than before, against 62 of 210 leans that are mended. A ripple within a tenth of the turn's period stays open.
- **Still open:** A lean under a decay on an arc, under a curved decay, or with its thinnest view at the flats. A level plate under another smooth beam has the same frames, and neither answer to `--beam` would help.
- **Tests:** `tests/scans/test_leaning_plates.py`, with three expected failures, and `tests/recon/volumes/test_changing_beam.py`. Three leans on arcs that used to be fitted are now tested to ask.

**Since 0.6.0.** These rules are deleted, and [the run asks](../../decisions/reading/asking-about-the-beam.md). What stays is no fault of a rule: a lean under a changing beam has the frames of a level plate under another.
