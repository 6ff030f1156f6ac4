"""Coarse views without the dense parts that never leave them.

Such a part casts no shadow in the margin, so the margin's solve needn't know of it. And it must
not: coarse cells can't fit its sharp outline, nearly level rays hardly show where a light body
around it lies, and so the fit moves that body to make up for the misfit.
"""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

_BODY = 0.25  # the quantile of a row that shows the light body
_DENSE = 2.5  # times the body's most
_CUT = 0.2  # of that, at the frame's sides
_WHOLE = 0.1  # the share by which a whole part's mass may vary between views


def without_dense_parts(views: np.ndarray) -> np.ndarray:
    """`[view, col, row]` with their shadows bridged, or the same views if there are none."""
    body = float(np.quantile(views, _BODY, axis=1).max())
    if not views[:, [0, -1]].mean(axis=0).max() > _CUT * body > 0:
        return views
    core = np.pad(views > _DENSE * body, ((0, 0), (1, 1), (1, 1)))
    dense = np.asarray(sliding_window_view(core, (1, 3, 3)).any(axis=(3, 4, 5)))
    if not dense.any() or dense[:, [0, -1]].any():
        return views
    light, columns = views.copy(), np.arange(views.shape[1])
    for view, row in zip(*np.nonzero(dense.any(axis=1)), strict=True):
        known = ~dense[view, :, row]
        light[view, :, row] = np.interp(columns, columns[known], views[view, known, row])
    masses = (views - light).sum(axis=(1, 2))
    return light if masses.std() < _WHOLE * masses.mean() else views
