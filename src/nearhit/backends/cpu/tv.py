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

import copy
import math
from collections.abc import Callable, Mapping
from concurrent.futures import Executor
from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np

from nearhit.backends.host.state import State
from nearhit.lamino.native import builds
from nearhit.lamino.scratch import scratch
from nearhit.parallel import parallel_map, split, threads_of
from nearhit.spans import length, shifted

_TILE_AREA = 22 << 10  # z by x; what the wavefront carries for this many voxels stays in the caches
_USUAL_DEPTH = 16
_LEAST_DEPTH = 8
_LEAST_SLAB = 32  # rows
_TILES_PER_THREAD = 3  # so that others can make up for a slow one
_LEAST_VOXELS = 1 << 16  # in a task
_USUAL_VOXELS = 1 << 19  # so that a thin band takes few calls, each of which waits for the GIL

Readers = Callable[[int, int], object]
"""Makes a native reader (see `native.h`), which is shown each new line of `ahead` in one slab of a
band. It is given the slab's first row within the band, and its number. Slabs run side by side."""


class Front(NamedTuple):
    """Where two bands meet, as float32 rows `[1, z, x]`."""

    trial: np.ndarray
    """Of the later band's first row."""
    dual: np.ndarray
    """The new dual along y, of the earlier band's last row."""


class Descent(NamedTuple):
    """The gradient step, for TV to take on its way. The arrays have the state's shape."""

    gradient: np.ndarray
    size: float
    steps: np.ndarray | None = None
    """Is given the change of `ahead`, times the `scale`. Lines of half floats must be aligned."""
    scale: float = 1.0

    def of_rows(self, rows: slice) -> tuple:
        """As the native operators take it."""
        steps = None if self.steps is None else self.steps[rows]
        are_halves = steps is not None and steps.dtype == np.float16
        return self.gradient[rows], self.size, steps, self.scale, are_halves


