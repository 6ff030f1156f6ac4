"""The clock by which reuse is priced. It stands still while the thread waits for a core.

On a crowded machine such waits fall mostly into the user's function, which then seems many times
dearer than it is, and the cache's short stretches of work seem free beside it.
"""

import os
import threading
import time
import weakref

_SHORTEST_WAIT = 0.0005  # seconds between two readings, under which the kernel is not asked


class _Counts:
    """The kernel's file of one thread's times. Opening it each time would cost 10 µs."""

    def __init__(self) -> None:
        self.file = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        weakref.finalize(self, os.close, self.file).atexit = False


class _Thread(threading.local):
    counts: _Counts | None = None
    read_at = waited = left_out = 0.0


_thread = _Thread()
os.register_at_fork(after_in_child=lambda: vars(_thread).clear())


def waited_for_a_core() -> float:
    """Seconds in this thread's life, or none where the kernel does not count them."""
    try:
        counts = _thread.counts = _thread.counts or _Counts()
        return int(os.pread(counts.file, 64, 0).split()[1]) / 1e9
    except (OSError, IndexError):
        return 0.0


def unhindered(now: float | None = None) -> float:
    """`time.monotonic`, which may be given as `now`, less this thread's waits for a core."""
    now, thread = time.monotonic() if now is None else now, _thread
    if (passed := now - thread.read_at) > _SHORTEST_WAIT:
        before, thread.waited = thread.waited, waited_for_a_core()
        thread.left_out += min(max(thread.waited - before, 0.0), passed)
    thread.read_at = now
    return now - thread.left_out
