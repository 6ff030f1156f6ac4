"""The filter of a filtered backprojection.

    volume(X, Y, Z) = cos a  Σ_t  w_t  g_t(row, col)

where `row` and `col` are as in `geometry`, `g` is the projection after the ramp filter along its
rows, and the weights `w` sum to π. Under a tilt, frequencies within `a` of the z axis are not
measured, and stay zero.
"""

import math

import numpy as np
from msgspec.structs import replace

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.operators.ramp import Ramp
from nearhit.lamino.operators.spectra import blur_gains, column_shares

_WIENER = 0.02  # the detector's blur is undone until it leaves about the root of this
_HOLE = 4  # times the usual step
_STEPS = 4  # like steps near one another, which make a sampling
_DIRECTIONS = 64  # of frequencies in the detector's plane
_ROUNDING = 1e-6  # radians
_WIDEST_STEP = math.radians(21)  # views that are farther apart than this would only streak


def angle_weights(angles: np.ndarray, turn: float = 2 * np.pi) -> np.ndarray:
    """Each projection's share of π: the arc around it, less any gap in the scan.

    Projections that are a `turn` apart show the same.
    """
    order = np.argsort(angles % turn, kind="stable")
    ordered = angles[order] % turn
    gaps = np.diff(ordered, append=ordered[0] + turn)
    gaps = np.minimum(_without_holes(ordered, gaps, turn), np.pi)
    weights = np.empty(len(angles))
    weights[order] = gaps + np.roll(gaps, 1)
    return weights * (np.pi / weights.sum())


def view_weights(angles: np.ndarray, tilt: float, offset_scan: bool = False) -> np.ndarray:
    """Each view's share of π. One whose opposite is missing stands for that too.

    A full turn measures each frequency twice. Under a tilt, the second time is not quite half a
    turn later, so such a view stands only for the share that the rest of the scan misses.
    """
    if not (tilt or offset_scan):
        return angle_weights(angles, np.pi)
    weights, is_alone = angle_weights(angles), ~has_opposite(angles)
    if not is_alone.any():
        return weights
    slopes = np.tan((np.arange(_DIRECTIONS) + 0.5) * np.pi / _DIRECTIONS)
    again = [has_opposite(angles, 2 * math.atan(math.sin(tilt) * slope)) for slope in slopes]
    weights[is_alone] *= 2 - np.mean(again, where=is_alone)
    return weights * (np.pi / weights.sum())


def has_opposite(angles: np.ndarray, further: float = 0.0) -> np.ndarray:
    """For each view, whether the scan covers the angle half a turn on, and that much `further`."""
    ordered = np.sort(angles % (2 * np.pi))
    gaps = np.diff(ordered, append=ordered[0] + 2 * np.pi)
    steps = _without_holes(ordered, gaps, 2 * np.pi)
    opposite = (angles + np.pi + further) % (2 * np.pi)
    before = np.searchsorted(ordered, opposite, "right") - 1
    beyond = (opposite - ordered[before]) % (2 * np.pi)
    return np.minimum(beyond, gaps[before] - beyond) <= steps[before] / 2 + _ROUNDING


def _without_holes(starts: np.ndarray, gaps: np.ndarray, turn: float) -> np.ndarray:
    """The steps between sorted angles, each hole cut down to the steps around it.

    A hole is far wider than all but two steps near it. A coarsely sampled sector has none.
    """
    around, steps = np.r_[starts - turn, starts, starts + turn], np.tile(gaps, 3)
    closed = gaps.copy()
    commonest = np.quantile(gaps, 0.9, method="lower")
    for index in np.flatnonzero(gaps > _HOLE * commonest):
        reach = min(_HOLE * gaps[index], turn / 2)
        first, stop = np.searchsorted(around, starts[index] + np.array([-reach, reach]))
        near = np.sort(steps[first:stop])
        near = near[near <= _WIDEST_STEP]
        usual = near[-_STEPS:][0] if len(near) else commonest
        if gaps[index] > _HOLE * usual > 0:
            closed[index] = usual
    return closed


class Fbp:
    """Turns padded projections into those whose plain backprojection is the volume. Thread-safe."""

    def __init__(self, geometry: Geometry) -> None:
        self._geometry = g = geometry
        down, across = ((1 + _WIENER) * gain / (gain**2 + _WIENER) for gain in blur_gains(g))
        plain = replace(g, weighting=0.0, offset_scan=False)
        self.operator = Planes(plain, (down, across))
        angles = np.array(g.angles)
        self._is_paired = np.full(len(angles), g.offset_scan)
        if g.offset_scan and g.wide:  # a view without its opposite counts whole, with its margin
            self._is_paired = has_opposite(angles)
        self._weights = view_weights(angles, g.tilt, g.offset_scan) * math.cos(g.tilt)
        self._ramp = Ramp(g.padded_width, range(g.padded_width))
        self._shares = column_shares(g).astype(np.float32) if g.offset_scan else np.float32(1)

    def filter(self, padded: np.ndarray, views: slice) -> np.ndarray:
        out = np.empty_like(padded)
        each = padded, self._weights[views], self._is_paired[views], out
        for projection, weight, is_paired, filtered in zip(*each, strict=True):
            shared = projection * self._shares if is_paired else projection
            self._ramp.filter(shared, weight, filtered)
        return out

    def clear_corners(self, row: np.ndarray, y: int) -> None:
        """Zero what some views see beyond the padded detector, in the volume's `row[z, x]`."""
        n = self._geometry.n
        if not self._geometry.wide:
            half = math.isqrt((n // 2) ** 2 - (n - 1 - y - n // 2) ** 2)
            row[:, : n // 2 - half] = row[:, n // 2 + half + 1 :] = 0
