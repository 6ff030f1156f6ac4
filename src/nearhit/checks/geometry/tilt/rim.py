"""The tilt, from the rim of a round plate on the axis.

Such a rim looks the same in every view, so comparing views can't use it. Yet in a faint sample it
is most of the signal: each face is an ellipse whose height over its width is the sine of the tilt.
The shadow of a plate is fitted to the mean view. Its wall may slope or bulge, since a bulge that
was left out would pass for another tilt. Any other rim moves, so that the views show it.
"""

import math
from itertools import product

import numpy as np
from scipy import ndimage, optimize

_LAYERS = 6
_DETAIL = 2.0  # pixels; anything broader is mostly the structure inside the plate
_TILE = 6  # pixels, beyond which what the fit leaves is taken as independent
_EXPLAINED = 0.75  # the least share of the mean view's variance that a plate accounts for
_MOST_SLOPE = 0.25  # of the thickness; a rounder wall leaves no flat face to measure
_CAUTION = 1.4  # on the standard error, since structure near the rim is not noise


def rim_tilt(view: np.ndarray, axis: float, guess: float) -> tuple[float, float] | None:
    """The size of the tilt and its standard error in degrees, if the mean view shows a plate."""
    view = view.astype(np.float64)
    height, width = view.shape
    across, rows = np.arange(width) - axis, np.arange(height)[:, None]
    profile = (view.mean(axis=1) - view.mean(axis=1).min()) ** 2
    if not profile.any():
        return None

    def left(shape: np.ndarray, weights: np.ndarray | None = None) -> np.ndarray:
        """What a plate leaves unexplained: of the whole view, or with weights, of its edges."""
        plate = _shadow(across, rows, *shape)
        terms = [view, plate]
        if weights is not None:  # beam hardening and phase fringes change the edges too
            terms += [plate**2, ndimage.gaussian_laplace(plate, 0.8)]
            terms = [weights * (each - ndimage.gaussian_filter(each, _DETAIL)) for each in terms]
        table = np.array([each.ravel() - each.mean() for each in terms])
        data, basis = table[0], table[1:]
        return data - np.linalg.lstsq(basis @ basis.T, basis @ data)[0] @ basis

    row, reach = profile @ rows[:, 0] / profile.sum(), abs(across).max()
    sizes = product(np.arange(0.3, 1.05, 0.1) * reach, np.array([0.1, 0.25, 0.5]) * height)
    starts = [np.array([guess, radius, row, thickness]) for radius, thickness in sizes]
    start = min(starts, key=lambda each: np.sum(left(each) ** 2))
    fit = optimize.least_squares(left, start, max_nfev=15, ftol=1e-3)
    if np.mean(fit.fun**2) > (1 - _EXPLAINED) * view.var():
        return None
    shape, weights = np.r_[fit.x, 0, 0, 0], np.ones(view.shape)
    for _ in range(3):
        fit = optimize.least_squares(left, shape, args=(weights,), max_nfev=10, ftol=1e-4)
        shape, power = fit.x, (fit.fun.reshape(view.shape) / weights) ** 2
        weights = (ndimage.gaussian_filter(power, 3) + 0.3 * np.median(power) + 1e-30) ** -0.5
    tilt, radius, _, thickness, _, *wall = shape
    if not (
        0 < tilt < 90 and _TILE < radius < reach and max(np.abs(wall)) < _MOST_SLOPE * thickness
    ):
        return None
    tiles = (rows // _TILE * width + np.arange(width) // _TILE).ravel()
    pulls = np.bincount(tiles, np.linalg.pinv(fit.jac)[0] * fit.fun)
    return (float(tilt), _CAUTION * math.sqrt(pulls @ pulls)) if pulls.any() else None


def _shadow(
    across: np.ndarray,
    rows: np.ndarray,
    tilt: float,
    radius: float,
    row: float,
    thickness: float,
    shift: float = 0.0,
    slope: float = 0.0,
    bulge: float = 0.0,
) -> np.ndarray:
    """The path through a stack of discs, up to a factor. `thickness` is in rows."""
    faces = np.linspace(-1, 1, _LAYERS + 1)[:, None, None]
    depths = (faces[1:] + faces[:-1]) / 2
    radii = abs(radius + slope * depths + bulge * (1 / 3 - depths**2))
    half = math.sin(math.radians(tilt)) * _circle(radii, across - shift)
    beyond = rows - row - thickness * faces / 2
    return (_clipped(beyond[:-1], half) - _clipped(beyond[1:], half)).sum(axis=0) / thickness


def _circle(radius: np.ndarray, across: np.ndarray) -> np.ndarray:
    """The mean of `sqrt(radius² - u²)` over each column."""
    edges = np.clip(np.append(across - 0.5, across[-1] + 0.5) / radius, -1, 1)
    return np.diff(edges * np.sqrt(1 - edges**2) + np.arcsin(edges)) * radius**2 / 2


def _clipped(value: np.ndarray, limit: np.ndarray) -> np.ndarray:
    """The mean of `clip(value, -limit, limit)` over each row."""

    def ramp(x: np.ndarray) -> np.ndarray:
        return np.clip(x + 0.5, 0, 1) ** 2 / 2 + np.maximum(x - 0.5, 0)

    return ramp(value + limit) - ramp(value - limit) - limit
