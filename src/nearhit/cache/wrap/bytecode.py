"""What a Python function or method does with its `**kwargs`, read off its bytecode."""

import dis
import inspect
from collections.abc import Iterator
from contextlib import suppress
from typing import Any


def keywords_read(function: Any, kwargs: str) -> set[str]:
    """The keys in `kwargs["key"]`, `kwargs.get("key")`, `"key" in kwargs` and their like."""
    steps = list(dis.get_instructions(function))
    return {
        step.argval
        for place, step in enumerate(steps)
        if step.opname == "LOAD_CONST" and type(step.argval) is str
        if any(_loads(near, kwargs) for near in steps[max(place - 2, 0) : place + 2])
    }


def given_keywords(function: Any) -> Iterator[Any]:
    """What it calls with `*` or `**`, where that is a name such as `f`, `module.f` or `self.f`."""
    steps, known = list(dis.get_instructions(function)), dict(function.__globals__)
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with suppress(ValueError):  # it is not set yet
            known[name] = cell.cell_contents
    if inspect.ismethod(function) and function.__code__.co_argcount:
        known[function.__code__.co_varnames[0]] = function.__self__
    for call in (step for step in steps if step.opname == "CALL_FUNCTION_EX"):
        names = [s.argval for s in steps if "LOAD" in s.opname and _start(s) == _start(call)]
        callee = known.get(names[0]) if names else None
        for name in names[1:]:
            callee = getattr(callee, str(name), None)
        yield callee


def _loads(step: dis.Instruction, variable: str) -> bool:
    """Since Python 3.13 one step may load two."""
    loaded = step.argval if type(step.argval) is tuple else (step.argval,)
    return step.opname.startswith(("LOAD_FAST", "LOAD_DEREF")) and variable in loaded


def _start(step: dis.Instruction) -> object:
    """Where its expression begins. A call begins with its callee."""
    return step.positions and (step.positions.lineno, step.positions.col_offset)
