---
summary: The run asks about a beam that changed behind a wide sample with little tilt, and about a light bar that passes for one
status: fixed
release: 0.5.0
---

# An unfitted beam stayed in silence, and a light bar passed for one

**Found by** an independent review, which a model ran, among the stated limits.

**How it showed.** Under 4° of tilt the beam is not fitted, so a decay of 8% left wide bodies 4 to 9% off with status 0. And two noisy bars lost most of their attenuation as a "beam" that changed by 1.5%.

**Cause.** Nothing looked for a change without air, since the untilted fit gives sound rods false gains. The bars' lightest patches were within 1% of the flats, and so passed for air.

**Fix.** The first view comes again after a turn, or mirrored after half an untilted one. If all its levels have then moved alike, by three times more than in the steps around, the run asks for `--beam`. With `--beam changing` those bodies are 2 to 4% off, which is about their noise. A slight change that only the rest of the frame bears out is asked about too, if it would take away half of the sample.

Of 204 scans with little tilt and no air, none is asked about under a steady beam, 104 under a decay of 3%, and 141 under one of 10%. The screening of 460 fresh sound scans and three published ones did not change.

**What failed.** Taking the decay out as a line before the fit was no better than the fit alone. Asking about bright air that is not on both sides of the frame caught a cup's broad fringe, but also stopped two sound scans in the tests, and was undone.

For tilted plates we tried asking wherever a forced fit would change the density by 3%. Of 1,080 scans under beams that changed by 3 to 10%, 167 are asked about already, and four end over 3% off. That rule would have caught one of those and stopped two right ones, so it was not kept.

**Still open.** A beam that returns to its level, a shorter arc, and a sample that changes quickly at the scan's ends. Nor is a scan with given shifts asked about: a retest by a model found that a tapered sample that rose was stopped.

**Tests.** `tests/scans/test_screening_beam_evidence.py`, with an expected failure for the cup.

**Since 0.6.0.** [The run asks](../../decisions/reading/asking-about-the-beam.md) wherever the brightness varies without air, at any tilt and on any arc. The test of the first view is deleted, and the cup is left alone.
