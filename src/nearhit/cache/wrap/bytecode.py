"""What a Python function or method does with its `**kwargs`, read off its bytecode."""

import dis
from collections.abc import Iterator
from functools import reduce
from itertools import pairwise
from types import CodeType, FunctionType, MethodType
from typing import Any

from nearhit.cache.wrap.reach import bound, codes_in, member_of, variables_of, within_reach

_OWN_METHODS = "LOAD_ATTR", "LOAD_METHOD"


class KeywordUse:
    """The `keys` that a function may read from its `kwargs`, and the `callees` that may get those.

    In doubt both are generous: a keyword too many raises, but one too few is a wrong result.
    """

    def __init__(self, function: Any, kwargs: str) -> None:
        code, self._known = function.__code__, variables_of(function)
        self._owner = getattr(function, "__self__", None)
        self._steps = list(dis.get_instructions(code))
        uses = [then for step, then in pairwise(self._steps) if _loads(step, kwargs)]
        is_shared = kwargs in code.co_cellvars  # with an inner function or a comprehension
        only_passes_on = not is_shared and all(map(_passes_keywords, uses))
        calls = filter(_passes_keywords, uses if only_passes_on else self._steps)
        self.callees = [self._callee(call) for call in calls]
        self.keys: set[str] = set()
        is_unknown = is_shared or any(callee is None for callee in self.callees)
        if only_passes_on and not is_unknown:
            return
        near = within_reach(function)
        self.keys = {*_texts(code), *(each for each in near if type(each) is str)}
        if is_unknown:  # such as a local, an item of a list, or `dict`
            self.callees += near
        if any(not _passes_keywords(use) and use.opname not in _OWN_METHODS for use in uses):
            helpers = (each.__func__ if type(each) is MethodType else each for each in near)
            texts = (_texts(each.__code__) for each in helpers if type(each) is FunctionType)
            self.keys |= {"location"} & {text for each in texts for text in each}

    def _callee(self, call: dis.Instruction) -> Any:
        """If it has a name such as `f`, `self.f` or `super().f`. None of the user's code is run."""
        loads = [s for s in self._steps if "LOAD" in s.opname and _start(s) == _start(call)]
        first, *rest = [str(step.argval) for step in loads] or [""]
        if first == "super" and (own := self._known.get("__class__")) in type(self._owner).__mro__:
            order = type(self._owner).__mro__
            methods = (vars(base).get(rest[-1]) for base in order[order.index(own) + 1 :])
            return bound(next(filter(None, methods), None), self._owner)
        found = reduce(member_of, rest, self._known.get(first))
        return found if callable(found) else None


def _texts(code: CodeType) -> Iterator[str]:
    return (text for each in codes_in(code) for text in each.co_consts if type(text) is str)


def _passes_keywords(step: dis.Instruction) -> bool:
    return step.opname == "DICT_MERGE"


def _loads(step: dis.Instruction, variable: str) -> bool:
    """Since Python 3.13 one step may load two."""
    loaded = step.argval if type(step.argval) is tuple else (step.argval,)
    return "LOAD_FAST" in step.opname and variable in loaded


def _start(step: dis.Instruction) -> object:
    """Where its expression begins. A call begins with its callee."""
    return step.positions and (step.positions.lineno, step.positions.col_offset)
