---
summary: Screening took a strip's edge for a falling beam, and missed a beam that sagged and recovered
status: fixed
release: 0.3.0
---

# Screening took a strip's edge for a falling beam, and missed a beam that sagged and recovered

Found by the independent test of scans, run by a model: a sound strip lost 10% of its density, and a sag of 8% gave 2.4 times the mass.
The trial below also found sound scans scaled by up to 45% for a bright phase fringe.

**Cause.** The clearest patches passed for air if they agreed with one another, and their change was the difference of a cubic's two ends.

**Fix.** `screening/air.py` judges the whole course against its noise. It is the beam's if no thin window fits it, and

- the rest of the frame shares it, or
- three columns of patches change in step, which an edge would reach one by one, or
- it is a smooth decay, or a flicker that the rest shares.

If the rest shares only its quick or unrepeated part, the beam did change but the air is not clean, and the run asks for `--beam`.
Bright air must be even, and wider than a fringe.

Patch levels of 1,150 scans (`bar_scans`, `varied_scans` and `plain_scans`, seeds from 1000), on which the rule was chosen. The old rule altered 60 while they were sound. 206 have quiet air:

| | Before | After |
|---|---|---|
| A sag of 8% followed, with air | 13 | 205 |
| A flicker of 2% followed, with air | 62 | 194 |
| A fall of 20% followed, with air | 202 | 202 |

Of 3,450 more sound scans, 4 were still altered (211 by the old rule): fringes behind a plate or coming into view, a plate that left the view, and noise.
So patches that go on matching the flats now overrule a change. After that, about 1,050 fresh ones (seeds from 20000) went through screening,
whole and without their first third, and none was altered or stopped.

**What failed.** Accepting the air whenever its quick part was shared subtracted the strip along with a true flicker (223 scans).
A sum of plates as the rival fitted shallow sags with narrow spikes, and lost 27 of them.

**Cost.** Air that flickers by 0.5% is now followed, so such a stored job starts afresh. A fall of only 2% in a little noisy air is followed in 200 of 221 scans
instead of 219, and asked about in 7. Two looser tests won back 5 and 13, but altered 1 and 11 of 4,600 sound scans.

**Without air,** `screening/flicker.py` follows a white flicker from 0.7% that the light, middling and dark patches share. It mends 162 of 600 scans with a flicker of 1.5%,
leaving 164 missed or off, and altered none of them when they were sound. It needs 48 evenly spaced views, since uneven steps make a plate's smooth course look like noise.
Its slow part remains, so the benchmark, which counts a flicker that is left alone as right, fell from 183 to 141 of 200. Those 162 are left with under 1% of error instead of 1.5%.

**That slight fall** is now followed where it is under 4%, straight to a tenth of its variance, and alike in three columns of patches. That won back 26 of 1,200 scans with a fall of 2%, and the rule altered none of 7,200 sound ones.
An edge that is as straight darkens by more, or in fewer columns.

**Still open.** A sag where no air is in view, which a plate can cause. It has a failing test, whose sag of 3% two plates fit to 0.0013 in attenuation. The sound sample's own mean varies by as much, so the frames can't tell them apart.

**Tests.** tests/scans/test_screening_beam_evidence.py.

**Since 0.6.0.** Only [plain air](../../decisions/reading/asking-about-the-beam.md) is followed. Bright air must reach a side of the frame, which a cup's broad fringe doesn't.
