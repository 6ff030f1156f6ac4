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

import numpy as np

_OCTAVES, _STEPS = 64, 8  # on each side of 1, and bins in each
_BINS = 2 * _OCTAVES * _STEPS
_MAGNITUDES = 2.0 ** ((np.arange(_BINS) + 0.5) / _STEPS - _OCTAVES)
_BULK, _UNCLIPPED = 0.75, 0.99
# The least that each figure is of the root mean square in ordinary samples, such as metal in glass.
_ORDINARY_BULK, _ORDINARY_CLIPPED = 0.55, 0.85
_SIZE, _SQUARES = 0, 1
LEVELS = 2 + _BINS
"""The length of `levels_of`."""


def levels_of(sample: np.ndarray, size: int, squares: float = 0.0) -> np.ndarray:
    """For a `sample` of `size` values, whose squared norm is `squares`. These add up over parts."""
    counts = np.bincount(_bins(np.abs(sample.ravel() * 1.0)), minlength=_BINS)
    return np.concatenate([[size, squares], counts * (size / max(sample.size, 1))])


def mean_square(levels: np.ndarray) -> float:
    return float(levels[_SQUARES] / levels[_SIZE]) if levels.any() else 0.0


def bulk_share(levels: np.ndarray, air: float = 0.0) -> float:
    """1 for an ordinary input, and less the more a bright part makes up its norm.

    Values up to `air` are no part of the bulk.
    """
    if not 0 < mean_square(levels) < math.inf:
        return 1.0
    first = max(int(_bins(np.array(air))), 1)
    counts, magnitudes = levels[2 + first :], _MAGNITUDES[first:]
    below = np.cumsum(counts)
    if not (count := below[-1]):  # the sample has missed all that there is
        return 0.0
    bulk, top = magnitudes[np.searchsorted(below, [_BULK * count, _UNCLIPPED * count])]
    clipped = math.sqrt(counts @ np.minimum(magnitudes, top) ** 2 / count)
    level = min(bulk / _ORDINARY_BULK, clipped / _ORDINARY_CLIPPED)
    return min(float(level) / math.sqrt(levels[_SQUARES] / count), 1.0)


def _bins(magnitudes: np.ndarray) -> np.ndarray:
    """Zeros go to the first."""
    with np.errstate(all="ignore"):
        places = (np.log2(magnitudes, dtype=float) + _OCTAVES) * _STEPS
    return np.asarray(np.fmin(np.fmax(places, 0), _BINS - 1), int)
