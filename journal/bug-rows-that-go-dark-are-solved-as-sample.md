# Two rows that go dark in mid-scan, or a block that is dark in every fourth frame, are solved as part of the sample

The independent test of screening's fixes, run by a model, saw volumes about 260% and 187% off with exit status 0, in one run each. Screening mends nothing in such scans, which the test below confirms. **It is not fixed, and no fix has been tried yet.**

The search for parts that die in mid-scan looks for blocks that stay dark for a while. Our guess is that the rows are too thin for it, and the blinks too brief.

Test, expected to fail: `test_pixels_that_go_dark_in_some_frames_are_not_solved_as_sample`.
