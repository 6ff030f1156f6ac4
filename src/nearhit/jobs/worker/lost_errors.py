"""Ending the epoch when a worker's background work fails and nothing else would notice.

The worker's pulses would go on, so its peers would wait for work that is never done. The hooks
here are those of the whole process, and so cover threads and futures wherever they are made.
"""

import logging
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any

from nearhit.clock import awake
from nearhit.team.mesh import Mesh, MeshBroken

log = logging.getLogger(__name__)

UNREAD_SECONDS = 5.0
"""The time that a failed future's owner has to ask for its outcome."""


class LostErrors(logging.Handler):
    """Hears of failed threads, of failed callbacks of futures, and of failed futures.

    Make it once, after the threads that last as long as the process. If one of those fails, no
    later epoch could work either, so it calls `start_afresh`.
    """

    def __init__(self, start_afresh: Callable[[str], None]) -> None:
        super().__init__(logging.ERROR)
        self._start_afresh = start_afresh
        self._lasting, self._older = set(threading.enumerate()), set[threading.Thread]()
        self.mesh: Mesh | None = None
        """Of the running epoch."""
        self._unread: dict[Future[Any], float] = {}
        threading.excepthook = self._thread_failed
        logging.getLogger("concurrent.futures").addHandler(self)
        self._track_futures()

    def begin_epoch(self) -> None:
        """The threads that earlier epochs have left may fail without harm to this one."""
        self._older = set(threading.enumerate()) - self._lasting
        self._unread.clear()

    def look(self) -> None:
        for future, since in self._unread.copy().items():
            if awake() - since > UNREAD_SECONDS:
                self._end("a background task", future.exception())

    def emit(self, record: logging.LogRecord) -> None:
        """A future only logs the error of a callback."""
        if record.exc_info and threading.current_thread() not in self._older:
            self._end("a callback", record.exc_info[1])

    def _thread_failed(self, failure: threading.ExceptHookArgs) -> None:
        what = f"the thread {failure.thread.name!r}" if failure.thread else "a thread"
        if failure.thread in self._older:
            log.error("%s failed", what, exc_info=failure.exc_value)
        else:
            self._end(what, failure.exc_value)
        if failure.thread in self._lasting:
            self._start_afresh(f"{what} failed")

    def _end(self, what: str, error: BaseException | None) -> None:
        if isinstance(error, MeshBroken):  # its epoch has ended already
            return
        log.error("%s failed", what, exc_info=error)
        if mesh := self.mesh:
            name = mesh.names[mesh.rank]
            mesh.end(f"{what} of node {name} failed: {error!r}", blamed=name)

    def _track_futures(self) -> None:
        """Python has no hook for this, so it wraps the methods that set and read an outcome."""
        set_exception = Future.set_exception

        def setting(future: Future[Any], error: BaseException | None) -> None:
            if self.mesh and threading.current_thread() not in self._older:
                self._unread[future] = awake()
            set_exception(future, error)

        def reading(read: Callable[..., Any]) -> Callable[..., Any]:
            def method(future: Future[Any], timeout: float | None = None) -> Any:
                try:
                    return read(future, timeout)
                finally:
                    if future in self._unread and future.done():
                        self._unread.pop(future, None)

            return method

        methods = {name: reading(getattr(Future, name)) for name in ("result", "exception")}
        for name, method in (methods | {"set_exception": setting}).items():
            setattr(Future, name, method)
