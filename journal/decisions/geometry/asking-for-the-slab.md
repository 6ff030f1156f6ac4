---
summary: The user gives the sample's thickness
status: stands
release: 0.2.0
---

# Asking for the slab

This replaces the slab finder of [Settling the geometry](settling-the-geometry.md) and
[Judging a geometry without solving](misfit-without-a-solve.md), which is in `experiments/scans/finding_the_slab`.

## The problem

Of 30 sound scans made by someone else and given only their tilt, 11 stopped and 6 were wrong with exit
status 0. The slab came from where structure was in focus, so anything under its threshold became exact
zeros: three of a chip's four metal layers, faint grains, and the wiring under a lattice. Our own 200
scans had not shown it, since their samples are about equally strong at every depth.

## Options

| Option | Result |
|---|---|
| Tune the finder | Its entry records many rounds of that. Any threshold erases what lies under it, and a plain layer has no focus at all |
| Always solve the whole depth | The chip's three weak layers correlate 0.93 to 0.97 with the truth. But a wide plain sheet read 0.29 of its density |
| **The whole depth, or ask where the scan can't show the thickness** | No threshold decides what is in the volume. The price is a question, and more slices to solve |

The checks went from 2,800 lines to about 1,900, although they now [check the tilt](checking-the-tilt.md) too.
The question doesn't say where structure was seen, which would need the finder. It points to the
filtered backprojection instead.

## When to ask

| Rule | Result |
|---|---|
| The shadow is cut at both sides | A disc that left the view at one side, or at the top and bottom, had 0.55 to 0.85 of its density, with exit status 0 |
| It is cut at any edge | Noise alone seemed to cut two faint samples at 25 photons a pixel (layered scans 50000 and 72084) |
| **At any edge, and more than once in 16 views** | Neither of those is asked |

The wider grid still follows the first sign of a cut, since that is part of a saved job's id.

## Checking slices that the user gives

Two tests can only stop a run. The first asks whether structure comes into focus outside the slab. It works
out what a layer inside would leave at each depth, by the same sums, and doesn't believe a frequency there.
Lattices refused their true slab twice over. Plain means turned a fine one into a moiré in the binned copy,
so that is now filtered. And the window spread its peaks to false depths, so the rings beside a peak don't count.

The error used to suggest the least `--slices N` that held what was seen. A chip 32 slices thick, 18 below the centre, was
told 60. That gave 74% of its density and cut its weakest layer, with exit status 0. A margin would be one more guess, so
the number is gone. The error names both causes, too few slices or a sample off centre, and says how to read the rows
from a backprojection. For that chip it is sharp in slices 61 to 88, of a true 58 to 89: plain faces don't show.

### The rim

With that test alone, half the slices gave a wrong volume on 16 of 53 scans (77000 to 77059). a86eac3 misses 4 of
the same, so this was a regression. Of the other 12 it refused 5 as a cut sheet and one as too thin, and it chose
a wider slab for 6, from its outline fit or its finder's margins.

The second test fits the median view, where an end of the shadow is in view. We tried these on 586 tilted scans,
and on 500 to 800 plain shapes with their tightest true slab:

| Option | Result |
|---|---|
| A plate inside the slab against a thicker plate, as in a86eac3 | Stopped wide sheets, whose upper rim looks like a bevel. With an end in view, it still stopped 9 of 500 plain shapes, mostly steps and pairs of discs |
| Any rings inside against any rings beyond too | The spare rings fit stripes and fringes: hundreds of true slabs would stop |
| **Any rings inside against a thicker plate** | Catches 6 of the 16. No further sound scan stops |
| Least squares in depth for each frequency (`experiments/scans/slab_by_least_squares.py`) | Spare layers gain up to 2.3% with true slabs, and only 2% to 3% on the wide misses |
| Believing the focus nearer to a face | Catches one more of seven tried. Not kept |
| **Testing the focus of a wide sample whose views barely agree** | Catches 2 of the 16. It needs 40% of the slab's energy, and no broad shape that moves: without those, three cut outlines stopped |

The median removes grains that the mean keeps. Columns near the axis are left out, since grains there
hardly move. Over an arc, a sample beside the axis seems higher or lower, so the slab gets that margin.
The two fits are two more tasks for the examiners. For a 1024²×256 job they add about 0.2 s of CPU on a loaded machine,
and under 0.3 s of waiting on 8 cores.

## Measuring "erased"

`benchmarks/layered_scans.py` makes samples from voxels, with parts down to a tenth of the strongest.
`benchmarks/sound_scans.py` holds each part's contrast against a solve with the true slab and axis.
Its measure changed twice, each time after it had reported faults:

- With a limit of half, 17 of scans 0 to 199 failed, nearly all for a thin layer at a face. The whole
  depth blurs such a layer to about half. The limit became a fifth, and parts under 5 standard errors no longer count.
- Scans 70001 and 70020 then got negative shares, with a standard error of 1.5
  in the second. The missing cone shades the plain part at its faces, and the fit gave that shading to the
  faint part. With each slice's broad shading taken out, they keep 0.75 and 0.34 of their best.

| Scans | Result |
|---|---|
| 72000 to 72199 | The older measure reported three, and the new one only 72007, a [false axis](checking-the-tilt.md#untilted-half-turns). One needless question |
| 74000 to 74055, after those were mended | One film erased under `--slices all`: see below |
| 75000 to 75199, after that too | No part erased, and no other stop. 664 parts kept at least 0.55 of their best |
| 81000 to 81199, with the test of the rim | The same. 690 parts kept at least 0.44 |

## No floor at zero under `--slices all`

In scan 74006, phase fringes make a coating's pores negative. To keep them at zero or more, the solve moved
the wide foil's mass into the coating, which no view can contradict. The slices behind it became zeros, with
their film. Such a scan doesn't show each slice's level, so the floor is a guess there, and it is now left out.

| | With the floor | Without |
|---|---|---|
| That film's correlation with the truth | 0.14 | 0.73 |
| Error of the structure on 24 other wide scans | | from 4% less to 49% more; mostly 3% to 20% more |

The floor does help, mainly against noise around sparse parts. We chose the route that erases nothing.
`--slices N` keeps the floor for any N.

## What remains

The whole depth is not as good as the true slab. The faces of a flat disc in full view had half of its
density, and the blur spreads over several slices. That is the missing cone, which only a given thickness
fills. The manual says so.

Half the slices still give a wrong volume without a stop on 8 of those 53 scans, and on 6 of 52 fresh ones (82000 to 82059).

- Scan 77025 shows only noise, and 77016, 77022 and 77038 too little: least squares gains under 3.2 standard deviations.
- Scans 77010, 77018, 77020 and 77032 lose 3 to 5 slices at a face, where a layer at that face leaves its blur too.
  Our tests can't tell the two apart, but we have not shown that none can. The fresh misses lose 2 to 6.

The checks also stop about one in twenty sound scans of [plain shapes](checking-the-tilt.md#bare-outlines).

With the true slab the floor stays, and strong fringes can still empty a plain layer: in scan 74006 the foil's middle is zero.
