# Checking the geometry

| Entry | Summary | Release | Status |
| --- | --- | --- | --- |
| [asking-about-arcs](asking-about-arcs.md) | On less than a full turn a found axis or roll is named and not used, and the far side of an off-centre arc is always solved | 0.4.0 | stands |
| [asking-for-the-slab](asking-for-the-slab.md) | The user gives the sample's thickness | 0.2.0 | stands |
| [axis-by-residual](axis-by-residual.md) | On part of a turn, a plain sample's axis is refined by the residual of a small solve without negative values | 0.6.0 | stands |
| [axis-of-a-lattice](axis-of-a-lattice.md) | Play down a lattice's frequencies when looking for the axis | 0.1.0 | Replaced: Its search for specks, by [checking-the-tilt](checking-the-tilt.md) |
| [checking-the-tilt](checking-the-tilt.md) | Check the given tilt, and ask for an axis that the scan doesn't show | 0.2.0 | stands |
| [guard-layers](guard-layers.md) | No thickness is suggested; a given slab is solved with guard layers from two halves of the views, and stops if they share structure there | 0.6.0 | stands |
| [misfit-without-a-solve](misfit-without-a-solve.md) | Compare geometries by how well pairs of views agree | 0.1.0 | Replaced: Its slab, by [asking-for-the-slab](asking-for-the-slab.md); its fallback axis, by [checking-the-tilt](checking-the-tilt.md) |
| [placing-a-thickness](placing-a-thickness.md) | Under --thickness the command centres a slab of the given thickness on the structure's depth profile, and the usual checks then judge it | 0.6.0 | stands |
| [settling-the-geometry](settling-the-geometry.md) | The first leader settles the geometry, once | 0.1.0 | Replaced: Its slab, by [asking-for-the-slab](asking-for-the-slab.md); its fallback axis, by [checking-the-tilt](checking-the-tilt.md) |
| [sharpness-of-trial-slices](sharpness-of-trial-slices.md) | Rank trial slices by how sparse their gradients are | 0.1.0 | stands |
| [suggesting-the-slab](suggesting-the-slab.md) | The stop for a missing thickness names the outermost shoulders of the fine structure's energy by depth, widened by a short solve | 0.4.0 | replaced |
| [the-roll-is-told](the-roll-is-told.md) | A run solves with the user's roll or none, and asks about any that it sees | 0.6.0 | stands |
| [tilt-from-two-halves](tilt-from-two-halves.md) | How `try_lamino` finds the tilt of small and faint scans | 0.1.0 | stands |
