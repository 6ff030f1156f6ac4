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

**Tests.** `tests/scans/test_phase_views.py`.
