"""Doing a program's `reconstruct` on a thread that can be left behind if a disk stalls.

Nothing interrupts such a wait. The `nearhit` command ends its process then, but a library must not.
"""

import atexit
import ctypes
import gc
import queue
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from concurrent.futures import thread as pool_threads
from contextlib import suppress
from typing import Generic, TypeVar

from nearhit import waits
from nearhit.clock import awake
from nearhit.errors import NearhitError
from nearhit.jobs import file_waits
from nearhit.jobs.records import STUCK, Progress, Watcher

GRACE = 5.0
"""Seconds in which a thread that has been told to end may do so in order."""
Result = TypeVar("Result")


class DiskStalled(NearhitError):
    """A thread has been left waiting for a disk."""


class _Recalled(BaseException):
    """Raised in the background thread, in place of what interrupted the caller."""


def run(task: Callable[[Watcher], Result], watcher: Watcher) -> Result:
    """As `task(watcher)`. The watcher is still called on this thread, and Ctrl-C ends both."""
    call, grace = _Call(task), GRACE
    try:
        call.thread.start()
        return call.attend(watcher)
    except DiskStalled:
        grace = 0.0  # it has had that already
        raise
    finally:
        call.recall(grace)


def _let_it_start_threads(ident: int, patience: float) -> None:
    """A new thread has its starter's id until it runs, and would get the starter's exception."""
    deadline, start = awake() + patience, threading.Thread.start.__code__
    while awake() < deadline:
        time.sleep(0.001)  # after which the interpreter's lock stays here for a while
        if ident not in waits.threads_inside(lambda frame: frame.f_code is start):
            break


def _let_the_program_exit() -> None:
    """Python waits at its exit for every thread of a pool, and has no public way to except one."""
    joined = vars(pool_threads).get("_threads_queues", {})
    for thread in waits.threads_in_our_code():
        joined.pop(thread, None)
    atexit.register(_keep_hdf5_handles)


def _keep_hdf5_handles() -> None:
    """Freeing one takes h5py's lock, which the thread may hold. HDF5 closes them itself at last."""
    if objects := sys.modules.get("h5py._objects"):
        for each in gc.get_objects():
            if issubclass(type(each), objects.ObjectID):
                ctypes.pythonapi.Py_IncRef(ctypes.py_object(each))


class _Call(Generic[Result]):
    def __init__(self, task: Callable[[Watcher], Result]) -> None:
        self._news = queue.SimpleQueue[tuple[Progress, Future[None]] | None]()
        self._outcome: Future[Result] = Future()
        self._recalled = False
        self.thread = threading.Thread(
            target=self._work, args=(task,), name="reconstruct", daemon=True
        )

    def attend(self, watcher: Watcher) -> Result:
        waits, cause, deadline = file_waits.Waits(self.thread), "", float("inf")
        looked = awake()
        while not self._outcome.done():
            if news := self._next_news():
                progress, heard = news
                if progress.state == STUCK:
                    cause, deadline = progress.notice, awake() + GRACE
                try:
                    watcher(progress)
                    heard.set_result(None)
                except Exception as error:
                    heard.set_exception(error)
            if awake() - looked >= file_waits.LOOK:
                looked, seconds = awake(), waits.longest(any_file=True)[0]
                if looked > deadline or seconds > file_waits.LONGEST + GRACE:
                    raise DiskStalled(cause or file_waits.failure("a file", "the command"))
        return self._outcome.result()

    def recall(self, grace: float) -> None:
        """If the thread has to be left behind, it ends as soon as it wakes."""
        if self.thread.ident and not self._outcome.done():
            _let_it_start_threads(self.thread.ident, grace)
        self._recalled = True
        if self.thread.ident and not self._outcome.done():
            ident = ctypes.c_ulong(self.thread.ident)
            ctypes.pythonapi.PyThreadState_SetAsyncExc(ident, ctypes.py_object(_Recalled))
            self.thread.join(grace)
            if self.thread.is_alive():
                file_waits.disregard_those_waiting()
                _let_the_program_exit()
        elif self.thread.ident:  # or the interpreter's exit could stop it while it holds a lock
            self.thread.join(grace)

    def _next_news(self) -> tuple[Progress, Future[None]] | None:
        with suppress(queue.Empty):
            return self._news.get(timeout=file_waits.LOOK)
        return None

    def _work(self, task: Callable[[Watcher], Result]) -> None:
        with suppress(_Recalled):
            try:
                self._outcome.set_result(task(self._tell))
            except BaseException as error:
                if not self._outcome.done():
                    self._outcome.set_exception(error)
            self._news.put(None)

    def _tell(self, progress: Progress) -> None:
        heard, answered = Future[None](), threading.Event()
        heard.add_done_callback(lambda _: answered.set())
        self._news.put((progress, heard))
        while not self._recalled:
            if answered.wait(0.1):
                return heard.result()
