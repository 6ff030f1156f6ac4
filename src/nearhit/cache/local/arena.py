"""The shared memory that holds one client's payloads.

It is a nameless file, so the kernel frees it when the last process that has it open ends, however
that happens. Only its client writes to it and nobody waits for it: readers verify what they read.
"""

import contextlib
import fcntl
import mmap
import os
import secrets
import struct
import threading
import time
from bisect import bisect_left, insort
from collections.abc import Sequence
from typing import Any

from nearhit import libc
from nearhit.cache.local.entry import EXTENT, STAMP, Holder, StoreUsage, stamp_place
from nearhit.cache.local.remains import Remains, forks_so_far
from nearhit.cache.local.threads import try_to_start
from nearhit.libc import HUGE_PAGE

GRANULE = 64
_MOST_EXTENTS = 64
# Locks of an open file, which last as long as any mapping of it. Not every Python names them.
_OFD_SETLK, _OFD_SETLKW = 37, 38
_READING, _ALONE = (struct.pack("hhqqi4x", k, 0, 0, 0, 0) for k in (fcntl.F_RDLCK, fcntl.F_WRLCK))


def footprint(size: int) -> int:
    """Of a payload and its stamp."""
    return -(-(size + STAMP) // GRANULE) * GRANULE


def _pages(start: int, size: int) -> tuple[int, int]:
    return start // HUGE_PAGE, -(-(start + size) // HUGE_PAGE)


def is_open_here(holder: Holder) -> bool:
    """Whether the arena's client is running on this machine."""
    try:
        return os.readlink(_path(holder)) == f"/memfd:nearhit-{holder.arena:x} (deleted)"
    except OSError:
        return False


def _path(holder: Holder) -> str:
    return f"/proc/{holder.pid}/fd/{holder.file}"


def view_arena(holder: Holder) -> memoryview | None:
    """A read-only view of an arena whose client is running on this machine."""
    if is_open_here(holder):
        with contextlib.suppress(OSError, ValueError), open(_path(holder), "rb", 0) as file:
            size = os.fstat(file.fileno()).st_size
            with contextlib.suppress(OSError):  # old kernels; readers still have the checksum
                fcntl.fcntl(file, _OFD_SETLK, _READING)
            return libc.map_aligned(file.fileno(), size, HUGE_PAGE, writable=False)[0]
    return None


class Space:
    """Hands out byte ranges below `limit`, preferring those that were used before.

    A payload that fits no single gap is scattered over several, so the space freed by evicting any
    entry is of use to any other.
    """

    def __init__(self, limit: int) -> None:
        self.limit = limit // GRANULE * GRANULE
        self.top = 0
        self._gaps: list[tuple[int, int]] = []  # (size below the limit, start), sorted
        self._size_from: dict[int, int] = {}
        self._start_before: dict[int, int] = {}

    def set_limit(self, limit: int) -> None:
        self.limit = max(limit, 0) // GRANULE * GRANULE
        self._gaps = sorted(self._usable(start, size) for start, size in self._size_from.items())

    def take(self, size: int) -> bytes | None:
        place = bisect_left(self._gaps, (size, 0))
        if place < len(self._gaps):
            return self._cut(self._gaps[place][1], size)
        fresh = max(self.limit - self.top, 0)
        extents = b""
        if fresh < size:
            largest = self._gaps[: -_MOST_EXTENTS - 1 : -1]
            if fresh + sum(gap for gap, _ in largest) < size:
                return None
            for gap, start in largest:
                if size > fresh:
                    extents += self._cut(start, min(gap, size))
                    size -= min(gap, size)
        if size:
            extents += EXTENT.pack(self.top, size)
            self.top += size
        return extents

    def give_back(self, extents: bytes) -> None:
        for start, size in EXTENT.iter_unpack(extents):
            if start + size in self._size_from:
                size += self._remove(start + size)
            if start in self._start_before:
                start = self._start_before[start]
                size += self._remove(start)
            if start + size == self.top:
                self.top = start
            else:
                self._insert(start, size)

    def _cut(self, start: int, size: int) -> bytes:
        if rest := self._remove(start) - size:
            self._insert(start + size, rest)
        return EXTENT.pack(start, size)

    def _insert(self, start: int, size: int) -> None:
        insort(self._gaps, self._usable(start, size))
        self._size_from[start] = size
        self._start_before[start + size] = start

    def _remove(self, start: int) -> int:
        size = self._size_from.pop(start)
        del self._start_before[start + size]
        del self._gaps[bisect_left(self._gaps, self._usable(start, size))]
        return size

    def _usable(self, start: int, size: int) -> tuple[int, int]:
        return max(min(size, self.limit - start), 0), start


class Arena:
    """One client's `size` bytes of shared memory. Only what is about to be used is resident."""

    def __init__(self, node: str, size: int) -> None:
        size = max(size + -size % mmap.PAGESIZE, mmap.PAGESIZE)
        identity = secrets.randbits(63)
        self._file = open(libc.memfd_create(f"nearhit-{identity:x}"), "rb", 0)  # noqa: SIM115
        self.holder = Holder(node, identity, os.getpid(), self._file.fileno())
        os.ftruncate(self.holder.file, size)
        self.memory, self._address = libc.map_aligned(self.holder.file, size, HUGE_PAGE, True)
        self.resident = bytearray(-(-size // HUGE_PAGE))
        self.filler = StoreUsage()  # who put last, and so pays for the memory touched ahead
        self._wanted, self._forks = 0, forks_so_far()
        self._has_more_cores = len(os.sched_getaffinity(0)) > 1
        self._lock = threading.Lock()
        self._touching = False

    def reserve(self, size: int) -> None:
        """Make the first `size` bytes resident, in the background, if a core may be free."""
        if size <= self._wanted or not self._has_more_cores:
            return
        with self._lock:
            self._wanted = max(self._wanted, size)
            if not self._touching and self._next_page() >= 0:
                self._touching = try_to_start(self._touch)

    def prepare(self, extents: bytes) -> bool:
        """Whether these extents are resident. If not, `touch_wanted` will make them so."""
        ranges = [_pages(*extent) for extent in EXTENT.iter_unpack(extents)]
        if ends := [end for first, end in ranges if self.resident.find(0, first, end) >= 0]:
            with self._lock:
                self._wanted = max(self._wanted, max(ends) * HUGE_PAGE)
        return not ends

    def touch_wanted(self) -> None:
        """For a thread that nobody waits for."""
        with self._lock:
            if self._touching:
                return
            self._touching = True
        self._touch()

    def make_resident(self, extents: bytes) -> None:
        """Bring in the pages of these extents, which is much faster than touching them."""
        memory, resident = self.memory, self.resident
        for start, size in EXTENT.iter_unpack(extents):
            first, end = _pages(start, size)
            while len(memory) and (page := resident.find(0, first, end)) >= 0:
                seconds = self._populate(memory, resident, page)
                self.filler.touching_in_puts += seconds

    def offset_of(self, array: Any) -> int:
        """Of an array that lies in this arena."""
        return array.ctypes.data - self._address

    def set_stamp(self, extents: bytes, stamp: bytes = bytes(STAMP)) -> None:
        """Say whose these extents are, or by default that they are nobody's."""
        if len(memory := self.memory):
            memory[stamp_place(extents)] = stamp

    def release_above(self, offset: int) -> bool:
        """Return to the system the last huge page beyond `offset`. False if there was none."""
        offset += -offset % HUGE_PAGE
        with self._lock:
            self._wanted = min(self._wanted, offset)
            if (page := self.resident.rfind(1, offset // HUGE_PAGE)) < 0:
                return False
            self.resident[page], start = 0, page * HUGE_PAGE
            length = min(HUGE_PAGE, len(self.memory) - start)
            libc.advise(self._address + start, length, mmap.MADV_REMOVE)
            return True

    def close(self, kept: Sequence[Any] = ()) -> None:
        """Let go of the memory, but for the arrays in it that are `kept`.

        It is unmapped once those have gone, and reads that are under way have ended.
        """
        with self._lock:
            # A forked child knows nothing of its parent's later results.
            if kept and len(self.memory) and os.getpid() == self.holder.pid:
                remains = Remains(self.memory, self._address, kept, self._forks)
                try:
                    file = os.open(f"/proc/self/fd/{self.holder.file}", os.O_RDWR)
                except OSError:
                    remains.free_the_rest()
                else:
                    if not try_to_start(lambda: self._free_when_unread(file, remains)):
                        os.close(file)  # the memory then stays until the results have gone
            self._wanted = 0
            self.memory, self.resident = memoryview(bytearray()), bytearray()
            self._file.close()

    def _free_when_unread(self, file: int, remains: Remains) -> None:
        """Wait until the node and all other readers have let go of the arena, however they end."""
        with contextlib.suppress(OSError):
            fcntl.fcntl(file, _OFD_SETLKW, _ALONE)
        os.close(file)
        while self._touching:  # its last page would come back after it was freed
            time.sleep(0.001)
        remains.free_the_rest()

    def _next_page(self) -> int:
        return self.resident.find(0, 0, self._wanted // HUGE_PAGE)

    def _touch(self) -> None:
        while True:
            with self._lock:
                memory, resident, page = self.memory, self.resident, self._next_page()
                if page < 0:
                    self._touching = False
                    return
            self._populate(memory, resident, page)

    def _populate(self, memory: memoryview, resident: bytearray, page: int) -> float:
        """Returns the seconds that it took.

        Holding `memory` keeps the addresses mapped, even if the arena is closed meanwhile.
        """
        start, began = page * HUGE_PAGE, time.thread_time()
        libc.populate_huge(self._address + start, min(HUGE_PAGE, len(memory) - start))
        resident[page], seconds = 1, time.thread_time() - began
        self.filler.touching += seconds
        return seconds
