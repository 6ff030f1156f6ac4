---
summary: The first leader settles the geometry, once
status: stands
release: 0.1.0
replaced: Its slab, by [asking-for-the-slab](asking-for-the-slab.md); its fallback axis, by [checking-the-tilt](checking-the-tilt.md)
---

# Settling the geometry on the nodes

Partly retired. The sections on finding or widening a slab are replaced by [Asking for the slab](asking-for-the-slab.md),
and the fallback to the middle column by [Checking the tilt](checking-the-tilt.md). Settling once, on the nodes, stands.

## The problem

The command used to fix the whole geometry before any node started, and the job's id, the staged
volume and the memory check all followed from it. Now the axis, the roll and the slab may come from
the data, and the nodes find them.

## Options

These were weighed, not built and timed.

| Option | Why not, or why |
|---|---|
| The command examines the scan | Login nodes are small and shared, and a job's heavy work belongs on its nodes |
| The nodes report, and the command submits the final job | A job on a standing cluster would stall when its command is interrupted in between |
| Every epoch examines again | The last digits may differ between machines, and a save fits one slab only |
| **The first leader stores what it settled, once** | The command submits one specification, as before, and any worker can derive the geometry |

The id therefore depends on what the user gave and not on what is found. The command stages a volume
with the default geometry, and the leader remakes it in place if the result differs.

Ids changed, since leaving out `--rotation-axis` no longer means the middle column. A format 1 job is
found by comparing its stored problem with the command, and checking that this scan gives its id.

## Cost

On one node of 4 busy cores, the stage took 1.4 s for the 1024²×256 chip scan. Set-up took 11.6 s and
an exact iteration 1.3 to 2.2 s. More nodes share the reading, but not the leader's examination. We
had planned to start the data term meanwhile on a guess, and dropped that: a wrong guess costs more
than the stage does. It was later built after all: see [The time outside the iterations](../job/solving-on-a-guess.md).

The misfit took 1.4 s in the same run, as much as an iteration. It projects the volume into 13 views
and compares 32×32 pixels of each. Those pixels are kept from set-up, so that a finished job never
waits for a scan that only its command can see. The objective's own value would have been free, but
it is weighted and includes the unmeasured margin.

## A sheet wants no spare slices

A wide, even layer casts the same shadow from any depth, so it spreads over whatever is solved. For a
sheet 18 slices thick with balls in it, seen by 96 columns at 25°:

| Slab | Error | Density |
|---|---|---|
| The true 18 slices | 0.121 | 0.99 |
| Found, with a margin (23) | 0.397 | 0.79 |
| The same, with the coarse solve started in the inner 19 | 0.327 | 0.85 |
| **Found, with no margin (19)** | **0.154** | **0.95** |

We expected the start to hold the layer in place, and it hardly did. So where nearly every pixel of
the views absorbs, the slab ends where the structure does. Each spare slice still costs its share: a
sheet of 12 slices that got 15 read 0.80. A sheet with no structure has no depth to find, and read
0.29 of its density over the whole 62 slices.

A sheet with no slab now stops the job and asks for `--slices`. At first only a sheet in which nothing
moved did, but the corners of a plain square plate move and still have no depth that comes into focus.
They blur into every depth, which once stopped the true `--slices 19` in favour of 78. So depths that
fill the whole range are dropped if the views agree by less than 0.25.
Varied scan 106 seemed to be of that kind. In fact its depths were never looked for, because its axis
was unclear. Over its whole 64 slices it read 0.46 of its density.

## Chosen slices are a window

Under a tilt, solving only slices that cut the sample gives false features, and stopping broke a
documented use. The job solves what it would solve without them, and writes the chosen part. Around a
sheet, the chosen slices are taken as the slab, since the user may know faces that the data can't show.

## A sheet's slab can't be trimmed further

Sheets of 12 slices with balls got 14 to 16, since the focus blurs. But of the 32 varied scans that
count as sheets, 17 already have a slab that ends inside the sample, by up to 4.2 slices. Taking off
half a slice more would cut those further, so the slab was left as it is.

## A faint sheet stops

That cut does harm. Two sheets of tissue had errors of 0.60 and 0.31, against 0.11 and 0.19 with the
true slab. A plain layer's depth lies wholly in the missing cone, and a spare slice harms as much as a
missing one: from 0.11, one slice less at each face gave 0.29 and 0.31, and one more 0.31 and 0.25.

| Option | Result, solving without the detector's faults |
|---|---|
| The slab ends where the structure does | mean error 0.259 on 43 further sheets; 0.131 with true slabs |
| A skin that grows as the contrast falls, and a smaller margin for noise | 0.246 on those. The two tissues went from 0.58 and 0.28 to 0.44 and 0.08 |
| Also stop below a contrast of 0.15 | stops 28 of 69 sheets, a wide simulated chip (0.146), and a plain sheet with balls (0.086) |
| **Also stop below 0.08, or more with noise** | below 0.08, 13 of 13 sheets were tissue, with errors of 0.14 to 0.55 |

