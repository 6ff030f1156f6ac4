---
summary: With `--start-proj`, screening allowed for the wrong beam, and a wide plate came out 41% too dense
status: fixed
release: 0.3.0
replaced: Where no air is in view, by [fitting-the-beam](../../decisions/reading/fitting-the-beam.md)
---

# With `--start-proj`, screening allowed for the wrong beam, and a wide plate came out 41% too dense

Found by the independent test of scans, run by a model: the second of two turns, under a beam that fell by 10%.

**Cause.** Screening knew only the chosen projections, so it dated the flats to the ends of that range.

**Fix.** The beam is judged on the whole scan and then cut to the range. Up to 360 frames outside it are sampled, or 24 if they
are compressed. Frames that can't be read, and lost frames at the scan's ends, are ignored, since they may be why the user chose a range.
Where the other projections have no angles, the range is judged alone, as before.

**That fix caused three bugs**, which an independent retest by a model found. Bad frames that the user had cut off rescaled the sound ones (185% off),
a rig in those frames made a false decay (67%), and a later turn of a changing sample was scaled back to the first.

**Second fix** (`screening/chosen_range.py`). The chosen frames are judged alone first, with the flats dated on the whole scan. If their air then matches the flats,
that stands. Otherwise the whole scan is judged too. Where the two differ, the whole scan's beam is taken only if it is one smooth drift, alike in the light and dark parts
of the frame, that goes on through the range. If not, the run asks for `--beam`, unless the chosen frames are steady and the others only darker, or brighter than the flats.

A second retest found a range between two groups of flats anchored on the line between them, up to 18% off. It is now anchored at the nearer group, and the whole scan's course also counts if it meets both groups.

Random ranges of 300 simulated scans, as over 3% wrong / asked:

| Fault | Before | After |
|---|---|---|
| none | 0 / 0 | 0 / 0 |
| another beam in the cut-off frames | 30 / 3 | 0 / 26 |
| a beam that fades in them | 85 / 6 | 1 / 10 |
| a true decay of 15% | 25 / 2 | 25 / 46 |

A sample that thickens evenly and steadily gives the frames of a decay, with or without a range. A refill just before a range without air gives those of a shutter that opened late, and is not followed.

**Cost.** Those reads, which a range with air is spared, and the questions above. A ranged job whose beam was scaled gets new mends, and starts afresh.

**Tests.** `test_a_range_gets_the_whole_scans_beam` and `test_bad_frames_that_the_user_cut_off_change_nothing`, and tests/scans/test_screening_ranges.py.

**The same fault with `--skip-proj`,** found before 0.6.0 by an independent tester, a model. The beam behind a wide plate fell by 12% in views 0 to 11. `--skip-proj 0-11` asked nothing and gave
1.25 times the density, even with `--beam changing`, where `--start-proj 12` asked and gave 1.007. The skipped views were missing from the whole scan too, so nothing lay outside the range.
Now those before the first kept view and after the last count as outside it (`test_skipping_the_first_views_hides_no_fall_of_the_beam`). Views that are skipped amid the kept ones stay unread, even beside flats.
