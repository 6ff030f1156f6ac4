"""Arrays that live on local disk once a memory budget is spent."""

import ctypes
import math
import mmap
import os
import tempfile
import threading
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import DTypeLike

from nearhit.errors import NearhitError

_MADV_POPULATE_READ = 22
_MS_SYNC = 4
_BEHIND = 2  # blocks whose writing may still be under way

_libc = ctypes.CDLL(None, use_errno=True)  # the mmap module's own calls keep the GIL
_libc.madvise.argtypes = _libc.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


class _File(NamedTuple):
    address: int
    size: int
    descriptor: int
    memory: mmap.mmap


class _Span(NamedTuple):
    file: _File
    address: int
    size: int


class Pager:
    """Hands out arrays, and keeps those that are on disk out of memory except while in use.

    A file-backed array is an ordinary array and is always right to read and write. Only accesses
    inside `using` are prefetched, and given back afterwards.
    """

    def __init__(self, folder: Path, budget: int | None) -> None:
        self._folder = Path(folder)
        self._left = budget
        self._files: list[_File] = []
        self._lock = threading.Lock()
        self._reads = ThreadPoolExecutor(2, thread_name_prefix="prefetch")
        self._writes = ThreadPoolExecutor(2, thread_name_prefix="write-behind")
        self._behind: deque[Future[None]] = deque()

    def array(self, name: str, shape: tuple[int, ...], dtype: DTypeLike) -> np.ndarray:
        """A zeroed array: in memory if the budget has room for it, and otherwise on disk."""
        size = math.prod(shape) * np.dtype(dtype).itemsize
        with self._lock:
            if self._left is None or size <= self._left or not size:
                if self._left is not None:
                    self._left -= size
                return np.zeros(shape, dtype)
            self._folder.mkdir(parents=True, exist_ok=True)
            with tempfile.TemporaryFile(dir=self._folder) as file:
                try:
                    os.posix_fallocate(file.fileno(), 0, size)
                except OSError as error:
                    raise NearhitError(
                        f"{self._folder} can't take {size >> 20} MiB for {name}: {error.strerror}"
                    ) from None
                memory = mmap.mmap(file.fileno(), size)
                with suppress(OSError):
                    memory.madvise(mmap.MADV_HUGEPAGE)
                array = np.frombuffer(memory, dtype).reshape(shape)
                self._files.append(_File(array.ctypes.data, size, os.dup(file.fileno()), memory))
            return array

    @contextmanager
    def using(
        self,
        views: Iterable[np.ndarray],
        written: Iterable[np.ndarray] = (),
        upcoming: Iterable[np.ndarray] = (),
    ) -> Iterator[None]:
        """Bracket work on `views` and `written`, while `upcoming` is read in the background."""
        if not self._files:
            yield
            return
        ahead = self._spans(upcoming)
        if ahead:
            self._reads.submit(_fetch, ahead)
        used = self._spans([*views, *written])
        try:
            yield
        finally:
            if used:
                self._behind.append(self._writes.submit(_evict, used))
            while len(self._behind) > _BEHIND:
                with suppress(IndexError):
                    self._behind.popleft().result()

    def close(self) -> None:
        self._reads.shutdown()
        self._writes.shutdown()
        files, self._files = self._files, []
        for file in files:
            os.close(file.descriptor)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _spans(self, views: Iterable[np.ndarray]) -> list[_Span]:
        spans = []
        for view in views:
            for file in self._files:
                if view.size and 0 <= view.ctypes.data - file.address < file.size:
                    for low, high in _ranges(view):
                        low -= low % mmap.PAGESIZE
                        spans.append(_Span(file, low, high - low + -high % mmap.PAGESIZE))
        return spans


def _ranges(view: np.ndarray) -> Iterator[tuple[int, int]]:
    low, high = np.lib.array_utils.byte_bounds(view)
    if view.ndim < 2 or high - low <= 2 * view.nbytes:
        yield low, high
    else:
        for part in view:
            yield from _ranges(part)


def _fetch(spans: list[_Span]) -> None:
    for span in spans:
        _libc.madvise(span.address, span.size, _MADV_POPULATE_READ)


def _evict(spans: list[_Span]) -> None:
    for file, address, size in spans:
        _libc.msync(address, size, _MS_SYNC)
        _libc.madvise(address, size, mmap.MADV_DONTNEED)
        os.posix_fadvise(file.descriptor, address - file.address, size, os.POSIX_FADV_DONTNEED)
