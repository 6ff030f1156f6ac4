"""An untilted turn's axis and roll, from the columns that opposite views share, however few.

The spectra's window fades out most of what views share about an axis near the detector's edge.
"""

import math
from collections.abc import Iterator
from itertools import islice
from typing import NamedTuple

import numpy as np

from nearhit.checks.geometry.agreement import lowest
from nearhit.checks.geometry.outline import Estimate
from nearhit.checks.geometry.sampling import is_arc, nearest, usual_step

_MIRRORED = 0.25  # the most misfit of columns that are each other's mirror image
_RIVAL = 3.0  # how much more every other axis must have
_ALIKE, _LEAD = 0.5, 1.5  # the same, to begin a fit that then gives its own error
_MOST_VIEWS, _AT_ONCE = 24, 12
_AROUND, _NEAR = 8, 2  # columns from a known axis: the best of those must be among these
_BANDS = 16  # of rows, each of which meets a leaning axis at a column of its own
_MOST_ROLL = math.radians(8)
_BLUR = 1.0  # pixels; interpolation would smooth sharper noise under some geometries only
_RIM = 1.5  # times the blur, in which that reaches past the detector
_STEPS = 6
_SINGULAR = 1e-12  # a curvature's least eigenvalue over its largest
_BIAS = 0.03  # pixels, at the corners of the shared part
_SURE = 4.0  # standard errors
_LOPSIDED, _UNEVEN_BEAM = 0.1, 0.03  # of the mean view's peak, and in attenuation
_PRECISE = 0.05  # degrees


class Lean(NamedTuple):
    """A roll and its standard error in degrees, and the axis in columns of the views."""

    roll: float
    error: float
    axis: float
    scatter: float
    """The part of the error that the pairs' disagreement shows."""

    @property
    def is_precise(self) -> bool:
        return self.error < _PRECISE

    def rules_out(self, roll: float) -> bool:
        return abs(roll - self.roll) > _SURE * self.error


class _Pairs:
    """What moves in views that face each other, blurred. A pair is made when it is needed."""

    def __init__(self, views: np.ndarray, numbers: np.ndarray, blur: float) -> None:
        self._views, self._still = views, views.mean(axis=0)
        self.numbers = np.unique(np.sort(numbers), axis=0)
        self.shape, self.blur = (len(self.numbers), *views.shape[1:]), blur

    def __iter__(self) -> Iterator[np.ndarray]:
        from scipy import ndimage  # slow to import

        for pair in self.numbers:
            moving = self._views[pair] - self._still
            yield ndimage.gaussian_filter(moving, (0, self.blur, self.blur))


def overlap_axis(views: np.ndarray, angles: np.ndarray) -> Estimate | None:
    """That of an upright axis."""
    if not len(facing := _a_few(_facing(angles))):
        return None
    still = views.mean(axis=0)
    misfits = _misfits(_sums(*(views[side] - still for side in facing.T)))
    axis = lowest(np.arange(len(misfits)) / 2, misfits)
    return Estimate(axis, 0.05) if _stands_out(misfits, _MIRRORED, _RIVAL) else None


def is_lopsided(levels: np.ndarray, axis: float) -> bool:
    """Whether the mean view's columns rule out this axis: over a turn, they mirror about it."""
    reach = np.arange(int(min(axis, len(levels) - 1 - axis)) + 1)
    left, right = (np.interp(axis + by, np.arange(len(levels)), levels) for by in (-reach, reach))
    apart = abs(np.sum(left - right)) / max(len(reach), 1)
    return bool(apart > max(_LOPSIDED * np.abs(levels).max(), _UNEVEN_BEAM))


def overlap_lean(views: np.ndarray, angles: np.ndarray, row: float) -> Lean | None:
    """From a few pairs, if one axis stands out from all others. That is where it crosses `row`."""
    if not len(facing := _a_few(_facing(angles))):
        return None
    curves = _curves(pairs := _Pairs(views, facing, _BLUR), row)
    roll = min(curves, key=lambda each: curves[each].min())
    if not _stands_out(curves[roll], _ALIKE, _LEAD):
        return None
    return _refined(pairs, complex(curves[roll].argmin() / 2, row), roll)


def lean_near(views: np.ndarray, angles: np.ndarray, row: float, axis: float) -> Lean | None:
    """From every pair, for an axis that is roughly known. Noise may need the wider blur."""
    if not len(facing := np.r_[_facing(angles), _facing(angles, -1)]):
        return None
    leans = []
    for blur in (_BLUR, 2 * _BLUR):
        curves = _curves(pairs := _Pairs(views, facing, blur), row)
        near = slice(max(round(2 * (axis - _AROUND)), 0), round(2 * (axis + _AROUND)))
        roll = min(curves, key=lambda each: curves[each][near].min())
        column = (near.start + int(curves[roll][near].argmin())) / 2
        if abs(column - axis) <= _NEAR and (lean := _refined(pairs, complex(column, row), roll)):
            leans.append(lean)
            if lean.is_precise:
                break
    return min(leans, key=lambda each: each.error, default=None)


