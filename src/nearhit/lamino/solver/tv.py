"""The second half of a FISTA iteration: the proximal map of isotropic TV, then momentum.

The map is approximated by one step of projected gradient on its dual `p`, which is kept from one
iteration to the next:

    u = max(v + weight div p, 0)
    p = p + grad(u - momentum x_old) / (12 weight), shortened to length 1 at most
    x = max(v + weight div p, 0)

Differences are forward, and zero at the volume's far faces. Subtracting `momentum x_old` leaves the
solution as it is. Without it, momentum and the kept dual make flat regions oscillate.
"""

import math
from concurrent.futures import Executor
from itertools import pairwise, product

import numpy as np

from nearhit.lamino.native import builds
from nearhit.lamino.scratch import scratch
from nearhit.parallel import parallel_map

HALO = 2
"""The most rows that a block needs from a neighbour."""
DUAL_DTYPE = np.dtype(np.int16)

Halo = tuple[np.ndarray, ...]
"""A neighbour's nearest rows of `v`, `x` and the dual, from `halo_before` or `halo_after`."""

_TILE_AREA = 16384  # z by x; what the wavefront carries for this many voxels fits a core's cache
_LEAST_SIDE = 16


def dual_shape(rows: int, nz: int, n: int) -> tuple[int, ...]:
    """The shape of the dual for a block of rows. It starts as zeros."""
    return rows, nz, 3, n


def halo_before(v: np.ndarray, x: np.ndarray, dual: np.ndarray) -> Halo:
    """What a block needs of the rows before it. A single row is taken to be the volume's first."""
    return v[-1:], x[-1:], dual[-HALO:]


def halo_after(v: np.ndarray, x: np.ndarray, dual: np.ndarray) -> Halo:
    """What a block needs of the rows after it."""
    return v[:1], x[:1], dual[:1]


def prox_step(
    v: np.ndarray,
    x: np.ndarray,
    dual: np.ndarray,
    before: Halo | None,
    after: Halo | None,
    weight: float,
    momentum: float,
    nonnegative: bool,
    pool: Executor | None = None,
) -> tuple[float, float]:
    """Set `x = prox(v)` and `v = x + momentum * (x - x_old)` on a block of `[y, z, x]` rows.

    The halos hold the neighbours' state before this step. The result is the same, bit for bit,
    however the volume is split into blocks. Returns the squared norms of `x - x_old` and of `x`.
    """
    if not v.size:
        return 0.0, 0.0
    operators, nothing = builds.operators(), (v[:0], x[:0], dual[:0])
    state = (v, x, dual), before or nothing, after or nothing
    boxes = _boxes(v.shape, getattr(pool, "_max_workers", 1))
    rim_size, work_size = operators.tv_sizes(
        max(y1 - y0 for y0, y1, _, _ in boxes), max(z1 - z0 for _, _, z0, z1 in boxes), v.shape[2]
    )
    rims = scratch("tv_rims", (len(boxes), rim_size), np.uint8)
    tiles = [(state, box, rim) for box, rim in zip(boxes, rims, strict=True)]

    def step(tile: tuple) -> tuple[float, float]:
        return operators.tv_step(tile, scratch("work", (work_size,)), weight, momentum, nonnegative)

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
