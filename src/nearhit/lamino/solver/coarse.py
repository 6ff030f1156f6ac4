"""A small real-space model of the whole illuminated sample, seen by the detector as it really is.

A view is two linear steps. The slices are resampled on a grid that turns with the beam. Each column
of that grid is then summed along the tilted rays, by one matrix for every angle. Volumes are
[y * x, z].
"""

from __future__ import annotations

import math
import operator
from concurrent.futures import Executor
from dataclasses import dataclass
from functools import reduce

import numpy as np

from nearhit.errors import NearhitError
from nearhit.lamino.solver import _coarse
from nearhit.lamino.solver.momentum import momentum
from nearhit.once import cached_property
from nearhit.parallel import parallel_map

_LANES = 16  # layers in a vector
_VIEWS_PER_TASK = 12
_RADII = 64
_WIDENING = 1.2  # of each outer cell over the one before
_LAYER_STEPS, _FREE_LAYER_STEPS = 3, 15
_FAR_BETTER = 0.25  # of the mean view's squared misfit
_SHORTEST_RAY = 0.1  # of the longest: grazing rays are not trusted more than this
_LEAST_SEEN = 0.02  # of the best-seen voxel: bounds the step of those that few rays cross
_NEGATIVE = 0.1  # of the peak: views below this are signed data, such as phase


@dataclass(frozen=True)
class Cells:
    """`count` equal cells that cover `start` to `stop`, in fine pixels."""

    start: float
    stop: float
    count: int

    @classmethod
    def covering(cls, start: float, stop: float, size: float) -> Cells:
        return cls(start, stop, max(math.ceil((stop - start) / size - 1e-9), 1))

    @property
    def size(self) -> float:
        return (self.stop - self.start) / self.count

    @property
    def centres(self) -> np.ndarray:
        return self.start + (np.arange(self.count) + 0.5) * self.size

    def overlap(self, centres: np.ndarray, width: float) -> np.ndarray:
        """[cell, ...]: the share of each cell that an interval around each of `centres` covers."""
        distance = np.abs(np.subtract.outer(self.centres, centres))
        return np.clip((self.size + width) / 2 - distance, 0, min(width, self.size)) / self.size

    def interpolation(self, points: np.ndarray) -> np.ndarray:
        """[point, cell]: cubic interpolation between centres, held constant beyond the ends."""
        position = np.clip((points - self.start) / self.size - 0.5, 0, self.count - 1)
        d = np.abs(np.subtract.outer(position, np.arange(self.count)))
        weights = np.where(
            d < 1, (1.5 * d - 2.5) * d * d + 1, -(d - 1) * (d - 2) ** 2 / 2 * (d < 2)
        )
        return (weights / weights.sum(axis=1, keepdims=True)).astype(np.float32)

    def extended(self, start: float, stop: float) -> Cells:
        """These cells and as many more as it takes to cover `start` to `stop`."""
        before = max(math.ceil((self.start - start) / self.size), 0)
        after = max(math.ceil((stop - self.stop) / self.size), 0)
        count = self.count + before + after
        return Cells(self.start - before * self.size, self.stop + after * self.size, count)


