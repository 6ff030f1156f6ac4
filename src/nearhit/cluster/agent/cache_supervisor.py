"""Keeps a node's cache process running, and knows whether it answers."""

import logging
import os
import select
import signal
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec

from nearhit.clock import awake
from nearhit.cluster.agent import cache_process, children
from nearhit.cluster.agent.cache_process import ANSWER_SIZE, METRICS, PING

_CHECK_INTERVAL = 1.0
_SILENCE = 1.5  # seconds without an answer after which the shard moves
_HOPELESS = 120.0  # and after which the process is replaced
_log = logging.getLogger(__name__)


class CacheSupervisor:
    """Make it before any thread: the first process is a fork, which shares loaded modules."""

    def __init__(
        self, settings: cache_process.Settings, listener: socket.socket, changed: Callable[[], None]
    ) -> None:
        self.answering_pid: int | None = None
        self.restarts = 0
        self.settled = threading.Event()  # the first process has answered or died
        self._settings = settings
        self._listener = listener
        self._changed = changed
        self._backoff = children.Backoff()
        self._heard = awake()
        self._scrape = threading.Event()
        self._scraped = threading.Event()
        self._metrics = b""
        ours, theirs = socket.socketpair()

        def serve() -> None:
            children.leave_signals_to_parent()
            ours.close()
            settings.serve(listener, theirs)

        self.child: children.Child | None = children.fork(serve)
        self._follow(self.child, ours, theirs)

    def tend(self) -> float:
        """Reap and restart, from the main thread. Returns when it next needs to be called."""
        now = time.monotonic()
        if self.child and (code := self.child.poll()) is not None:
            _log.warning("the cache process ended with code %d", code)
            self._backoff.died(self.child.started)
            self.child = None
        if self.child is None:
            if now < self._backoff.due:
                return self._backoff.due
            self._restart()
        elif awake() - self._heard > _HOPELESS:
            self.child.signal(signal.SIGKILL)
        return float("inf")

    def metrics(self, timeout: float) -> bytes:
        """The cache process's own Prometheus text, or nothing if it is silent."""
        self._scraped.clear()
        self._scrape.set()
        return self._metrics if self._scraped.wait(timeout) else b""

    def _restart(self) -> None:
        self.restarts += 1
        self._heard = awake()
        ours, theirs = socket.socketpair()
        read_end, write_end = os.pipe()
        with open(read_end, "rb") as stdin:
            with open(write_end, "wb") as pipe:
                pipe.write(msgspec.json.encode(self._settings))
            descriptors = (stdin.fileno(), 1, 2, self._listener.fileno(), theirs.fileno())
            self.child = children.spawn(f"{cache_process.__name__}:restart", descriptors, {})
        self._follow(self.child, ours, theirs)

    def _follow(self, child: children.Child, ours: socket.socket, theirs: socket.socket) -> None:
        theirs.close()
        threading.Thread(target=self._check, args=(child.pid, ours), daemon=True).start()

    def _check(self, pid: int, line: socket.socket) -> None:
        readable = select.poll()
        readable.register(line, select.POLLIN)
        with suppress(OSError), line, line.makefile("rb") as answers:
            while True:
                scraping = self._scrape.is_set()
                self._scrape.clear()
                line.sendall(METRICS if scraping else PING)
                if not readable.poll(_SILENCE * 1000) and self.answering_pid == pid:
                    _log.warning("the cache process does not answer")
                    self._report(None)
                if len(size := answers.read(ANSWER_SIZE.size)) < ANSWER_SIZE.size:
                    break
                text = answers.read(*ANSWER_SIZE.unpack(size))
                self._heard = awake()
                if self.answering_pid != pid:
                    self._report(pid)
                if scraping:
                    self._metrics = text
                    self._scraped.set()
                self._scrape.wait(_CHECK_INTERVAL)
        if self.answering_pid in (pid, None):
            self._report(None)

    def _report(self, pid: int | None) -> None:
        self.answering_pid = pid
        self.settled.set()
        self._changed()
