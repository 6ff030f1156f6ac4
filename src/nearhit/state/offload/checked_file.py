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


class Checksums:
    """Of a file's pieces, by their offsets. One that was never noted is 0."""

    def __init__(self) -> None:
        self._sums: dict[int, int] = {}

    def note(self, offsets: list[int], sums: list[int]) -> None:
        self._sums.update(zip(offsets, sums, strict=True))

    def of(self, offsets: list[int]) -> list[int]:
        return [self._sums.get(offset, 0) for offset in offsets]


class BlockChecksums:
    """The same in 8 bytes a piece, not over 100, for a file of very many.

    It is a row of blocks. Each has so many `layers` of its pitch, cut into pieces of the `longest`.
    """

    def __init__(self, pitches: Sequence[int], layers: int, longest: int) -> None:
        self._pitches, self._longest = np.array(pitches), longest
        self._starts = layers * (np.cumsum(self._pitches) - self._pitches)
        self._sums = np.zeros((len(pitches), layers, -(-max(pitches) // longest)), np.uint64)

    def note(self, offsets: list[int], sums: list[int]) -> None:
        self._sums[self._places(offsets)] = np.array(sums, np.uint64)

    def of(self, offsets: list[int]) -> list[int]:
        return list(self._sums[self._places(offsets)].tolist())

    def _places(self, offsets: list[int]) -> tuple[np.ndarray, ...]:
        at = np.array(offsets, np.int64)
        blocks = np.searchsorted(self._starts, at, "right") - 1
        layers, within = np.divmod(at - self._starts[blocks], self._pitches[blocks])
        return blocks, layers, within // self._longest


class CheckedFile:
    """Takes over an open file of zeros. Its users must always cut it into the same pieces."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        self.on_damage: Callable[[], None] = fail
        self.checksums: Checksums | BlockChecksums = Checksums()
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
        self.checksums.note([offset for offset, _, _ in pieces], _checksums_of(buffer, pieces))

    def verify(self, buffer: memoryview, pieces: Sequence[Transfer]) -> None:
        """Calls `on_damage` unless they are as last noted, or zeros if they never were."""
        sums = self.checksums.of([offset for offset, _, _ in pieces]), _checksums_of(buffer, pieces)
        for (_, at, size), noted, found in zip(pieces, *sums, strict=True):
            if noted != found and (noted or np.frombuffer(buffer, np.uint8, size, at).max()):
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
