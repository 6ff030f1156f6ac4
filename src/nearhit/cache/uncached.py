"""An operator for which the client's memory has no room."""

import functools
from collections.abc import Callable, Hashable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import numpy as np

from nearhit.cache.context import Context
from nearhit.cache.local.metadata import Metadata
from nearhit.cache.operator import Operator
from nearhit.cache.policy.declaration import Declaration
from nearhit.cache.untraced import untraced
from nearhit.cache.wrap.calls import Arguments, Function

NO_ROOM = "the client's memory has no room for more operators; give `connect` more `memory=`"


class UncachedOperator(Operator):
    """Every call bypasses the cache, so it keeps no records."""

    def __init__(self, context: Context, declared: Declaration) -> None:
        self.context, self.declared, self._bypassed = context, declared, 0

    def wrap(self, function: Callable[..., Any], copy: bool = True) -> Callable[..., Any]:
        described = Function(function, self.declared.name)

        @functools.wraps(function, updated=())
        @untraced
        def computing(*args: Any, **kwargs: Any) -> Any:
            self._bypassed += 1
            call = Arguments(described, args, kwargs)
            return call.private(call.compute())

        del computing.__wrapped__  # its signature is not the function's
        return computing

    def put(self, x: Any, y: Any, location: Hashable = None, scale: float | None = None) -> bool:
        return False

    @contextmanager
    def _putting(
        self, x: Any, like: Metadata, location: Hashable, scale: float | None
    ) -> Iterator[np.ndarray]:
        yield (y := like.empty())
        y.flags.writeable = False

    def lookup(
        self,
        x: Any,
        location: Hashable = None,
        scale: float | None = None,
        copy: bool = True,
        *,
        _timed: None = None,
    ) -> Any:
        self._bypassed += 1

    def lookup_many(
        self,
        xs: Sequence[Any] | np.ndarray,
        locations: Sequence[Hashable] | None = None,
        scale: float | None = None,
        copy: bool = True,
        *,
        _timed: None = None,
    ) -> list[Any]:
        self._bypassed += len(xs)
        return [None] * len(xs)

    def next_iteration(self) -> None:
        """It follows no solve."""

    def finish(self) -> None:
        """No result of its can have sent a solve off course."""

    def stats(self) -> dict[str, Any]:
        unused = Operator(self.context, self.declared._replace(why_exact=""))
        return unused.stats() | {"bypassed": self._bypassed, "stepped_aside": NO_ROOM}
