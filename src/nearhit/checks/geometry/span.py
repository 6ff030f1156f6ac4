"""Angles whose span is not the one that the stage turned."""

import math
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from nearhit.checks.geometry.agreement import stripes
from nearhit.checks.geometry.finding import Cause
from nearhit.checks.geometry.sampling import Sampling, nearest, usual_step

_SLACK = 2.5  # steps by which the last angle may miss a half or a full turn
_MOST_PAIRS = 12
_BLURS = 1.0, 2.0  # pixels: the details that are compared lie between them
_LEAD, _LEFT = 0.05, 0.75  # of a correlation, and of what it lacks
_SAME = 0.02  # of a correlation
_LEAST_OFF, _MOST_OFF = math.radians(4), math.radians(45)  # of facing views from half a turn apart
_WIDEST_GAP = math.radians(11)
_FAR_LEAD, _FAR_LEFT = 0.1, 0.6  # like `_LEAD` and `_LEFT`, for the best of many spans


class Likeness(NamedTuple):
    """The correlation of pairs of views, as they are and with one of them mirrored.

    The views of a square, a disc or a lattice come again within a turn, so it fits the other span
    too. But then they match at least as well without mirroring.
    """

    plain: float
    mirrored: float

    @property
    def mirrors(self) -> bool:
        return self.mirrored > self.plain + _LEAD and 1 - self.mirrored < _LEFT * (1 - self.plain)

    @property
    def may_repeat(self) -> bool:
        return self.mirrored < self.plain + _SAME


def other_span(sampling: Sampling) -> list[tuple[Cause, np.ndarray]]:
    """The views' angles over a full turn if they are listed over a half, and the reverse."""
    span, slack = np.ptp(sampling.scan_angles), _SLACK * usual_step(sampling.scan_angles)
    if abs(span - math.pi) <= slack:
        return [("full turn", 2 * sampling.angles)]
    return [("half turn", sampling.angles / 2)] if abs(span - 2 * math.pi) <= slack else []


def facing_likeness(views: np.ndarray, sampling: Sampling) -> Likeness:
    """That of the views which face each other under `other_span`."""
    [(cause, angles)] = other_span(sampling)
    order = np.argsort(angles)
    first, second = order[:1], order[-1:]
    if cause == "full turn":
        half = order[angles[order] < angles.min() + np.pi]
        first = half[:: math.ceil(len(half) / _MOST_PAIRS)]
        second = nearest(angles, angles[first] + np.pi)[0]
    still = stripes(views.mean(axis=0))
    matches = []
    for pair in zip(first, second, strict=True):
        one, other = (_details(views[at] - still) for at in pair)
        matches.append((_match(one, other), _match(one, other[:, ::-1])))
    return Likeness(*np.mean(matches, axis=0).tolist())


def stretch(views: np.ndarray, sampling: Sampling) -> float | None:
    """The factor that untilted angles lack, if mirror images are not listed half a turn apart."""
    order, step = np.argsort(sampling.angles), usual_step(sampling.scan_angles)
    angles = sampling.angles[order] - sampling.angles.min()
    is_one_turn = np.pi - _SLACK * step <= angles[-1] <= 2 * np.pi + _SLACK * step
    if not is_one_turn or np.diff(angles).max() > _WIDEST_GAP:
        return None
    still, listed = stripes(views.mean(axis=0)), min(np.pi, angles[-1])

    @cache
    def match(first: int, second: int, way: int) -> float:
        one, other = (_details(views[order[at]] - still) for at in (first, second))
        return _match(one, other[:, ::way])

    def alike(apart: float, starts: np.ndarray, way: int = -1) -> float:
        pairs = abs(np.add.outer(starts, [0, apart])[..., None] - angles).argmin(axis=2).tolist()
        return float(np.median([match(first, second, way) for first, second in pairs]))

    def spread(apart: float) -> np.ndarray:
        return np.linspace(0, angles[-1] - apart, _MOST_PAIRS // 2)

    def leads(one: float, other: float) -> bool:
        return one > other + _FAR_LEAD and 1 - one < _FAR_LEFT * (1 - other)

    tried = angles[abs(angles - np.pi) < _MOST_OFF].tolist()
    if not tried or not leads(1, alike(listed, spread(listed))):
        return None
    best = float(max(tried, key=lambda apart: alike(apart, angles[:1])))
    if abs(best - listed) < _LEAST_OFF:
        return None
    # A gear has mirror images at many angles, so these views must miss by as much as the listed do.
    shared, miss = spread(max(best, listed)), max(np.pi - listed, step)
    beside = max(alike(best + way * miss, shared) for way in (-1, 1))
    own = alike(listed, shared)
    is_better = leads(alike(best, shared), own) and beside > own + _FAR_LEAD
    # A sample with a mirror plane has such a pair too, but not from every start.
    mirrored = alike(best, spread(best))
    plain = max(alike(apart, spread(best), 1) for apart in (best, abs(np.pi - best)))
    return np.pi / best if is_better and leads(mirrored, max(own, plain)) else None


def _details(view: np.ndarray) -> np.ndarray:
    smooth = _blurred(_blurred(view.T, _BLURS[0]).T, _BLURS[0])
    return smooth - _blurred(smooth, _BLURS[1])


def _blurred(rows: np.ndarray, sigma: float) -> np.ndarray:
    """Along each row. Importing SciPy's filter would add 16 MB to every examination's peak."""
    reach = round(4 * sigma)
    bell = np.exp(-0.5 * (np.arange(-reach, reach + 1) / sigma) ** 2)
    padded = np.pad(rows, ((0, 0), (reach, reach)), "symmetric")
    return sliding_window_view(padded, len(bell), axis=1) @ (bell / bell.sum())


def _match(one: np.ndarray, other: np.ndarray) -> float:
    """The correlation under the shift that suits them best."""
    size = 2 * one.shape[0], 2 * one.shape[1]
    products = np.fft.irfft2(np.fft.rfft2(one, size) * np.fft.rfft2(other, size).conj(), size)
    return float(products.max() / (np.linalg.norm(one) * np.linalg.norm(other) + 1e-30))
