"""Where a result is weakest. A FISTA may make up for that with a step that is as much longer.

Such a step enlarges single precision's rounding, which any inexact result changes. Neither the
inputs nor the declared detail show it.
"""

import math

import numpy as np

from nearhit.cache.keys.key import as_floats

_RUN = 8  # neighbours in memory
_RUNS_KEPT = 6
_SHARPNESS = 8  # a sum of such powers is close to its largest term


@np.errstate(all="ignore")
def weakest_level(y: np.ndarray) -> float:
    """The root mean square of a result's weakest runs. Zeros don't count."""
    numbers = as_floats(y)
    runs = numbers[len(numbers) % _RUN :].reshape(-1, _RUN)
    squares = np.einsum("ij,ij->i", runs, runs)
    if len(squares := squares[squares > 0]) <= _RUNS_KEPT:
        return math.inf
    return math.sqrt(np.partition(squares, _RUNS_KEPT)[:_RUNS_KEPT].mean(dtype=float) / _RUN)


@np.errstate(all="ignore")
def weakest_share(arrays: list[np.ndarray]) -> float:
    """The least such level of the arrays of single precision, as a share of its array's level."""
    norms = [(y, float(np.linalg.norm(y))) for y in map(as_floats, arrays) if y.itemsize == 4]
    return min([1.0, *(weakest_level(y) * math.sqrt(y.size) / norm for y, norm in norms if norm)])


@np.errstate(all="ignore")
def as_terms(levels: np.ndarray) -> np.ndarray:
    """Terms whose sum over the nodes gives the least of their `levels` to `least_of`."""
    return levels**-_SHARPNESS


@np.errstate(all="ignore")
def least_of(total: np.ndarray) -> np.ndarray:
    return total ** (-1 / _SHARPNESS)
