"""Something of any shape that comes into a small part of the view, and is no part of the sample.

It is there at once and then keeps its place. Nothing gets lighter as it comes, and nothing changes
as fast in the views around, as it does where an opaque plate turns.
"""

from collections.abc import Callable
from itertools import pairwise

import numpy as np

Opaque = Callable[[int], np.ndarray]

_LEAST_STEP = 0.25  # in attenuation
_CLEAR = 2.5  # times any other change
_ABRUPT = 8  # times the steps in its own place, before and after
_LEAST_RUN, _LEAST_VIEWS = 3, 32
_LONGEST = 1 / 4  # of the scan: for longer, it may be the sample that left the view
_MOST_TRIED = 16


def covered(pictures: np.ndarray, order: np.ndarray, opaque: Opaque) -> np.ndarray:
    """Marks such views. `pictures[view, row, column]` are coarse logarithms of transmission.

    `opaque` marks the places at or beside an opaque part of a view, whose shadow may just spread.
    """
    found = np.zeros(len(pictures), bool)
    if min(pictures.shape[1:]) > 2 and len(pictures) >= _LEAST_VIEWS:
        changes = (pictures[a] - pictures[b] for a, b in pairwise(order))
        darker, lighter = np.array([(_most(change), _most(-change)) for change in changes]).T
        found[order] |= _after_arrivals(pictures, order, darker, lighter, opaque)
        found[order[::-1]] |= _after_arrivals(
            pictures, order[::-1], lighter[::-1], darker[::-1], opaque
        )
    return found


def _most(values: np.ndarray) -> float:
    """Of any 2×2, since a sharp edge that creeps darkens one line at a time."""
    values = np.minimum(values[1:], values[:-1])
    return float(np.minimum(values[:, 1:], values[:, :-1]).max())


def _after_arrivals(
    pictures: np.ndarray, views: np.ndarray, darker: np.ndarray, lighter: np.ndarray, opaque: Opaque
) -> np.ndarray:
    """`darker` and `lighter` have the most that a place changes from each view to the next."""
    found, either = np.zeros(len(views), bool), np.maximum(darker, lighter)
    for at in np.argsort(-darker, kind="stable")[:_MOST_TRIED].tolist():
        others = max(lighter[at], _around(either, at).max())
        if at < _LEAST_RUN or darker[at] < max(_LEAST_STEP, _CLEAR * others):
            continue
        region = pictures[views[at]] - pictures[views[at + 1]] > darker[at] / 2
        steps = -np.diff(pictures[:, region].mean(axis=1)[views])
        gone = np.flatnonzero(np.cumsum(steps[at:]) < steps[at] / 2) + at
        last = int(gone[0]) if len(gone) else len(steps)
        # It must leave as abruptly, or else stay to the end.
        abrupt = all(
            abs(steps[end]) > _ABRUPT * np.abs(_around(steps, end)).max()
            for end in [at, *gone[:1].tolist()]
        )
        if abrupt and region.mean() < 1 / 2 and _LEAST_RUN <= last - at <= _LONGEST * len(views):
            found[at + 1 : last + 1] |= not opaque(int(views[at]))[region].any()
    return found


def _around(steps: np.ndarray, at: int) -> np.ndarray:
    return np.asarray(
        np.r_[steps[max(at - _LEAST_RUN + 1, 0) : at], steps[at + 1 : at + _LEAST_RUN]]
    )