We fitted the skin on a formula for the error, over 312 sheets. It promised 0.401 to 0.362, and real
solves gained less, since a cut through strong structure costs more than it assumed. So less is now
taken off for blur (0.45 pixels, not 0.7). Sheets above the limit still often have twice the error of
their true slab. Ghosts of a regular sample can also widen a slab: one chip got 67 slices for 17.
So a sheet with an empty stretch of over a quarter of its slab stops too, which caught 7 of 10 such sheets.
A small sample behind an absorbing window looked like a faint sheet, until we asked for even views.

## A small solve finds a sheet's faces

This replaces the skin, the limit on contrast and the stop for ghosts that are described above.
Focus blurs by a pixel or more, and by more at a steep tilt or in a half turn. We tried three profiles:

| Profile | Result |
|---|---|
| Focus, with a threshold | median error of a face 0.7 to 0.8 pixels on chips, cells and grains |
| Focus with half the blur along the rows | nearly the same curves: the missing cone sets the blur |
| **Each slice's structure, after 30 iterations with TV and 5 spare slices a side** | mean error 0.44 pixels where noise is low, tissue included |

Twice as much TV was worse (0.52), as were the fourth moment and the 99.9th percentile (0.48, 0.49).
We did not compare the misfits of candidate slabs, since one solve shows both faces. It takes the 96
columns round the axis and at most 144 views. On 19 sheets at three times the size, mostly binned by 2,
every face was within two slices, and 36 of 38 within one.

We had assumed that a sheet with its rim in view could take a margin. It can't: the worst of 18 had 5.1
times the error of its true slab. They now count as sheets. On scans 8000 to 8199, not seen before:

| 78 wide scans | Stop | Over 1.3 times the true slab's error | Largest |
|---|---|---|---|
| Focus alone | 14 | 11 | 5.15 |
| With the solve | 17 | 2 | 1.32 |

Scans 7000 to 7249 were measured first: 17 of 86 stopped, and 3 were over. One had 4.0 times the error,
a tissue whose phase fringes raised its contrast to the limit. We then raised that from 0.17 to 0.18,
but fringes can treble a contrast, so such a case can recur. The misses at 1.3 are thin lattices with a
spare slice at each face.

**Faint sheets still stop.** We let 26 of the quieter ones go on. Of the 8 tissues without a plate or
rings, 5 had 1.8 to 4.5 times the error. In scan 146, at 20,000 photons, the structure in view ends
1.7 pixels short of a face, and nothing else marks that face. A rim in view does show the thickness, as
the width of its ramp. That was not built, and would settle some of these.

**Ghosts.** We expected the solve to reject them, but it shows them too, because what casts them lies
outside its grid. Nor do the spare slices reveal a real layer that was left out: TV flattens its streaks.
What works is to cap each frequency of a view at its median over the views. A lattice's peaks go, and its
missing cells remain. Ghosts then had at most 1.6 times the energy of the streaks, and real second layers
more, though only just for a lattice a quarter as strong as the first. A fainter one can be lost.

**Given slices.** Focus now counts even where the views barely agree, but only to solve more, or to stop
a faint sheet that passes both faces of the slab. One face was not enough: it refused the true slices of
2 noisy tissues in 200 scans. On the 176 tilted scans of 8500 to 8699, no true slab was refused or
widened, and 5 halved ones went unnoticed, all of them tissue. That share is about what it was.

## Fringes, and ghosts that stay

Fringes let 35 of 104 quiet tissue sheets go on, some 3 to 5 slices too thin and two 20 too thick. We
measured each candidate on the small solve, as a share of the sheet's density:

| Measure | Tissue, most | With fringes | Least of the sheets that went on |
|---|---|---|---|
| Standard deviation, under 3 pixels | 0.09 | 0.39 | 0.20 |
| The same, from 4 to 12 pixels | 0.06 | 0.11 | 0.045 for lattices, 0.07 for grains |
| Mean less median | 0.035 | 0.078 | 0.07 for lattices, 0.05 for grains |
| Third moment over second | 0.10 | 0.40 | 0.18 for lattices, 0.66 for grains |

We hoped that broad structure alone would do, but a lattice has none. No one measure separates them, so
a sheet now also needs one of the last three above tissue's range, or a lattice's peaks. Fringes still
about double these, so far stronger ones could pass. Of 300 fresh tissues with fringes, 10 go on and 5
are over 1.3. All five have their rim in view, and three of them are not recognised as sheets at all.

