"""Pack files: the tiles that one node staged at one time, in one file that is written once.

A pack is a page with a magic string and a format number, then tiles that start on page boundaries.
That page also says where they end, which up to 0.4.0 it didn't. There follows their parity, the XOR
of their pages.
It moves in blocks of a few megabytes, past the page cache where the file system allows it. That
takes a fortieth of the CPU time of a buffered write, and leaves nothing in memory.
"""

import mmap
import os
import struct
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, Self

import xxhash

from nearhit.cluster.disk.direct import open_direct, read_at, write_at
from nearhit.cluster.disk.files import sync_folder
from nearhit.cluster.disk.space import reserve
from nearhit.state._parity import fold
from nearhit.state.steps import reached

PAGE = 4096
EXTENT_SIZE = 2 << 20
BLOCK_SIZE = 4 << 20
FORMAT = 1
"""The next must differ from this in two bits or more, since one that flips is forgiven."""
_MAGIC = b"nearhit pack"
_HEADER = struct.Struct("<12sIQ")

Read = Callable[[int, memoryview], None]
"""Fills an aligned buffer of whole pages from that offset of one copy of a pack."""


class Extent(NamedTuple):
    """The unit that is checksummed: a tile, or `EXTENT_SIZE` bytes of a larger one."""

    offset: int
    size: int
    checksum: int = 0


class Block(NamedTuple):
    """Neighbouring extents that are read, sent or written together."""

    extents: list[Extent]

    @property
    def offset(self) -> int:
        return self.extents[0].offset

    @property
    def size(self) -> int:
        last = self.extents[-1]
        return whole_pages(last.offset + last.size) - self.offset

    def part(self, data: memoryview, extent: Extent) -> memoryview:
        """The bytes of `extent` within the block's `data`."""
        return data[extent.offset - self.offset :][: extent.size]

    def damaged(self, data: memoryview) -> list[Extent]:
        return [e for e in self.extents if checksum(self.part(data, e)) != e.checksum]


def blocks(extents: Iterable[Extent]) -> Iterator[Block]:
    """Group extents, given in rising order, into blocks of at most `BLOCK_SIZE`."""
    group: list[Extent] = []
    for extent in extents:
        if group and extent.offset + extent.size - group[0].offset > BLOCK_SIZE:
            yield Block(group)
            group = []
        group.append(extent)
    if group:
        yield Block(group)


def checksum(data: memoryview) -> int:
    digest = xxhash.xxh3_64()
    digest.update(data)
    return digest.intdigest()


def end_of_tiles(first_page: bytes | memoryview) -> int:
    """Zero in a pack without a parity."""
    return int(_HEADER.unpack_from(first_page)[2])


def flipped_bits(read: Read) -> bytearray:
    """Those of a page in which a copy differs from its parity. It is read through."""
    buffer = aligned_buffer()
    read(0, buffer[:PAGE])
    end, flipped = whole_pages(end_of_tiles(buffer)) + PAGE, bytearray(PAGE)
    for offset in range(PAGE, end, BLOCK_SIZE):
        read(offset, data := buffer[: end - offset])
        fold(flipped, data)
    return flipped


def mend(extent: Extent, pages: memoryview, flipped: bytearray) -> bool:
    """Undo damage to one of the extent's pages. Only its checksum can tell which."""
    for start in range(0, extent.size if any(flipped) else 0, PAGE):
        fold(page := pages[start:][:PAGE], flipped)
        if checksum(pages[: extent.size]) == extent.checksum:
            return True
        fold(page, flipped)
    return False


def whole_pages(size: int) -> int:
    return -(-size // PAGE) * PAGE


def aligned_buffer(size: int = BLOCK_SIZE) -> memoryview:
    """Memory that direct I/O accepts, in huge pages where they are to be had."""
    memory = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    with suppress(OSError):
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(memory)


class PackReader:
    """An open pack file on this machine. The caller verifies what it reads."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._file = open_direct(path, os.O_RDONLY)
        try:
            page = aligned_buffer(PAGE)
            self.read(0, page)
            magic, number, _ = _HEADER.unpack_from(page)
            # Other damage to this page leaves the tiles as good as their checksums say.
            if magic == _MAGIC and (number ^ FORMAT).bit_count() > 1:
                raise OSError(f"{path} is not a pack of format {FORMAT}")
        except OSError:
            self.close()
            raise

    def read(self, offset: int, into: memoryview) -> None:
        """Fill an aligned buffer of whole pages."""
        if read_at(self._file, into, offset) != len(into):
            raise OSError(f"{self._path} is cut short")

    def close(self) -> None:
        os.close(self._file)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class PackWriter:
    """Writes `partial`, which becomes `path` only once it is whole and on the disk.

    Threads may write different blocks at once. Closing before `finish` leaves nothing behind.
    """

    def __init__(self, path: Path, partial: Path, size: int) -> None:
        self.partial = partial
        self._path = path
        self._end, self._parity, self._folding = size, aligned_buffer(PAGE), threading.Lock()
        _HEADER.pack_into(header := aligned_buffer(PAGE), 0, _MAGIC, FORMAT, size)
        self._details = {"folder": str(path.parent), "pack": path.name}
        self._file: int | None = open_direct(partial, os.O_WRONLY | os.O_CREAT)
        try:
            reached("pack.opened", **self._details)
            reserve(self._file, size + PAGE)  # a full disk shows now, before anything is sent
            self._write(0, header)
        except BaseException:
            self.close()
            raise

    def write(self, offset: int, data: memoryview) -> None:
        """Write an aligned buffer of whole pages, each only once."""
        fold(parity := bytearray(PAGE), data)
        with self._folding:
            fold(self._parity, parity)
        self._write(offset, data)

    def _write(self, offset: int, data: memoryview) -> None:
        reached("pack.writing", **self._details)
        write_at(self._descriptor(), data, offset)

    def finish(self) -> None:
        write_at(self._descriptor(), self._parity, self._end)
        reached("pack.written", **self._details)
        os.fsync(self._descriptor())
        reached("pack.synced", **self._details)
        os.replace(self.partial, self._path)
        reached("pack.renamed", **self._details)
        sync_folder(self._path.parent)
        reached("pack.durable", **self._details)

    def close(self) -> None:
        file, self._file = self._file, None
        if file is not None:
            os.close(file)
            self.partial.unlink(missing_ok=True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _descriptor(self) -> int:
        if self._file is None:
            raise OSError(f"the writing of {self._path} was abandoned")
        return self._file
