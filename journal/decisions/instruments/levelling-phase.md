---
summary: Each node unwraps and levels its own views of phase, on air if it shows and otherwise on the whole view; a sign that nothing shows is asked for
status: stands
release: 0.6.0
---

# Levelling phase

**The problem.** Ptychography gives each view's phase wrapped, with its own offset and ramp, in either sign, inside a scanned ellipse. [As attenuation it was ruined](../../bugs/screening/raw-phase-was-taken-for-attenuation.md), and then only stopped.

**The decision.** The command looks at 47 views, and stores which pixels level a view and the sign. Each reader then unwraps a frame and removes the plane that fits those pixels, so the work spreads over the nodes.
A reader that returned finished frames was the other design. It would have made the command unwrap for nodes that don't see the file, and a scan's digests would have hung on the last bits of an arctangent.
Phase gets no other screening: its rules are about photons, and a lag of 20 radians is no opaque part.

## Unwrapping

CPU seconds for a frame of 2048², with 30 radians of lag:

| Way | Seconds | Kept if |
|---|---|---|
| Down one column and along the rows | 0.07 | no cut remains, in which case every path gives the same |
| scikit-image on the waves binned by 4, as a guide | 0.3 | there are at most 1.5 cuts for each residue |
| scikit-image on the whole frame | 3 | the cuts are shorter than half a side; otherwise the run stops |

One noisy pixel in 10,000 defeats the first way, so measured frames will seldom take it. Removing the plane takes 0.03 s.
Frames that span over a turn are left alone, since their steep edges may be true. Gaps that cut a frame in two are bridged first, or each piece would get its own turns.

## Air

Air is the cells, of 48 by 48, that lie in one plane in every view, grown from the two outermost at each side.
A smooth cylinder of 1.5 views' width first passed for air in 4% of the frame, since noise hid its slope. The mean view shows it.

## No air

Each view loses the plane that fits all of it. An even plate is then added, twice as thick as the contrasts, so that the geometry's checks see an ordinary wide sample.

**A wrong guess.** That plane takes a part of each view's own structure, and no volume casts what is left. An ellipse with axes R and R sin(tilt) sees the same disc from every side, so its planes are the shadows of one wedge.
It was built, and does fit better. But that wedge follows whatever lies near the axis, and the volume was worse:

| Wide plate with | Clean | Levelled on the whole view | On the ellipse |
|---|---|---|---|
| Small pads | 0.52 | 0.50 | 0.53 |
| Large pads, two seeds | 0.33, 0.36 | 0.35, 0.36 | 0.37, 0.45 |
| A strip | 0.20 | 0.20 | 0.32 |
| A step across half of it | 0.21 | 0.34 | 0.49 |

Less each slice's plane, the step's errors are 0.134 clean and 0.140 levelled. So what it loses is an even slope, which no such scan measures.

The level is lost, and the floor at zero with it. On a wide chip of 256 columns the error is 0.231, against 0.147 for clean line integrals and 0.233 for those without the floor. So the levelling itself costs nothing.

## The sign

Air settles it, and so does a complex wave's absorption. For phase alone, skewness would take a porous plate for a grainy one, and the views' mean level is the probe's as much as the sample's. So the run asks.

## Results

Twelve forms of one chip from another projector: clean, negated, with offsets and ramps, wrapped, in an ellipse of zeros or NaNs, and complex.

| Chip | Clean, as attenuation | The twelve forms | Density |
|---|---|---|---|
| In air | 0.339 | 0.339 to 0.340 | 0.999 to 1.000 |
| Wide, with `--phase-sign` for all but the complex one | 0.270 | 0.271 to 0.273 | relative |

A chip of 640 columns whose wires stepped by 5.3 radians a pixel, in 240 places of one view, was rightly stopped.
A faint sample in air, whose lag was about five times the noise of a pixel, showed no air, and so was asked for its sign and would be relative.

**Tests.** `tests/scans/test_phase_frames.py`, `tests/recon/volumes/test_phase.py`.
