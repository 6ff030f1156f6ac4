"""Rows at the copy's top and bottom that measured nothing, and so repeat the nearest that did.

They draw every feature out into a rod, which comes into focus at all depths.
"""

import numpy as np

from nearhit.checks.geometry.sampling import FEWEST_ROWS

_MOST_VIEWS = 16
_REPEATED = 0.2  # of the step from column to column, which noise alone gives from row to row too
_LEAST_SHARE = 0.05  # of the rows; the spectra's window hides fewer


def measured_rows(views: np.ndarray) -> slice:
    """Those of `[view, row, col]` between the filled ones."""
    some, height = views[:: max(len(views) // _MOST_VIEWS, 1)], views.shape[1]
    down = np.abs(np.diff(some, axis=1)).mean(axis=(0, 2))
    across = np.median(np.abs(np.diff(some, 2)), axis=(0, 2))
    is_new = np.r_[~(down < _REPEATED * across[1:]), True]
    top, bottom = int(is_new.argmax()), int(np.r_[is_new[-2::-1], True].argmax())
    top, bottom = (count * (count > _LEAST_SHARE * height) for count in (top, bottom))
    return slice(top, height - bottom) if height - top - bottom >= FEWEST_ROWS else slice(0, height)