class Projector:
    """From a volume on `centres` x `centres` x `depth` to views [angle, col, row].

    Around the `lateral` cells, ever wider ones go on until they are `far` from the axis.
    """

    def __init__(
        self, lateral: Cells, depth: Cells, cols: Cells, rows: Cells, tilt: float, far: float = 0
    ) -> None:
        self.lateral, self.depth, self.cols, self.rows = lateral, depth, cols, rows
        self.widths, self.centres = np.full(lateral.count, lateral.size), lateral.centres
        while self.centres[-1] + lateral.size / 2 < far:
            width = _WIDENING * self.widths[-1]
            step = (self.widths[-1] + width) / 2
            self.widths = np.r_[width, self.widths, width]
            self.centres = np.r_[self.centres[0] - step, self.centres, self.centres[-1] + step]
        # Rays are summed over sub-cells, which keeps a uniform slab's shadow free of ripples.
        parts = (np.arange(8) - 3.5) / 8
        along = (self.centres[:, None] + np.outer(self.widths, parts)) * math.sin(tilt)
        landing = np.add.outer(along, depth.centres * math.cos(tilt))
        share = rows.overlap(landing, depth.size * math.cos(tilt)).mean(axis=2)
        length = np.repeat(self.widths, depth.count)[:, None] / math.cos(tilt)
        rays = np.ascontiguousarray(share.reshape(rows.count, -1).T * length, np.float32)
        self._rays = rays.reshape(len(self.centres), depth.count, rows.count)
        self._diagonals = _diagonals(self._rays)

    def turn(self, angles: np.ndarray) -> np.ndarray:
        """`[x or y, angle * col, along the beam]`: the turned grid, in cells. It is -1 outside."""
        n = len(self.centres)
        beam = np.add.outer(self.cols.centres, 1j * self.centres)
        points = np.multiply.outer(np.exp(1j * angles), beam).reshape(-1, n)
        turn = np.empty((2, *points.shape), np.float32)
        for out, part in zip(turn, (points.real, points.imag), strict=True):
            out[...] = np.interp(part, self.centres, np.arange(n), -1, -1)
        return turn

    def forward(self, turn: np.ndarray, volume: np.ndarray) -> np.ndarray:
        views = np.zeros((turn.shape[1], self.rows.count), np.float32)
        _coarse.trace(self._diagonals, turn, np.ascontiguousarray(volume, "f4"), views, False)
        return views.reshape(-1, self.cols.count, self.rows.count)

    def by_layer(self, turn: np.ndarray, image: np.ndarray) -> np.ndarray:
        """`[layer, pixel]`: the views of `image[y * x]` in each layer alone."""
        turned = np.zeros(turn.shape[1:], np.float32)
        _coarse.trace(self._unsummed, turn, np.asarray(image, "f4")[:, None], turned, False)
        return (turned @ self._rays.swapaxes(0, 1)).reshape(self.depth.count, -1)

    def adjoint(self, turn: np.ndarray, views: np.ndarray) -> np.ndarray:
        volume = np.empty((len(self.centres) ** 2, self.depth.count), np.float32)
        columns = np.ascontiguousarray(views, "f4").reshape(-1, self.rows.count)
        _coarse.trace(self._diagonals, turn, volume, columns, True)
        return volume

    @cached_property
    def _unsummed(self) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """The `_diagonals` that give each cell of one layer a row of its own."""
        return _diagonals(np.eye(len(self.centres), dtype=np.float32)[:, None])


