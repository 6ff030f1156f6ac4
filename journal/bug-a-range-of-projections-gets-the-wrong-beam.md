# With `--start-proj`, screening allowed for the wrong beam, and a wide plate came out 41% too dense

Found by the independent test of scans, run by a model: the second of two turns, under a beam that fell by 10%.

**Cause.** Screening knew only the chosen projections, so it dated the flats to the ends of that range.

**Fix.** The beam is judged on the whole scan and then cut to the range. Up to 360 frames outside it are sampled, or 24 if they
are compressed. Frames that can't be read, and lost frames at the scan's ends, are ignored, since they may be why the user chose a range.
Where the other projections have no angles, the range is judged alone, as before.

**Cost.** Those reads. A ranged job whose beam was scaled gets new mends, and starts afresh.

**Tests.** `test_a_range_gets_the_whole_scans_beam` and `test_bad_frames_that_the_user_cut_off_change_nothing`.
