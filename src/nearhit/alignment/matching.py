"""Projection matching at one resolution: fit a volume to the views, and each view to its shadow.

The volume is a plain least-squares fit to the pixels that each view measured. It is kept from round
to round, so that a round needs only a few steps on what the last one left unexplained.
"""

import math
from collections.abc import Callable
from concurrent.futures import Executor
from functools import lru_cache

import numpy as np
from msgspec.structs import replace
from scipy import fft, ndimage

from nearhit.alignment.repeats import without_repeats
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.spectra import pad, unpad
from nearhit.lamino.operators.whole import Operator
from nearhit.lamino.rigid_moves import without_rigid_moves
from nearhit.parallel import parallel_map
from nearhit.stages.roll import upright
from nearhit.stages.shifts import measure_shift, moved

_SMOOTHING, _BROAD = 0.6, 3.0  # pixels: detail between these sizes is matched
_EDGE = 2.5  # pixels over which the detector's edge fades
_UPRIGHT = math.radians(5)  # under this tilt, a pillar may pass through the frame's top and bottom
_SEAM = 8  # pixels between a frame and its periodic repeat
_STEPS = 3  # of conjugate gradients in a round, and of a view's shift against a finished volume
_MOMENTUM = 0.4, 0.8
_MOST_UNEXPLAINED = 0.85  # of most views' energy, by the first volume
_STRAY = 0.5  # of its energy: a view that is left with more, and twice the usual, may be far off
_RIDGE = 0.003  # of a view's contrast: along a direction that shows less, it hardly moves
_CREEPING = 4.0  # how much smaller a step must get, if it goes on where the last one went
_BEYOND_CHANCE = 1.5  # smaller shifts than this, in units of their noise, do more harm than good
_SQUARE = 4  # pixels a side, of the chequerboard that divides a view in two
_VIEWS_PER_TASK = 16
RESOLUTION = 0.03
"""Pixels. Smaller shifts may be only the method's own error."""


def is_negligible(shifts: np.ndarray) -> bool:
    return bool(np.mean(shifts**2) < RESOLUTION**2 and np.abs(shifts).max() < 6 * RESOLUTION)