def _curves(pairs: _Pairs, row: float) -> dict[float, np.ndarray]:
    """For each roll in radians, the misfits by twice the axis."""
    count, height, width = pairs.shape
    bands = np.array_split(np.arange(height), min(_BANDS, height))
    doubled, waiting = np.arange(2 * width - 1), iter(pairs)
    sums = np.zeros((len(bands), 2, len(doubled)))
    for _ in range(0, count, _AT_ONCE):
        some = np.stack(list(islice(waiting, _AT_ONCE)), axis=1)
        sums += [_sums(*some[:, :, band]) for band in bands]
    heights = np.array([band.mean() for band in bands]) - row

    def misfits(roll: float) -> np.ndarray:
        total = np.zeros(sums[0].shape)
        for band, height in zip(sums, heights, strict=True):
            at = doubled - 2 * height * math.tan(roll)
            total += [np.interp(at, doubled, each, 0, 0) for each in band]
        return _misfits(total)

    steps = math.ceil(_MOST_ROLL * height)
    return {roll: misfits(roll) for roll in np.linspace(-1, 1, 2 * steps + 1) * _MOST_ROLL}


def _facing(angles: np.ndarray, side: int = 1) -> np.ndarray:
    """`[pair, 2]`: each view of a full turn that has an opposite, and that one."""
    # Where two views are equally near the opposite angle, take each side in turn.
    nudge = side * 1e-7 * (-1) ** np.arange(len(angles))
    opposite, off = nearest(angles, angles + np.pi + nudge)
    facing = np.flatnonzero((off <= usual_step(angles)) & (not is_arc(angles)))
    return np.stack([facing, opposite[facing]], axis=1)


def _a_few(pairs: np.ndarray) -> np.ndarray:
    return pairs[:: math.ceil(len(pairs) / _MOST_VIEWS) or 1]


def _sums(one: np.ndarray, other: np.ndarray) -> np.ndarray:
    """The products and the powers of the columns that face each other, by twice the axis."""
    width = one.shape[2]
    one, other = one.reshape(-1, width), other.reshape(-1, width)
    powers = np.add.outer(*(np.einsum("ij,ij->j", each, each) for each in (one, other)))
    # Columns i and j are mirror images about the axis (i + j) / 2.
    doubled = np.add.outer(np.arange(width), np.arange(width)).ravel()
    return np.array([np.bincount(doubled, each.ravel()) for each in (one.T @ other, powers)])


def _misfits(sums: np.ndarray) -> np.ndarray:
    return np.asarray(1 - 2 * sums[0] / (sums[1] + 1e-30))


def _stands_out(misfits: np.ndarray, most: float, lead: float) -> bool:
    best = int(misfits.argmin())
    dips = np.flatnonzero((misfits[1:-1] < misfits[:-2]) & (misfits[1:-1] <= misfits[2:])) + 1
    rival = misfits[dips[abs(dips - best) > 4]].min(initial=1)
    return bool(best in dips and misfits[best] <= min(most, rival / lead))


def _refined(pairs: _Pairs, pivot: complex, roll: float) -> Lean | None:
    """By Newton's method. Each pair may also differ by a lift, since a sample may drift."""
    from scipy import ndimage

    count, height, width = pairs.shape
    reach = int(min(pivot.real, width - 1 - pivot.real)) + 1
    v, u = np.meshgrid(np.arange(height) - pivot.imag, np.arange(-reach, reach + 1), indexing="ij")
    lifts = np.zeros(count)
    for _ in range(_STEPS):
        sides = [pivot + (side * u + 1j * v) * np.exp(1j * roll) for side in (1, -1)]
        from_edges = [[at.real, width - 1 - at.real, at.imag, height - 1 - at.imag] for at in sides]
        shared = np.min(from_edges, axis=(0, 1)) >= _RIM * pairs.blur
        curvature, pulls = np.zeros((2, 2)), np.zeros((count, 2))
        for pair, (views, lift) in enumerate(zip(pairs, lifts, strict=True)):
            images = [
                ndimage.map_coordinates(view, [at.imag + by, at.real], order=1, mode="nearest")
                for view, at, by in zip(views, sides, (lift, -lift), strict=True)
            ]
            first, second = (
                np.array([across, u * down - v * across, down])[:, shared]
                for down, across in map(np.gradient, images)
            )
            # The two views' noises are unrelated, so they add nothing to this product.
            products = first @ second.T + second @ first.T
            pull = (first + second) @ (images[1] - images[0])[shared] / 2
            if products[2, 2] > 0:
                lifts[pair] = np.clip(lift + pull[2] / products[2, 2], lift - 0.5, lift + 0.5)
                share = products[:2, 2] / products[2, 2]
                curvature += products[:2, :2] - np.outer(share, products[2, :2])
                pulls[pair] = pull[:2] - share * pull[2]
        least, most = np.linalg.eigvalsh(curvature)
        if not least > _SINGULAR * abs(most):
            return None
        moves = np.linalg.solve(curvature, pulls.T)
        pivot, roll = pivot + moves[0].sum(), roll + moves[1].sum()
    # The errors of a view with two opposites, half a step to each side, largely cancel.
    scatter = np.linalg.norm(np.bincount(pairs.numbers[:, 0], moves[1])) + abs(moves[1].sum())
    error = math.hypot(scatter, _BIAS / math.hypot(height / 2, reach))
    return Lean(math.degrees(roll), math.degrees(error), pivot.real, math.degrees(scatter))
