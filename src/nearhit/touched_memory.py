"""A process's reserve of zeroed pages, which it touches while it still waits for its work.

In a virtual machine a fresh gigabyte can cost three seconds of a core, since the host supplies it
page by page. See journal/decisions/job/touching-memory-ahead.md.
"""

import ctypes
import mmap
import threading
import weakref
from contextlib import suppress

from nearhit._touch import touch
from nearhit.libc import HUGE_PAGE, advise

_LEAST_TAKEN_BYTES = 8 << 20
"""Smaller buffers come and go, and would only use the reserve up."""
_LONGEST_SECONDS = 120.0
"""A worker may never get its work, as a spare doesn't, and no queue counts what it holds."""


class _Reserve:
    """One mapping. It is touched from its start on, and given out from there too."""

    def __init__(self, size: int) -> None:
        flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS
        self._mapping = mmap.mmap(-1, size + HUGE_PAGE, flags=flags)
        self._address = ctypes.addressof(ctypes.c_ubyte.from_buffer(self._mapping))
        advise(self._address, len(self._mapping), mmap.MADV_HUGEPAGE)
        self._taken = self._touched = -self._address % HUGE_PAGE
        self._end = self._taken + size - size % HUGE_PAGE
        self._lock, self._touchers = threading.Lock(), list[threading.Thread]()
        self._expiry = threading.Timer(_LONGEST_SECONDS, self.close)
        self._expiry.daemon = True

    def start(self, threads: int) -> None:
        self.threads = threads
        for number in range(threads):
            toucher = threading.Thread(None, self._touch, "first touch", [number], daemon=True)
            toucher.start()
            self._touchers.append(toucher)
        self._expiry.start()

    def take(self, size: int) -> memoryview | None:
        whole = size + -size % HUGE_PAGE
        with self._lock:
            if (start := self._taken) + whole > self._end or start >= self._touched:
                return None
            self._taken += whole
            self._touched = max(self._touched, self._taken)
        memory = (ctypes.c_ubyte * size).from_buffer(self._mapping, start)
        weakref.finalize(memory, self._give_back, start, whole).atexit = False  # type: ignore[misc]
        return memoryview(memory).cast("B")

    def close(self) -> None:
        self._expiry.cancel()
        with self._lock:
            end, self._end = self._end, self._taken
        for toucher in self._touchers:
            toucher.join()
        self._give_back(self._taken, end - self._taken)

    def _give_back(self, start: int, size: int) -> None:
        advise(self._address + start, size, mmap.MADV_DONTNEED)

    def _touch(self, number: int) -> None:
        while number < self.threads:
            with self._lock:
                if (start := self._touched) >= self._end:
                    return
                self._touched += HUGE_PAGE
            touch(memoryview(self._mapping)[start : start + HUGE_PAGE])


_reserve: _Reserve | None = None
_changing = threading.Lock()


def fill(size: int, threads: int) -> None:
    """Begin to touch so many bytes in the background, unless there is a reserve already."""
    global _reserve
    with _changing, suppress(OSError):  # such as a limit on the address space
        if not _reserve and size >= _LEAST_TAKEN_BYTES:
            _reserve = _Reserve(size)
            _reserve.start(threads)


def make_way(threads: int) -> None:
    """Go on with only so many threads, since the process now has other work."""
    if reserve := _reserve:
        reserve.threads = threads


def take(size: int) -> memoryview | None:
    """Zeroed, aligned bytes, if the reserve has them. Their last view frees them."""
    return reserve.take(size) if (reserve := _reserve) and size >= _LEAST_TAKEN_BYTES else None


def release() -> None:
    """Give back what has not been taken."""
    global _reserve
    with _changing:
        if _reserve:
            _reserve.close()
        _reserve = None