A second layer with 7% or 11% of the norm is dropped beside a lattice. The errors are 0.19 and 0.21,
against 0.17 with no such layer and 0.53 on the slab that holds both, where the sheet spreads into the
gap. So the limit was not lowered. The opposite fault did more harm: ghosts added 19 and 59 slices to 2
of 26 lattices. A ghost raises the noise at its own depth, so the limit now rises with that. A lattice
whose slab still reaches far beyond its sure part stops. Adding up the empty stretches stopped good thin sheets.

Stopping for a plain skin is right: sheets of 12 and 18 slices with the same mass and cells give views
that differ by under 10⁻⁵, and volumes that differ by over 60%. A rim in view is still not used.

The solve for the faces takes up to 58 MiB however small the copy is. With the axis near the edge, focus
took 111 MiB, and takes 71 with fewer points and one ring at a time. A wide scan is allowed 72.

## An axis that noise or a lattice hides

We collected 563 scans, rich in lattices with the axis near the edge and in wide untilted half turns.
On 31 the axis was over a pixel off with no stop, by up to 71. Now 5 are, by at most 1.6, and 58 stop
instead of 26. Two changes did most of that. The mean view's asymmetry is also measured in broad blocks:
a false axis of scan 3065 had 1.3 times the true one's by pixels, and 3.9 by blocks. And an arc that
shows no axis no longer keeps the middle. The measured k11 scan needs the middle, so 32 columns or fewer keep it.
The false axes that remained were [ended later](axis-of-a-lattice.md).

## Slices that probably cut the sample

Half the needed slices passed the check on 43 of 179 tilted scans. On three of them the error was 0.93,
1.06 and 2.30, against 0.37, 0.42 and 1.60 by default. A stricter stop was ruled out: up to 26% of the
focused energy lay outside a right slab, and as little as 1% outside a halved one. A wrong guess is cheap
if it only solves more, so the job solves the found slab and writes the chosen slices, when they are under
60% of it and miss some structure. That leaves 5 of the 179, and needlessly widens 3 right slabs.

## Too few slices of a faint sample

Half the slices went unnoticed on ten scans of seeds 0 to 199, 621, 695 and 8500 to 8699. All ten volumes
were wrong: inside the given slices they had 1.7 to 10 times the error of the true slab's solve.

| Option | Result |
|---|---|
| Coarse solves on the given slab and on twice as much, scored on held-out views | The thicker won clearly on 3 of 17 misses, and on one true slab. Half a slab explains the views to about 1%, and spare layers fit noise |
| Any round volume that is not negative, fitted to the mean view | 2 of 17 stood out. Its 240 further unknowns gain 100 to 400 variances by chance |
| A solve with spare slices round the given faces | No better than the faces already found, for 0.4 s more |
| **A radial profile times a depth profile, fitted to the mean view** | 6 further unknowns. Halved contained samples gained 75 to 7,500 variances, and true slabs under 20. It takes 0.05 s |
| **Stop if a faint sheet's solved structure passes both faces by 2 pixels in all** | True slabs were passed by at most 1.6, except where a rim's streaks lay far out |

We expected the held-out views to win. But noise hides the structure long before the outline, which
all views share. A contained sample is then solved on more slices, and 13 of 13 had at most about 1.1 times the
true slab's error. Focus is now also tried on a sheet that seems featureless, which caught lattice 695.

Three versions refused or widened a true slab, and were narrowed. A sheet's rim is no longer trusted
over a clear solve (scan 60765), nor alone on an arc (62307). Faces count only for a faint sheet (134).
On 133 unseen tissues, the misses then fell from 21 to 6, with no new stop or widening of a true slab.

**What remains** is mostly wide, noisy tissue, such as 621 and 8505. In five wide misses only 3 to 9% of the
structure's energy lay outside the half slab. The rest is a plain layer: squeezed into half the slices at
twice the density, it changed no pixel of scan 8534. Where the rim is in view it does change the
views, but a thin sheet with a bevel casts nearly the same shadow. In 8505 a thicker slab gained 12
variances over the half slab, and 13 over the true one. In 621 it gained 39 and 12, and true slabs of such
scans reach 119. We found no test for these, which doesn't prove that there is none.
Three contained samples in about 300 were missed too: two given only 3 slices, and one behind a window.

## Examining within `--memory`

The promise tests found a leader over its limit. On a 160² × 40 scan under `--memory 183M` it peaked at
161 MiB with one core and at 222 with eight. Raising the least limit would have refused jobs that ran
before, so the examination now needs less. Its 38 MiB of spectra are dropped before the depths are
found, each task's sums are added as they come (22 MiB, down from 39), and a tight limit leaves it one
thread. The arithmetic is the same. With six cores the leader now peaks at 115 MiB, at 125 on a 200² scan,
and at 151 if that scan is rolled. An epoch that ends also stops its examination.
Not tried: keeping only the compared frequencies, which are about half of the spectra.
