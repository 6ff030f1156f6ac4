"""The cache as a SciPy `LinearOperator`, which SciPy's solvers accept.

PyLops and PyProximal need it passed through `pylops.aslinearoperator`.
"""

import functools
from collections.abc import Callable, Hashable
from typing import Any

from scipy.sparse.linalg import LinearOperator, aslinearoperator

from nearhit.cache.client import Cache


def cached_linear_operator(
    cache: Cache, name: str, operator: Any, location: Hashable = None, solver: str | None = None
) -> LinearOperator:
    """`operator` (a matrix or a `LinearOperator`) with its products reused where that pays.

    The forward and adjoint products are the cache's operators `name` and `name + ".H"`.
    `solver` is as for `Cache.operator`.
    """
    exact = aslinearoperator(operator)
    forward = cache.operator(name, linear=True, solver=solver).wrap(exact.matvec)

    @functools.cache
    def adjoint() -> Callable[..., Any]:
        """Declared at its first use, since an operator takes memory and many are never used."""
        return cache.operator(f"{name}.H", linear=True, solver=solver).wrap(exact.rmatvec)

    return LinearOperator(
        exact.shape,
        matvec=lambda x: forward(x, location=location),
        rmatvec=lambda y: adjoint()(y, location=location),
        # The columns of a block are unrelated inputs, and would read as enormous steps.
        matmat=exact.matmat,
        rmatmat=exact.rmatmat,
        dtype=exact.dtype,
    )
