"""A scratch file that is moved by direct I/O, in pieces whose checksums stay in memory."""

import errno
import os
import weakref
from collections.abc import Callable, Sequence

import numpy as np

from nearhit.cluster.disk.direct import is_direct
from nearhit.state.offload import _checksums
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
        self._noted: dict[int, int] = {}  # the checksum of each piece, by its offset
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
        offsets = [offset for offset, _, _ in pieces]
        self._noted.update(zip(offsets, _checksums_of(buffer, pieces), strict=True))

    def verify(self, buffer: memoryview, pieces: Sequence[Transfer]) -> None:
        """Calls `on_damage` unless they are as last noted, or zeros if they never were."""
        for (offset, at, size), found in zip(pieces, _checksums_of(buffer, pieces), strict=True):
            if (noted := self._noted.get(offset)) == found:
                continue
            if noted is not None or np.frombuffer(buffer, np.uint8, size, at).max():
                return self.on_damage()

    def _move(self, buffer: memoryview, pieces: Sequence[Transfer], write: bool) -> None:
        joined = _joined(pieces)
        for first in range(0, len(joined), MOST_AT_ONCE):
            transfer(self.descriptor, buffer, joined[first : first + MOST_AT_ONCE], write)
        if not is_direct(self.descriptor):  # the page cache must not keep what is offloaded
            if write:
                os.fdatasync(self.descriptor)
            os.posix_fadvise(self.descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def _checksums_of(buffer: memoryview, pieces: Sequence[Transfer]) -> list[int]:
    _checksums.of_pieces(buffer, np.array(pieces, np.int64), sums := np.empty(len(pieces), "u8"))
    return list(sums.tolist())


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
