"""The projector of the examination's small solves.

Layer `j` of the volume crosses the axis at row `j`. Rays cross every layer at the same points, and
a view is the sum of the layers' shadows, each a row below the last.
"""

import math
from concurrent.futures import Executor

import numpy as np

from nearhit.checks.geometry import _layers
from nearhit.parallel import parallel_map, split, threads_of

LANES = 16  # layers in a vector
_VECTOR = 4 * LANES  # bytes


class Layers:
    """Between these `layers`, within `reach` of the axis, and `[view, col, row]` of this `shape`.

    `sin` is the tilt's. Volumes are `[group, y, x, layer in the group]`.
    """

    def __init__(
        self, shape: tuple[int, int], layers: range, reach: int, sin: float, axis: float,
        pool: Executor | None = None,
    ) -> None:  # fmt: skip
        (width, height), self._count, self._side = shape, len(layers), 2 * reach + 1
        self._groups, self._pool = math.ceil(len(layers) / LANES), pool
        rows = np.arange(height + len(layers) - 1) - layers[-1]
        self._padded = width, len(rows) + self._groups * LANES
        self._detector = slice(len(layers) - 1, len(rows))
        ends = (np.add.outer([-0.5, 0.5], rows) / (sin or 1e-9)).clip(-reach, reach)
        lengths = ends[1] - ends[0]
        steps = max(math.ceil(abs(lengths).max()), 1)
        along = ends[0, :, None] + np.outer(lengths, (np.arange(steps) + 0.5) / steps)
        points = np.add.outer(1j * along, np.arange(width) - axis)
        kept = (abs(points) < reach - 0.01) & (lengths[:, None, None] != 0)
        (row, _, column), points = np.nonzero(kept), points[kept]
        shares = abs(lengths / abs(lengths).max())[row] / steps
        self._points = np.array([points.real, points.imag, shares], np.float32)
        self._pixels = (column * self._padded[1] + row).astype(np.int32)

    def zeros(self) -> np.ndarray:
        """An empty volume, whose vectors don't straddle the cache's lines."""
        shape = self._groups, self._side, self._side, LANES
        room = np.zeros(math.prod(shape) + LANES, np.float32)
        return room[-room.ctypes.data % _VECTOR // 4 :][: math.prod(shape)].reshape(shape)

    def forward(self, volume: np.ndarray, angles: np.ndarray) -> np.ndarray:
        views = np.zeros((len(angles), *self._padded), np.float32)

        def add(part: slice) -> None:
            self._add(angles[part], volume, views[part], 0, backwards=False)

        parallel_map(add, split(len(angles), min(threads_of(self._pool), len(angles))), self._pool)
        return views[..., self._detector]

    def adjoint(self, views: np.ndarray, angles: np.ndarray) -> np.ndarray:
        volume, padded = self.zeros(), np.zeros((len(angles), *self._padded), np.float32)
        padded[..., self._detector] = views

        def add(group: int) -> None:
            self._add(angles, volume[group, None], padded, group, backwards=True)

        parallel_map(add, range(self._groups), self._pool)
        volume[-1, ..., self._count - (self._groups - 1) * LANES :] = 0
        return volume

    def _add(
        self,
        angles: np.ndarray,
        volume: np.ndarray,
        padded: np.ndarray,
        group: int,
        backwards: bool,
    ) -> None:
        """The `volume` begins with this `group`."""
        views = padded.reshape(len(angles), -1)[:, group * LANES :]
        _layers.add(self._points, self._pixels, angles, volume, views, backwards)
