"""Writes payloads into an arena and reads them back verified, a piece at a time.

A payload has one XXH3 checksum for each piece, seeded with its entry's description. In an arena it
is followed by a stamp, its entry's id, which is erased before that memory is given to another.
Both are checked after the bytes have been read, so the arena may change at any moment.
"""

import time
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import xxhash

from nearhit.cache.local.arena import Arena
from nearhit.cache.local.entry import EXTENT, PIECE, Entry, spans, stamp_place
from nearhit.cache.native import _copy

Source = tuple[Entry, Any, bytes | None]
"""An entry, and the memory and extents that hold its payload. A plain copy has no extents."""


class Outcome(NamedTuple):
    """Of reading a result."""

    late: bool = False
    spoilt: Sequence[Entry] = ()  # those of its entries that were replaced or damaged


GOOD, LATE = Outcome(), Outcome(late=True)
_STEP = PIECE // 8  # bytes between looks at the clock, as new memory is slow to fill


def write_payloads(arena: Arena, entries: Sequence[Entry], payloads: Sequence[Any]) -> list[bytes]:
    """Copy each payload to its entry's extents. Returns each entry's checksums."""
    sums, memory = [], arena.memory
    for entry, payload in zip(entries, payloads, strict=True):
        arena.make_resident(entry.extents)
        own, source = b"", (entry, payload, None)
        for start in range(0, entry.size or 1, PIECE):
            if _copy.run(memory, entry.extents, [source], None, start, start + PIECE):
                own += checksum(source, start)
        arena.set_stamp(entry.extents, entry.stamp)
        sums.append(own)
    return sums


def read_payload(
    sources: list[Source], weights: list[float] | None, out: Any, deadline: float
) -> Outcome:
    """Blend the sources into `out`, or copy the only one if there are no weights."""
    size = sources[-1][0].size or 1
    for start in range(0, size, PIECE):
        for at in range(start, min(start + PIECE, size), _STEP):
            if time.monotonic() > deadline:
                return LATE
            if not _copy.run(out, None, sources, weights, at, at + _STEP):
                return Outcome(spoilt=[entry for entry, _, _ in sources])
        if spoilt := [s[0] for s in sources if not is_sound(s, out, weights is None, start)]:
            return Outcome(spoilt=spoilt)
    return LATE if time.monotonic() > deadline else GOOD


def is_sound(source: Source, out: Any, is_copy: bool, start: int) -> bool:
    """Whether the piece that has just been read to `out` was the entry's, and undamaged."""
    entry, memory, extents = source
    expected = entry.sums[8 * (start // PIECE) :][:8]
    return (
        memoryview(out).nbytes == entry.size
        and checksum((entry, out, None) if is_copy else source, start) == expected
        and (extents is None or memory[stamp_place(extents)] == entry.stamp)
    )


def checksum(source: Source, start: int) -> bytes:
    """Of the payload's piece that begins at byte `start`."""
    entry, memory, extents = source
    seed, stop = entry.description_sum(), start + PIECE
    if extents is None:
        piece = memory if entry.size <= PIECE else np.frombuffer(memory, np.uint8).data[start:stop]
        return xxhash.xxh3_64_digest(piece, seed)
    if len(extents) == EXTENT.size:
        offset, _ = EXTENT.unpack(extents)
        return xxhash.xxh3_64_digest(memory[offset : offset + entry.size][start:stop], seed)
    digest = xxhash.xxh3_64(seed=seed)
    for offset, length in spans(extents, entry.size):
        digest.update(memory[offset : offset + length][start:stop])
        start, stop = max(start - length, 0), max(stop - length, 0)
    return digest.digest()
