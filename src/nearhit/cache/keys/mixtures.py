"""The level of the faintest mixture of some slices.

After a transform along z, every plane holds some of each slice, so none of them shows a light one.
But some mixture of the planes is that slice again. Whatever the transform, their singular values
then fall in one step to its level. Those of slices that are merely alike fall evenly.
"""

import math
from collections.abc import Hashable
from functools import lru_cache

import numpy as np

MOST_SLICES = 128  # more cost too much. Fewer planes still show it, if they outnumber dense slices
_VALUES = 4 * MOST_SLICES  # of each slice
_WIDE = 4  # values for each slice, at which chance leaves no mixture under half the usual level
_STRUCTURE = 0.2  # of a mixture's root mean square: about the level of its faintest runs
_STEP = 3.0  # times from one singular value to the next
_ROUNDING = 3e-7  # of the strongest mixture; a fainter one only says that slices are redundant


@lru_cache(64)
def _places(size: int, most: int) -> np.ndarray:
    return np.sort(np.random.default_rng(0).choice(size, min(size, most), replace=False))


def sample_of(x: np.ndarray) -> np.ndarray:
    """Some values of a slice, from the same places in any of its size."""
    return x.flat[_places(x.size, _VALUES)]


def level_across(x: np.ndarray) -> float:
    """That of the slices `x[:, i, :]`."""
    outer, inner = np.divmod(_places(x[:, 0].size, _VALUES), x.shape[2])
    return level_of(x[outer, _places(x.shape[1], MOST_SLICES)[:, None], inner])


def level_of(samples: np.ndarray) -> float:
    """As a root mean square, from a row of values for each slice. Infinite if they show none."""
    count, values = samples.shape
    largest = float(np.abs(samples).max(initial=0))
    if not (1 < count <= values / _WIDE and 0 < largest < math.inf):
        return math.inf
    rows = samples.astype(complex if samples.dtype.kind == "c" else float) / largest
    squares = np.linalg.eigvalsh(rows @ rows.conj().T)
    squares = squares[squares > _ROUNDING**2 * squares[-1]]
    if not len(steps := np.flatnonzero(squares[1:] > _STEP**2 * squares[:-1])):
        return math.inf
    least = squares[max(steps[0] - 1, 0)]  # the first after a step may be the mean of many slices
    return _STRUCTURE * largest * math.sqrt(least / values)


class AcrossLocations:
    """The same for the inputs of one operator, which come one location at a time."""

    def __init__(self) -> None:
        self._round = -1
        self._samples: dict[Hashable, dict[Hashable, np.ndarray]] = {}  # by shape and location
        self._last: dict[Hashable, dict[Hashable, np.ndarray]] = {}  # the fullest round of late
        self._levels: dict[Hashable, tuple[int, float]] = {}  # and how many locations showed each

    def add(self, site: Hashable, x: np.ndarray, now: int) -> None:
        if now != self._round:
            for shape, samples in self._samples.items():
                self._last[shape] = max(samples, self._last.get(shape, {}), key=len)
            self._round, self._samples = now, {}
        if sum(map(len, self._samples.values())) < MOST_SLICES:
            self._samples.setdefault(x.shape, {})[site] = sample_of(x)

    def measure(self) -> None:
        """Take in the last round. One in which fewer locations were seen can't raise a level."""
        last, self._last = self._last, {}
        for shape, samples in last.items():
            level, (count, known) = level_of(np.array([*samples.values()])), self._of(shape)
            fewer = len(samples) < count
            self._levels[shape] = (count, min(level, known)) if fewer else (len(samples), level)

    def norm_for(self, x: np.ndarray) -> float:
        """That which the input would have at the level of the faintest mixture."""
        return self._of(x.shape)[1] * math.sqrt(x.size)

    def _of(self, shape: Hashable) -> tuple[int, float]:
        return self._levels.get(shape, (0, math.inf))
