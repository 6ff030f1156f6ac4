"""A sample's faces in a roughly solved volume.

journal/decisions/geometry/suggesting-the-slab.md has the limits.
"""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from scipy.ndimage import gaussian_filter

_SHARP, _WITHIN = 4.0, 2
"""At a face the slices change so many times more than they do from so many slices further out."""
_NEARBY = 12  # slices that are compared; far out, a wide sample's volume has false detail
_LEVEL = 0.8  # of the change one slice further in
_FAINTEST = 1e-4  # of the largest change
_ENDS = 1 / 6  # of the slices: structure fades there because it leaves the frames
_NEAREST, _FURTHEST = 4, 0.42  # from the axis: voxels, and of the width


def widened(
    faces: tuple[float, float], volume: np.ndarray, depths: np.ndarray
) -> tuple[float, float]:
    """These faces, moved out to any that the volume clearly shows. Its slices lie at `depths`."""
    changes, between = _changes(volume), (depths[1:] + depths[:-1]) / 2
    step = depths[1] - depths[0]
    lows = between[_ends_here(changes[::-1])[::-1] & (between < faces[0] - step)]
    highs = between[_ends_here(changes) & (between > faces[1] + step)]
    return float(lows.min(initial=faces[0])), float(highs.max(initial=faces[1]))


def _changes(volume: np.ndarray) -> np.ndarray:
    """From each slice to the next. Slopes are taken around the axis, where rings have none."""
    n = volume.shape[1]
    y, x = np.arange(n)[:, None] - (n - 1 - n // 2), np.arange(n) - n // 2
    radius = np.hypot(y, x)
    used = (radius > _NEAREST) & (radius < _FURTHEST * n)

    def energy(change: np.ndarray) -> float:
        down, across = np.gradient(gaussian_filter(change, 1))
        slopes = (down * x - across * y)[used] / radius[used]
        return float(np.linalg.norm(slopes**2))  # so that a few pores count for more than noise

    return np.array([energy(change) for change in np.diff(volume, axis=0)])


def _ends_here(changes: np.ndarray) -> np.ndarray:
    """The peaks after which little follows. What TV smears beyond a face only ever falls."""
    beyond = sliding_window_view(np.pad(changes, (0, _NEARBY - 1)), _NEARBY).max(axis=1)
    least = np.maximum(_SHARP * np.roll(beyond, -_WITHIN), _FAINTEST * changes.max())
    ends: np.ndarray = changes > np.maximum(least, _LEVEL * np.roll(changes, 1))
    unseen = max(round(_ENDS * len(ends)), _WITHIN)
    ends[:unseen] = ends[-unseen:] = False
    return ends
