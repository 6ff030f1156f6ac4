"""The cache as a SciPy `LinearOperator`, which SciPy's solvers accept.

PyLops and PyProximal need it passed through `pylops.aslinearoperator`.
"""

import functools
from collections.abc import Callable, Hashable
from typing import Any

from scipy.sparse.linalg import LinearOperator, aslinearoperator

from nearhit.cache.client import Cache


def cached_linear_operator(
    cache: Cache,
    name: str,
    operator: Any,
    location: Hashable = None,
    solver: str | None = None,
    channels: object = None,
    *,
    detail: float | None = None,
) -> LinearOperator:
    """`operator` (a matrix or a `LinearOperator`) with its products reused where that pays.

    The forward and adjoint products are the cache's operators `name` and `name + ".H"`.
    `solver`, `channels` and `detail` are as for `Cache.operator`, and hold for both.
    """
    exact = aslinearoperator(operator)
    declare = functools.partial(cache.operator, linear=True, solver=solver, detail=detail)
    forward = declare(name).wrap(exact.matvec)

    @functools.cache
    def adjoint() -> Callable[..., Any]:
        """Declared at its first use, since an operator takes memory and many are never used."""
        return declare(f"{name}.H").wrap(exact.rmatvec)

    return LinearOperator(
        exact.shape,
        # SciPy may pass a column, which would not match the same input as a vector.
        matvec=lambda x: forward(x.reshape(-1), location=location),
        rmatvec=lambda y: adjoint()(y.reshape(-1), location=location),
        # The columns of a block are unrelated inputs, and would read as enormous steps.
        matmat=exact.matmat,
        rmatmat=exact.rmatmat,
        dtype=exact.dtype,
    )
