"""Limits the work that a client does in the background, which takes its solver's cores."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

_THRESHOLD = 0.002  # seconds to earn first, since the first requests also pay for connecting
_REINVESTED = 0.25  # of the time that other clients' entries have saved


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
