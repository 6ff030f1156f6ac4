"""Keeps `xᵀy` of a blend right to second order, where the operator `A` is symmetric.

A line search on `xᵀA x` compares values that differ by the square of its step, and a plain blend
`ŷ = A x̂` gets them wrong in first order of its residual `r = x − x̂`. But `xᵀA x` equals
`2 xᵀŷ − x̂ᵀŷ + rᵀA r`, and `x̂ᵀŷ` follows from the products of stored inputs with stored results.
Adding a multiple of `x` to `ŷ` then removes the part of its error that lies along `x`.
"""

from collections.abc import Sequence

import numpy as np

from nearhit.cache.policy.key import as_floats

# An entry's input times its own result and those of earlier entries, by their inputs' digests.
Products = tuple[tuple[bytes, float], ...]

_SLACK = 2.0  # for the error of distances between keys
_ROUNDING = 10  # in units of the result's precision


def product(x: np.ndarray, y: np.ndarray) -> float:
    """The real inner product, summed in double precision."""
    return float(np.einsum("i,i->", as_floats(x), as_floats(y), dtype=float))


def blend_energy(entries: Sequence[tuple[bytes, Products]], weights: np.ndarray) -> float:
    """`x̂ᵀŷ` for entries given as (input's digest, products). NaN if a product is not known."""
    known = {frozenset((own, other)): value for own, each in entries for other, value in each}
    table = [[known.get(frozenset((a, b)), np.nan) for a, _ in entries] for b, _ in entries]
    return float(weights @ np.array(table) @ weights)


def correct(blend: np.ndarray, x: np.ndarray, energy: float) -> None:
    """Change `blend` in place, given its `blend_energy`."""
    numbers = as_floats(blend)
    numbers += (product(x, blend) - energy) / product(x, x) * as_floats(x)


def may_be_symmetric(new: float, across: float, old: float, bound: float, dtype: np.dtype) -> bool:
    """Judge by `xᵀA x`, `xᵀA z` and `zᵀA z`, where `bound` is `‖x − z‖ ‖A x − A z‖`."""
    rounding = _ROUNDING * float(np.finfo(dtype).eps) * abs(new)
    return abs(new - 2 * across + old) <= _SLACK * bound + rounding
