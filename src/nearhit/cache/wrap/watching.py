"""Follows a function's `**kwargs` as it runs, to the callees that reading its code can't find."""

import inspect
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from types import CodeType, FrameType

from nearhit.cache.wrap.bytecode import handling_of


class Watch:
    """The keywords that would have been taken from a call that is made in `origin`."""

    def __init__(self, origin: FrameType) -> None:
        self.asked: set[str] = set()
        self._origin = origin
        self._holders: dict[FrameType, str] = {}  # each with its name for the keywords
        self._inner: dict[CodeType, str] = {}  # the functions within them that share those

    def __call__(self, frame: FrameType, event: str, _: object) -> None:
        caller, code = frame.f_back, frame.f_code
        if event != "call":
            return
        if frame.f_globals.get("__package__") == "torch._dynamo":  # it would compile this hook
            self._stop()
        if not caller or not (caller is self._origin or caller in self._holders):
            return
        while self._holders and next(reversed(self._holders)) is not caller:
            self._holders.popitem()  # it has returned, and its variables may be large
        held = self._holders.get(caller)
        if held is None or caller.f_lasti in handling_of(caller.f_code, held).passed_at:
            named = code.co_argcount + code.co_kwonlyargcount
            self.asked.update(code.co_varnames[code.co_posonlyargcount : named])
            if code.co_flags & inspect.CO_VARKEYWORDS:
                place = named + bool(code.co_flags & inspect.CO_VARARGS)
                self._hold(frame, code.co_varnames[place])
        if code in self._inner:
            self._hold(frame, self._inner[code])

    def _hold(self, frame: FrameType, name: str) -> None:
        self._holders[frame] = name
        for each in frame.f_code.co_consts:
            if type(each) is CodeType and name in each.co_freevars:
                self._inner[each] = name
        self.asked |= handling_of(frame.f_code, name).keys

    @contextmanager
    def running(self) -> Iterator[None]:
        """It takes whichever of this thread's two hooks no debugger or profiler has."""
        if sys.gettrace() is None:
            sys.settrace(self)
        elif sys.getprofile() is None:
            sys.setprofile(self)
        try:
            yield
        finally:
            self._stop()
            self._holders.clear()  # their variables would keep the result alive
            del self._origin

    def _stop(self) -> None:
        if sys.gettrace() is self:
            sys.settrace(None)
        elif sys.getprofile() is self:
            sys.setprofile(None)
