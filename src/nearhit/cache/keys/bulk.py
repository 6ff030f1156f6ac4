"""How far an input's bulk lies under its norm, from a sample of its values.

A few bright values, such as a gold marker in tissue, can make up nearly all of the norm. Errors
that are a share of that norm spread over everything, and swamp the rest. So the norm is compared
with two figures that such values can't raise, both with the air left out:

- the magnitude that three quarters of the values stay under, for bright parts of some size;
- the norm with the brightest hundredth clipped, which shows a small bead sooner.

The sample is kept as a histogram, which adds up over the parts of an input. It can miss the bright
values, so the norm is the whole input's.
"""

import math
from functools import lru_cache

import numpy as np

_OCTAVES, _STEPS = 64, 8  # on each side of 1, and bins in each
_BINS = 2 * _OCTAVES * _STEPS
_MAGNITUDES = 2.0 ** ((np.arange(_BINS) + 0.5) / _STEPS - _OCTAVES)
_QUANTILES = np.array([0.75, 0.4, 0.99])  # the bulk, the dim part, and where values are clipped
# The least that each figure is of the root mean square in ordinary samples, such as metal in glass.
_ORDINARY_BULK, _ORDINARY_DIM, _ORDINARY_CLIPPED = 0.55, 0.25, 0.85
_SIZE, _SQUARES, _NEGATIVE, _ZEROS = range(4)  # the last is the first bin
LEVELS = _ZEROS + _BINS
"""The length of `levels_of`."""


def levels_of(sample: np.ndarray, size: int, squares: float = 0.0) -> np.ndarray:
    """For a `sample` of `size` values, whose squared norm is `squares`. These add up over parts."""
    counts = np.bincount(_bins(np.abs(sample.ravel() * 1.0)), minlength=_BINS)
    negative, each = np.count_nonzero(sample.real < 0), size / max(sample.size, 1)
    return np.concatenate([[size, squares, negative * each], counts * each])


def mean_square(levels: np.ndarray) -> float:
    return float(levels[_SQUARES] / levels[_SIZE]) if levels.any() else 0.0


def empty_share(levels: np.ndarray) -> float:
    """The share of the values that are zero."""
    return float(levels[_ZEROS] / levels[_SIZE]) if levels[_SIZE] else 0.0


def rarer_sign_share(levels: np.ndarray) -> float:
    """Of the values that are not zero, the share that has the rarer sign."""
    count, negative = levels[_ZEROS + 1 :].sum(), levels[_NEGATIVE]
    return float(max(min(negative, count - negative), 0) / count) if count else 0.0


def bulk_share(levels: np.ndarray, air: float = 0.0) -> float:
    """1 for an ordinary input, and less the more a bright part makes up its norm.

    Values up to `air` are no part of the bulk.
    """
    bulk, _, clipped = _figures(levels, air)
    return min(bulk / _ORDINARY_BULK, clipped / _ORDINARY_CLIPPED, 1.0)


def dim_share(levels: np.ndarray, air: float = 0.0) -> float:
    """The same for a dim part beside a bright one that is large enough to be the bulk itself.

    The haze in empty space looks like such a part, so this is weaker evidence.
    """
    return min(_figures(levels, air)[1] / _ORDINARY_DIM, 1.0)


def haze_level(levels: np.ndarray, share: float) -> float:
    """The magnitude under which this `share` of all values lie, zeros aside, over the RMS value."""
    if not 0 < mean_square(levels) < math.inf:
        return math.inf
    place = np.searchsorted(np.cumsum(levels[_ZEROS + 1 : -1]), share * levels[_SIZE])
    return float(_MAGNITUDES[place + 1]) / math.sqrt(mean_square(levels))


def _figures(levels: np.ndarray, air: float) -> list[float]:
    """The two quantiles and the clipped root mean square, as shares of the true one."""
    return _figures_of(np.asarray(levels, float).tobytes(), air)


@lru_cache(1)  # several shares of one input are asked for in a row
def _figures_of(packed: bytes, air: float) -> list[float]:
    levels = np.frombuffer(packed)
    if not 0 < mean_square(levels) < math.inf:
        return [1.0] * 3
    first = max(int(_bins(np.array(air))), 1) if air else 1
    counts, magnitudes = levels[_ZEROS + first :], _MAGNITUDES[first:]
    below = np.cumsum(counts)
    if not (count := below[-1]):  # the sample has missed all that there is
        return [0.0] * 3
    bulk, dim, top = magnitudes[np.searchsorted(below, count * _QUANTILES)]
    clipped = math.sqrt(counts @ np.minimum(magnitudes, top) ** 2 / count)
    return [float(each) / math.sqrt(levels[_SQUARES] / count) for each in (bulk, dim, clipped)]


def _bins(magnitudes: np.ndarray) -> np.ndarray:
    """Zeros go to the first."""
    with np.errstate(all="ignore"):
        places = (np.log2(magnitudes, dtype=float) + _OCTAVES) * _STEPS
    return np.asarray(np.fmin(np.fmax(places, 0), _BINS - 1), int)
