"""Limits the work that a client does in the background, which takes its solver's cores."""

import _thread
import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

_THRESHOLD = 0.002  # seconds to earn first, since the first requests also pay for connecting
_REINVESTED = 0.25  # of the time that other clients' entries have saved


def in_background(task: Callable[[], None]) -> None:
    """Run it in a thread that, when it wakes, does not take the core from a lookup."""

    def run() -> None:
        with suppress(OSError):
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        task()

    _thread.start_new_thread(run, ())  # Thread.start would wait for a free core


class Budget:
    """CPU seconds: a `share` of the time spent computing, and part of any gain."""

    def __init__(self, share: float) -> None:
        self._left = -_THRESHOLD
        self._share = share

    @property
    def open(self) -> bool:
        return self._left > 0

    def computed(self, seconds: float) -> None:
        self._left += self._share * seconds

    def grant(self, seconds: float) -> None:
        self._left += seconds

    def saved(self, seconds: float) -> None:
        self._left += _REINVESTED * seconds

    @contextmanager
    def charged(self, weight: float) -> Iterator[None]:
        """Charge this thread's CPU time, times `weight` for the work that it causes elsewhere."""
        began = time.thread_time()
        try:
            yield
        finally:
            self._left -= weight * (time.thread_time() - began)
