"""The axis in scans whose spectra don't show it."""

import math
from typing import NamedTuple

import numpy as np

from nearhit.checks.geometry.sampling import around_the_arc, is_arc

_LUCK = 3.0  # standard errors of the masses' variance
_SLOW = 0.15  # columns
_LOST_AT = 2 / 3  # of the shadow's standard deviation in width: the lever of mass that is lost
_AIR = 0.1  # of the darkest column's absorption: the most by which the two rims may differ
_RUN, _FEWEST = 5, 32  # columns: over which a profile is smoothed, and that are kept
_SHADED = 0.2  # of a profile's range
_MARGIN = 0.1  # of a shadow's width
_NEARLY_ALL = 0.9


class Estimate(NamedTuple):
    """An axis and its standard error, in columns of the views."""

    axis: float
    error: float
    noise: float = 0.0
    """For a centre of mass, the part of that error which the views and the flats show."""


def balance_axis(views: np.ndarray, angles: np.ndarray) -> Estimate | None:
    """The centre of mass of a sample with air on both sides swings about the axis, on any arc."""
    columns = views.mean(axis=1, dtype=np.float64)
    rim = max(columns.shape[1] // 32, 1)
    left, right = columns[:, :rim].mean(axis=1), columns[:, -rim:].mean(axis=1)
    columns -= (left + right)[:, None] / 2
    mean = columns.mean(axis=0)
    shadow = np.flatnonzero(mean > _AIR * mean.max())
    masses = columns.sum(axis=1)
    if not masses.min() > masses.mean() / 2 > 0 or abs(np.mean(left - right)) > _AIR * mean.max():
        return None
    if max(mean[rim], mean[-rim - 1]) > 3 * _AIR * mean.max():
        return None
    columns -= ((masses - masses.mean()) / len(mean))[:, None]  # the noise of the rims
    centres = columns @ np.arange(len(mean)) / masses.mean()
    swing = np.c_[np.ones(len(angles)), np.cos(angles), np.sin(angles)]
    solver = np.linalg.pinv(swing)
    axis = float(solver[0] @ centres)
    scatter = np.std(centres - swing @ solver @ centres) * np.linalg.norm(solver[0])
    # The flats' noise is the same in every view, so it moves the axis without any scatter.
    flaws = 0.6 * np.median(abs(np.diff(mean, 2))) * np.linalg.norm(np.arange(len(mean)) - axis)
    # On a short arc, any slow error of the centres passes for another axis.
    slow = _SLOW * np.linalg.norm(solver[0]) * math.sqrt(len(angles))
    noise = math.hypot(scatter, flaws / masses.mean(), _pull_of_lost_mass(masses, mean, angles))
    error = math.hypot(noise, slow)
    return Estimate(axis, error, noise) if error < 1 and shadow[0] < axis < shadow[-1] else None


def _pull_of_lost_mass(masses: np.ndarray, mean: np.ndarray, angles: np.ndarray) -> float:
    """In columns. Views lose mass to an opaque part, or past the detector's top and bottom.

    In a full turn, they lose as much on either side of the axis.
    """
    if not is_arc(angles):
        return 0.0
    noise = np.diff(masses[around_the_arc(angles)[0]]).var() / 2
    noise *= 1 + _LUCK / math.sqrt(len(masses))
    columns, shares = np.arange(len(mean)), mean / mean.sum()
    spread = shares @ (columns - shares @ columns) ** 2
    return _LOST_AT * math.sqrt(max(masses.var() - noise, 0) * max(spread, 0)) / masses.mean()


def shaded_columns(views: np.ndarray) -> slice | None:
    """Those that hold the views' shadows and a margin, unless that is nearly all of them."""
    profile = np.convolve(views.mean(axis=1).max(axis=0), np.ones(_RUN), "valid")
    shaded = np.flatnonzero(profile - profile.min() >= _SHADED * np.ptp(profile))
    first, end, width = int(shaded[0]), int(shaded[-1]) + _RUN, views.shape[2]
    margin = max(round(_MARGIN * (end - first)), (_FEWEST - (end - first)) // 2)
    first, end = max(first - margin, 0), min(end + margin, width)
    return slice(first, end) if end - first < _NEARLY_ALL * width else None
