"""Arithmetic on a value for each location, so that the policy is written once for two callers.

A split operator decides for many locations at once, in arrays. A wrapped function decides for one,
in Python's own numbers: just after a large input has flushed the processor's caches, NumPy's calls
on arrays of one element would cost more than reading the result.
"""

import math
from collections.abc import Sequence
from operator import itemgetter
from typing import Any, TypeAlias

import numpy as np

from nearhit.cache.native import _vectors

Each: TypeAlias = Any
"""An array with a row for each location, or what would be its only row."""


class Many:
    """The operations on arrays."""

    sqrt: Any = np.sqrt
    isfinite: Any = np.isfinite
    maximum: Any = np.maximum
    fmin: Any = np.fmin
    fmax: Any = np.fmax
    where: Any = staticmethod(np.where)
    any: Any = staticmethod(np.any)
    total: Any = staticmethod(np.sum)
    mean: Any = staticmethod(np.mean)
    least: Any = staticmethod(np.min)
    most: Any = staticmethod(np.max)

    def full(self, locations: int, value: float) -> Each:
        return np.full(locations, value)

    def ratio(self, a: Each, b: Each) -> Each:
        with np.errstate(all="ignore"):
            return a / b

    def pooled(self, values: Each) -> Each:
        """Their mean, for each."""
        return np.full(len(values), values.mean())

    def rows(self, by_location: list[list[float]]) -> Each:
        """A row for each of the figures that every location has."""
        return np.array(by_location).T.copy()

    def columns(self, by_entry: Sequence[Each]) -> Each:
        """Indexed by location and entry."""
        return np.array(by_entry).T

    def least_squares(self, gram: Each, used: list[Each], ridge: Each) -> tuple[Each, Each]:
        """Each entry's weight in a fit by the `used` ones, and the square that the fit explains."""
        mask, cross, among = self.columns(used), gram[:, 0, 1:], gram[:, 1:, 1:]
        system = np.where(mask[:, :, None] & mask[:, None], among, 0.0)
        system += np.multiply.outer(ridge, np.eye(len(used)))
        weights = np.linalg.solve(system, np.where(mask, cross, 0.0)[..., None])[..., 0]
        return weights.T, (weights * (2 * cross - (among @ weights[..., None])[..., 0])).sum(-1)

    def table(self, matrices: Each) -> Each:
        """Indexed by row and column."""
        return np.moveaxis(matrices, 0, -1)

    def smallest(self, choices: Sequence[Each]) -> tuple[Each, Each]:
        """Which of the choices is, and its value."""
        return np.argmin(choices, 0), np.min(choices, 0)

    def at(self, values: Each, places: Each) -> Each:
        return values[places]

    def put(self, values: Each, places: Each, new: Each) -> Each:
        values[places] = new
        return values


class One(Many):
    """The same for a single location. NaN, infinity and zero behave as in NumPy."""

    sqrt, isfinite = math.sqrt, math.isfinite
    any, rows = bool, itemgetter(0)  # type: ignore[assignment]
    table = columns = list  # type: ignore[assignment]
    least_squares = _vectors.least_squares  # type: ignore[assignment]
    total = mean = least = most = pooled = float  # type: ignore[assignment]

    def maximum(self, a: float, b: float) -> float:
        return a if a >= b or a != a else b

    def fmin(self, a: float, b: float) -> float:
        return a if a <= b or b != b else b

    def fmax(self, a: float, b: float) -> float:
        return a if a >= b or b != b else b

    def where(self, condition: bool, a: Each, b: Each) -> Each:
        return a if condition else b

    def full(self, locations: int, value: float) -> Each:
        return value

    def ratio(self, a: Each, b: Each) -> Each:
        return a / b if b else a * math.copysign(math.inf, b)

    def smallest(self, choices: Sequence[Each]) -> tuple[Each, Each]:
        return choices.index(least := min(choices)), least

    def at(self, values: Each, places: Each) -> Each:
        return values

    def put(self, values: Each, places: Each, new: Each) -> Each:
        return new


MANY, ONE = Many(), One()
