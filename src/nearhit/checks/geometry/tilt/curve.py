"""The misfit against the tilt, from the halves and the rim, and how well it settles the tilt."""

import math
from collections.abc import Sequence
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np
from scipy.interpolate import CubicSpline

from nearhit.checks.geometry.sampling import is_arc
from nearhit.checks.geometry.tilt.halves import WEDGES, Halves, Sums
from nearhit.checks.geometry.tilt.rim import rim_tilt
from nearhit.parallel import parallel_map

_STEP, _MOST_STEPS = 1.25, 16  # degrees between the tilts that are compared first, and how many
_STEEPEST = 84.0
_CLEAR = 5.0  # standard errors by which the halves must agree
_NEEDS_RIM = 0.05  # degrees; halves that are surer than this gain nothing from a rim
_CONSISTENT = 3.0  # standard errors by which a rim may differ from the halves
_SHARED, _SHARED_IN_ARC = 0.2, 0.04  # the least of the signal; an arc measures less of it twice
_AXIS_ERROR = 0.05  # columns
_EDGES = 380  # degrees × pixels in a view: how far its edges may pull a tilt of 45°


class TiltMisfits(NamedTuple):
    """Misfits in the order of the tilts, and the standard error of the best tilt."""

    misfits: np.ndarray
    error: float
    signed: bool = True
    """False if only the rim shows the tilt, since it looks the same under either sign."""


def tilt_misfits(
    views: np.ndarray,
    angles: np.ndarray,
    axis: float,
    tilts: Sequence[float],
    pool: Executor | None = None,
) -> TiltMisfits | None:
    """The misfit of each of the ascending tilts, in degrees, unless the views show no tilt."""
    middle = (tilts[0] + tilts[-1]) / 2
    halves = Halves(views, angles, axis, middle)
    found = _from_halves(halves, tilts, _SHARED_IN_ARC if is_arc(angles) else _SHARED, pool)
    curve, best, error = found or (None, middle, math.inf)
    error = math.hypot(error, _bias(views.shape[1], views.shape[2], axis, best))
    rim = rim_tilt(views.mean(axis=0), axis, abs(best)) if error > _NEEDS_RIM else None
    if not rim or abs(rim[0] - abs(best)) > _CONSISTENT * math.hypot(rim[1], error):
        return TiltMisfits(curve(tilts), error) if curve else None
    squares = ((np.abs(tilts) - rim[0]) / rim[1]) ** 2
    if not curve:
        return TiltMisfits(squares / (squares + 100), rim[1], signed=False)
    # A standard error adds as much to the misfit for the rim as it does for the halves.
    added = squares * error**2 * max(float(curve(best, 2)), 1e-9) / 2
    return TiltMisfits(curve(tilts) + added, (error**-2 + rim[1] ** -2) ** -0.5)


def _bias(height: int, width: int, axis: float, tilt: float) -> float:
    """The likely size of the errors that all wedges have in common, in degrees."""
    near, far = sorted(max(side, 1) for side in (axis, width - axis))
    # Where views overlap on one side only, a shift of the axis passes for a change of tilt.
    lopsided = math.degrees(_AXIS_ERROR * (1 / near - 1 / far))
    return math.tan(math.radians(tilt)) * math.hypot(_EDGES / (height * width), lopsided)


def _from_halves(
    halves: Halves, tilts: Sequence[float], least_shared: float, pool: Executor | None
) -> tuple[CubicSpline, float, float] | None:
    """The misfit as a curve through some tilts, the best tilt, and its standard error."""
    middle, half = (tilts[0] + tilts[-1]) / 2, max((tilts[-1] - tilts[0]) / 2, _STEP)
    steps = min(math.ceil(2 * half / _STEP), _MOST_STEPS)
    step = 2 * half / steps
    sums: dict[float, Sums] = {}

    def compare(some: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        new = np.setdiff1d(some.clip(-_STEEPEST, _STEEPEST).round(3), list(sums)).tolist()
        sums.update(zip(new, parallel_map(halves.compare, new, pool), strict=True))
        nodes = sorted(sums)
        return np.array(nodes), np.array([sums[node] for node in nodes]).swapaxes(0, 1)

    nodes, table = compare(middle + np.linspace(-half, half, steps + 1))
    weights = halves.weights(table[0].mean(axis=0))
    while step > _STEP / 2:
        best = nodes[np.sum(table[0] * weights, axis=(1, 2, 3)).argmax()]
        step /= 3
        nodes, table = compare(best + step * np.array([-2, -1, 1, 2]))
    if len(nodes) < 3:
        return None
    weights = halves.weights(table[0, abs(nodes - best) < 2 * _STEP].mean(axis=0))
    shared, signal, chance = np.sum(table * weights, axis=(3, 4))  # each `[tilt, wedge]`
    agreement, whole = shared.sum(axis=1), signal.sum(axis=1)
    least = max(_CLEAR * math.sqrt(WEDGES * np.mean(chance**2)), least_shared * whole.mean())
    if not agreement.max() > least or whole.min() <= 0:
        return None

    curve = CubicSpline(nodes, 1 - agreement / whole)
    fine = np.arange(nodes[0], nodes[-1], 0.005)
    best = float(fine[curve(fine).argmin()])
    # Each wedge pulls the least misfit its own way, against the curvature of the whole.
    pulls = CubicSpline(nodes, shared - signal * (1 - curve(best)))(best, 1)
    stiffness = float(curve(best, 2)) * np.interp(best, nodes, whole)
    error = math.sqrt(WEDGES) * pulls.std(ddof=1) / stiffness if stiffness > 0 else half
    return curve, best, min(float(error), half)
