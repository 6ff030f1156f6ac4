"""Pack files: the tiles that one node staged at one time, in one file that is written once.

A pack is a page that says what the file is, then tiles that start on page boundaries, and then the
parity of each block of them (`parity.py`). Only the manifest vouches for a pack: any copy will do
whose tiles match its checksums, whatever the rest of the file holds.

A pack moves in blocks of a few megabytes, past the page cache where the file system allows it.
That takes a fortieth of the CPU time of a buffered write, and leaves nothing in memory.
"""

import mmap
import os
import struct
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, Self

import xxhash

from nearhit import touched_memory
from nearhit.clock import awake
from nearhit.cluster.disk.direct import open_direct, read_at, write_at
from nearhit.cluster.disk.files import sync_folder
from nearhit.cluster.disk.space import reserve
from nearhit.state import parity
from nearhit.state.parity import PAGE as PAGE
from nearhit.state.steps import reached

EXTENT_SIZE = 2 << 20
BLOCK_SIZE = 4 << 20
KEPT_FREE = 2 << 20
"""No pack takes a disk's last bytes. The registry, receipts and logs need them to free any."""
FORMAT = 1
"""For people and tools. No reader heeds it, since the manifest has its own."""
_MAGIC = b"nearhit pack"
_HEADER = struct.Struct("<12sIQ")

Advancing = Callable[[float, int], None]
"""Is told a disk's bytes a second and the bytes of a pack that are left, and may raise."""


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
    """Zero in a pack that ends with them."""
    return int(_HEADER.unpack_from(first_page)[2])


def most_parity_bytes(size: int) -> int:
    """Of a pack with so many bytes of tiles. Any two neighbouring blocks span over `BLOCK_SIZE`."""
    return parity.most_parity_bytes(size, 2 * size // BLOCK_SIZE + 1)


def whole_pages(size: int) -> int:
    return -(-size // PAGE) * PAGE


def aligned_buffer(size: int = BLOCK_SIZE) -> memoryview:
    """Memory that direct I/O accepts, in huge pages where they are to be had."""
    if (touched := touched_memory.take(size)) is not None:
        return touched
    memory = mmap.mmap(-1, size, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    with suppress(OSError):
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(memory)


class PackReader:
    """An open pack file on this machine. The caller verifies what it reads."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._file = open_direct(path, os.O_RDONLY)

    @property
    def size(self) -> int:
        return os.fstat(self._file).st_size

    def read(self, offset: int, into: memoryview) -> None:
        """Fill an aligned buffer of whole pages."""
        if read_at(self._file, into, offset) != len(into):
            raise OSError(f"{self.path} is cut short")

    def read_mended(self, offset: int, into: memoryview) -> None:
        """The same, but slowly, with the bad pages mended as far as the parity reaches."""
        self._salvage(offset, into)
        wanted, buffer = range(offset, offset + len(into)), aligned_buffer()
        for index, shards in self._parity_of(wanted):
            start, size = index.block
            self._salvage(start, data := buffer[:size])
            parity.mend(index, data, shards)
            low, high = max(start, wanted.start), min(start + size, wanted.stop)
            into[low - offset : high - offset] = data[low - start : high - start]

    def _parity_of(self, wanted: range) -> Iterable[tuple[parity.Index, dict[int, memoryview]]]:
        """For each block that holds some of those bytes, an index and the shards of its parity."""
        found: dict[parity.Shards, tuple[parity.Index, dict[int, memoryview]]] = {}
        for at, index in self._indexes():
            block = index.block
            if block.offset < wanted.stop and wanted.start < block.offset + block.size:
                self._salvage(at + PAGE, shard := aligned_buffer(block.shard_bytes))
                found.setdefault(block, (index, {}))[1][index.number] = shard
        return found.values()

    def _indexes(self) -> Iterator[tuple[int, parity.Index]]:
        """Each intact one with its offset. The first page may be bad, so they are searched for."""
        end, buffer = whole_pages(self.size), aligned_buffer()
        for start in range(max(end - most_parity_bytes(end), PAGE), end, BLOCK_SIZE):
            self._salvage(start, pages := buffer[: end - start])
            for at in range(0, len(pages), PAGE):
                if index := parity.Index.of(pages[at : at + PAGE]):
                    yield start + at, index

    def _salvage(self, offset: int, into: memoryview) -> None:
        """Read those of these pages that can be read."""
        try:
            self.read(offset, into)
        except OSError:
            for at in range(0, len(into), PAGE):
                with suppress(OSError):
                    self.read(offset + at, into[at : at + PAGE])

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
        self._end, self._appending = size, threading.Lock()
        self._written, self._seconds = 0, 0.0
        self._encoder = ThreadPoolExecutor(1, "parity")
        """It works while the caller waits for the disk, and its thread ends when it is dropped."""
        _HEADER.pack_into(header := aligned_buffer(PAGE), 0, _MAGIC, FORMAT, size)
        self._details = {"folder": str(path.parent), "pack": path.name}
        self._file: int | None = open_direct(partial, os.O_WRONLY | os.O_CREAT)
        try:
            reached("pack.opened", **self._details)
            # A full disk shows now, before anything is sent.
            reserve(self._file, size + most_parity_bytes(size), kept_free=KEPT_FREE)
            self._write(0, header)
        except BaseException:
            self.close()
            raise

    def write(self, offset: int, data: memoryview) -> None:
        """Write a block from an aligned buffer, and append its parity. Only once for each."""
        encoding = self._encoder.submit(parity.encode, parity.Shards(offset, len(data)), data)
        began = awake()
        try:
            self._write(offset, data)
        finally:
            seconds = awake() - began
            wait([encoding])  # the buffer is the caller's
        pages = encoding.result()
        with self._appending:
            self._written, self._seconds = self._written + len(data), self._seconds + seconds
            at, self._end = self._end, self._end + len(pages)
        write_at(self._descriptor(), pages, at)

    @property
    def rate(self) -> float:
        """The bytes a second at which the disk has taken the blocks. 0 if it has taken none."""
        return self._written / max(self._seconds, 1e-9)

    def _write(self, offset: int, data: memoryview) -> None:
        reached("pack.writing", **self._details)
        write_at(self._descriptor(), data, offset)

    def finish(self) -> None:
        os.ftruncate(self._descriptor(), self._end)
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
