"""Memory whose first part is ordinary and whose rest is a file, and the calls that page it."""

import ctypes
import mmap
import os
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from itertools import pairwise

import numpy as np
from numpy.lib.array_utils import byte_bounds

from nearhit.state.offload.checked_file import CheckedFile
from nearhit.state.offload.pipeline import HUGE_PAGE
from nearhit.state.offload.transfers import OFFSET, Pieces

_READ_AHEAD = 128 << 10  # the kernel may ignore whatever one request asks for beyond this
_MAP_FIXED = 0x10
_MAP_NORESERVE = 0x4000
_MADV_POPULATE_READ = 22
_WRITE_AND_WAIT = 7
_LOOK_AT_ONCE = 512 * HUGE_PAGE
_COPIED_AT_ONCE = 2 * HUGE_PAGE


def _bind(name: str, result: type, *arguments: type) -> Callable[..., int]:
    """The `mmap` module lacks some of these, and holds the GIL during the others."""
    return ctypes.CFUNCTYPE(result, *arguments, use_errno=True)((name, ctypes.CDLL(None)))


_int, _long = ctypes.c_int, ctypes.c_ssize_t
_mmap = _bind("mmap", _long, _long, _long, _int, _int, _int, _long)
_madvise = _bind("madvise", _int, _long, _long, _int)
_sync_file_range = _bind("sync_file_range", _int, _int, _long, _long, _int)


def _check(result: int) -> None:
    if result == -1:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