class Views:
    """Band-passed frames, which can be placed by any shifts and compared with shadows."""

    def __init__(self, frames: np.ndarray, geometry: Geometry, pool: Executor | None) -> None:
        self._geometry, self._pool = geometry, pool
        self._parts = [
            slice(at, at + _VIEWS_PER_TASK) for at in range(0, len(frames), _VIEWS_PER_TASK)
        ]
        self._periods = [fft.next_fast_len(size + _SEAM, real=True) for size in frames.shape[1:]]
        self._spectra = parallel_map(lambda part: self._transform(frames[part]), self._parts, pool)

    def _transform(self, frames: np.ndarray) -> np.ndarray:
        g = self._geometry
        frames = upright(frames, g.axis, g.roll)
        if g.wide:
            # What lies outside the grid casts broad shadows. This filter equals one within each
            # slice, so the filtered sample still fits its slab.
            sizes = 0, _BROAD * abs(math.sin(g.tilt)), _BROAD
            frames = frames - ndimage.gaussian_filter(frames, sizes, mode="nearest")
        before = _SEAM // 2
        after = np.subtract(self._periods, frames.shape[1:]) - before
        frames = np.pad(frames, [(0, 0), *((before, size) for size in after)], "edge")
        frames = ndimage.gaussian_filter(frames, (0, _SMOOTHING, _SMOOTHING), mode="wrap")
        return np.asarray(fft.rfft2(np.roll(frames, -before, (1, 2))))

    def unmoved(self) -> np.ndarray:
        placed = (self._placed(each, np.zeros((len(each), 2)))[0] for each in self._spectra)
        return np.concatenate(list(placed))

    def misfits(self, shifts: np.ndarray, shadows: np.ndarray) -> np.ndarray:
        """The placed views less the shadows, where a view measured something.

        Those of an upright sample go on into the rows that weren't measured. The volume would
        otherwise fade there, and its false slopes would outweigh a pillar's faint grains.
        """
        is_upright = abs(self._geometry.tilt) < _UPRIGHT

        def misfits(views: np.ndarray, seen: np.ndarray, shadows: np.ndarray) -> np.ndarray:
            left, rows = (views - shadows) * seen, seen.max(axis=2, keepdims=True)
            if is_upright:
                near, weight = (ndimage.gaussian_filter1d(each, _EDGE, 1) for each in (left, rows))
                left += near * ((1 - rows) / np.maximum(weight, 1e-6))
            return np.asarray(left)

        return self._each(misfits, shifts, shadows)

    def corrections(self, shifts: np.ndarray, shadows: np.ndarray) -> np.ndarray:
        """What to add to each view's shift."""
        return self._each(_corrections, shifts, shadows)

    def agree(self, shifts: np.ndarray, shadows: np.ndarray) -> bool:
        """Whether the shifts that they ask for differ no more than those of one view's halves."""
        whole, halves = (self._each(f, shifts, shadows) for f in (_gauss_newton, _between_halves))
        moves, chance = np.std([whole, halves], axis=1)
        return bool(np.all(moves <= np.maximum(_BEYOND_CHANCE * chance, RESOLUTION)))

    def _each(
        self, task: Callable[..., np.ndarray], shifts: np.ndarray, shadows: np.ndarray
    ) -> np.ndarray:
        def run(number: int) -> np.ndarray:
            part = self._parts[number]
            return task(*self._placed(self._spectra[number], shifts[part]), shadows[part])

        return np.concatenate(parallel_map(run, range(len(self._parts)), self._pool))

    def _placed(self, spectra: np.ndarray, shifts: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """The views without their shifts, and how far each of those pixels was measured."""
        g, (rows, columns) = self._geometry, self._periods
        across, down = shifts.T[:, :, None]
        spectra = spectra * np.exp(2j * np.pi * down * fft.fftfreq(rows)).astype("c8")[:, :, None]
        spectra *= np.exp(2j * np.pi * across * fft.rfftfreq(columns)).astype("c8")[:, None]
        views = fft.irfft2(spectra, self._periods, overwrite_x=True)[:, : g.height, : g.width]
        return views, _measured(g.height, down)[:, :, None] * _measured(g.width, across)[:, None]


def _measured(size: int, shifts: np.ndarray) -> np.ndarray:
    inwards = size / 2 - np.abs(np.arange(size) + shifts - (size - 1) / 2)
    return np.clip(inwards / _EDGE, 0, 1).astype(np.float32)


@lru_cache(8)
def _derivative(size: int) -> np.ndarray:
    """As a matrix. Plain differences understate a fine lattice's slope, so that steps overshoot."""
    frequencies = np.pi * np.arange(size) / size
    phases = np.outer(np.arange(size) + 0.5, frequencies)
    return (-2 / size * (np.sin(phases) * frequencies) @ np.cos(phases).T).astype(np.float32)


def _corrections(views: np.ndarray, seen: np.ndarray, shadows: np.ndarray) -> np.ndarray:
    """A step of at most a pixel, or a jump for a stray view whose slopes lead nowhere."""
    views, shadows = without_repeats(np.where(seen > 0, views, shadows), shadows)
    steps, left = _gauss_newton(views, seen, shadows).clip(-1, 1), _left(views, seen, shadows)
    for at in np.flatnonzero(left > max(_STRAY, 2 * np.median(left))).tolist():
        jump = measure_shift(views[at] * seen[at], shadows[at])[None]
        view, measured = (moved(each[at][None], -jump) for each in (views, seen))
        if _left(view, measured, shadows[at][None])[0] < min(left[at], 1) / 2:
            steps[at] = jump[0]
    return steps


def _between_halves(views: np.ndarray, seen: np.ndarray, shadows: np.ndarray) -> np.ndarray:
    white = (np.indices(views.shape[1:]) // _SQUARE).sum(axis=0) % 2 == 0
    one, other = (_gauss_newton(views, seen * half, shadows) for half in (white, ~white))
    return np.asarray((one - other) / 2)


def _left(views: np.ndarray, seen: np.ndarray, shadows: np.ndarray) -> np.ndarray:
    """The share of each view's energy that its shadow leaves unexplained."""
    left, whole = (np.square(each * seen).sum(axis=(1, 2)) for each in (views - shadows, views))
    return np.asarray(left / np.maximum(whole, 1e-6 * left + np.finfo(np.float32).tiny))


def _gauss_newton(views: np.ndarray, seen: np.ndarray, shadows: np.ndarray) -> np.ndarray:
    count, rows, columns = views.shape
    both = shadows @ _derivative(columns).T, _derivative(rows) @ shadows
    slopes = np.stack(both, axis=1).reshape(count, 2, -1)
    weighted = slopes * (seen**2).reshape(count, 1, -1)
    normal = (weighted @ slopes.swapaxes(1, 2)).astype(np.float64)
    ridge = _RIDGE * np.trace(normal, axis1=1, axis2=2) + np.finfo(np.float32).tiny
    pull = weighted @ (shadows - views).reshape(count, -1, 1)
    return np.linalg.solve(normal + ridge[:, None, None] * np.eye(2), pull)[..., 0]


class Model:
    """A small volume that the views agree on. Shifts are in its pixels, on an upright detector."""

    def __init__(self, geometry: Geometry, pool: Executor | None) -> None:
        self._geometry, self._pool = geometry, pool
        self._volume = np.zeros((geometry.n, geometry.nz, geometry.n), np.float32)

    def fit(
        self,
        frames: np.ndarray,
        shifts: np.ndarray,
        settled: float,
        most_rounds: int,
        check: Callable[[], None],
    ) -> tuple[np.ndarray, float] | None:
        """Refine the shifts until a round changes them by less than `settled`.

        Returns them and that last change, or None if the views share nothing at this resolution,
        as when it is too coarse for a regular chip. `check` is called in each round.
        """
        g = self._geometry
        views, operator = Views(frames, g, self._pool), Operator(g, self._pool)
        shadows, step = np.zeros_like(frames), np.zeros_like(shifts)
        left: list[np.ndarray] = []
        is_steady = False
        for done in range(most_rounds):
            check()
            misfits = views.misfits(shifts, shadows)
            left.append(np.einsum("vyx,vyx->v", misfits, misfits))
            if done == 1 and not _is_explained(*left):
                return None
            is_steady &= bool(left[-1].max() < 2 * np.median(left[-1]))  # unless a view is stray
            add_fit(operator, pad(g, misfits), self._volume)
            if not g.wide and frames.mean() > 0:
                np.maximum(self._volume, 0, out=self._volume)
            shadows = unpad(g, operator.project(self._volume))
            pull = views.corrections(shifts, shadows)
            if not shifts.any() and is_negligible(pull):
                return shifts, 0.0
            if is_steady:  # only the axis may move, or the rounds would align the noise
                shifts, step, pull = (0 * each + each.mean(axis=0) for each in (shifts, step, pull))
            elif not done and is_negligible(shifts - shifts.mean(axis=0)):
                is_steady = views.agree(shifts, shadows)
            # The volume follows a slow wobble, so that each round shows only a little more of it.
            persistence = np.sum(pull * step) / (math.sqrt(np.sum(pull**2) * np.sum(step**2)) or 1)
            step = pull + np.clip(persistence, *_MOMENTUM) * step
            step = without_rigid_moves(step, np.array(g.angles), g.tilt, keep_axis=True)
            shifts, change = shifts + step, math.sqrt(np.mean(step**2))
            if done and change < settled / (_CREEPING if persistence > _MOMENTUM[0] else 1):
                break
        return shifts, change

    def match(self, frames: np.ndarray, angles: np.ndarray, shifts: np.ndarray) -> np.ndarray:
        """Refine the shifts of other views, against the volume as it is."""
        g = replace(self._geometry, angles=tuple(angles.tolist()))
        shadows = unpad(g, Operator(g, self._pool).project(self._volume))
        views = Views(frames, g, self._pool)
        for _ in range(2 * _STEPS):
            shifts = shifts + (step := views.corrections(shifts, shadows))
            if np.abs(step).max() < RESOLUTION / 10:
                break
        return shifts


def _is_explained(energies: np.ndarray, left: np.ndarray) -> bool:
    """Whether a volume explains some of most views, and is at odds with hardly any."""
    better, worse = np.mean(left < _MOST_UNEXPLAINED * energies), np.mean(left > energies)
    return bool(better > 0.5 and worse < 0.1)


def add_fit(operator: Operator, padded: np.ndarray, volume: np.ndarray) -> None:
    """Add what a few steps of conjugate gradients make of these projections."""
    residual = operator.backproject(padded)
    direction, size = residual.copy(), _dot(residual, residual)
    for _ in range(_STEPS):
        bent = operator.normal(direction)
        if not (curvature := _dot(direction, bent)) > 0:
            return
        volume += size / curvature * direction
        residual -= size / curvature * bent
        size, before = _dot(residual, residual), size
        direction = residual + size / before * direction


def _dot(a: np.ndarray, b: np.ndarray) -> float:
    """Not BLAS's, whose rounding depends on its number of threads."""
    return float(np.einsum("yzx,yzx->y", a, b).sum(dtype=np.float64))
