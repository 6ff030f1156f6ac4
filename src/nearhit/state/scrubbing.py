"""Reading one copy of a pack through, and renewing its parity where that has rotted.

See journal/bugs/saves/rot-showed-only-at-a-recovery.md.
"""

import os
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from nearhit.cluster.disk.direct import open_direct, write_at
from nearhit.state import parity
from nearhit.state.packs import PAGE, Block, PackReader, aligned_buffer


class _Unreadable(Exception):
    """Some tile is. It is no `OSError`, which `working` may raise too."""


def scrub(reader: PackReader, parts: list[Block], working: Callable[[], None]) -> bool:
    """Whether the tiles are intact. `working` is called as the reading advances.

    A copy counts whatever its parity holds, also if the disk won't take a fresh one.
    """
    shards = [parity.Shards(block.offset, block.size) for block in parts]
    end = parts[-1].offset + parts[-1].size if parts else PAGE
    has_parity = reader.size == end + sum(each.stored_bytes for each in shards)
    verified = _verified(reader, parts, working)
    try:
        if has_parity and not _has_sound_parity(reader, shards, end, working):
            _renew_parity(reader.path, zip(shards, verified, strict=True), end)
        for _ in verified:
            pass
    except _Unreadable:
        return False
    return True


def _verified(
    reader: PackReader, parts: list[Block], working: Callable[[], None]
) -> Iterator[memoryview]:
    buffer = aligned_buffer()
    for block in parts:
        try:
            reader.read(block.offset, data := buffer[: block.size])
        except OSError:
            raise _Unreadable from None
        if block.damaged(data):
            raise _Unreadable
        working()
        yield data


def _has_sound_parity(
    reader: PackReader, shards: list[parity.Shards], at: int, working: Callable[[], None]
) -> bool:
    """The blocks' parities lie from `at` on, in the order in which their writers finished."""
    unseen, buffer = set(shards), aligned_buffer()
    most = max((each.stored_bytes for each in shards), default=0)
    while unseen:
        try:
            reader.read(at, stored := buffer[: min(most, reader.size - at)])
        except OSError:
            return False
        index = parity.Index.of(stored[:PAGE])
        if not (index and index.block in unseen and parity.is_sound(index.block, stored)):
            return False
        unseen.remove(index.block)
        at += index.block.stored_bytes
        working()
    return True


def _renew_parity(path: Path, blocks: Iterator[tuple[parity.Shards, memoryview]], at: int) -> None:
    """In place, which takes no room and touches no tile."""
    try:
        file = open_direct(path, os.O_WRONLY)
    except OSError:
        return
    try:
        for block, data in blocks:
            with suppress(OSError):
                write_at(file, parity.encode(block, data), at)
            at += block.stored_bytes
        with suppress(OSError):
            os.fsync(file)
    finally:
        os.close(file)
