"""A clock for judging silence, which runs only while this process does.

After a suspension, or a long wait for a core, the ordinary clock says that every peer has been
silent, though nobody was listening. This one leaves such time out.
"""

import os
import threading
from time import monotonic, sleep

_TICK = 0.1
_LONGEST_STEP = 1.5 * _TICK
"""A tick that comes later than this counts as this much."""


class _Clock:
    """Counts the ticks of a thread of its own, which starts at the first reading."""

    def __init__(self) -> None:
        self._last = (0.0, monotonic())  # the reading at the last tick, and when that was
        self.forget_thread()
        os.register_at_fork(after_in_child=self.forget_thread)

    def forget_thread(self) -> None:
        self._unstarted = threading.Lock()

    def read(self) -> float:
        if self._unstarted.acquire(blocking=False):
            threading.Thread(target=self._tick, name="clock", daemon=True).start()
        reading, at = self._last
        return reading + min(monotonic() - at, _LONGEST_STEP)

    def _tick(self) -> None:
        while True:
            self._last = (self.read(), monotonic())
            sleep(_TICK)


_clock = _Clock()


def awake() -> float:
    """Seconds in which this process has been able to run. Only differences mean anything."""
    return _clock.read()
