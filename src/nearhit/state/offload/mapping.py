"""Memory whose first part is ordinary and whose rest is a file, and the calls that page it."""

import ctypes
import errno
import mmap
import os
import weakref
from collections.abc import Callable
from concurrent.futures import Future
from functools import lru_cache

import numpy as np
import xxhash

HUGE_PAGE = 2 << 20
_READ_AHEAD = 128 << 10  # the kernel may ignore whatever one request asks for beyond this
_MAP_FIXED = 0x10
_MAP_NORESERVE = 0x4000
_MADV_POPULATE_READ = 22
_WRITE_AND_WAIT = 7
DAMAGED = "it gave back other bytes than were written"


def fail() -> None:
    """What damage leads to, unless the array's owner can make it again."""
    raise OSError(errno.EIO, DAMAGED)


def _bind(name: str, result: type, *arguments: type) -> Callable[..., int]:
    """The `mmap` module lacks some of these, and holds the GIL during the others."""
    return ctypes.CFUNCTYPE(result, *arguments, use_errno=True)((name, ctypes.CDLL(None)))


_int, _long = ctypes.c_int, ctypes.c_ssize_t
_mmap = _bind("mmap", _long, _long, _long, _int, _int, _int, _long)
_madvise = _bind("madvise", _int, _long, _long, _int)
_mincore = _bind("mincore", _int, _long, _long, _long)
_sync_file_range = _bind("sync_file_range", _int, _int, _long, _long, _int)


def _check(result: int) -> None:
    if result == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


@lru_cache(2)
def _checksum_of_zeros(size: int) -> int:
    return xxhash.xxh3_64_intdigest(bytes(size))


class Mapping:
    """`size` zeroed bytes, of which those after the first `resident` are in a nameless file.

    Offsets count from the start of the file. It is paged in huge pages, which takes a fifth of the
    CPU time. For each, `pins` counts its present users and `wanted` has it if one is coming.
    `moves` has its latest read or eviction, which must end before it is used or moved again.
    """

    def __init__(self, file: int, size: int, resident: int) -> None:
        self._file = file
        self.on_damage: Callable[[], None] = fail
        weakref.finalize(self, os.close, file)
        self.size = size - resident
        self.pins = [0] * -(-self.size // HUGE_PAGE)
        self.wanted = set[int]()
        self.moves: dict[int, Future[None]] = {}
        self._checksums = {  # of the pages that are out, as all are at first
            at: _checksum_of_zeros(min(HUGE_PAGE, self.size - at))
            for at in range(0, self.size, HUGE_PAGE)
        }
        self._memory = mmap.mmap(-1, size + HUGE_PAGE, mmap.MAP_PRIVATE | _MAP_NORESERVE)
        base = np.frombuffer(self._memory, np.uint8).ctypes.data
        self._lead = -base % HUGE_PAGE
        self._length = size
        start = base + self._lead
        self.address = start + resident

        access = mmap.PROT_READ | mmap.PROT_WRITE
        _madvise(start, resident, mmap.MADV_HUGEPAGE)
        _check(_mmap(self.address, self.size, access, mmap.MAP_SHARED | _MAP_FIXED, self._file, 0))
        _madvise(self.address, self.size, mmap.MADV_RANDOM)  # no reading ahead but ours
        _madvise(self.address, self.size, mmap.MADV_HUGEPAGE)

    def as_bytes(self) -> np.ndarray:
        """The whole mapping. Every view of it keeps this array, and the memory, alive."""
        return np.frombuffer(self._memory, np.uint8, self._length, self._lead)

    def idle(self, pages: range) -> list[int]:
        """Those that have no user, present or coming."""
        return [page for page in pages if not self.pins[page] and page not in self.wanted]

    def read(self, start: int, stop: int) -> None:
        """Bring pages in, and verify those that come from the disk. Raises `OSError`."""
        expected = {
            at: checksum
            for at in range(start, stop, HUGE_PAGE)
            if (checksum := self._checksums.pop(at, None)) is not None and not self._is_in(at)
        }
        if _madvise(self.address + start, min(stop, self.size) - start, _MADV_POPULATE_READ):
            for offset in range(start, stop, _READ_AHEAD):  # before Linux 5.14
                os.posix_fadvise(self._file, offset, _READ_AHEAD, os.POSIX_FADV_WILLNEED)
        if any(self._checksum(at) != checksum for at, checksum in expected.items()):
            self.on_damage()

    def evict(self, start: int, stop: int) -> None:
        """Write pages out and drop them from this process and from the page cache."""
        for at in range(start, stop, HUGE_PAGE):
            self._checksums[at] = self._checksum(at)
        _check(_madvise(self.address + start, min(stop, self.size) - start, mmap.MADV_DONTNEED))
        _check(_sync_file_range(self._file, start, stop - start, _WRITE_AND_WAIT))
        os.posix_fadvise(self._file, start, stop - start, os.POSIX_FADV_DONTNEED)

    def _checksum(self, at: int) -> int:
        first = self._lead + self._length - self.size + at
        end = first + min(HUGE_PAGE, self.size - at)
        return xxhash.xxh3_64_intdigest(memoryview(self._memory)[first:end])

    def _is_in(self, at: int) -> bool:
        """Whether any of the page is in memory, where somebody may have changed it since."""
        found = np.zeros(HUGE_PAGE // mmap.PAGESIZE, np.uint8)
        _check(_mincore(self.address + at, min(HUGE_PAGE, self.size - at), found.ctypes.data))
        return bool((found & 1).any())
