"""How much local structure an input has beside its background, from a sample of its values.

Errors are capped at a share of the input's norm. In a faint sample on a bright, smooth background
that norm is mostly background, so the cap has to shrink with the contrast. The contrast is the
geometric mean of second differences relative to the values, weighted by the values. Unlike a
standard deviation, it is not dominated by the sample's edges or the empty margin around it.

Noise passes for structure in that measure. So rows are also measured in means over small patches.

The same sample gives the `bulk` of the values, and the cap follows whichever asks for less.
"""

import math
from collections.abc import Callable
from functools import lru_cache

import numpy as np

from nearhit.cache.keys.bulk import LEVELS, bulk_share, dim_share, levels_of

SUMS = 4 + LEVELS
"""The length of an input's sums."""
_ORDINARY = 0.045  # the least contrast at which the whole cap is safe
_STEEPNESS = 1.5
_AMPLE = 0.12  # the same where errors never fade
# The same for patches. Errors hardly shrink until the cap is a small share, so it falls steeply.
_ORDINARY_PATCHES, _PATCHES_STEEPNESS, _PATCHES_LEAST = 0.04, 4.0, 0.05
_BULK_STEEPNESS = 3.0  # a bright part also leaves streaks, which pass for structure
_PATCH = 8  # the most values along a side
_SHORT = 64  # in lines no longer than this, patches blur ordinary structure as much as noise
_FLOOR = 1e-4
_SAMPLES = 1024
_GOLDEN = 0.618034


def contrast_of_rows(
    lines_at: Callable[[tuple[np.ndarray, np.ndarray]], np.ndarray],
    shape: tuple[int, ...],
    first_row: int,
    squares: float = 0.0,
) -> np.ndarray:
    """The sums for one line of each row of an array `[r, m, n]` and for the patches along it.

    `lines_at` indexes its first two axes. The sums add up over blocks of rows, and over all blocks
    the `squares` must add up to the array's squared norm.
    """
    (count, m, n), lag = shape, _lag(shape[-1])
    numbers, side = np.arange(count), max(min(lag - 1, _PATCH), 1)
    chosen = ((first_row + numbers) * _GOLDEN % 1 * m).astype(int)
    lines, depth = lines_at((numbers, chosen)), min(side, m)
    first = np.minimum(np.maximum(chosen - depth // 2, 0), m - depth)
    bands = lines_at((numbers[:, None], first[:, None] + np.arange(depth))).sum(1)
    singles = np.array([lines[:, : -2 * lag], lines[:, lag:-lag], lines[:, 2 * lag :]])
    patches = _sums(bands.T[_patches(n, side)].sum(0))
    levels = levels_of(lines, math.prod(shape), squares)
    return np.concatenate([_sums(singles), patches * (n > _SHORT), levels])


def contrast_of_array(x: np.ndarray, squares: float = 0.0) -> np.ndarray:
    """The sums for a whole array of any shape, whose squared norm is `squares`."""
    lag = _lag(x.shape[-1] if x.ndim and x.shape[-1] >= 16 else x.size)
    if (starts := x.size - 2 * lag) <= 0:
        return np.zeros(SUMS)
    at = _sample(starts, lag)
    values = x.take(at) if x.flags.c_contiguous else x.flat[at]
    return np.concatenate([_sums(values), [0, 0], levels_of(values[1], x.size, squares)])


def levels_in(sums: np.ndarray) -> np.ndarray:
    return sums[4:]


def share_of_cap(sums: np.ndarray, air: float = 0.0) -> float:
    """How much of the cap on errors an input with these sums can bear.

    Values up to `air` are known to be mere noise.
    """
    levels = levels_in(sums)
    bulk = bulk_share(levels, air) ** _BULK_STEEPNESS
    return min(share_for_contrast(sums), bulk, dim_share(levels, air))


def share_for_contrast(sums: np.ndarray) -> float:
    """The same if no bright part is taken into account."""
    logs, weight, patch_logs, patch_weight = sums[:4].tolist()
    smooth = _share(patch_logs, patch_weight, _ORDINARY_PATCHES) ** _PATCHES_STEEPNESS
    share = _share(logs, weight, _ORDINARY) ** _STEEPNESS
    return min(share, max(smooth, _PATCHES_LEAST))


def share_for_lasting_errors(sums: np.ndarray) -> float:
    """A share that keeps errors in proportion to the structure.

    A bound turns them into directions that the operator doesn't see, where they add up.
    """
    logs, weight = sums[:2].tolist()
    return _share(logs, weight, _AMPLE)


def _share(logs: float, weight: float, ordinary: float) -> float:
    if not 0 < weight < math.inf:
        return 1.0
    return min(1.0, math.exp(min(logs / weight, 0.0)) / ordinary)


@lru_cache(64)
def _patches(length: int, side: int) -> np.ndarray:
    """The places `[side, 3, count]` in a line of each patch and its two neighbours."""
    lag = _lag(length)
    starts = np.arange(0, length - 2 * lag - side + 1, side)
    return starts + lag * np.arange(3)[:, None] + np.arange(side)[:, None, None]


@lru_cache(64)
def _sample(starts: int, lag: int) -> np.ndarray:
    at = (np.arange(min(starts, _SAMPLES)) * _GOLDEN % 1 * starts).astype(int)
    return at + lag * np.arange(3)[:, None]


def _lag(length: int) -> int:
    return max(round(math.sqrt(length) / 2), 1)


def _sums(neighbours: np.ndarray) -> np.ndarray:
    a, b, c = neighbours = neighbours.astype(complex if neighbours.dtype.kind == "c" else float)
    least = np.abs(neighbours).min(0)
    with np.errstate(all="ignore"):
        logs = np.log(np.abs(a + c - 2 * b) / (2 * least + 1e-30) + _FLOOR)
        return np.array([(least * logs).sum(), least.sum()])
