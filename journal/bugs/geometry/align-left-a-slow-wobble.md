---
summary: A thin mesh is aligned again in a window with less binning; two cures for wide untilted samples failed, so each half of the views is aligned again as a check
status: open
release: 0.5.0
---

# `--align` left a slow wobble in large meshes and wide untilted samples

**Found by** [our own measurements](../../decisions/instruments/aligning-meshes-and-noise.md), and counted as wrong answers in an independent review, run by a model. The first is partly mended, and the second open. Errors are in pixels.

## Meshes of over 256 columns

**Cause.** The copies are binned, which folds a lattice's harmonics into false patterns.
**Fix.** If the middle of the frames is mostly a lattice, its 128 columns are fitted again with at most half the binning, from the shifts that were found.

| A ray's sideways path in the slab | Meshes | Binned copies | Then an unbinned window |
|---|---|---|---|
| Up to 55 pixels | 4 | 0.03 to 0.19 | 0.02 to 0.03 |
| 86 | 2 | 0.21, 0.89 | 0.16, 0.10 |
| 110 to 210 | 5 | 0.03 to 0.27 | 0.10 to 0.29 |

So the window is binned until that path is 90 of its pixels, and has only the rows whose rays stay near its grid. Thick meshes and slight tilts get none, and stay **open**.
Of 20 fresh meshes, 12 gained and none lost. At 500 photons, one had already stopped, and one was left 4.8 off in silence by the binned copies, which the next section explains.
A whole second search on the moved frames failed: it took the slow rest for a steady stage, or strayed by 3.8.
**Cost.** 2 to 12 s on one core, and a second reading of the scan, for meshes only.

## A mesh whose axis is off the middle

**Cause.** We had blamed noise, but a like mesh failed just as much at 100,000 photons. The axis was sought only in a copy of 40 columns, which had lost the mesh's detail. About the middle column, views then settled whole periods apart, even on a steady stage.
**Fix.** For a mesh, finer copies are tried until one shows the axis.

| 24 fresh meshes whose coarse copy showed no axis | Before | Now |
|---|---|---|
| Aligned to 0.1 | 12 | 20 |
| Doubted | 3 | 2 |
| 1 to 8 off in silence | 9 | 2 |

One of those two is thick, and went from 1.0 to 1.7 about its true axis. In the other, jitter of 3 hides the axis in every copy, which is **open**. Doubting every such mesh would have stopped three that were aligned rightly.
**Cost.** One or two more examinations, for such meshes only. **Tests.** `test_a_steady_mesh_whose_axis_is_a_period_off_the_middle_is_left_alone`, and an expected failure after it.

## Wide untilted samples

**Cause.** Only opposite views share detail, so the volume follows even harmonics of the rise, and odd ones of the sideways shift.
**Tried and undone.** A row keeps most of its mean, so the heights were fitted to the rows' means, if that halved their misfit. Under 1 or 2 pixels of jitter, 8 fresh scans went from 0.74–1.39 to 0.03–0.24.
Of 8 with less jitter or 100 photons, 3 gained and 5 were unchanged. Of 4 faint offset scans, 2 went from 0.8 and 1.0 to under 0.2.

An independent retest by a model found that dipping beds and still stripes then spoilt right heights (0.08 to 0.37). Taking only the part that opposite views share,
and only if it was three times the part in which they differ, cured the stripes but not the beds. A sound sample can move its rows' means just as a wobble does, so the fit was removed.

**Open: the sideways wobble.** An odd harmonic only changes phases in each slice's spectrum, so the views are exactly those of another wide sample. Only a prior can tell.
We matched the views to the shadows of a backprojection's signed square, for 21 rounds. That took 1.2 to 0.15–0.62 in samples of 1.5 widths, but hardly helped at 3 widths, and gave steady scans 0.15 to 0.73. The run still gives its note.

## Faint untilted samples

**Open.** An independent test, run by a model, suspected this. Of 18 scans that absorb 3 or 10%, under a pixel of jitter, 10 stopped as unsettled or too far. Five more, all phase-filtered, kept 0.6 to 2.2.
The likely cause is that the volume holds each view's own noise, which the filter makes look like detail. Fitting their heights to the rows' means, with a lower limit, changed none of the 8 that finished.

**Tests.** `tests/lamino/test_alignment.py`, with expected failures for what is open.

## Confirming the shifts

We built three measures of whether the data confirm the found shifts, and ran them on 22 scans with a pixel of jitter. Three of those already stop. Each figure is for the worse direction.

| Measure | 2 scans that got worse (1.4 and 2.5 off) | 17 that gained (up to 0.9 off) |
|---|---|---|
| Between a view's chequerboard halves | 0.15, 0.12 | up to 0.16 |
| Odd views against a volume of the even ones | 0.29, 0.95 | up to 0.18 |
| A new fit of the even views, from zero | 1.35, 2.18 | up to 0.51 |

The first tells nothing, and the second has little margin. The third parts these scans, but gives 0.04 to one whose heights are 0.89 off, since both fits share that error.
On 13 meshes, the first two miss the one that is 4.8 off (0.01 and 0.09). The third gives it 4.5, but also 1.2 to 1.9 to six that are right within 0.13, since a fit from zero on fine copies strays.
So none was used as it stood.

## Fitting twice, from coarse to fine

**Fix.** The odd and the even views are each aligned alone, from zero and through all the levels. Views that face each other stay in one half. The run stops if both halves differ from the first result by over 0.45 pixels of the finest copy.
The second half is fitted only if the first differs, since one half can stray alone: a right result (0.04 off) had halves at 0.18 and 0.9.

These 38 scans have 0.5 to 3 pixels of jitter, and no other doubt stopped them. They are tilted, untilted, wide, faint or phase-filtered. The limit was chosen on them.

| The first result's error | Scans | The nearer half differs by | Stopped |
|---|---|---|---|
| Over 0.9 | 12 | 0.48 to 4.8 | 12 |
| 0.6 to 0.9 | 4 | 0.20 to 0.32 | 0 |
| 0.3 to 0.5 | 10 | 0.03 to 0.40 | 0 |
| Under 0.3 | 12 | 0.01 to 0.36, and one at 0.65 | 1 |

Five rightly aligned meshes differed by at most 0.03, where fits from zero on fine copies had given 1.2 to 1.9. A mesh at 10° that keeps 0.43 gave 0.27, and passes.

**What failed.** A limit of 0.25 would stop three of the second row too. But it also stops noisy scans that are aligned to 0.4, which is as well as their noise allows.
The margin between 0.40 and 0.48 is thin.

**Cost.** At first about 60% more time for `--align`, and up to twice that again before a stop. A steady stage skips it.
Now a half that comes within 0.3 pixels on any copy confirms the result at once. The coarsest copy does so for 15 of 25 scans that pass, in a tenth of a second, and for a chip of 512 columns in 0.2 s beside the fit's 9.5.
No scan that was rightly stopped came nearer than 0.36 on any copy, and the one false stop is gone. The full limit of 0.45 would have passed a scan that is 1.25 off.

**Still open.** This finds no better shifts. The wobble that both fits share, up to 0.9 here, stays, and the expected failures for finding it stand.
