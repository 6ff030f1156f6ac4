"""Which of the wrapper's own keywords a user's function asks for, told without calling it."""

import inspect
import re
import sys
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from inspect import Parameter
from itertools import islice
from types import MethodType
from typing import Any

from nearhit.cache.wrap.bytecode import KeywordUse, identity, is_python

OWN = frozenset({"scale", "location"})
_ANY = Parameter("args", Parameter.VAR_POSITIONAL)
_SCALE = Parameter("scale", Parameter.KEYWORD_ONLY, default=None)
_MOST_FUNCTIONS, _MOST_GUESSES = 1000, 2  # that are looked at for one, and in a row


def parameters_of(function: Callable[..., Any]) -> list[Parameter]:
    try:
        return list(inspect.signature(_receiver(function)).parameters.values())
    except (ValueError, TypeError):  # compiled functions need not have a signature
        return _declared_by(function) or [_ANY, *_documented_by(function)]


def parameters_with_forward(function: Callable[..., Any]) -> list[Parameter]:
    """As `parameters_of`, but an object's `forward` says what its `**kwargs` leave open."""
    own = parameters_of(function)
    if not takes_any(own) or not callable(forward := getattr(function, "forward", None)):
        return own
    behind = [p for p in parameters_of(forward) if p.kind != Parameter.VAR_KEYWORD]
    if len(own) == 2 and own[0].kind == Parameter.VAR_POSITIONAL:
        return [*behind, *own]
    return [*own[:-1], *(_SCALE for p in behind if p.name == "scale"), own[-1]]


def _declared_by(function: Any) -> list[Parameter]:
    """Those of a TorchScript function."""
    return [
        Parameter(
            each.name,
            Parameter.KEYWORD_ONLY if each.kwarg_only else Parameter.POSITIONAL_OR_KEYWORD,
            default=each.default_value if each.has_default_value() else Parameter.empty,
        )
        for each in getattr(getattr(function, "schema", None), "arguments", ())
    ]


def _documented_by(function: Any) -> list[Parameter]:
    """Ours among those in its docstring's first line, where pybind11 and f2py give them."""
    call = re.match(r"\s*[\w, =]+\((.*)", str(getattr(function, "__doc__", "")))
    named = OWN & set(re.findall(r"(?:^|[,\[]) ?(\w+)", call[1] if call else ""))
    return [Parameter(name, Parameter.KEYWORD_ONLY, default=None) for name in sorted(named)]


def asks_for_location(function: Callable[..., Any]) -> bool:
    """Whether it names `location`, or reads it from its `**kwargs` or passes it on with them.

    Many a function passes its `**kwargs` to a library that would refuse it.
    """
    found, seen = [(function, 0)], {(identity(function), False)}
    for each, guesses in islice(found, _MOST_FUNCTIONS):
        with suppress(Exception):  # a proxy may raise anything when it is looked at
            own, sure, guessed = _looks_at(each, guesses < _MOST_GUESSES)
            if "location" in own:
                return True
            for callees, count in (sure, guesses), (guessed, guesses + 1):
                for callee in filter(callable, callees):
                    if (key := (identity(callee), bool(count))) not in seen:
                        seen.add(key)
                        found.append((callee, count))
    return False


def _looks_at(function: Any, guessing: bool) -> tuple[set[str], list[Any], list[Any]]:
    """The keywords that it may take itself, what it passes the others on to, and what it may."""
    parameters = parameters_of(function)
    names = {parameter.name for parameter in parameters}
    if not takes_any(parameters):
        return names, [], []
    body: Any = _receiver(function)
    if not inspect.isroutine(body):
        body = body.__call__
    body = body.__func__ if isinstance(body, staticmethod) else body
    if not is_python(body):
        return names, list(_held_by(function)), []
    if (decorated := getattr(body, "__wrapped__", None)) is not None:  # whose signature that was
        owner = body.__self__ if type(body) is MethodType else None
        return names, [decorated if owner is None else MethodType(decorated, owner)], []
    use = KeywordUse(body, parameters[-1].name)
    ends = [_is_an_end(callee) for callee in use.callees if callee is not dict]
    if not guessing or (all(ends) and (ends or not use.escapes)):
        return names | use.keys, use.callees, []
    return names | use.keys, use.callees, use.guesses()


def takes_any(parameters: list[Parameter]) -> bool:
    return bool(parameters) and parameters[-1].kind == Parameter.VAR_KEYWORD


def _is_an_end(callee: Any) -> bool:
    """Whether it refuses the keywords that it doesn't name."""
    return callee is not None and callee is not partial and not takes_any(parameters_of(callee))


def _receiver(function: Callable[..., Any]) -> Callable[..., Any]:
    """What gets a call's arguments. A PyTorch module passes them on to its `forward`."""
    torch = sys.modules.get("torch")
    if torch and type(function) is MethodType and function.__func__ is torch.nn.Module.__call__:
        return getattr(function.__self__, "forward")  # noqa: B009
    if torch and type(function).__call__ is torch.nn.Module.__call__:
        return getattr(function, "forward")  # noqa: B009
    return function


def _held_by(function: Callable[..., Any]) -> Iterator[Any]:
    """What a decorator may call: its closure's values, its attributes and PyTorch's submodules."""
    if isinstance(function, partial):
        yield from (function.func, *function.args, *function.keywords.values())
    for cell in getattr(function, "__closure__", None) or ():
        with suppress(ValueError):  # it is not set yet
            yield cell.cell_contents
    attributes = getattr(function, "__dict__", {})
    yield from attributes.values()
    yield from attributes.get("_modules", {}).values()
