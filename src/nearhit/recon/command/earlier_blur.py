"""Whether it matters that an earlier release's detector blur joined a slab's top to its bottom."""

import math

import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.recon.command.few_views import few_views
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan

_REACH = 4  # sigmas
_MATERIAL = 0.0025  # of the views; undoing the blur enlarges that to about 1% of the volume
_IN_ONE_ROW = 0.005  # of a usual row: a thin pin at one end hardly counts in the whole


def joins_ends(g: Geometry) -> bool:
    return not g.rim and g.width * abs(math.tan(g.tilt)) / 2 < _REACH * g.blur


def joins_unlike_ends(g: Geometry, scan: Scan) -> bool:
    """Not if both ends lie in air or, without a tilt, are alike."""
    if not joins_ends(g):
        return False
    views = few_views(scan, Preparer(scan.source, scan.references()))
    in_all, in_the_mean = _changes(g, views), _changes(g, views.mean(axis=0)[None])
    return bool(np.sqrt(np.mean(in_all**2)) > _MATERIAL or in_the_mean.max() > _IN_ONE_ROW)


def _changes(g: Geometry, views: np.ndarray) -> np.ndarray:
    """How far each of the slab's rows is from today's under that blur, over a usual row."""
    from scipy.ndimage import gaussian_filter  # slow to import

    rows, sums = np.arange(g.nz) - g.nz // 2 + round(g.centre_row), np.zeros((2, g.nz))
    is_seen = ((rows >= 0) & (rows < g.height))[:, None]
    for view in views:
        slab = view.take(rows, axis=0, mode="clip")
        now = gaussian_filter(slab, g.blur, mode="nearest")
        ends = "constant" if g.tilt else "wrap"
        old = gaussian_filter(slab * is_seen, g.blur, mode=(ends, "nearest"))
        sums += [np.square(each, dtype="f8").sum(axis=1) for each in (old - now, now)]
    return np.asarray(np.sqrt(sums[0] / max(sums[1].mean(), np.finfo("f8").tiny)))
