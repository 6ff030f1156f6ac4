"""Code says what it may wait for, so that watchdogs can tell a stalled disk from a stuck solve.

    @waits.on(waits.SCAN)
    def read(path): ...

The mark covers the call, and the functions defined inside it on whatever thread they run. On a
class it covers every method. It stays with the code wherever that moves, and costs a call nothing.
"""

import inspect
import os
import pathlib
import shutil
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from enum import Flag, auto
from functools import cached_property
from types import CodeType, FrameType
from typing import Any, TypeVar

from nearhit.garbage import uncollected

Marked = TypeVar("Marked")


class Wait(Flag):
    SCAN = auto()
    VOLUME = auto()
    FILE = auto()
    """Any other file."""
    REGISTRY = auto()
    PEER = auto()
    """The command or the disks that hold saves. Such a wait has a time limit of its own."""
    THREAD = auto()
    """Another thread of this process."""


SCAN, VOLUME, FILE, REGISTRY, PEER, THREAD = Wait
NOTHING = Wait(0)

_marks: dict[CodeType, Wait] = {}
_FILE_LIBRARIES = {library.__name__ for library in (pathlib, os.path, shutil)}
_looking = threading.Lock()


def on(what: Wait) -> Callable[[Marked], Marked]:
    """Mark a function or a class as one that may wait for `what`."""

    def mark(marked: Marked) -> Marked:
        _marks.update(dict.fromkeys(_code_in(marked), what))
        return marked

    return mark


def by_thread() -> dict[int, Wait]:
    """For each thread's `ident`, all that it may be waiting for now.

    Python 3.11 can crash or deadlock if it collects garbage while it looks at other threads'
    frames. No frame is kept, since it would keep its function's arrays and files.
    """
    with _looking, uncollected():
        return {ident: _waits_of(top) for ident, top in sys._current_frames().items()}


def threads_inside(is_sought: Callable[[FrameType], bool]) -> set[int]:
    """The `ident` of each thread that has such a frame now. It takes the care of `by_thread`."""

    def is_inside(top: FrameType) -> bool:
        return any(is_sought(frame) for frame, _ in traceback.walk_stack(top))

    with _looking, uncollected():
        return {ident for ident, top in sys._current_frames().items() if is_inside(top)}


def threads_in_our_code() -> list[threading.Thread]:
    """The threads that are now inside any function of this package."""
    inside = threads_inside(lambda f: f.f_globals.get("__name__", "").startswith(f"{__package__}."))
    return [thread for thread in threading.enumerate() if thread.ident in inside]


def threads_by_id() -> dict[int, threading.Thread]:
    """By the kernel's ids. Python keeps the parent's for the main thread of a forked worker."""
    main = threading.main_thread()
    found = {t.native_id: t for t in threading.enumerate() if t.native_id and t is not main}
    return found | {os.getpid(): main}


def _waits_of(top: FrameType) -> Wait:
    found = THREAD if top.f_globals is vars(threading) else NOTHING
    for frame, _ in traceback.walk_stack(top):
        found |= _marks.get(frame.f_code, NOTHING)
        if frame.f_globals.get("__name__") in _FILE_LIBRARIES:
            found |= FILE
    return found


def _code_in(marked: Any) -> Iterator[CodeType]:
    inner: list[Any] = []
    if isinstance(marked, CodeType):
        yield marked
        inner = list(marked.co_consts)
    elif isinstance(marked, type):
        inner = [member for member in vars(marked).values() if not isinstance(member, type)]
    elif isinstance(marked, property):
        inner = [marked.fget, marked.fset]
    elif isinstance(marked, cached_property):
        inner = [marked.func]
    elif inspect.isfunction(function := inspect.unwrap(marked)):  # decorators share their code
        inner = [function.__code__]
    for each in inner:
        yield from _code_in(each)
