"""A scratch file that is moved by direct I/O, in pieces whose checksums stay in memory."""

import errno
import logging
import os
import weakref
from collections.abc import Callable, Iterator

import numpy as np
import xxhash

from nearhit.cluster.disk.direct import is_direct
from nearhit.state.offload.transfers import Pieces, transfer

DAMAGED = "it gave back other bytes than were written"

log = logging.getLogger(__name__)


def fail() -> None:
    """What damage leads to, unless the array's owner can make it again."""
    raise OSError(errno.EIO, DAMAGED)


def _contents(buffer: memoryview, pieces: Pieces) -> Iterator[tuple[int, memoryview]]:
    """Each piece's number and bytes."""
    flat = np.frombuffer(buffer, np.uint8).data
    for _, at, size, number in pieces.reshape(-1, 4).tolist():
        yield number, flat[at : at + size]


class CheckedFile:
    """Takes over an open file of zeros. Its owner must `cut` it, always into the same pieces."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        self.on_damage: Callable[[], None] = fail
        weakref.finalize(self, os.close, descriptor)

    def cut(self, count: int) -> None:
        """Its pieces have numbers below this."""
        self._checksums = np.zeros(count, np.uint64)

    def read(self, buffer: memoryview, pieces: Pieces) -> None:
        """Read and verify them. Raises `OSError`."""
        self._move(buffer, pieces, write=False)
        self.verify(buffer, pieces)

    def write(self, buffer: memoryview, pieces: Pieces) -> None:
        self.note(buffer, pieces)
        self._move(buffer, pieces, write=True)

    def note(self, buffer: memoryview, pieces: Pieces) -> None:
        """Take these for what the file will hold from now on."""
        for number, content in _contents(buffer, pieces):
            self._checksums[number] = xxhash.xxh3_64_intdigest(content)

    def has_noted(self, pieces: Pieces) -> np.ndarray:
        """For each, whether it has ever been written."""
        return self._checksums[pieces[:, -1]].astype(bool)

    def verify(self, buffer: memoryview, pieces: Pieces) -> None:
        """Calls `on_damage` unless they are as last noted, or zeros if they never were."""
        if not all(self._is_sound(*each) for each in _contents(buffer, pieces)):
            self.on_damage()

    def _is_sound(self, number: int, content: memoryview) -> bool:
        if (noted := self._checksums.item(number)) == xxhash.xxh3_64_intdigest(content):
            return True
        return not noted and not np.frombuffer(content, np.uint8).max(initial=0)

    def _move(self, buffer: memoryview, pieces: Pieces, write: bool) -> None:
        transfer(self.descriptor, buffer, pieces, write)
        if not is_direct(self.descriptor):  # the page cache must not keep what is offloaded
            if write:
                os.fdatasync(self.descriptor)
            os.posix_fadvise(self.descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


class MirroredFile(CheckedFile):
    """Writes every piece to two files, and mends the first from the second where it must.

    Only `write` may change it. Whatever reaches the first file in another way is damage.
    """

    def __init__(self, first: CheckedFile, mirror: CheckedFile) -> None:
        self._first, self._mirror = first, mirror  # each closes its own descriptor
        self.descriptor, self.on_damage = first.descriptor, fail
        self._has_warned = False

    def read(self, buffer: memoryview, pieces: Pieces) -> None:
        try:
            super().read(buffer, pieces)
        except OSError:
            for piece in pieces[:, None]:  # the two files may be damaged in different pieces
                self._read_or_mend(buffer, piece)

    def write(self, buffer: memoryview, pieces: Pieces) -> None:
        super().note(buffer, pieces)
        for file in self._first, self._mirror:
            file._move(buffer, pieces, write=True)

    def note(self, buffer: memoryview, pieces: Pieces) -> None:
        """The mirror would lack these bytes, so they are not accepted."""

    def _read_or_mend(self, buffer: memoryview, piece: Pieces) -> None:
        try:
            super().read(buffer, piece)
        except OSError as error:
            self._mirror._move(buffer, piece, write=False)
            self.verify(buffer, piece)
            self._move(buffer, piece, write=True)
            if not self._has_warned:
                log.warning("a scratch file was mended from its mirror: %s", error.strerror)
            self._has_warned = True