def _diagonals(rays: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Those of `rays[cell, layer, row]` that aren't zero, for each group of layers and each cell.

    Gives where each cell's begin, the row of each one's last lane, and their values.
    """
    cells, layers, rows = rays.shape
    skewed = np.zeros((math.ceil(layers / _LANES), cells, rows + _LANES - 1, _LANES), np.float32)
    for layer in range(layers):
        group, lane = divmod(layer, _LANES)
        skewed[group, :, _LANES - 1 - lane :, lane][:, :rows] = rays[:, layer]
    kept = skewed.any(axis=3)
    starts = np.r_[0, np.cumsum(np.sum(kept, axis=2))]
    return starts.astype(np.int32), np.nonzero(kept)[2].astype(np.int32), skewed[kept]


def fit(
    projector: Projector,
    angles: np.ndarray,
    views: np.ndarray,
    iterations: int,
    pool: Executor | None,
    counted: np.ndarray | bool = True,
    outline_first: bool = False,
    cover: np.ndarray | None = None,
) -> np.ndarray:
    """The volume that explains `views`, by FISTA with SIRT's scaling, from a fitted disc.

    It is kept non-negative unless the views are not. The work is cut in the same places whatever
    the pool, so the result does not depend on it. Only the `counted` `[col, row]` are fitted.

    Tilted views leave open how a wide sample's density varies with depth, and a start of the wrong
    outline is mended at that cost. With `outline_first`, all layers at first change together.

    If the outline is known, `cover[y * x]` is each cell's share inside it. It then takes the
    disc's place, and the volume stays inside it.
    """
    parts = [slice(a, a + _VIEWS_PER_TASK) for a in range(0, len(angles), _VIEWS_PER_TASK)]
    turns = parallel_map(lambda part: projector.turn(angles[part]), parts, pool)
    ones = np.ones((len(projector.centres) ** 2, projector.depth.count), np.float32)
    lengths = np.concatenate(parallel_map(lambda turn: projector.forward(turn, ones), turns, pool))
    if not lengths.any():
        raise NearhitError("None of the chosen slices is seen by the chosen detector rows.")
    per_ray = ((lengths > 0) & counted) / np.maximum(lengths, _SHORTEST_RAY * lengths.max())

    def gradient(volume: np.ndarray, target: np.ndarray) -> np.ndarray:
        def share(task: int) -> np.ndarray:
            turn, part = turns[task], parts[task]
            misfit = projector.forward(turn, volume) - target[part]
            return projector.adjoint(turn, misfit * per_ray[part])

        return reduce(operator.iadd, parallel_map(share, range(len(parts)), pool))

    floor = 0 if views.min() >= -_NEGATIVE * views.max() else -np.inf

    room = ones[:, :1] if cover is None else cover[:, None]

    def descend(volume: np.ndarray, profiles: np.ndarray) -> np.ndarray:
        """Changes the volume by multiples of each `[profile, layer]`."""
        seen = gradient(room * profiles.sum(axis=0), np.zeros_like(views)) @ profiles.T
        step, ahead = room / np.maximum(seen, _LEAST_SEEN * seen.max() or 1), volume
        for iteration in range(iterations):
            change = (step * (gradient(ahead, views) @ profiles.T)) @ profiles
            previous, volume = volume, np.maximum(ahead - change, floor)
            ahead = volume + momentum(iteration) * (volume - previous)
        return volume

    if cover is None:
        volume = _best_disc(projector, views.mean(axis=0), outline_first)
    else:
        shadows = np.concatenate([projector.by_layer(turn, cover) for turn in turns], axis=1)
        shadows *= np.broadcast_to(counted, views.shape).ravel()
        volume = np.outer(cover, _layers(shadows, views.ravel()))
    profile = np.abs(volume).max(axis=0, keepdims=True)
    if outline_first and profile.any():
        volume = descend(volume, profile / profile.max())
    return descend(volume, np.eye(projector.depth.count, dtype=np.float32))


def _layers(shadows: np.ndarray, views: np.ndarray) -> np.ndarray:
    """The densities of layers with these `[layer, pixel]`. They differ only as the views demand."""
    normal, target = shadows @ shadows.T, shadows @ views
    seen = normal.sum(axis=1)
    step = 1 / np.maximum(seen, _LEAST_SEEN * seen.max() or 1)
    density = ahead = np.full_like(target, target.sum() / (seen.sum() or 1))
    for iteration in range(_FREE_LAYER_STEPS):
        previous, density = density, ahead + step * (target - normal @ ahead)
        ahead = density + momentum(iteration) * (density - previous)
    return density


def _best_radius(projector: Projector, mean_view: np.ndarray) -> float:
    """That of the uniform disc whose shadow is most like the mean view."""
    turn = projector.turn(np.zeros(1))

    def likeness(radius: float) -> float:
        shadow = projector.by_layer(turn, _disc(projector, radius)).sum(axis=0)
        return abs(float(np.vdot(shadow, mean_view))) / (float(np.linalg.norm(shadow)) or 1)

    return max(_radii(projector), key=likeness)


def _radii(projector: Projector) -> list[float]:
    corner = math.sqrt(2) * (projector.centres[-1] + projector.widths[-1] / 2)
    return list(np.geomspace(4 * projector.widths.min(), corner, _RADII).tolist())


def _disc(projector: Projector, radius: float) -> np.ndarray:
    """One layer, as `[y * x]`."""
    centres, widths = projector.centres, projector.widths
    distance = np.hypot.outer(centres, centres).ravel().astype(np.float32)
    width = np.maximum.outer(widths, widths).ravel().astype(np.float32)
    return np.clip((radius - distance) / width + 0.5, 0, 1)


def _best_disc(projector: Projector, mean_view: np.ndarray, may_have_air: bool) -> np.ndarray:
    """The disc of uniform layers whose shadow is most like the mean view.

    Cut projections leave the density of the centre and the amount of material around it open to
    trade, untilted ones above all. Starting at about the sample's real width settles that.

    Under a slight tilt, air above and below a plate also looks like the fading rim of a far wider
    one. If the slab `may_have_air`, a disc with its own layers is taken where it fits far better.
    """
    turn, view = projector.turn(np.zeros(1)), mean_view.ravel()

    def layered(radius: float, freely: bool) -> tuple[float, float, np.ndarray]:
        shadows = projector.by_layer(turn, _disc(projector, radius))
        normal, target = shadows @ shadows.T, shadows @ view
        seen = normal.sum(axis=1)
        step = 1 / np.maximum(seen, _LEAST_SEEN * seen.max() or 1)
        density = ahead = np.zeros_like(target)
        for iteration in range(_FREE_LAYER_STEPS if freely else _LAYER_STEPS):
            previous, density = density, ahead + step * (target - normal @ ahead)
            density = ahead = np.maximum(density, 0) if freely else density
            if freely:
                ahead = density + momentum(iteration) * (density - previous)
        return float(np.sum((view - density @ shadows) ** 2)), radius, density

    misfit, radius, density = layered(_best_radius(projector, mean_view), False)
    if may_have_air:
        best = min((layered(each, True) for each in _radii(projector)), key=lambda fit: fit[0])
        if best[0] < _FAR_BETTER * misfit:
            _, radius, density = best
    return np.outer(_disc(projector, radius), density)
