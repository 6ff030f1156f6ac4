"""Shares a cache process's time equally among jobs, however much each of them asks."""

import asyncio
import time
from collections import deque
from collections.abc import Hashable, Iterator

_TURN = 0.0003  # seconds of work between two looks at the sockets


class FairScheduler:
    """Runs tasks, which are generators, a step at a time: next is the flow that has had least."""

    def __init__(self) -> None:
        self._queues: dict[Hashable, deque[Iterator[None]]] = {}
        self._served: dict[Hashable, float] = {}
        self._loop = asyncio.get_running_loop()
        self._running = False

    def submit(self, flow: Hashable, task: Iterator[None]) -> None:
        if flow not in self._queues:
            self._queues[flow] = deque()
            self._served[flow] = min(self._served.values(), default=0.0)
        self._queues[flow].append(task)
        if not self._running:
            self._running = True
            self._loop.call_soon(self._run)

    def _run(self) -> None:
        now = started = time.monotonic()
        try:
            while self._queues and now - started < _TURN:
                flow = min(self._served, key=self._served.__getitem__)
                queue, finished = self._queues[flow], True
                try:
                    finished = next(queue[0], True) is True
                finally:
                    before, now = now, time.monotonic()
                    self._served[flow] += now - before
                    if finished:
                        queue.popleft()
                    if not queue:
                        del self._queues[flow], self._served[flow]
        finally:
            self._running = bool(self._queues)
            if self._running:
                self._loop.call_soon(self._run)
