"""Many reads or writes of one file, handed to the kernel together.

A call for each short transfer costs far more than its bytes: an interrupt, a wake-up, and in a
virtual machine an exit. Linux's asynchronous I/O takes a whole list in one call. Where a sandbox
forbids it, the transfers are made one by one.
"""

import errno
import os
import threading
import weakref

import numpy as np

from nearhit.cluster.disk.direct import direct_or_cached
from nearhit.state.offload import _pieces

Pieces = np.ndarray
"""int64 `[piece, 4]`: an offset in the file, one in the buffer, a size, and a checksum's number."""
OFFSET, AT, SIZE, NUMBER = range(4)

_held = threading.local()
_moving: set[int] = set()


def transfer(file: int, buffer: memoryview, pieces: Pieces, write: bool) -> None:
    """Move them, and wait for that. Raises OSError."""
    _moving.add(thread := threading.get_native_id())
    try:
        moved = direct_or_cached(file, lambda: _move(file, buffer, pieces, write))
    finally:
        _moving.discard(thread)
    if moved != pieces[:, SIZE].sum():
        raise OSError(errno.EIO, "a transfer was cut short")


def waits_for_disk(thread: int, state: str) -> bool:
    """Given its id and state in /proc. The kernel shows a wait for transfers as ordinary sleep."""
    return state == "D" or (state == "S" and thread in _moving)


def _move(file: int, buffer: memoryview, pieces: Pieces, write: bool) -> int:
    if not hasattr(_held, "queue"):
        _held.queue = _Queue()
    if _held.queue.number:
        return _pieces.move(_held.queue.number, file, buffer, pieces, write)
    move = os.pwritev if write else os.preadv
    return sum(move(file, [buffer[at:][:size]], offset) for offset, at, size, _ in pieces.tolist())


class _Queue:
    """One thread's queue in the kernel. Its `number` is 0 if there is none."""

    def __init__(self) -> None:
        self.number = _pieces.open_queue()
        if self.number:
            closing = weakref.finalize(self, _pieces.close_queue, self.number)
            closing.atexit = False  # type: ignore[misc]
