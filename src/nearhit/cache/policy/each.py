"""Arithmetic on a value for each location, so that the policy is written once for two callers.

A split operator decides for many locations at once, in arrays. A wrapped function decides for one,
in Python's own numbers: just after a large input has flushed the processor's caches, NumPy's calls
on arrays of one element would cost more than reading the result.
"""

import math
from collections.abc import Iterable, Sequence
from typing import Any, TypeAlias

import numpy as np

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

    def squares(self, vectors: np.ndarray) -> Each:
        return np.einsum("pk,pk->p", vectors, vectors)

    def rows(self, rows: Iterable[Each]) -> Each:
        return np.array(list(rows), float)

    def table(self, matrices: np.ndarray) -> Each:
        """Indexed by row and column."""
        return np.moveaxis(matrices, 0, -1)

    def smallest(self, choices: Sequence[Each]) -> tuple[Each, Each]:
        """Which of the choices is, and its value."""
        return np.argmin(choices, 0), np.min(choices, 0)

    def chosen(self, vectors: np.ndarray, choice: Each) -> np.ndarray:
        return vectors[np.arange(len(vectors)), choice]

    def at(self, values: Each, places: Each) -> Each:
        return values[places]

    def put(self, values: Each, places: Each, new: Each) -> Each:
        values[places] = new
        return values


class One(Many):
    """The same for a single location. NaN, infinity and zero behave as in NumPy."""

    sqrt, isfinite = math.sqrt, math.isfinite
    any, rows = bool, tuple  # type: ignore[assignment]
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

    def squares(self, vectors: np.ndarray) -> Each:
        return float(vectors.dot(vectors))

    def table(self, matrices: np.ndarray) -> Each:
        return matrices.tolist()

    def smallest(self, choices: Sequence[Each]) -> tuple[Each, Each]:
        return choices.index(least := min(choices)), least

    def chosen(self, vectors: np.ndarray, choice: Each) -> np.ndarray:
        return vectors[choice]

    def at(self, values: Each, places: Each) -> Each:
        return values

    def put(self, values: Each, places: Each, new: Each) -> Each:
        return new


MANY, ONE = Many(), One()
