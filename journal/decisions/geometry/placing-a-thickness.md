---
summary: Under --thickness the command centres a slab of the given thickness on the structure's depth profile, and the usual checks then judge it
status: stands
release: 0.6.0
---

# Placing a slab of known thickness

**The problem.** Users know how thick a sample is, but not where it lies on the detector. In a model's study, four of four scans whose sample lay 4 to 8 slices off centre were stopped, and needed two more options read from a chart.
[Guessing the thickness](guard-layers.md) had failed, since structure ends before a sample does. Its middle is far better defined than its ends.

**The decision.** The command examines the small copy for the axis, takes the chart's depth profile, and turns `--thickness` into `--slices` and rows. From there on the job is an ordinary one, so the guards and the other checks judge the slab.
The job's identity holds the number of slices, and its specification the place. So a stored job resumes without a new search.

| The middle of | Worst error in slices, of 18 scans that show their faces |
|---|---|
| The profile's own samples above 2% of its peak | 0.9, and a test's plate lay one slice off |
| The same, interpolated in the logarithm | 0.3 |

Only the slices that hold the most structure count, so that a holder far away doesn't pull the slab. A centroid was not tried: one dense layer would decide it.

**Result.** 24 simulated plates of cells or wires, of 16 to 40 slices at 15° to 30°, with 500 to 10,000 photons, up to 8 slices off centre. Given only the tilt and the thickness, none stopped, and every mean density was within 0.4%.
In a later run, with beams that fade by up to 2%, 8 of the 24 were asked about their beam and none about its position. Every density was within 0.8%.

**Limits.**

- Six of them are wide and have a plain substrate of 8 slices. No view shows on which side that is, so the slab lies 4 slices off. The structure and the density are right, and the note says so. A sample in full view shows its substrate by its outline.
- [A faint layer can be cut](../../bugs/geometry/a-placed-thickness-cuts-a-faint-layer.md).
- A wide sample without structure can't be placed, and the run says so.
- `--align` is refused, since only the nodes have aligned views. So is `--initial`, whose place is checked before the scan is read.
- The command examines the copy once more, and reads up to 512 views once or twice, on at most 8 of its own cores. On three busy cores that took 2 s for a chip of 512 columns, which it placed exactly, and 5 s for one of 2048 columns in 240 views, which it placed 2 slices of 512 off.
- `nearhit plan` doesn't take the option, and says so.

**Tests.** `tests/recon/volumes/test_thickness.py`.
