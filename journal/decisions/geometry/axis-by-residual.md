---
summary: On part of a turn, a plain sample's axis is refined by the residual of a small solve without negative values
status: stands
release: 0.6.0
---

# An arc's axis, by the residual of a floored solve

**Problem.** `--rotation-axis auto` accepted axes up to 1.5 columns off, where [a dense base or a plain outline pulled the views](../../bugs/geometry/rolls-and-an-axis-hid-in-the-mean-view.md).
The held-out solves could not tell: 0.3816 against 0.3820 for an axis 0.8 columns off. An arc measures most rays once, so a volume of either sign fits any axis.

**Decision.** The floor at zero is what tells. About a wrong axis, the volume needs dark arcs in the air. So the found axis and its neighbours a column away are each fitted by 16 steps of FISTA with a floor, with the mean view kept.
The search walks up to two more columns downhill, and takes the parabola's vertex if the misfit rises by 1.5% on average at its sides.

| About 50 scans of under a turn, with opaque parts, plain shapes or layers | From the views | Refined |
|---|---|---|
| A dense base, at 160° | 1.44 columns off | 0.10 |
| A cup, at 25 photons | 1.22 | 0.14 |
| An opaque foil; a tube | 0.65; 0.57 | 0.01; 0.04 |
| The others with air on both sides and a clear dip | up to 0.21 | up to 0.07 |
| Ten whose shadow the sides cut | up to 0.13 | five from 0.5 to 2.1 |
| A rod through the frame, whose misfit is level to 0.1% | 0.18 | 0.74 |

The last two rows are why it is not used where the sides cut the shadow, or without a dip. Textured samples skip it, since their views are already within 0.05.

**Other options.** The job's own solver, with TV and 30 iterations, did about as well on 24 of those scans, but left the dense base 0.56 off, and needs the engine's memory on a node that is only examining.
Unbinned frames were not tried. Every known miss is in a scan that the copy doesn't bin, so binning was not their cause. The fit has at most a million voxels, so a tilted one is binned again by up to 3, and was no worse for it.

**Cost.** Three to five fits of 0.2 to 2 s, shared among the nodes, only for an arc of a plain sample whose axis is not given.

**Next.** The same residual could check a given axis that the views can't show, and may show a plain shape's roll.
