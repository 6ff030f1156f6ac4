"""Keeps `xᵀy` of a blend right to second order, where the operator `A` is symmetric.

A line search on `xᵀA x` compares values that differ by the square of its step, and a plain blend
`ŷ = A x̂` gets them wrong in first order of its residual `r = x − x̂`. But `xᵀA x` equals
`2 xᵀŷ − x̂ᵀŷ + rᵀA r`, and `x̂ᵀŷ` follows from the products of stored inputs with stored results.
Scaling `ŷ` then puts `xᵀŷ` right. That changes each value in proportion to itself, so a solver may
take longer steps where the operator is weak, as SIRT does.
"""

import math
from collections.abc import Sequence

import numpy as np

from nearhit.cache.keys.key import as_floats
from nearhit.cache.native import _key
from nearhit.cache.policy.each import Each

# An entry's input times its own result and those of earlier entries, by their inputs' digests.
Products = tuple[tuple[bytes, float], ...]

UNDERSIZED = 0.999
"""A factor on a blend that is to be corrected. Rounding would undo a change under a last bit."""

_CHANCE, _LEAST_COSINE = 4.0, 0.02  # standard deviations; a condition number of 10,000
_SLACK = 2.0  # for the error of distances between keys
_ROUNDING = 10  # in units of the result's precision
_BLOCK = 1 << 15  # numbers whose multiples stay in the processor's cache


def product(x: np.ndarray, y: np.ndarray) -> float:
    """The real inner product, summed in double precision."""
    a, b = as_floats(x), as_floats(y)
    if a.dtype == b.dtype:
        return _key.product(a, b, a.itemsize == 8)
    return float(np.einsum("i,i->", a, b, dtype=float))


def blend_energy(entries: Sequence[tuple[bytes, Products]], weights: Sequence[float]) -> float:
    """`x̂ᵀŷ` for entries given as (input's digest, products). NaN if a product is not known."""
    known = {frozenset((own, other)): value for own, each in entries for other, value in each}
    terms = [(own, weight) for (own, _), weight in zip(entries, weights, strict=True)]
    return sum([v * w * known.get(frozenset((a, b)), math.nan) for a, v in terms for b, w in terms])


def correct(blend: np.ndarray, x: np.ndarray, energy: float) -> None:
    """Change `blend` in place, given the `blend_energy`. It was made `UNDERSIZED`."""
    numbers, along = as_floats(blend), product(x, blend) / UNDERSIZED
    scale = 2 - energy / along if along else 1.0
    share = scale / UNDERSIZED - 1  # single precision couldn't hold 1 + share
    for start in range(0, len(numbers), _BLOCK):
        numbers[start : start + _BLOCK] += share * numbers[start : start + _BLOCK]


def is_unrelated(product: float, bound: float, size: int) -> bool:
    """Whether `xᵀy`, of at most `bound`, is as small as for unrelated arrays of this size.

    That is so for a Fourier transform, and for no normal operator that a solve could converge on.
    """
    return abs(product) < min(_CHANCE / math.sqrt(size or 1), _LEAST_COSINE) * bound


def may_be_symmetric(new: Each, across: Each, old: Each, bound: Each, dtype: np.dtype) -> Each:
    """Judge by `xᵀA x`, `xᵀA z` and `zᵀA z`, where `bound` is `‖x − z‖ ‖A x − A z‖`."""
    rounding = _ROUNDING * float(np.finfo(dtype).eps) * abs(new)
    return abs(new - 2 * across + old) <= _SLACK * bound + rounding
