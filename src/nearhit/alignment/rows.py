"""The heights of a wide, untilted sample's views, from the means of their rows.

Only opposite views share any detail, so a volume follows a slow rise and fall. But a row shows the
same slice in every view, and keeps most of its mean.
"""

import numpy as np
from scipy import ndimage

_STEPS = 5
_EDGE, _FEWEST_ROWS = 3, 12
_BETTER = 0.5  # of the rows' misfit. What enters and leaves the view explains less


def levelled(means: np.ndarray, heights: np.ndarray) -> np.ndarray:
    """The shifts along the rows of these `[view, row]` means, if they beat `heights` by far."""
    edge = int(np.abs(heights).max()) + _EDGE
    rows = np.arange(edge, means.shape[1] - edge)
    if len(rows) < _FEWEST_ROWS:
        return heights
    changes = ndimage.gaussian_filter1d(means, 1, order=1)

    def misfits(shifts: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        pairs = zip(changes, shifts, strict=True)
        placed = np.array([ndimage.shift(each, -by, mode="nearest")[rows] for each, by in pairs])
        return placed - placed.mean(axis=0), np.gradient(placed.mean(axis=0))

    found = heights
    for _ in range(_STEPS):
        left, slopes = misfits(found)
        found = found - (left @ slopes / (slopes @ slopes or 1)).clip(-1, 1)
    before, after = (np.sum(misfits(each)[0] ** 2) for each in (heights, found))
    return found if after < _BETTER * before else heights
