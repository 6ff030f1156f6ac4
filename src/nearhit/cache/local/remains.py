"""What is left of a closed arena while its caller keeps results in place.

They keep the whole mapping alive, so all other pages are given back one stretch at a time.
"""

import mmap
import os
import weakref
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from nearhit import libc

_forks = [0]
os.register_at_fork(before=lambda: _forks.append(_forks.pop() + 1))


def forks_so_far() -> int:
    return _forks[0]


def pages_between(kept: Iterable[tuple[int, int]], size: int) -> Iterator[tuple[int, int]]:
    """The start and end of each run of whole pages below `size` that no kept stretch touches."""
    start = 0
    for first, end in [*sorted(kept), (size, size)]:
        start, stop = start + -start % mmap.PAGESIZE, min(first - first % mmap.PAGESIZE, size)
        if start < stop:
            yield start, stop
        start = max(start, end)


class Remains:
    """The stretches of an arena that live arrays lie in."""

    def __init__(self, memory: memoryview, address: int, kept: Sequence[Any], forks: int) -> None:
        """`forks` is `forks_so_far` when the arena was made."""
        self._memory: memoryview | None = memory  # which keeps the addresses mapped
        self._address, self._forks, self._unread = address, forks, False
        self._kept: dict[int, int] = {}  # the end of each stretch, by its start
        self._alive = len(kept)
        for array in kept:
            start = array.ctypes.data - address
            self._kept[start] = start + array.nbytes
            dropped = weakref.finalize(array, self._drop, start)
            dropped.atexit = False  # type: ignore[misc]

    def free_the_rest(self) -> None:
        """Call it once no other process reads the arena."""
        self._unread = True
        if (memory := self._memory) is not None:
            for start, end in pages_between(self._kept.copy().items(), len(memory)):
                self._free(start, end)

    def _drop(self, start: int) -> None:
        memory = self._memory
        if self._forks == _forks[0]:  # or else the other process may still use that array
            end = self._kept.pop(start)
            if self._unread and memory is not None:
                self._free(start, end)
        self._alive -= 1
        if not self._alive:
            self._memory = None

    def _free(self, start: int, end: int) -> None:
        start, end = start + -start % mmap.PAGESIZE, end - end % mmap.PAGESIZE
        if start < end:
            libc.advise(self._address + start, end - start, mmap.MADV_REMOVE)
