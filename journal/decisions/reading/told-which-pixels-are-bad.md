---
summary: Masks, dead blocks and projections to skip come from the file or an option, and a sharp dark block is asked about
status: stands
release: 0.6.0
---

# Be told which pixels and projections are bad

**The problem.** A block that is dark in every projection, but lit in the flats, is a dead module or an opaque part that keeps its place: a level foil, or a pin on the axis. Pairs of such scans have the same counts.
Screening guessed, by finding the axis from two opposite views, and by whether anything else absorbed. Three tests were expected failures: a foil was filled, and dead columns and a dead block were solved as a rod and a pin.
No mask was read, not even a detector's own, and only the ends of a scan could be left out.

**The choice.**

- `pixel_mask` is read, and `--mask` replaces it, also with `none`. `--dead-blocks` adds rectangles. `--skip-proj` leaves projections out before screening sees them.
- Evidence still settles what it can. Light at the rim, or a partly covered next row, proves a sample. Values that no light gives, counts without the darks' noise, or a block at one side of the frame prove dead pixels.
- The rest is asked, with the rectangles to paste. The search for the axis, the test for other absorbers and the rule for photon counters are deleted: about 85 lines. All three tests pass.
- Three or more whole rows with the darks' noise were always taken for an opaque plate, so a dead module was solved as one. They are asked about too.

| Option considered | Why not |
|---|---|
| One option, `--mask FILE` or `none`, as the answer | The answer would need a file to be drawn, and `none` would also drop a detector's real mask |
| A given mask ends the question | A beamtime's parameter file holds the mask, and a module that dies later would be solved as sample |
| The mask's pixels in the job's record | A round mask is thousands of rectangles. The references carry it to the nodes already, so the job stores one flag |
| Skipped projections as one more verdict of screening | They would still be read and judged, and a damaged frame could stop the run |

**The cost.** Scans that the guess got right are now asked too: a dead block off the axis that reads like the darks, zeros in normalised transmission, and pins whose edges lie on the borders of pixels.
Of 120 round opaque pins on the axis with no blur at all, 15 are asked about; of 360 varied, barred and plain scans, none.
Under `--no-checks` such a pin is filled, with a note. Pixels that are dead in the flats as well are never asked about.

**Stored jobs** lack the flag, and so read no mask. A file's own mask tells two unfinished jobs apart, but is in no job's id, since stored batches know their volumes by those.

**Tests.** `tests/scans/test_exclusions.py`, and those with `blocks_in_doubt`.

**Repeats.** A second `--skip-proj` or `--dead-blocks` replaced the first in silence. On a command line these and `--tv-weight` now add up. A second `--mask`, `--air`, `--region` or file of references is refused, since it is probably meant to add too.
Other options keep the last value, which scripts rely on. A skipped view no longer needs an angle.
