---
summary: Dead or masked pixels that no flat showed were solved as sample, and gaps that hid the sample passed
status: fixed
release: 0.3.0
---

# Dead or masked pixels that no flat showed were solved as sample, and gaps that hid the sample passed

Found by the independent test of clients and files, run by a model. Five columns of 0 in corrected frames gave volumes 52 to 62% off, and a block
that was dead only in the projections 27%. A bead behind a dead module, or behind 6 rows of 640, vanished. All ended with exit status 0.

**Cause.** Gaps were found only as large values, or as whole lines beside flats. The check for a hidden sample knew only whole lines, and ran only if they were 1% of the frame.

**Fix.** `screening/dead_blocks.py` finds them, and `Mends.dead` lists them by place, since 0 may also be air or an opaque part.
`Gaps` has a mask of pixels, fills blocks as it does lines, and checks every thick gap row by row. A block must be missing in views all around the turn.
Under a tilt of 20°, a block of 12×16 pixels now leaves a volume 2.7% from the clean one.

**What failed.** An opaque disc on the axis also casts a fixed rectangle, and the first rule took 10 of 2,700 sound scans for dead.
Now each side must end within one pixel, and something else must be in view.

**A retest by a model found two more.** A dense rod on the axis, under 2% transmission up to its rim, was erased as a dead block. Now a block is sample
if its rim is surely brighter than its middle. And a block that died in mid-scan was solved as sample, also in 0.2.0. Now about 17 frames (7 of a scan over 16 MiB)
are searched for dark parts of any shape, or masked rectangles, and bisection finds where each goes out. One that is whole in one frame and dead in the next three is a gap in all views. A run that falls between those frames is missed.

**Another test by a model** had wholly opaque pins and discs on the axis erased or refused. Such a rectangle is now sample if opposite views are mirror images about its middle
(`screening/mirror.py`). The same test lets a block on the top or bottom edge be filled, where it shows the axis to be elsewhere.

**What failed there,** as a second retest by a model showed. Taking any level above the dark for light missed dead blocks in scans without darks. And a large block that was out in 7% of the frames
became a gap that stopped the run. Frames that it darkens enough are left out as before, unless they are over a sixth of the scan and four times the block's share of the frame.

**A third retest by a model** found two more. Columns of zeros beside a sample that absorbs under 5% passed for a rod, as nothing else seemed to be in view. What counts as a sample now follows the noise,
and the mirror test averages rows. And between two passes of an interlaced half turn, an opaque ball seemed to come from nowhere. A part must now stay dead over as wide a turn as that in which it came, up to 60°.
Beside a sample that noise hides in single frames, dead columns in the middle of a photon counter still pass for a rod.

**Still open.** A block that reads the dark's own level and is centred on an untilted axis, or spans the width, gives the counts of an opaque pin or plate. So may one on the top or bottom edge of a tilted scan.
They are left alone, unless they are whole lines of one fixed value.

**Cost.** A job with a thick gap reads up to 16 more frames, and every job its first and last (and 10 more if it is small).

**Tests.** tests/scans/test_screening_pixels.py and tests/recon/volumes/test_gap_blocks.py.

**An independent tester, a model, found two more.**

- **Fixed: any range in `--dead-blocks` silenced the question about all other blocks,** which were then solved as opaque sample. With one dead block of 6×8 and `--dead-blocks 0:2,0:2`, the error was 3.99, where 0.5.0 gave 0.21.
  Now only `none` says that what is dark is sample. It may follow ranges, or a scan with a dead block and an opaque part would have no true answer. Both offered answers keep the ranges already given.
- **Fixed: blocks with a side of 3 or 4 pixels were neither asked about nor filled.** Untilted, at 96 columns, 3×3 gave an error of 2.6, 4×4 of 3.4 and 4×8 of 3.9, against 0.08. Blocks of 4×20 and 20×3 stop the run with a false axis; 5×5 is asked about.
  The median filter in `in_counts` ate a block's corners before its thickness was judged, so blocks that are thick without it now count too. Lone rectangles of 2×2 to 2×4, which repair takes for shadows, are asked about as well.
  At first that also asked about the bright spots of a lone dark, under which every projection seems dark.
