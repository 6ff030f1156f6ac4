"""Writes payloads into an arena and reads them back verified, a piece at a time.

A payload has one checksum for each piece, seeded with its entry's description. The checksum is
taken from the very bytes that are copied or blended, so the source may change at any moment.
"""

import time
from collections.abc import Sequence
from typing import Any

from nearhit.cache.local.arena import Arena
from nearhit.cache.local.entry import PIECE, Entry
from nearhit.cache.native import _copy

GOOD, CORRUPT, LATE = range(3)

Source = tuple[Entry, Any, bytes | None]
"""An entry, and the memory and extents that hold its payload. A plain copy has no extents."""

_UNCACHED_WRITE = 16 << 10


def write_payloads(arena: Arena, entries: Sequence[Entry], payloads: Sequence[Any]) -> list[bytes]:
    """Copy each payload to its entry's extents. Returns each entry's checksums."""
    sums, bypass = [], entries[0].size >= _UNCACHED_WRITE
    for entry, payload in zip(entries, payloads, strict=True):
        arena.make_resident(entry.extents)
        task = arena.memory, entry.extents, [(entry, payload, None)], [entry.description_sum()]
        own = b""
        for start in range(0, entry.size or 1, PIECE):
            own += _copy.run(*task, None, start, start + PIECE, bypass)
        sums.append(own)
    return sums


def read_piece(source: Source, out: Any, deadline: float, bypass: bool) -> int:
    """Copy a payload of one piece to `out`. Returns the outcome."""
    if time.monotonic() > deadline:
        return LATE
    sums = _copy.run(out, None, [source], [source[0].description_sum()], None, 0, PIECE, bypass)
    return outcome_of(sums, source[0].sums, time.monotonic(), deadline)


def outcome_of(sums: bytes, expected: bytes, finished: float, due: float) -> int:
    if not sums or sums != expected:
        return CORRUPT
    return LATE if finished > due else GOOD


def read_payloads(
    sets: Sequence[list[Source]],
    weights: Sequence[list[float] | None],
    outs: Sequence[Any],
    deadline: float | None,
    allowance: float,
    bypass_caches: bool,
) -> list[int]:
    """Blend each set into its output, or copy it if its weights are None. Returns the outcomes.

    The first piece of a set is due at `deadline`, and each further one `allowance` later. Without
    a deadline, every piece of every entry has the allowance from when its turn comes.
    """
    outcomes = [GOOD] * len(sets)
    rows, start, now = list(range(len(sets))), 0, time.monotonic()
    while rows:
        piece, stop, unfinished = start // PIECE, start + PIECE, []
        own = slice(8 * piece, 8 * piece + 8)
        for i in rows:
            sources, seeds, expected = sets[i], [], b""
            due = now + len(sources) * allowance if deadline is None else deadline
            if now > due:
                outcomes[i] = LATE
                continue
            for entry, _, _ in sources:
                seeds.append(entry.description_sum())
                expected += entry.sums[own]
            sums = _copy.run(outs[i], None, sources, seeds, weights[i], start, stop, bypass_caches)
            outcomes[i] = outcome_of(sums, expected, now := time.monotonic(), due)
            if outcomes[i] == GOOD and entry.size > stop:
                unfinished.append(i)
        rows, start = unfinished, stop
        deadline = None if deadline is None else deadline + allowance
    return outcomes
