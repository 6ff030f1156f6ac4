"""Whether it matters that an earlier release's detector blur joined a slab's top to its bottom."""

import math

import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.recon.command.few_views import few_views
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan

_REACH = 4  # sigmas
_MATERIAL = 0.0025  # of the views; undoing the blur enlarges that to about 1% of the volume


def joins_ends(g: Geometry) -> bool:
    return not g.rim and g.width * abs(math.tan(g.tilt)) / 2 < _REACH * g.blur


def joins_unlike_ends(g: Geometry, scan: Scan) -> bool:
    """Not if both ends lie in air or, without a tilt, are alike."""
    if not joins_ends(g):
        return False
    return _change(g, few_views(scan, Preparer(scan.source, scan.references()))) > _MATERIAL


def _change(g: Geometry, views: np.ndarray) -> float:
    """The relative distance between the slab's rows under that blur, and under today's."""
    from scipy.ndimage import gaussian_filter  # slow to import

    rows, sums = np.arange(g.nz) - g.nz // 2 + round(g.centre_row), np.zeros(2)
    is_seen = ((rows >= 0) & (rows < g.height))[:, None]
    for view in views:
        slab = view.take(rows, axis=0, mode="clip")
        now = gaussian_filter(slab, g.blur, mode="nearest")
        ends = "constant" if g.tilt else "wrap"
        old = gaussian_filter(slab * is_seen, g.blur, mode=(ends, "nearest"))
        sums += [np.square(each, dtype="f8").sum() for each in (old - now, now)]
    return float(np.sqrt(sums[0] / max(sums[1], np.finfo("f8").tiny)))
