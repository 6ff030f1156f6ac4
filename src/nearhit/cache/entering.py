"""Reads the clock as a call's arguments are bound, before Python can run another thread.

Python may switch threads before a function's first line, and a lookup must count that wait. A
native wrapper would only move it: Python also switches after one returns, and frees the inputs
only then, when the last look at the clock is over. So the function stays a plain one.

It has a keyword-only parameter, `_timed`, that no caller gives. Each call looks its default up in
`__kwdefaults__`, under a key whose `==` notes the time and is made of built-in callables alone.
"""

import inspect
import threading
import time
from collections.abc import Callable
from functools import partial
from itertools import repeat
from operator import methodcaller, not_
from typing import Any, TypeVar

_Function = TypeVar("_Function", bound=Callable[..., Any])
_thread = threading.local()
_times = map(methodcaller("monotonic"), repeat(time))
_noting = map(not_, map(partial(setattr, _thread, "entered"), _times))  # each step gives True


class _Name(str):
    __hash__ = str.__hash__
    __eq__ = staticmethod(partial(next, _noting))


def timed(function: _Function) -> _Function:
    """Note when each call begins. The function must ask `entered` before any other such call."""
    signature = inspect.signature(function)
    public = [each for each in signature.parameters.values() if each.name != "_timed"]
    vars(function)["__signature__"] = signature.replace(parameters=public)
    function.__kwdefaults__ = {_Name("_timed"): None}
    return function


def entered(first_look: float) -> float:
    """When this thread's `timed` call began. Its own `first_look`, if Python noted nothing."""
    return _thread.__dict__.pop("entered", first_look)
