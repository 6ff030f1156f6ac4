"""The Reed-Solomon parity by which the only copy of a pack can mend itself.

A block is cut into at most 128 *shards* of whole pages, and has `MOST_BAD_PAGES` more that are its
parity. Each of those is stored behind an *index*: a page that names the block, and has a checksum
of every shard. So no page is needed to find the others, and any few of them may be bad.
See journal/decisions/saving/reed-solomon-parity.md.
"""

import struct
import time
from collections.abc import Iterator, Mapping, Sequence
from functools import cache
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

    def cut(self, data: memoryview) -> list[Bytes]:
        each = self.shard_bytes
        shards: list[Bytes] = [data[start : start + each] for start in range(0, self.size, each)]
        shards[-1] = bytes(shards[-1]).ljust(each, b"\0")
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


def encode(block: Shards, data: memoryview) -> bytes:
    """The block's parity with its indexes, as it is stored."""
    shards = block.cut(data)
    stripes = [_fragments(stripe)[len(shards) :] for stripe in _stripes(shards)]
    parity = [b"".join(page[-PAGE:] for page in pages) for pages in zip(*stripes, strict=True)]
    checksums = tuple(map(xxh3_64_intdigest, [*shards, *parity]))
    numbered = enumerate(parity, len(shards))
    return b"".join(Index(block, number, checksums).page() + shard for number, shard in numbered)


def mend(index: Index, data: memoryview, parity: Mapping[int, Bytes]) -> None:
    """Mend the block's `data` in place, if enough of it and of these numbered shards is sound."""
    shards, each = index.block.cut(data), index.block.shard_bytes
    found = dict(enumerate(shards)) | dict(parity)
    sound = [n for n, shard in found.items() if xxh3_64_intdigest(shard) == index.checksums[n]]
    bad = {*range(len(shards))}.difference(sound)
    if not bad or len(sound) < len(shards):
        return
    for start, stripe in zip(range(0, each, PAGE), _stripes(shards), strict=True):
        fresh = _fragments(stripe)  # for the library's headers, which don't depend on the data
        given = [fresh[n][:-PAGE] + found[n][start : start + PAGE] for n in sound]
        whole = _code(len(shards)).decode(given)
        for number in bad:
            if (at := number * each + start) < len(data):
                data[at : at + PAGE] = whole[number * PAGE :][:PAGE]


def _stripes(shards: Sequence[Bytes]) -> Iterator[bytes]:
    """The first page of each shard, then the second, and so on.

    The library copies what it is given three times and holds the interpreter's lock meanwhile, so
    it gets no more than fits in the processor's cache, and other threads get their turn in between.
    """
    for start in range(0, len(shards[0]), PAGE):
        yield b"".join([shard[start : start + PAGE] for shard in shards])
        time.sleep(0)


def _fragments(stripe: bytes) -> list[bytes]:
    """The stripe's pages and those of its parity, each behind the library's header."""
    return list(_code(len(stripe) // PAGE).encode(stripe))


@cache
def _code(data_shards: int) -> ECDriver:
    return ECDriver(k=data_shards, m=MOST_BAD_PAGES, ec_type="isa_l_rs_cauchy")


def _seal(content: Bytes) -> bytes:
    return xxh3_64_intdigest(content).to_bytes(_CHECKSUM_BYTES, "little")
