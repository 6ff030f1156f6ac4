"""The parameters that a user's function declares."""

import inspect
import re
import sys
from collections.abc import Callable, Iterator
from functools import partial, singledispatchmethod
from inspect import Parameter
from types import FunctionType, MethodType
from typing import Any

OWN = frozenset({"scale", "location"})
"""The keywords that a wrapped function takes besides the function's."""

# Their decorators pass every keyword on untouched. Any other may read ours from its `**kwargs`.
_TRANSPARENT = frozenset({"numpy", "scipy", "torch", "numba"})
_ANY_NUMBER = Parameter("args", Parameter.VAR_POSITIONAL)
_ANY_KEYWORD = Parameter("kwargs", Parameter.VAR_KEYWORD)


def parameters_of(function: Callable[..., Any]) -> list[Parameter]:
    """Its signature. A function that declares none counts as taking `*args, **kwargs`."""
    receiver = _receiver(function)
    owner = getattr(getattr(function, "register", None), "__self__", None)
    if isinstance(owner, singledispatchmethod):  # bound, but its signature still has `self`
        return [_ANY_NUMBER, _ANY_KEYWORD]
    try:
        parameters = list(inspect.signature(receiver).parameters.values())
    except (ValueError, TypeError):  # compiled functions need not have a signature
        parameters = _of_torch_script(function) or _of_docstring(function)
    return parameters + _of_decorators(receiver)


def _of_decorators(function: Any) -> list[Parameter]:
    """What its decorators take themselves, which `functools.wraps` hides: ours, and `**kwargs`."""
    found: list[Parameter] = []
    for layer in _layers(function):
        if layer.__globals__.get("__name__", "").partition(".")[0] not in _TRANSPARENT:
            own = inspect.signature(layer, follow_wrapped=False).parameters.values()
            found += [_keyword(each.name) for each in own if each.name in OWN]
            found += [_ANY_KEYWORD for each in own if each.kind == Parameter.VAR_KEYWORD]
    return found


def _layers(function: Any) -> Iterator[FunctionType]:
    """The Python functions that `inspect.signature` looks through, and the one that it reads."""
    if isinstance(function, FunctionType):
        yield function
    elif isinstance(function, MethodType):
        yield from _layers(function.__func__)
    elif isinstance(function, partial):
        yield from _layers(function.func)
    elif isinstance(call := type(function).__call__, FunctionType):
        yield from _layers(call)
    if hasattr(function, "__wrapped__"):
        yield from _layers(function.__wrapped__)


def _of_torch_script(function: Any) -> list[Parameter]:
    return [
        Parameter(
            each.name,
            Parameter.KEYWORD_ONLY if each.kwarg_only else Parameter.POSITIONAL_OR_KEYWORD,
            default=each.default_value if each.has_default_value() else Parameter.empty,
        )
        for each in getattr(getattr(function, "schema", None), "arguments", ())
    ]


def _of_docstring(function: Any) -> list[Parameter]:
    """NumPy, PyTorch, pybind11 and f2py give the signature in the docstring's first line."""
    call = re.match(r"\s*(?:[\w, ]+= ?)?[\w.]+\((.*)", str(getattr(function, "__doc__", "")))
    line = call[1] if call else ""
    named = OWN & set(re.findall(r"(?:^|[,\[]) ?(\w+)", line))
    is_whole = ")" in line and "**" not in line
    return [_ANY_NUMBER, *map(_keyword, sorted(named)), *([] if is_whole else [_ANY_KEYWORD])]


def _keyword(name: str) -> Parameter:
    return Parameter(name, Parameter.KEYWORD_ONLY, default=None)


def _receiver(function: Callable[..., Any]) -> Callable[..., Any]:
    """What gets a call's arguments. A PyTorch module passes them on to its `forward`."""
    torch = sys.modules.get("torch")
    if torch and type(function) is MethodType and function.__func__ is torch.nn.Module.__call__:
        return getattr(function.__self__, "forward")  # noqa: B009
    if torch and type(function).__call__ is torch.nn.Module.__call__:
        return getattr(function, "forward")  # noqa: B009
    return function