class Mapping:
    """`size` zeroed bytes, of which those after the first `resident` are in a nameless file.

    Offsets count from the start of the file. It is paged in huge pages, which takes a fifth of the
    CPU time. For each, `pins` counts its present users and `wanted` has it if one is coming.
    `moves` has its latest read or eviction, which must end before it is used or moved again.

    If it `is_strict`, a page changes only while it has a user, except when it is first filled.

    Pipelines move the same file in rows of `pitch` bytes, and pass the mapping by.
    """

    def __init__(
        self, file: CheckedFile, size: int, resident: int, pitch: int, is_strict: bool = False
    ) -> None:
        self._is_strict = is_strict
        self.file, self.pitch, self.size = file, pitch, size - resident
        self._piece_count = self.size // pitch + self.size // HUGE_PAGE + 1
        file.cut(self._piece_count)
        self.pins = [0] * -(-self.size // HUGE_PAGE)
        self.wanted = set[int]()
        self.moves: dict[int, Future[None]] = {}
        self.pipelines = 0
        self._memory = mmap.mmap(-1, size + HUGE_PAGE, mmap.MAP_PRIVATE | _MAP_NORESERVE)
        base = np.frombuffer(self._memory, np.uint8).ctypes.data
        self._lead = -(base + resident) % HUGE_PAGE
        self._length = size
        start = base + self._lead
        self.address = start + resident

        lead = -start % mmap.PAGESIZE
        _madvise(start + lead, resident - lead, mmap.MADV_HUGEPAGE)
        self._map(file.descriptor, mmap.MAP_SHARED)

    def _map(self, descriptor: int, sharing: int) -> None:
        access = mmap.PROT_READ | mmap.PROT_WRITE
        _check(_mmap(self.address, self.size, access, sharing | _MAP_FIXED, descriptor, 0))
        _madvise(self.address, self.size, mmap.MADV_RANDOM)  # no reading ahead but ours
        _madvise(self.address, self.size, mmap.MADV_HUGEPAGE)

    def as_bytes(self) -> np.ndarray:
        """The whole mapping. Every view of it keeps this array, and the memory, alive."""
        return np.frombuffer(self._memory, np.uint8, self._length, self._lead)

    def pages_in_use(self) -> dict[int, bytes]:
        """Copies of them, by their offsets."""
        starts = (page * HUGE_PAGE for page, users in enumerate(self.pins) if users)
        return {at: bytes(self._mapped[at : at + HUGE_PAGE]) for at in starts}

    def make_private(self, descriptor: int, pages: dict[int, bytes]) -> None:
        """From now on, what is written stays in this process. These pages hide the file's."""
        self._map(descriptor, mmap.MAP_PRIVATE | _MAP_NORESERVE)
        for at, content in pages.items():
            self._mapped[at : at + len(content)] = content

    def move_to(self, file: CheckedFile) -> None:
        """Go on in a verified copy. Nothing may use it meanwhile. Raises `OSError`."""
        file.cut(self._piece_count)
        for start in range(0, self.size, step := _COPIED_AT_ONCE):
            self.read(start, stop := min(start + step, self.size))
            file.write(self._mapped, self.pieces(start, stop))
            self.evict(start, stop)
        self._map(file.descriptor, mmap.MAP_SHARED)
        self.file = file

    def idle(self, pages: range) -> list[int]:
        """Those that have no user, present or coming."""
        return [page for page in pages if not self.pins[page] and page not in self.wanted]

    def bounds(self, view: np.ndarray) -> tuple[int, int]:
        """The offsets between which it lies. Those in memory are negative."""
        low, high = byte_bounds(view)
        return low - self.address, high - self.address

    def pieces(self, start: int, stop: int, shift: int = 0) -> Pieces:
        """Of whole rows or huge pages. The ends of both cut them, so either can be verified."""
        cuts = {stop := min(stop, self.size)}
        for step in self.pitch, HUGE_PAGE:
            cuts.update(range(start + -start % step, stop, step))
        pieces = [
            (low, low + shift, high - low, low // self.pitch + low // HUGE_PAGE)
            for low, high in pairwise(sorted(cuts))
        ]
        return np.array(pieces, np.int64).reshape(-1, 4)

    def read(self, start: int, stop: int) -> None:
        """Bring pages in, and verify those that come from the disk. Raises `OSError`."""
        present = self.pages_in(start, stop)
        if _madvise(self.address + start, min(stop, self.size) - start, _MADV_POPULATE_READ):
            for offset in range(start, stop, _READ_AHEAD):  # before Linux 5.14
                os.posix_fadvise(self.file.descriptor, offset, _READ_AHEAD, os.POSIX_FADV_WILLNEED)
        pieces = self.pieces(start, stop)
        is_new = np.isin(pieces[:, OFFSET] // HUGE_PAGE, present, invert=True)
        if self._is_strict:  # a touch was then a look, at bytes that nothing has verified
            is_new |= self.file.has_noted(pieces)
        self.file.verify(self._mapped, pieces[is_new])

    def evict(self, start: int, stop: int) -> None:
        """Write pages out and drop them from this process and from the page cache."""
        self.file.note(self._mapped, self.pieces(start, stop))
        _check(_madvise(self.address + start, min(stop, self.size) - start, mmap.MADV_DONTNEED))
        _check(_sync_file_range(self.file.descriptor, start, stop - start, _WRITE_AND_WAIT))
        os.posix_fadvise(self.file.descriptor, start, stop - start, os.POSIX_FADV_DONTNEED)

    def pages_in(self, start: int, stop: int) -> list[int]:
        """Those that this process has touched since they were out, and so may have changed.

        That a page is in the page cache says nothing, since any reader of the file puts it there.
        """
        pages: list[int] = []
        with suppress(OSError), open("/proc/self/pagemap", "rb", 0) as table:
            for at in range(start, stop := min(stop, self.size), _LOOK_AT_ONCE):
                count = -(-min(_LOOK_AT_ONCE, stop - at) // mmap.PAGESIZE)
                table.seek(8 * ((self.address + at) // mmap.PAGESIZE))
                mapped = np.flatnonzero(np.frombuffer(table.read(8 * count), np.int64) < 0)
                pages += sorted({*((at + mapped * mmap.PAGESIZE) // HUGE_PAGE).tolist()})
        return pages

    @property
    def _mapped(self) -> memoryview:
        return memoryview(self._memory)[self._lead + self._length - self.size :]
