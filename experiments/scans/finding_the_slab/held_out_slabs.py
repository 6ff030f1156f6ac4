"""Whether held-out views prefer a thicker slab to half of the true one. They mostly don't.

    python -m experiments.held_out_slabs SEED...

See "Too few slices of a faint sample" in
journal/decisions/geometry/settling-the-geometry.md. This version leaves the
mean view out.
"""

import math
import sys

import numpy as np

from benchmarks import varied_scans
from nearhit.lamino.checks.sampling import around_the_arc
from nearhit.lamino.solver.coarse import Cells, Projector


def moving(views):
    views = views - views.mean(axis=(1, 2), keepdims=True)
    return views - views.mean(axis=0)


def held_out_misfit(scan, thickness):
    """Conjugate gradients on the even views, for as long as the odd views gain by it."""
    order = around_the_arc(np.radians(scan.degrees))[0]
    views, angles, tilt = scan.attenuation()[order], np.radians(scan.degrees)[order], scan.tilt
    _, height, width = views.shape
    u, v = np.arange(width) - scan.axis, np.arange(height) - height // 2
    cols, rows = (Cells.covering(x[0] - 0.5, x[-1] + 0.5, s) for x, s in ((u, width / 32), (v, 1)))
    reach, middle = 1.6 * width if "wide" in scan.kinds else abs(u).max(), np.mean(scan.depth)
    depth = Cells.covering(middle - thickness / 2, middle + thickness / 2, 1)
    lateral = Cells.covering(-reach, reach, cols.size)
    projector = Projector(lateral, depth, cols, rows, math.radians(tilt))
    binned = cols.overlap(u, 1).astype("f4") @ views.swapaxes(1, 2)
    (fitted, own), (held, other) = (
        (moving(binned[half::2]), projector.turn(angles[half::2])) for half in (0, 1)
    )
    direction, before = 0, 1.0
    for _ in range(12):
        gradient = projector.adjoint(own, moving(fitted))
        norm = float(np.vdot(gradient, gradient))
        direction, before = gradient + norm / before * direction, norm
        change = moving(projector.forward(own, direction))
        step = norm / float(np.vdot(change, change))
        fitted -= step * change
        change = step * moving(projector.forward(other, direction))
        share = float(np.vdot(change, held) / np.vdot(change, change))
        held -= min(max(share, 0), 1) * change
        if share < 0.5:
            break
    return float(np.sum(held**2))


if __name__ == "__main__":
    for seed in map(int, sys.argv[1:]):
        scan = varied_scans.make(seed)
        half, whole = (held_out_misfit(scan, np.ptp(scan.depth) * k + 1) for k in (0.5, 1))
        print(f"{seed}: the true slab's misfit is {whole / half:.3f} of the half slab's")
