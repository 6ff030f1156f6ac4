"""The second half of a FISTA iteration: the proximal map of isotropic TV, then momentum.

The map is approximated by one step of projected gradient on its dual `p`, which is kept from one
iteration to the next:

    u = max(v + weight div p, 0)
    p = p + grad(u - momentum x_old) / (12 weight), shortened to length 1 at most
    x = max(v + weight div p, 0)

Differences are forward, and zero at the volume's far faces. Subtracting `momentum x_old` leaves the
solution as it is. Without it, momentum and the kept dual make flat regions oscillate.

`u - momentum x_old` is the *trial volume*. Its nearest row is all that a block of rows needs from
the block after it. From the block before, it also needs the last row of the dual, but it works out
that row's next value itself, so it can keep a copy up to date.

Either halo may be a *seam*: the trial rows on both sides of the boundary, in order. The block then
uses the inner one in place of its own. Two blocks that are given the same seam work out the same
dual between them, even if the seam is only approximate.
"""

import math
from collections.abc import Callable
from concurrent.futures import Executor
from itertools import pairwise, product
from typing import NamedTuple

import numpy as np

from nearhit.lamino.native import builds
from nearhit.lamino.scratch import scratch
from nearhit.parallel import parallel_map

HALO = 2
"""How many rows before it the step of a row depends on."""
DUAL_DTYPE = np.dtype(np.int16)

_TILE_AREA = 16384  # z by x; what the wavefront carries for this many voxels fits a core's cache
_LEAST_SIDE = 16


def dual_shape(rows: int, nz: int, n: int) -> tuple[int, ...]:
    """The shape of the dual for a block of rows. It starts as zeros."""
    return rows, nz, 3, n


class Before(NamedTuple):
    """The row before a block, as it was before this step. `trial` may be a seam."""

    trial: np.ndarray
    dual: np.ndarray
    new_dual: np.ndarray | None = None
    """Is given the row's dual after the step."""


def trial_row(
    v: np.ndarray,
    x: np.ndarray,
    dual: np.ndarray,
    dual_before: np.ndarray | None,
    weight: float,
    momentum: float,
    nonnegative: bool,
) -> np.ndarray:
    """The trial volume's first row in a block, given the dual's row before it, if there is one."""
    operators, out = builds.operators(), np.empty_like(v[:1])
    work = scratch("work", operators.tv_sizes(1, 1, v.shape[2])[1:])
    before = dual[:0] if dual_before is None else dual_before
    operators.tv_trial((v, x, dual), before, out, work, (weight, momentum, nonnegative))
    return out


def prox_step(
    v: np.ndarray,
    x: np.ndarray,
    dual: np.ndarray,
    before: Before | None,
    after: np.ndarray | None,
    weight: float,
    momentum: float,
    nonnegative: bool,
    pool: Executor | None = None,
    new_reader: Callable[[], object] | None = None,
) -> tuple[float, float]:
    """Set `x = prox(v)` and `v = x + momentum * (x - x_old)` on a block of `[y, z, x]` rows.

    `after` is the trial volume's row after the block. The result is the same, bit for bit,
    however the volume is split into blocks. Returns the squared norms of `x - x_old` and of `x`.

    `new_reader` makes a native reader (see `native.h`), which is shown new lines of `v` while they
    are in the CPU's cache. Threads share one only for lines that differ in z.
    """
    if not v.size:
        return 0.0, 0.0
    operators = builds.operators()
    beside = zip((*(before or [None] * 3), after), (v, dual, dual, v), strict=True)
    state = (v, x, dual), *(like[:0] if row is None else row for row, like in beside)
    boxes = _boxes(v.shape, getattr(pool, "_max_workers", 1))
    rim_size, work_size = operators.tv_sizes(
        max(y1 - y0 for y0, y1, _, _ in boxes), max(z1 - z0 for _, _, z0, z1 in boxes), v.shape[2]
    )
    rims = scratch("tv_rims", (len(boxes), rim_size), np.uint8)
    tiles = [(state, box, rim) for box, rim in zip(boxes, rims, strict=True)]
    readers = {y0: new_reader() for y0 in sorted({box[0] for box in boxes}) if new_reader}

    def step(tile: tuple) -> tuple[float, float]:
        work, reader = scratch("work", (work_size,)), readers.get(tile[1][0])
        return operators.tv_step(tile, work, (weight, momentum, nonnegative), reader)

    pool = pool if len(tiles) > 1 else None
    parallel_map(lambda tile: operators.tv_save_rim(*tile), tiles, pool)
    change, size = zip(*parallel_map(step, tiles, pool), strict=True)
    return sum(change), sum(size)


def _boxes(shape: tuple[int, ...], threads: int) -> list[tuple[int, int, int, int]]:
    """Tiles as (y0, y1, z0, z1): cut in z for the cache, and in y only to occupy the threads."""
    rows, nz, n = shape
    along_z = math.ceil(nz / max(2 * _LEAST_SIDE, _TILE_AREA // n))
    along_z = min(math.ceil(along_z / threads) * threads, max(1, nz // _LEAST_SIDE))
    along_y = min(math.ceil(threads / along_z), max(1, rows // _LEAST_SIDE))

    def cut(size: int, parts: int) -> list[tuple[int, int]]:
        return list(pairwise(size * part // parts for part in range(parts + 1)))

    return [(*ys, *zs) for ys, zs in product(cut(rows, along_y), cut(nz, along_z))]
