"""A scratch file that is moved by direct I/O, in pieces whose checksums stay in memory."""

import errno
import os
import weakref
from collections.abc import Callable, Sequence

import numpy as np
import xxhash

from nearhit.cluster.disk.direct import is_direct
from nearhit.state.offload.transfers import MOST_AT_ONCE, Transfer, transfer

DAMAGED = "it gave back other bytes than were written"


def fail() -> None:
    """What damage leads to, unless the array's owner can make it again."""
    raise OSError(errno.EIO, DAMAGED)


class CheckedFile:
    """Takes over an open file of zeros. Its users must always cut it into the same pieces."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        self.on_damage: Callable[[], None] = fail
        self._checksums: dict[int, int] = {}  # of each piece that was written, by its offset
        weakref.finalize(self, os.close, descriptor)

    def read(self, buffer: memoryview, pieces: Sequence[Transfer]) -> None:
        """Read and verify them. Raises `OSError`."""
        self._move(buffer, pieces, write=False)
        self.verify(buffer, pieces)

    def write(self, buffer: memoryview, pieces: Sequence[Transfer]) -> None:
        self.note(buffer, pieces)
        self._move(buffer, pieces, write=True)

    def note(self, buffer: memoryview, pieces: Sequence[Transfer]) -> None:
        """Take these for what the file will hold from now on."""
        for offset, at, size in pieces:
            self._checksums[offset] = xxhash.xxh3_64_intdigest(buffer[at : at + size])

    def verify(self, buffer: memoryview, pieces: Sequence[Transfer]) -> None:
        """Calls `on_damage` unless they are as last noted."""
        if not all(self._is_sound(offset, buffer[at : at + size]) for offset, at, size in pieces):
            self.on_damage()

    def _is_sound(self, offset: int, piece: memoryview) -> bool:
        if offset in self._checksums:
            return xxhash.xxh3_64_intdigest(piece) == self._checksums[offset]
        return not np.frombuffer(piece, np.uint8).max()

    def _move(self, buffer: memoryview, pieces: Sequence[Transfer], write: bool) -> None:
        joined = _joined(pieces)
        for first in range(0, len(joined), MOST_AT_ONCE):
            transfer(self.descriptor, buffer, joined[first : first + MOST_AT_ONCE], write)
        if not is_direct(self.descriptor):  # the page cache must not keep what is offloaded
            if write:
                os.fdatasync(self.descriptor)
            os.posix_fadvise(self.descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def _joined(pieces: Sequence[Transfer]) -> list[Transfer]:
    """Pieces that follow one another, in the file and in the buffer, as one transfer."""
    joined = list(pieces[:1])
    for offset, at, size in pieces[1:]:
        last_offset, last_at, last_size = joined[-1]
        if (offset, at) == (last_offset + last_size, last_at + last_size):
            joined[-1] = last_offset, last_at, last_size + size
        else:
            joined.append((offset, at, size))
    return joined
