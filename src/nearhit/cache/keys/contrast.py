"""How much local structure an input has beside its background, from a sample of its values.

Errors are capped at a share of the input's norm. In a faint sample on a bright, smooth background
that norm is mostly background, so the cap has to shrink with the contrast. The contrast is the
geometric mean of second differences relative to the values, weighted by the values. Unlike a
standard deviation, it is not dominated by the sample's edges or the empty margin around it.
"""

import math
from functools import lru_cache

import numpy as np

_ORDINARY = 0.045  # the least contrast at which the whole cap is safe
_STEEPNESS = 1.5
_FLOOR = 1e-4
_SAMPLES = 1024
_GOLDEN = 0.618034


def contrast_of_rows(rows: np.ndarray, first_row: int) -> np.ndarray:
    """The sums for one line of each of `rows[r, m, n]`. They add up over blocks of rows."""
    numbers = np.arange(len(rows))
    lines = rows[numbers, ((first_row + numbers) * _GOLDEN % 1 * rows.shape[1]).astype(int)]
    lag = _lag(rows.shape[-1])
    return _sums(np.array([lines[:, : -2 * lag], lines[:, lag:-lag], lines[:, 2 * lag :]]))


def contrast_of_array(x: np.ndarray) -> np.ndarray:
    """The sums for a whole array of any shape."""
    lag = _lag(x.shape[-1] if x.ndim and x.shape[-1] >= 16 else x.size)
    if (starts := x.size - 2 * lag) <= 0:
        return np.zeros(2)
    at = _sample(starts, lag)
    return _sums(x.take(at) if x.flags.c_contiguous else x.flat[at])


def share_of_cap(sums: np.ndarray) -> float:
    """How much of the cap on errors an input with these sums can bear."""
    logs, weight = sums.tolist()
    if not 0 < weight < math.inf:
        return 1.0
    return min(1.0, math.exp(min(logs / weight, 0.0)) / _ORDINARY) ** _STEEPNESS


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
