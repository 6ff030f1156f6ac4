"""A command's answers to its job's workers."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, Generic, TypeVar

import msgspec

from nearhit.cluster.registry.base import Registry
from nearhit.errors import NearhitError
from nearhit.jobs import messages
from nearhit.jobs.records import Progress
from nearhit.wire import WireError
from nearhit.wire.connection import Connection

Report = TypeVar("Report")
_BEAT_SECONDS = 1.0


class Answerer(Generic[Report]):
    """`progress` and `report` are what the leader could not post. A subclass may serve more."""

    request_type: Any = messages.Request
    collects = False

    def __init__(self, job: str, report_type: type[Report]) -> None:
        self._job, self.report_type = job, report_type
        self.progress: Progress | None = None
        self.report: Report | None = None
        self.report_epoch = 0
        self.failing: messages.Failing | None = None
        self.is_stalled = False
        self.called = threading.Event()
        """Set whenever a process of the cluster connects."""
        self.own_failure = ""
        """Why this command must end, though the job goes on."""

    def error_of(self, registry: Registry, run: str) -> NearhitError | None:
        """That of a run which failed before its first save, if it left more than a message."""
        return None

    def answer(self, link: Connection) -> None:
        if link.receive(str)[0] != self._job:
            return
        self.called.set()
        with _beating(link, lambda: self.is_stalled) as busy:
            while True:
                request, _ = link.receive(self.request_type)
                busy.set()
                error, content = self._outcome(request, link.receive_bytes())
                busy.clear()
                answer = messages.Answer(error, stalled=self.is_stalled, collects=self.collects)
                link.send(answer, content)

    def _outcome(self, request: msgspec.Struct, payload: bytearray) -> tuple[str, bytes]:
        try:
            return "", self._serve(request, payload)
        except NearhitError as error:
            return str(error), b""
        except Exception as error:  # or the node would ask again for an hour
            return f"the command failed to serve a node: {error!r}", b""

    def _serve(self, request: msgspec.Struct, payload: bytearray) -> bytes:
        match request:
            case messages.Announce(final=False):
                self.progress = msgspec.json.decode(payload, type=Progress)
            case messages.Announce(final=True, epoch=epoch):
                self.report_epoch = epoch
                self.report = msgspec.json.decode(payload, type=self.report_type)
            case messages.Failing():
                self.failing = request
        return b""


@contextmanager
def _beating(link: Connection, is_stalled: Callable[[], bool]) -> Iterator[threading.Event]:
    """While the event is set, the node hears that it is a disk that it waits for, not the link."""
    busy, ended = threading.Event(), threading.Event()

    def beat() -> None:
        with suppress(WireError):
            while not ended.wait(_BEAT_SECONDS):
                if busy.is_set():
                    link.send(messages.Answer(busy=True, stalled=is_stalled()))

    (thread := threading.Thread(target=beat, name="beat", daemon=True)).start()
    try:
        yield busy
    finally:
        ended.set()
        link.close()  # a beat may be waiting for a node that doesn't read
        thread.join()
