"""Many reads or writes of one file, handed to the kernel together.

A call for each short transfer costs far more than its bytes: an interrupt, a wake-up, and in a
virtual machine an exit. Linux's asynchronous I/O takes a whole list in one call. Where a sandbox
forbids it, the transfers are made one by one.
"""

import ctypes
import errno
import os
import threading
import weakref
from collections.abc import Sequence

import numpy as np

from nearhit.cluster.disk.direct import direct_or_cached

MOST_AT_ONCE = 128
# io_setup, io_destroy, io_submit, io_getevents
_SYSCALLS = {"x86_64": (206, 207, 209, 208), "aarch64": (0, 1, 2, 4)}.get(os.uname().machine)
_REQUEST = np.dtype(
    {
        "names": ["number", "write", "file", "address", "size", "offset"],
        "formats": ["u8", "u2", "u4", "u8", "u8", "i8"],
        "offsets": [0, 16, 20, 24, 32, 40],
        "itemsize": 64,
    }
)
_libc = ctypes.CDLL(None, use_errno=True)
_held = threading.local()

Transfer = tuple[int, int, int]
"""An offset in the file, an offset in the buffer, and a size."""


def transfer(file: int, buffer: memoryview, transfers: Sequence[Transfer], write: bool) -> None:
    """Make up to `MOST_AT_ONCE` transfers, and wait for them. Raises OSError."""
    moved = direct_or_cached(file, lambda: _move(file, buffer, transfers, write))
    if moved != sum(size for _, _, size in transfers):
        raise OSError(errno.EIO, "a transfer was cut short")


def _move(file: int, buffer: memoryview, transfers: Sequence[Transfer], write: bool) -> int:
    if not hasattr(_held, "queue"):
        _held.queue = _Queue.open()
    queue: _Queue | None = _held.queue
    if queue:
        return queue.run(file, buffer, np.array(transfers), write)
    move = os.pwritev if write else os.preadv
    return sum(move(file, [buffer[at : at + size]], offset) for offset, at, size in transfers)


class _Queue:
    """One thread's queue in the kernel."""

    def __init__(self, context: int, destroy: int, submit: int, collect: int) -> None:
        self._context, self._submit, self._collect = context, submit, collect
        weakref.finalize(self, _call, destroy, context).atexit = False  # type: ignore[misc]

    @classmethod
    def open(cls) -> "_Queue | None":
        context = ctypes.c_ulong()
        if not _SYSCALLS or _call(_SYSCALLS[0], MOST_AT_ONCE, ctypes.addressof(context)) < 0:
            return None
        return cls(context.value, *_SYSCALLS[1:])

    def run(self, file: int, buffer: memoryview, transfers: np.ndarray, write: bool) -> int:
        """Returns the bytes moved. Whatever was started has ended, even after an error."""
        count = len(transfers)
        requests = np.zeros(count, _REQUEST)
        requests["write"], requests["file"] = write, file
        requests["offset"], requests["size"] = transfers[:, 0], transfers[:, 2]
        requests["address"] = np.frombuffer(buffer, np.uint8).ctypes.data + transfers[:, 1]
        pointers = requests.ctypes.data + _REQUEST.itemsize * np.arange(count)
        events = np.zeros((count, 4), np.int64)
        results = events[:, 2]
        started = ended = taken = 0
        while started < count and taken >= 0:
            taken = _call(self._submit, self._context, count - started, _at(pointers, started))
            started += max(taken, 0)
        while ended < started:
            left = started - ended
            got = _call(self._collect, self._context, left, left, _at(events, ended), 0)
            if got < 0 and got != -errno.EINTR:
                raise OSError(-got, os.strerror(-got))
            ended += max(got, 0)
        if (worst := min(taken, int(results.min()))) < 0:
            raise OSError(-worst, os.strerror(-worst))
        return int(results.sum())


def _at(array: np.ndarray, index: int) -> int:
    return int(array[index:].ctypes.data)


def _call(*arguments: int) -> int:
    """A system call's result, or its error's number negated."""
    result: int = _libc.syscall(*map(ctypes.c_long, arguments))
    return result if result >= 0 else -ctypes.get_errno()
