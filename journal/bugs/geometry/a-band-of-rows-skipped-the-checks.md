---
summary: A tilted band of rows passed with its slices in the air, or with a wrong tilt
status: fixed
release: 0.3.0
---

# A tilted band of rows passed with its slices in the air, or with a wrong tilt

Found by independent testing by a model. Rows 16 to 48 of 128 put the slab 34 slices from a plate, and it read 0.88 of the
plate's density. Under 8 rows, any tilt and any slab passed.

The band's middle row becomes Z = 0. Views of a band beside the sample share almost nothing, so no other geometry fitted
better. Under 8 rows the checks did not run.

A band is now judged if the tilt is at least 4°, the shadow is cut, and there are fewer rows than the width times the
tilt's sine. It stops if the checks' copy has under 8 rows. If it leaves out the frame's middle row, it also stops unless the
views agree or a small solve foretells 40% of them. That solve left 0.07 to 0.26 in the true slab, and 0.82 to 0.91 in air.

Cost: those bands need more rows or `--no-checks`, even with true values. Six such rows gave a correlation of only 0.47
with the truth. A faint band round a sample off the middle was stopped too, which is [partly mended](a-noisy-band-round-its-sample-was-stopped.md). Judging centred bands as well stopped at least 18
faint sound ones among 200 seeds, and was undone.

Still open: a tilted band of under 8 rows that is given no tilt looks like a choice of untilted slices (an expected
failure). A band whose middle is the frame's, or a file that was cut beforehand, gets only the ordinary checks.

Tests: `tests/recon/volumes/test_band_of_rows.py`.
