"""What a Python function or method does with its `**kwargs`, read off its bytecode."""

import dis
import inspect
from collections.abc import Iterator
from contextlib import suppress
from itertools import pairwise
from types import CodeType, FunctionType
from typing import Any


class KeywordUse:
    """The `keys` that a function may read from its `kwargs`, and the `callees` that may get those.

    In doubt both are generous: a keyword too many raises, but one too few is a wrong result.
    """

    def __init__(self, function: Any, kwargs: str) -> None:
        code, self._known = function.__code__, _variables(function)
        self._owner = getattr(function, "__self__", None)
        self._steps = list(dis.get_instructions(code))
        uses = [then for step, then in pairwise(self._steps) if _loads(step, kwargs)]
        only_passes_on = kwargs not in code.co_cellvars and all(map(_passes_keywords, uses))
        calls = filter(_passes_keywords, uses if only_passes_on else self._steps)
        self.callees = [self._callee(call) for call in calls]
        if any(callee is None for callee in self.callees):  # such as a local, or `dict`
            only_passes_on = False
            self.callees += [self._known.get(name) for name in code.co_names]
        self.keys = set() if only_passes_on else set(_texts(code))

    def _callee(self, call: dis.Instruction) -> Any:
        """If it has a name such as `f`, `self.f` or `super().f`. None of the user's code is run."""
        loads = [s for s in self._steps if "LOAD" in s.opname and _start(s) == _start(call)]
        first, *rest = [str(step.argval) for step in loads] or [""]
        if first == "super" and (own := self._known.get("__class__")) in type(self._owner).__mro__:
            order = type(self._owner).__mro__
            methods = (vars(base).get(rest[-1]) for base in order[order.index(own) + 1 :])
            return _bound(next(filter(None, methods), None), self._owner)
        found = self._known.get(first)
        for name in rest:
            get = getattr if inspect.ismodule(found) else inspect.getattr_static  # NumPy is lazy
            member = get(found, name, None)
            is_own = name in getattr(found, "__dict__", ()) or isinstance(found, type)
            found = member if is_own else _bound(member, found)
        return found if callable(found) else None


def _variables(function: Any) -> dict[str, Any]:
    """Its globals that no local hides, its closure and a method's `self`."""
    code, known = function.__code__, dict(function.__globals__)
    known |= dict.fromkeys(code.co_varnames)
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        with suppress(ValueError):  # it is not set yet
            known[name] = cell.cell_contents
    if inspect.ismethod(function) and code.co_argcount:
        known[code.co_varnames[0]] = function.__self__
    return known


def _bound(member: Any, owner: Any) -> Any:
    is_method = isinstance(member, FunctionType | staticmethod | classmethod)
    return member.__get__(owner, type(owner)) if is_method else member


def _texts(code: CodeType) -> Iterator[str]:
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _texts(constant)
        elif type(constant) is str:
            yield constant


def _passes_keywords(step: dis.Instruction) -> bool:
    return step.opname == "DICT_MERGE"


def _loads(step: dis.Instruction, variable: str) -> bool:
    """Since Python 3.13 one step may load two."""
    loaded = step.argval if type(step.argval) is tuple else (step.argval,)
    return "LOAD_FAST" in step.opname and variable in loaded


def _start(step: dis.Instruction) -> object:
    """Where its expression begins. A call begins with its callee."""
    return step.positions and (step.positions.lineno, step.positions.col_offset)
