---
summary: Only four views were searched for jumps of 2π. Now all are, and one stop names the spoilt ones.
release: 0.7.0
status: fixed
---

# Jumps of a turn stayed in unwrapped phase

**Found by** an independent test, which a model ran. Patches that another program had left a turn too high, in 6 of 160 views, put the volume 37% off.
Phase that was shifted while wrapped, 8-bit codes and a pixel of -9999 passed too.

**Cause.** A frame that spans over a turn was believed, and the search for jumps pooled four views.

**Fix.** The command looks at every view, and asks about all spoilt ones at once. It doesn't mend them, since a true edge may be one turn high.

**Cost.** 13 core-seconds in place of 1.1 for 400 views of 1024×768. [The decision](../../decisions/instruments/evidence-for-air-and-sound-views.md) has the figures.

**Gaps in this fix,** found by an independent test, which a model ran. Lone pixels that were a turn off left the volume 31% wrong, a streak of one row 8%, and markers of -50 129%.
A step that was followed by its opposite lay in no even slope, and wasn't counted. It now is, and a view is also named for pixels that lie over half a turn from four even neighbours, if they cause half of its steep steps. Without that condition, nine sound scans were stopped for the corners of dense parts.

A run of 14 failed views passed too (64% wrong), since it spoilt the median by which it was judged. Such a run is now judged by the whole scan, if it begins and ends at once. **Open:** a long run whose views resemble one another, and a view of which only a part failed.

**A bug that this fix bred,** found by an independent test, which a model ran. 18 sound views of a wide, regular mesh were called failed. Its neighbours' likeness swings between 0.13 and 0.76 with the angle.
A view must now also fall four such swings below the usual. The spread about the median failed for that: a slow trend widened it, and hid a failed view.

**Tests.** `tests/scans/test_phase_views.py`.
