---
summary: Something that covered a few percent of the frame for some views was solved as sample
status: open
release: 0.3.0
---

# Something that covered a few percent of the frame for some views was solved as sample

Found by an independent test, run by a model: a soft-edged obstruction over 2 to 6% of the frame, in 7 frames.

**Cause.** Blocked frames were told by their mean attenuation, which must jump by 0.1.

**Fix.** `screening/intruders.py` looks at a coarse picture of each view. A place must darken by 0.25 at once, far more than anything else changes around then, stay for three views,
and leave as abruptly. In 200 varied scans, it leaves out just those 7 views for 107 of 117 opaque obstructions, and 54 of 83 with an attenuation of 1. The others hide in the sample's own changes.

**What failed.** Allowing for the beam by the median change took an opaque plate that spreads over the frame for an obstruction. So did a run of any length, and an opaque rod whose two edges creep at once.

**Tests.** `test_a_small_soft_obstruction_is_left_out`.

**Cost.** Not timed by itself. It is part of the whole screening, which was [timed together](../../decisions/code/what-each-release-cost.md).

## Judging the views by their residual

A faint obstruction, and a part whose gain changes for one or two views, still pass. The hope was that a pin fits the volume and a fault doesn't, so that the solve could tell what the frames can't.
Every job already measures each view's residual for its report. A view was taken as odd if that stood out from the median of the views around it, and the volume as doubtful if the odd views' excess could move it by about 2%.

The 200 sound scans were 50 varied ones, 25 chips and boards, 25 rods with a pin, and 100 varied ones with dense beads or needles out to two detector widths. The first 100 were also solved with each fault.

| A view is odd if its residual | Sound scans doubted, of 200 | Faults of over 2% doubted, of 59 | Smaller ones, of 141 |
|---|---|---|---|
| is 1.5 times the usual, and 8 spreads above it | 57 | 48 | 53 |
| and its excess is 4 times the opposite view's | 21 | 22 | 45 |
| and the excess matters | 6 | 17 | 11 |
| and it is twice the usual | 3 | 16 | 9 |

**The premise is wrong.** A dense pin doesn't fit, least of all one that lies outside the solved grid. Its views have up to 6.5 times the usual residual, where a harmful obstruction's have 1.0 to 4.8.
The opposite view vouches for a pin, but a half turn has none, and it didn't in the three sound scans that are left. In noise, a fault that moves the volume by 2% can raise the residual by under a fifth.
Nor can the residual bring back a pin's views that screening has left out, since the volume then never held the pin.

**Not adopted.** It would doubt a quarter of the harmful faults, at the price of four more thresholds and of sound volumes. The report lists the worst views, and `--skip-proj` leaves them out.
Still untried: the residual's *place* in the frame, since a fault stands still while a pin moves. That needs whole residual frames, where the job samples 32 columns.
`experiments/scans/views_by_residual.py` applies the last row's rule to varied scans with and without beads.
