"""Which of the wrapper's own keywords a user's function asks for, told without calling it."""

import inspect
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from inspect import Parameter
from typing import Any

from nearhit.cache.wrap.bytecode import KeywordUse

OWN = frozenset({"scale", "location"})
_LAYERS = 4  # of decorators


def parameters_of(function: Callable[..., Any]) -> list[Parameter]:
    try:
        return list(inspect.signature(_receiver(function)).parameters.values())
    except (ValueError, TypeError):  # compiled functions need not have a signature
        return [Parameter("args", Parameter.VAR_POSITIONAL)]


def asked_for(function: Callable[..., Any], layers: int = _LAYERS) -> set[str]:
    """Those that it names, or that it reads from its `**kwargs` or passes on with them.

    Many a function passes its `**kwargs` to a library that would refuse ours.
    """
    parameters = parameters_of(function)
    names = {parameter.name for parameter in parameters}
    if layers and parameters and parameters[-1].kind == Parameter.VAR_KEYWORD:
        body: Any = _receiver(function)
        if not inspect.isroutine(body):
            body = body.__call__
        inner = list(_held_by(function))
        if inspect.isfunction(getattr(body, "__func__", body)):
            use = KeywordUse(body, parameters[-1].name)
            names |= use.keys
            inner += use.callees
        for each in filter(callable, inner):
            names |= asked_for(each, layers - 1)
    return names & OWN


def _receiver(function: Callable[..., Any]) -> Callable[..., Any]:
    """What gets a call's arguments. A PyTorch module passes them on to its `forward`."""
    torch = sys.modules.get("torch")
    if torch and type(function).__call__ is torch.nn.Module.__call__:
        return getattr(function, "forward")  # noqa: B009
    return function


def _held_by(function: Callable[..., Any]) -> Iterator[Any]:
    """What a decorator may call: its closure's values, its attributes and PyTorch's submodules."""
    if isinstance(function, partial):
        yield function.func
    for cell in getattr(function, "__closure__", None) or ():
        with suppress(ValueError):  # it is not set yet
            yield cell.cell_contents
    attributes = getattr(function, "__dict__", {})
    yield from attributes.values()
    yield from attributes.get("_modules", {}).values()
