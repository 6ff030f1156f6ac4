---
summary: In interlaced or coarse scans, a sample that crossed the air was taken for the beam
status: fixed
release: 0.3.0
---

# In interlaced or coarse scans, a sample that crossed the air was taken for the beam

Found by an independent test, run by a model. Sound golden-angle scans of a rod or strip were "corrected" by up to 23%, and came out 12 to 25% wrong. 0.2.0 left them alone.

**Cause.** `screening/air.py` measured noise between neighbours in time. Where those are far apart in angle, the sample's own change counted as noise, and whatever was left passed for a beam.

**Fix.** If the clearest patches are smoother in the order of the angles than in that of time, the sample crosses them, and they prove nothing. A slow change behind that is taken from
like views, or asked about. Jumps of those patches that the rest of the frame lacks are an edge.

Of 160 simulated sound scans, 42 were altered or stopped in golden order and 2 with about 30 views. Now none is. With a decay of 10% in golden order, 156 are right instead of 143.

**What failed.** A sturdier measure of noise alone left a thin strip's edge, which reaches several columns between two views.

**Cost.** An interlaced scan whose beam sags behind such a sample asks for `--beam`.

**Tests.** `test_an_edge_in_an_interlaced_scan_is_no_beam` and `test_an_edge_between_coarse_views_is_no_beam`.
