"""Keeps `torch.compile` out of the cache, whose clocks, locks and NumPy calls it must not trace."""

import functools
import sys
from collections.abc import Callable
from contextlib import AbstractContextManager
from typing import Any, Generic, ParamSpec, TypeVar

_Arguments = ParamSpec("_Arguments")
_Result = TypeVar("_Result")


def is_traced() -> bool:
    """Whether PyTorch's compiler is reading the caller, in place of Python."""
    compiler = sys.modules.get("torch.compiler")  # which another thread may be importing
    return getattr(compiler, "is_dynamo_compiling", bool)()


def eagerly(function: Callable[_Arguments, _Result]) -> Callable[_Arguments, _Result]:
    """For a caller that `is_traced`: the function, run by Python between two compiled graphs."""
    return sys.modules["torch.compiler"].disable(function)


def untraced(function: Callable[_Arguments, _Result]) -> Callable[_Arguments, _Result]:
    """For an entry point without a deadline. One that has one asks `is_traced` itself."""
    eager = functools.cache(functools.partial(eagerly, function))

    @functools.wraps(function)
    def entered(*args: _Arguments.args, **kwargs: _Arguments.kwargs) -> _Result:
        if is_traced():
            return eagerly(function)(*args, **kwargs)
        # The compiler passes over a frame without tensors, but not over those that it calls.
        may_compile = hasattr(sys.modules.get("torch._dynamo"), "disable")
        return (eager() if may_compile else function)(*args, **kwargs)

    return entered


class UntracedBlock(Generic[_Result]):
    """`untraced` for both ends of a `with` block."""

    def __init__(self, block: AbstractContextManager[_Result]) -> None:
        self._block = block

    @untraced
    def __enter__(self) -> _Result:
        return self._block.__enter__()

    @untraced
    def __exit__(self, *error: Any) -> bool | None:
        return self._block.__exit__(*error)
