"""The Reed-Solomon parity by which the only copy of a pack can mend itself.

A block is cut into at most 128 *shards* of whole pages, and has `MOST_BAD_PAGES` more that are its
parity. Each of those is stored behind an *index*: a page that names the block, and has a checksum
of every shard. So no page is needed to find the others, and any few of them may be bad.
See journal/decisions/saving/reed-solomon-parity.md.
"""

import mmap
import os
import struct
from collections.abc import Mapping
from ctypes import CDLL, Array, addressof, byref, c_char, c_void_p, create_string_buffer
from functools import cache
from pathlib import Path
from typing import NamedTuple, Self

from pyeclib.ec_iface import ECDriver
from xxhash import xxh3_64_intdigest

PAGE = 4096
MOST_BAD_PAGES = 4
"""Of a block with its parity, wherever they lie. Neighbouring ones may share a shard."""
_MOST_SHARDS = 128
_MAGIC = b"nearhit parity\0\0"
_INDEX = struct.Struct("<16sQQQ")
_CHECKSUM_BYTES = 8
_TABLE_BYTES = 32  # for each coefficient of the code

Bytes = bytes | memoryview


class Shards(NamedTuple):
    """How a block of `size` bytes at `offset` is cut."""

    offset: int
    size: int

    @property
    def shard_bytes(self) -> int:
        return -(-self.size // (_MOST_SHARDS * PAGE)) * PAGE

    @property
    def data_shards(self) -> int:
        return -(-self.size // self.shard_bytes)

    @property
    def stored_bytes(self) -> int:
        """Of the block's parity, with its indexes."""
        return MOST_BAD_PAGES * (PAGE + self.shard_bytes)

    def cut(self, data: memoryview) -> list[memoryview]:
        each = self.shard_bytes
        shards = [data[start : start + each] for start in range(0, self.size, each)]
        shards[-1] = memoryview(bytearray(shards[-1]).ljust(each, b"\0"))
        return shards


class Index(NamedTuple):
    """The page before one shard of a block's parity."""

    block: Shards
    number: int
    """That shard's, counted from the block's first."""
    checksums: tuple[int, ...]

    def page(self) -> bytes:
        content = _INDEX.pack(_MAGIC, *self.block, self.number)
        content += struct.pack(f"<{len(self.checksums)}Q", *self.checksums)
        content = content.ljust(PAGE - _CHECKSUM_BYTES, b"\0")
        return content + _seal(content)

    @classmethod
    def of(cls, page: memoryview) -> Self | None:
        """None if the page is no index, or a damaged one."""
        magic, offset, size, number = _INDEX.unpack_from(page)
        if magic != _MAGIC or page[-_CHECKSUM_BYTES:] != _seal(page[:-_CHECKSUM_BYTES]):
            return None
        block = Shards(offset, size)
        count = block.data_shards + MOST_BAD_PAGES
        return cls(block, number, struct.unpack_from(f"<{count}Q", page, _INDEX.size))


def most_parity_bytes(size: int, blocks: int) -> int:
    """For `size` bytes that are cut into at most so many `blocks`."""
    return MOST_BAD_PAGES * PAGE * (size // (_MOST_SHARDS * PAGE) + 2 * blocks)


def encode(block: Shards, data: memoryview) -> memoryview:
    """The block's parity with its indexes as it is stored, in memory that direct I/O accepts.

    It calls ISA-L itself. PyECLib would copy the block three times under the interpreter's lock,
    which stalls a solver's threads.
    """
    shards, each = block.cut(data), block.shard_bytes
    checksums = [*map(xxh3_64_intdigest, shards)]
    stored = memoryview(mmap.mmap(-1, block.stored_bytes, mmap.MAP_PRIVATE))
    starts = range(0, len(stored), PAGE + each)
    parity = [stored[start + PAGE :][:each] for start in starts]
    first, count = _address(data), len(shards)
    sources = [*range(first, first + (count - 1) * each, each), _address(shards[-1])]
    pointers = [(c_void_p * len(some))(*some) for some in (sources, [*map(_address, parity)])]
    _isa_l().ec_encode_data(each, count, MOST_BAD_PAGES, _tables(count), *pointers)
    checksums += map(xxh3_64_intdigest, parity)
    for number, start in enumerate(starts, count):
        stored[start : start + PAGE] = Index(block, number, tuple(checksums)).page()
    return stored


def is_sound(block: Shards, stored: memoryview) -> bool:
    """Whether `stored` is all that `encode` gave for that block."""
    starts = range(0, block.stored_bytes, PAGE + block.shard_bytes)
    for number, start in enumerate(starts, block.data_shards):
        index = Index.of(stored[start : start + PAGE])
        if not index or (index.block, index.number) != (block, number):
            return False
        if (
            xxh3_64_intdigest(stored[start + PAGE :][: block.shard_bytes])
            != index.checksums[number]
        ):
            return False
    return True


def mend(index: Index, data: memoryview, parity: Mapping[int, memoryview]) -> None:
    """Mend the block's `data` in place, if enough of it and of these numbered shards is sound."""
    shards, each = index.block.cut(data), index.block.shard_bytes
    found = dict(enumerate(shards)) | dict(parity)
    sound = [n for n, shard in found.items() if xxh3_64_intdigest(shard) == index.checksums[n]]
    bad = {*range(len(shards))}.difference(sound)
    if not bad or len(sound) < len(shards):
        return
    code = _code(len(shards))
    for start in range(0, each, PAGE):  # a page of each shard at a time, since PyECLib copies them
        pages = {number: shard[start : start + PAGE] for number, shard in found.items()}
        fresh = code.encode(bytes(len(shards) * PAGE))  # for the headers that it wants
        whole = code.decode([fresh[number][:-PAGE] + pages[number] for number in sound])
        for number in bad:
            if (at := number * each + start) < len(data):
                data[at : at + PAGE] = whole[number * PAGE :][:PAGE]


@cache
def _code(data_shards: int) -> ECDriver:
    return ECDriver(k=data_shards, m=MOST_BAD_PAGES, ec_type="isa_l_rs_cauchy")


@cache
def _isa_l() -> CDLL:
    """The one that PyECLib loads. Its file has another name in each kind of installation."""
    _code(1)
    lines = os.fsdecode(Path("/proc/self/maps").read_bytes()).splitlines()
    files = (Path(line.split(maxsplit=5)[-1]) for line in lines)
    return CDLL(next(str(file) for file in files if file.name.startswith("libisal")))


@cache
def _tables(data_shards: int) -> "Array[c_char]":
    """ISA-L's, for the same code as `_code`."""
    matrix = create_string_buffer((data_shards + MOST_BAD_PAGES) * data_shards)
    _isa_l().gf_gen_cauchy1_matrix(matrix, data_shards + MOST_BAD_PAGES, data_shards)
    tables = create_string_buffer(_TABLE_BYTES * MOST_BAD_PAGES * data_shards)
    _isa_l().ec_init_tables(data_shards, MOST_BAD_PAGES, byref(matrix, data_shards**2), tables)
    return tables


def _address(buffer: memoryview) -> int:
    return addressof(c_char.from_buffer(buffer))


def _seal(content: Bytes) -> bytes:
    return xxh3_64_intdigest(content).to_bytes(_CHECKSUM_BYTES, "little")
