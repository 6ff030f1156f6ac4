"""The second half of a FISTA iteration: the proximal map of isotropic TV, then momentum.

The map is approximated by one step of projected gradient on its dual `p`, which is kept from one
iteration to the next:

    u = max(v + weight div p, 0)
    p = p + grad(u - momentum x_old) / (12 weight), shortened to length 1 at most
    x = max(v + weight div p, 0)

Differences are forward, and zero at the volume's far faces. Subtracting `momentum x_old` leaves the
solution as it is. Without it, momentum and the kept dual make flat regions oscillate.

`u - momentum x_old` is the *trial volume*. A band of rows needs only a `Front` from the rows before
it, and one trial row from those after it. The result is the same, bit for bit, however the volume
is cut into bands.
"""

import math
from collections.abc import Callable, Mapping
from concurrent.futures import Executor
from typing import Any, NamedTuple

import numpy as np

from nearhit.backends.host.state import State
from nearhit.lamino.native import builds
from nearhit.lamino.scratch import scratch
from nearhit.parallel import parallel_map, split, threads_of

_TILE_AREA = 16384  # z by x; what the wavefront carries for this many voxels fits a core's cache
_USUAL_DEPTH, _LEAST_DEPTH = 32, 8
_LEAST_VOXELS = 1 << 16  # in a task
_USUAL_VOXELS = 1 << 19  # so that a thin band takes few calls, each of which waits for the GIL


class Front(NamedTuple):
    """Where two bands meet, as float32 rows `[1, z, x]`."""

    trial: np.ndarray
    """Of the later band's first row."""
    dual: np.ndarray
    """The new dual along y, of the earlier band's last row."""


class Prox:
    """One step of a state.

    In a wide state, `ahead` must have had the gradient step already. A narrow one takes it here:
    `gradient` is its 16-bit integers `[y, z, piece, 128]`, their units `[y, z, piece]`, and the
    step's size. `dither`, within ±1/2, is added to its dual before that is rounded. If it varies
    from step to step, changes that are too small for ten bits still add up.
    """

    def __init__(
        self,
        state: State,
        weight: float,
        momentum: float,
        nonnegative: bool,
        gradient: tuple[np.ndarray, np.ndarray, float] | None = None,
        pool: Executor | None = None,
        dither: float = 0.0,
    ) -> None:
        self._state, self._gradient, self._pool = state, gradient, pool
        self._settings = weight, momentum, nonnegative, gradient[2] if gradient else 0.0, dither
        self._native = builds.operators()

    def trial(self, row: int, before: State | None, out: np.ndarray) -> np.ndarray:
        """The trial volume's row. For row 0, `before` ends with the dual of the row before it."""
        state = self._rows(self._state, slice(row, row + 1))
        earlier, at = (self._state, row - 1) if row else (before, -1)
        lines = earlier.lines(slice(at, at + 1 or None)) if earlier else None

        def trial(z: tuple[int, int], work: np.ndarray) -> None:
            self._native.tv_trial((state, 1, *z, None), lines, out, work)

        self._each_tile(1, trial)
        return out

    def front(self, own: np.ndarray, later: np.ndarray, out: np.ndarray, of: State | None) -> Front:
        """The front after row 0, given its trial row and the next.

        With `of`, a copy of the row before row 0, it is the front after that, and the copy's dual
        is brought up to date.
        """
        state, stores = self._rows(of or self._state, slice(0, 1)), of is not None

        def dual(z: tuple[int, int], work: np.ndarray) -> None:
            self._native.tv_dual((state, 1, *z, None), own, later, out, stores, work)

        self._each_tile(1, dual)
        return Front(later, out)

    def step(
        self,
        rows: slice,
        first: Front | None,
        known: Mapping[int, np.ndarray],
        end: Front | None = None,
        reader: object = None,
    ) -> tuple[float, float]:
        """Set `x = prox(v)` and `ahead = x + momentum * (x - x_old)` on a band of rows.

        `known` trial rows stand for the band's last row and for the one after it. Otherwise that
        one must be as it was before this step, unless the state ends with the band. `end` is filled
        for the next band. A native `reader` (see `native.h`) is shown each new line of `ahead`.
        Returns the squared norms of `x - x_old` and of `x`.
        """
        count, after = rows.stop - rows.start, known.get(rows.stop)
        state = self._rows(self._state, slice(rows.start, rows.stop + (after is None)))
        edges = *(first or (None, None)), known.get(rows.stop - 1), after, *(end or (None, None))
        depths = self._depths(count)
        size = self._native.tv_sizes(count, 1, self._state.shape[2])[0]
        rims = dict(zip(depths, scratch("tv_rims", (len(depths), size), np.uint8), strict=True))

        def step(z: tuple[int, int], work: np.ndarray) -> tuple[float, float]:
            return self._native.tv_step((state, count, *z, rims[z]), edges, work, reader)

        if len(depths) > 1:
            self._each_tile(count, lambda z, _: self._native.tv_save_rim(state, count, *z, rims[z]))
        change, size = zip(*self._each_tile(count, step), strict=True)
        return sum(change), sum(size)

    def _rows(self, state: State, rows: slice) -> tuple:
        slope = self._gradient and (self._gradient[0][rows], self._gradient[1][rows])
        return state.lines(rows), slope, self._settings

    def _depths(self, rows: int) -> list[tuple[int, int]]:
        """Tiles are cut in z for the cache, and thinner only to occupy the threads."""
        _, nz, n = self._state.shape
        threads = max(min(threads_of(self._pool), rows * nz * n // _LEAST_VOXELS), 1)
        depth = max(_USUAL_DEPTH, _TILE_AREA // n, _USUAL_VOXELS // (rows * n))
        count = math.ceil(nz / depth / threads) * threads
        return [(z.start, z.stop) for z in split(nz, max(min(count, nz // _LEAST_DEPTH), 1))]

    def _each_tile(self, rows: int, task: Callable[[tuple[int, int], np.ndarray], Any]) -> list:
        depths = self._depths(rows)
        size = self._native.tv_sizes(1, depths[0][1] + 1, self._state.shape[2])[1]
        pool = self._pool if len(depths) > 1 else None
        return parallel_map(lambda z: task(z, scratch("work", (size,))), depths, pool)