class Prox:
    """One step of a state. Without a `descent`, its `ahead` must have had the gradient step."""

    def __init__(
        self,
        state: State,
        weight: float,
        momentum: float,
        nonnegative: bool,
        pool: Executor | None = None,
        descent: Descent | None = None,
    ) -> None:
        self._state, self._pool, self._settings = state, pool, (weight, momentum, nonnegative)
        self._native, self._descent = builds.operators(), descent

    def trial(self, row: int, before: State | None, out: np.ndarray) -> np.ndarray:
        """The trial volume's row. For row 0, `before` ends with the dual of the row before it."""
        state = self._rows(self._state, slice(row, row + 1))
        earlier, at = (self._state, row - 1) if row else (before, -1)
        lines = earlier.lines(slice(at, at + 1 or None)) if earlier else None

        def trial(z: tuple[int, int], work: np.ndarray) -> None:
            self._native.tv_trial((state, 1, *z), lines, out, work)

        self._each_tile(1, trial)
        return out

    def front(
        self, own: np.ndarray, later: np.ndarray, out: np.ndarray, of: State | None, row: int = 0
    ) -> Front:
        """The front after a row, given its trial row and the next.

        With `of`, a copy of the row before row 0, it is the front after that, and the copy's dual
        is brought up to date.
        """
        state, stores = self._rows(of or self._state, slice(row, row + 1)), of is not None

        def dual(z: tuple[int, int], work: np.ndarray) -> None:
            self._native.tv_dual((state, 1, *z), own, later, out, stores, work)

        self._each_tile(1, dual)
        return Front(later, out)

    def step(
        self,
        rows: slice,
        first: Front | None,
        known: Mapping[int, np.ndarray],
        end: Front | None = None,
        readers: Readers | None = None,
    ) -> tuple[float, float]:
        """Set `x = prox(v)` and `ahead = x + momentum * (x - x_old)` on a band of rows.

        `known` trial rows stand for the band's last row and for the one after it. Otherwise that
        one must be as it was before this step, unless the state ends with the band. `end` is filled
        for the next band. Returns the squared norms of `x - x_old` and of `x`.
        """
        slabs, n = self._slabs(rows), self._state.shape[2]
        count, threads = max(map(length, slabs)), self._threads(length(rows)) // len(slabs)
        depths = self._depths(count, threads)
        seam, work = self._native.tv_sizes(count, depths[0][1] + 1, n)
        rooms = scratch("tv_seams", (len(slabs), len(depths) - 1, seam))
        fronts = [first, *self._fronts_before([slab.start for slab in slabs[1:]])]
        afters = [*(front and front.trial for front in fronts[1:]), known.get(rows.stop)]
        tiles = []
        for number, (slab, front, after) in enumerate(zip(slabs, fronts, afters, strict=True)):
            state = self._rows(self._state, slice(slab.start, slab.stop + (after is None)))
            last, out = (known.get(rows.stop - 1), end) if slab is slabs[-1] else (None, None)
            edges = *(front or (None, None)), last, after, *(out or (None, None))
            reader = readers(slab.start - rows.start, number) if readers else None
            seams = pairwise([None, *rooms[number], None])
            for z, around in zip(depths, seams, strict=True):
                tiles.append(((state, length(slab), *z), around, edges, reader))

        def each(call: Any, tiles: list[tuple]) -> list:
            pool = self._pool if len(tiles) > 1 else None
            return parallel_map(lambda tile: call(*tile, scratch("work", (work,))), tiles, pool)

        each(self._native.tv_seam, [tile for tile in tiles if tile[1][0] is not None])
        change, size = zip(*each(self._native.tv_step, tiles), strict=True)
        return sum(change), sum(size)

    def _slabs(self, rows: slice) -> list[slice]:
        """With too few tiles of the usual depth for the threads, the rows are cut too.

        That costs three rows a slab, where thinner tiles would cost a seam each.
        """
        threads, nz = self._threads(length(rows)), self._state.shape[1]
        wanted = _TILES_PER_THREAD * threads * _USUAL_DEPTH // nz
        most = max(min(wanted, length(rows) // _LEAST_SLAB), 1)
        count = max(each for each in range(1, most + 1) if threads % each == 0)
        return [shifted(part, rows.start) for part in split(length(rows), count)]

    def _fronts_before(self, rows: list[int]) -> list[Front]:
        """Before any row has taken the step."""
        alone = copy.copy(self)
        alone._pool, rooms = None, scratch("tv_fronts", (len(rows), 3, 1, *self._state.shape[1:]))

        def front(number: int) -> Front:
            row, (own, later, dual) = rows[number], rooms[number]
            alone.trial(row - 1, None, own)
            return alone.front(own, alone.trial(row, None, later), dual, None, row - 1)

        return parallel_map(front, range(len(rows)), self._pool)

    def _threads(self, rows: int) -> int:
        voxels = rows * math.prod(self._state.shape[1:])
        return max(min(threads_of(self._pool), voxels // _LEAST_VOXELS), 1)

    def _rows(self, state: State, rows: slice) -> tuple:
        descent = self._descent if state is self._state else None
        return state.lines(rows), self._settings, descent and descent.of_rows(rows)

    def _depths(self, rows: int, threads: int) -> list[tuple[int, int]]:
        """Tiles are cut in z for the cache, and thinner only to occupy the threads."""
        _, nz, n = self._state.shape
        depth = max(_USUAL_DEPTH, _TILE_AREA // n, _USUAL_VOXELS // (rows * n))
        count = math.ceil(nz / depth / threads) * threads
        return [(z.start, z.stop) for z in split(nz, max(min(count, nz // _LEAST_DEPTH), 1))]

    def _each_tile(self, rows: int, task: Callable[[tuple[int, int], np.ndarray], Any]) -> list:
        depths = self._depths(rows, self._threads(rows))
        size = self._native.tv_sizes(1, depths[0][1] + 1, self._state.shape[2])[1]
        pool = self._pool if len(depths) > 1 else None
        return parallel_map(lambda z: task(z, scratch("work", (size,))), depths, pool)
