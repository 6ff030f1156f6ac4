"""The values that a Python function can get at by the names in its code. None of it is run."""

import gc
import inspect
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from functools import cached_property
from types import CodeType, FunctionType, MethodType
from typing import Any

_MOST_VALUES, _MOST_ITEMS = 10_000, 256  # in all, and of one container
_CONTAINERS = list, tuple, set, frozenset, dict, deque


def variables_of(function: Any) -> dict[str, Any]:
    """Its globals that no local hides, its closure and a method's `self`."""
    code, known = function.__code__, dict(function.__globals__)
    known |= dict.fromkeys(code.co_varnames + code.co_cellvars)
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        with suppress(ValueError):  # it is not set yet
            known[name] = cell.cell_contents
    if inspect.ismethod(function) and code.co_argcount:
        known[code.co_varnames[0]] = function.__self__
    return known


def member_of(owner: Any, name: str) -> Any:
    """As `getattr` would give it, but a property as it is, and None for what is not there."""
    if inspect.ismodule(owner):  # NumPy is lazy
        return getattr(owner, name, None)
    member = inspect.getattr_static(owner, name, None)
    if isinstance(owner, type):
        is_method = isinstance(member, staticmethod | classmethod)
        return member.__get__(None, owner) if is_method else member
    own = getattr(owner, "__dict__", {})
    if name in own:
        return member
    if inspect.ismemberdescriptor(member):  # a slot
        return getattr(owner, name, None)
    return own.get("_modules", {}).get(name) if member is None else bound(member, owner)


def bound(member: Any, owner: Any) -> Any:
    is_method = isinstance(member, FunctionType | staticmethod | classmethod)
    return member.__get__(owner, type(owner)) if is_method else member


def codes_in(code: CodeType) -> Iterator[CodeType]:
    """It, and its inner functions and comprehensions."""
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from codes_in(constant)


def within_reach(function: Any) -> list[Any]:
    """Its variables and defaults, their attributes that it names, and what containers hold."""
    found = _reached(function, set())
    if "getattr" in function.__code__.co_names:  # any text in reach may name an attribute
        texts = (*found, *function.__code__.co_consts)
        return _reached(function, {each for each in texts if type(each) is str})
    return found


def _reached(function: Any, more_names: set[str]) -> list[Any]:
    found: dict[int, Any] = {}
    entered: set[CodeType] = set()
    waiting = deque((value, names | more_names) for value, names in _named_by(function))
    while waiting and len(found) < _MOST_VALUES:
        value, names = waiting.popleft()
        found[id(value)] = value
        with suppress(Exception):  # a proxy may raise anything when it is looked at
            members = _members(value, names)
            waiting += [(each, names) for each in members if id(each) not in found]
            for getter in filter(inspect.isfunction, map(_getter, members)):
                if getter.__code__ not in entered:
                    entered.add(getter.__code__)
                    waiting += _named_by(MethodType(getter, value))
    return list(found.values())


def _named_by(function: Any) -> list[tuple[Any, set[str]]]:
    """The values that it starts from, each with the attributes that it may ask of them."""
    code, known = function.__code__, variables_of(function)
    names = {name for each in codes_in(code) for name in each.co_names}
    values = [known.get(name) for name in (*names, *code.co_freevars, *code.co_varnames)]
    values += [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]
    return [(value, names) for value in values]


def _members(value: Any, names: set[str]) -> list[Any]:
    if inspect.ismodule(value):  # what it would only import now is left alone
        return [vars(value).get(name) for name in names]
    members = [member_of(value, name) for name in names]
    if isinstance(value, _CONTAINERS):
        members += gc.get_referents(value)[:_MOST_ITEMS]
    elif hasattr(type(value), "__getitem__"):  # such as PyTorch's list of modules
        members.append(inspect.getattr_static(value, "_modules", None))
    return members


def _getter(member: Any) -> Any:
    if type(member) is cached_property:
        return member.func
    return member.fget if type(member) is property else None
