"""Columns of the copy that stand out in every view, such as stuck ones or a detector's gap.

A stripe is its own mirror image, so it passes for the axis wherever views keep their mean, and it
pulls the centre of mass. journal/bugs/geometry/a-stripe-passed-for-the-axis.md has the figures.
"""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

_WIDEST_COLUMNS = 12
_WIDEST_SHARE = 1 / 12  # of the width
_LEAST_CONTRAST = 0.05  # of the range of the columns' levels
_LEAST_DEVIATIONS = 8.0  # times the median of what the running median leaves
_FLANK_COLUMNS = 4
_MOST_MOTION = 1.5  # times that in the columns on its flanks
_SPARED_SHARE = 0.05  # of the views; a part that turns lingers at its outermost column
_MOST_VIEWS = 64


def remove_still_stripes(views: np.ndarray) -> None:
    """Interpolate the mean of `[view, row, col]` across the stripes, in place.

    What moves is unchanged. A thin pin or tube that is exactly on the axis may be taken out too.
    """
    is_striped = _striped_columns(views)
    if is_striped.any():
        mean, columns = views.mean(axis=0), np.arange(len(is_striped))
        filled = [np.interp(columns, columns[~is_striped], row[~is_striped]) for row in mean]
        views += np.array(filled, np.float32) - mean


def _striped_columns(views: np.ndarray) -> np.ndarray:
    """With a column on each side, into which binning spreads a stripe."""
    profiles = views[:: max(len(views) // _MOST_VIEWS, 1)].mean(axis=1)
    half = min(_WIDEST_COLUMNS, round(_WIDEST_SHARE * views.shape[2]))
    windows = sliding_window_view(np.pad(profiles, ((0, 0), (half, half)), "edge"), 2 * half + 1, 1)
    smooth = np.array([np.median(each, axis=1) for each in windows])
    least, usual, most = np.quantile(profiles - smooth, [_SPARED_SHARE, 0.5, 1 - _SPARED_SHARE], 0)
    stripes = np.maximum(least, -most)
    levels = np.median(smooth, axis=0)
    noise = np.median(abs(usual))
    stands_out = stripes > max(_LEAST_CONTRAST * np.ptp(levels), _LEAST_DEVIATIONS * noise)
    is_striped = np.convolve(stands_out, np.ones(3), "same") > 0
    motion = profiles.std(axis=0)
    for first, stop in np.flatnonzero(np.diff(is_striped, prepend=0, append=0)).reshape(-1, 2):
        # A pin near the axis stands out in every view too, but its edges move.
        beside = np.r_[motion[:first][-_FLANK_COLUMNS:], motion[stop:][:_FLANK_COLUMNS]]
        is_still = len(beside) and motion[first:stop].max() < _MOST_MOTION * np.median(beside)
        # A round rim's fringe and a cup's wall lie at a step.
        step = np.ptp(levels[max(first - _FLANK_COLUMNS, 0) : stop + _FLANK_COLUMNS])
        is_striped[first:stop] = is_still and stripes[first:stop].max() > step
    return is_striped
