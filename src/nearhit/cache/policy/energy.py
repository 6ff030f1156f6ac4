"""Keeps `xᵀy` of a blend right to second order, so that no hit makes an objective seem to grow.

A line search or a restart compares values of `xᵀA x` that differ by the square of a step, and a
plain blend `ŷ = A x̂` gets them wrong in first order of its residual `r = x − x̂`. But if `A` is
symmetric, `xᵀA x` equals `2 xᵀŷ − x̂ᵀŷ + rᵀA r`, and `x̂ᵀŷ` follows from the products of stored
inputs with stored results. Scaling the blend then puts `xᵀŷ` right.
"""

import math

import numpy as np

from nearhit.cache.keys.key import as_floats
from nearhit.cache.native import _key
from nearhit.cache.policy.gates import Fit

_MOST_CHANGE = 3.0  # times the residual, as shares of the result and of the input


def product(x: np.ndarray, y: np.ndarray | None) -> float:
    """The real inner product, summed in double precision. NaN unless the two are alike."""
    if y is None or (x.size, x.dtype.kind) != (y.size, y.dtype.kind):
        return math.nan
    a, b = as_floats(x), as_floats(y)
    if a.dtype == b.dtype:
        return _key.product(a, b, a.itemsize == 8)
    return float(np.einsum("i,i->", a, b, dtype=float))


def corrected(fit: Fit, norm: float, across: np.ndarray, among: np.ndarray) -> Fit:
    """Given the products with the stored results of an input of this `norm`, and of stored inputs.

    A fit stays as it is if one is not known, or if the operator proves not to be symmetric.
    """
    weights = np.array(fit.weights)
    along = weights @ across
    change = 1 - weights @ among @ weights / along if along else math.nan
    if not abs(change) * norm <= _MOST_CHANGE * fit.residual:
        return fit
    return fit._replace(weights=((1 + change) * weights).tolist())
