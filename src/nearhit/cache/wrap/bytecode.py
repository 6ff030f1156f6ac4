"""What a Python function or method does with its `**kwargs`, read off its bytecode."""

import dis
import inspect
from collections.abc import Iterator
from functools import lru_cache, reduce
from itertools import pairwise
from types import CodeType, FunctionType, MethodType
from typing import Any, NamedTuple

from nearhit.cache.wrap.reach import bound, codes_in, member_of, variables_of, within_reach

_OWN_METHODS = "LOAD_ATTR", "LOAD_METHOD"
_PART_OF_A_NAME = "LOAD", "PUSH_NULL", "EXTENDED_ARG"


class KeywordUse:
    """The `keys` that a function may read from its `kwargs`, and the `callees` that may get those.

    A callee is None if it has no plain name, such as a local or an item of a list.
    """

    def __init__(self, function: Any, kwargs: str) -> None:
        self._function, self._bodies = function, _bodies_of(function)
        uses = [(body, use) for body in self._bodies for use in body.uses_of(kwargs)]
        others = [use for _, use in uses if not _passes_keywords(use)]
        self.escapes = any(use.opname not in _OWN_METHODS for use in others)
        """Whether the dictionary itself goes elsewhere, as to a helper."""
        self.callees = [body.callee(use) for body, use in uses if _passes_keywords(use)]
        self.keys: set[str] = set()
        if others or any(callee is None or callee is dict for callee in self.callees):
            self.callees = _given_keywords(self._bodies)
            texts = (each for each in within_reach(function) if type(each) is str)
            self.keys = {*_texts(function.__code__), *texts}
        if self.escapes:
            self.keys |= {"location"} & {t for f in self._helpers() for t in _texts(f.__code__)}

    def guesses(self) -> list[Any]:
        """What may get the keywords in the end. A function that it only calls by name doesn't."""
        called = {identity(each) for each in self._called()}
        found = [each for each in within_reach(self._function) if identity(each) not in called]
        for helper in self._helpers():
            if self.escapes:
                found += _given_keywords(_bodies_of(helper))
            if any(callee is None for callee in self.callees):  # it may have returned that one
                named = {identity(each) for body in _bodies_of(helper) for each in body.called()}
                found += [each for each in within_reach(helper) if identity(each) not in named]
        return found

    def _called(self) -> list[Any]:
        return [each for body in self._bodies for each in body.called()]

    def _helpers(self) -> list[Any]:
        return [each for each in self._called() if is_python(each)]


class _Body:
    """A function's own code, or that of a comprehension or function within it."""

    def __init__(self, code: CodeType, known: dict[str, Any], owner: Any) -> None:
        self.steps, self._known, self._owner = list(dis.get_instructions(code)), known, owner
        self._starting: dict[tuple[int, int], list[dis.Instruction]] = {}
        for step in self.steps:
            self._starting.setdefault(_span(step)[0], []).append(step)

    def uses_of(self, variable: str) -> list[dis.Instruction]:
        return [then for step, then in pairwise(self.steps) if _loads(step, variable)]

    def called(self) -> list[Any]:
        return [self.callee(step) for step in self.steps if step.opname.startswith("CALL")]

    def callee(self, call: dis.Instruction) -> Any:
        """If it has a name such as `f`, `self.f` or `super().f`. None of the user's code is run."""
        start, end = _span(call)
        parts = [step for step in self._starting[start] if _span(step)[1] < end]
        first, *rest = [str(step.argval) for step in parts if "LOAD" in step.opname] or [""]
        if first == "super" and (own := self._known.get("__class__")) in type(self._owner).__mro__:
            order = type(self._owner).__mro__
            methods = (vars(base).get("".join(rest[-1:])) for base in order[order.index(own) + 1 :])
            return bound(next(filter(None, methods), None), self._owner)
        if not all(step.opname.startswith(_PART_OF_A_NAME) for step in parts):
            return None
        found = reduce(member_of, rest, self._known.get(first))
        return found if callable(found) else None


class Handling(NamedTuple):
    """What one code object does with the keywords in one of its variables."""

    passed_at: frozenset[int]
    """The offsets of the calls that get them."""
    keys: frozenset[str]
    """Those that it reads itself."""


@lru_cache(maxsize=1024)
def handling_of(code: CodeType, kwargs: str) -> Handling:
    body = _Body(code, {}, None)
    steps, uses = body.steps, body.uses_of(kwargs)
    may_be_copied = not all(_passes_keywords(use) or _reads_one(use) for use in uses)
    merges = filter(_passes_keywords, steps if may_be_copied else uses)
    spans = set(map(_span, merges))
    calls = [step for step in steps if step.opname.startswith("CALL")]
    partials = {_span(step)[0] for step in steps if step.argval == "partial"}
    for inner, outer in pairwise(map(_span, calls)):  # as in `partial(f, **kwargs)(x)`
        if inner in spans and inner[0] == outer[0] and inner[0] in partials:
            spans.add(outer)
    beside = (steps[max(i - 1, 0) : i + 3] for i, step in enumerate(steps) if _loads(step, kwargs))
    return Handling(
        frozenset(step.offset for step in calls if _span(step) in spans),
        frozenset(
            step.argval
            for near in beside
            for step in near
            if step.opname == "LOAD_CONST" and type(step.argval) is str
            if not any(map(_passes_keywords, near))
        ),
    )


def is_python(function: Any) -> bool:
    return type(function.__func__ if type(function) is MethodType else function) is FunctionType


def identity(function: Any) -> tuple[int, ...]:
    """A method is a new object each time that it is bound."""
    parts = (function.__func__, function.__self__) if type(function) is MethodType else (function,)
    return tuple(map(id, parts))


def _bodies_of(function: Any) -> list[_Body]:
    known = {"dict": dict} | variables_of(function)
    owner = function.__self__ if inspect.ismethod(function) else None
    own, *inner = codes_in(function.__code__)
    bodies = [_Body(code, known | dict.fromkeys(code.co_varnames), owner) for code in inner]
    return [_Body(own, known, owner), *bodies]


def _given_keywords(bodies: list[_Body]) -> list[Any]:
    return [body.callee(step) for body in bodies for step in body.steps if _passes_keywords(step)]


def _texts(code: CodeType) -> Iterator[str]:
    return (text for each in codes_in(code) for text in each.co_consts if type(text) is str)


def _passes_keywords(step: dis.Instruction) -> bool:
    return step.opname == "DICT_MERGE"


def _reads_one(use: dis.Instruction) -> bool:
    """As in `kwargs.get("name")`, `kwargs["name"]` or `"name" in kwargs`."""
    by_method = use.opname in _OWN_METHODS and use.argval in ("get", "pop")
    return by_method or use.opname in ("LOAD_CONST", "CONTAINS_OP")


def _loads(step: dis.Instruction, variable: str) -> bool:
    """Since Python 3.13 one step may load two."""
    loaded = step.argval if type(step.argval) is tuple else (step.argval,)
    return step.opname.startswith(("LOAD_FAST", "LOAD_DEREF")) and variable in loaded


def _span(step: dis.Instruction) -> tuple[tuple[int, int], tuple[int, int]]:
    """Where its expression begins and ends. A call begins with its callee."""
    at = step.positions or dis.Positions()
    return (at.lineno or 0, at.col_offset or 0), (at.end_lineno or 0, at.end_col_offset or 0)
