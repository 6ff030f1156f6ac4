"""The cache as a SciPy `LinearOperator`, which SciPy, PyLops and PyProximal solvers accept."""

from collections.abc import Hashable
from typing import Any

from scipy.sparse.linalg import LinearOperator, aslinearoperator

from nearhit.cache.client import Cache


def cached_linear_operator(
    cache: Cache, name: str, operator: Any, location: Hashable = None
) -> LinearOperator:
    """`operator` (a matrix or a `LinearOperator`) with its products reused where that pays.

    The forward and adjoint products are the cache's operators `name` and `name + ".H"`.
    """
    exact = aslinearoperator(operator)
    forward = cache.operator(name, linear=True).wrap(lambda x: exact.matvec(x))
    adjoint = cache.operator(f"{name}.H", linear=True).wrap(lambda y: exact.rmatvec(y))
    return LinearOperator(
        exact.shape,
        matvec=lambda x: forward(x, location),
        rmatvec=lambda y: adjoint(y, location),
        # The columns of a block are unrelated inputs, and would read as enormous steps.
        matmat=exact.matmat,
        rmatmat=exact.rmatmat,
        dtype=exact.dtype,
    )
