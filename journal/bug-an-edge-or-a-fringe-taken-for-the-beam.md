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

Then 750 fresh sound scans (seeds from 9000) went through screening, whole and without their first third. None was altered or stopped.

**What failed.** Accepting the air whenever its quick part was shared subtracted the strip along with a true flicker (223 scans).
A sum of plates as the rival fitted shallow sags with narrow spikes, and lost 27 of them.

**Cost.** Air that flickers by 0.5% is now followed, so such a stored job starts afresh. A sag of 2 to 3% in noisy air beside a wide sample
is still missed in about 1 scan of 20.

**Tests.** tests/scans/test_screening_beam_evidence.py.
