"""For how long an owner has been at work on its layers."""

import threading
import time

import numpy as np

from nearhit.team.exchange import Work


class Busy:
    """Counts the time in which any thread works on a layer, and the layers. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._running = self._layers = 0
        self._seconds = self._counted_until = 0.0

    def during(self, work: Work, layer: int, source: np.ndarray, target: np.ndarray) -> None:
        self._count(1)
        try:
            work(layer, source, target)
        finally:
            self._count(-1)

    def take(self) -> tuple[float, int]:
        """The seconds and the layers since the last call. Those in work count towards the next."""
        with self._lock:
            taken, self._seconds, self._layers = (self._seconds, self._layers), 0.0, 0
        return taken

    def _count(self, change: int) -> None:
        with self._lock:
            now = time.perf_counter()
            self._seconds += bool(self._running) * (now - self._counted_until)
            self._running, self._counted_until = self._running + change, now
            self._layers += change < 0
