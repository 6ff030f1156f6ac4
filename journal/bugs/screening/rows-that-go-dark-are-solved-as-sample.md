---
summary: Rows, columns or blocks that were dark, bright or frozen in only some frames were solved as part of the sample
status: open
release: 0.3.0
---

# Rows, columns or blocks that were dark, bright or frozen in only some frames were solved as part of the sample

The independent test of screening's fixes, run by a model, saw volumes about 260% off for two rows that go dark in mid-scan, and 187% for a block that is dark in every fourth frame.
Both ended with exit status 0. Columns that died were blamed on the axis.

**Cause.** Only dark parts, three pixels thick, that stayed dark for three frames were sought, and only in a few frames.

**Fix.** `screening/outages.py`. A job's command now sees every pixel, and sums short pieces of each row and column. Where a sum jumps between neighbouring angles, those two views are searched
for a rectangle whose sides all appear at once. It is followed through the scan, and counts if it stays, blinks, or goes out briefly while nothing near it changes.
A rectangle of a noisy scan that repeats its counts, by a chance under e⁻⁴⁵, is frozen. Screening leaves out the frames or makes a gap, whichever loses less, and stops if neither can be borne.

**What failed.** A pair of views alone took 12 of 450 sound scans for faulty: edges that creep in at the rim, plates that turn edge-on, and faces that line up with the beam.
So a mere change of gain must have two clear states that the next lines don't share, and last three views. Scans made without noise repeat themselves too, and the pixels' gain first passed for noise.

**A regression,** found by a review by a model: a rod with grains, made without noise, lost 37 of 120 frames as frozen, since sharp moving grains passed for noise. So did 82 of 800 scans that were noise-free, quantised or denoised.
Now a frozen part must be as unlike its last counts as noise makes it in all other views, whereas a still part is at times half covered. None of the 800 is altered.
A retest by a model showed that this hid freezes that overlap or never end, so it is waived where even the calmest tiles differ by white noise. Frames stored twice with their angles are no freeze.

**A retest by a model** found four holes, with volumes 35 to 310% off.

| Missed | Fix |
|---|---|
| An outage that touched another, or a gap | What is left is searched again, with each gap's pixels standing for the nearest live ones |
| One in the first or last frames, or at a side | A brief outage needs no neighbour on both sides. A mistake there costs only those frames |
| An obstruction, if there was any outage | It is sought last, in what is left |
| One or two rows or columns that were dead in every projection, but not in the flats | They are judged like thicker blocks, if they see no light at all |

Our own trials then found a lattice taken for an outage across left-out views, and the ragged rim of an opaque rod for a dead line. Both are fixed, and have tests.

**Limits.** Parts that are not rectangles are found only if they stay dark. Between views over 14° apart, only a part that then stays out for 130° is found. A change of gain by 20 to 50% is found in about two scans of five: it hides in few photons, in a lattice, or in one or two views.
Of simulated opaque bars with no blur at all, about 1 in 100 loses a line or a few views.

**Cost.** The command reads the whole scan once before a job, also a large or compressed one, though such a job resumes with its stored mends: about 3 ns of one core a pixel, besides decoding. A scan with a suspect part is read twice or thrice.

**Tests.** tests/scans/test_screening_outages.py. Two tests that limited a job's reading to a sample now hold `info` to that limit, and a job to one pass.

**A block on the axis that was briefly out** became a gap in all views if one of the first frames examined showed it, and that gap stopped the run. For a wide block, the search for outages now goes first, and up to a sixth of the projections are left out instead (`tests/scans/test_screening_pixels.py`).
