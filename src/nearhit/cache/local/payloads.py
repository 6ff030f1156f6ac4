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

    Without a `deadline`, each set has `allowance` seconds from when its turn comes.
    """
    outcomes, now = [], time.monotonic()
    for sources, row, out in zip(sets, weights, outs, strict=True):
        due = now + allowance if deadline is None else deadline
        outcome = LATE if now > due else GOOD
        seeds = [entry.description_sum() for entry, _, _ in sources]
        for piece, start in enumerate(range(0, sources[-1][0].size or 1, PIECE)):
            if outcome != GOOD:
                break
            expected = b"".join([entry.sums[8 * piece : 8 * piece + 8] for entry, _, _ in sources])
            sums = _copy.run(out, None, sources, seeds, row, start, start + PIECE, bypass_caches)
            outcome = outcome_of(sums, expected, now := time.monotonic(), due)
        outcomes.append(outcome)
    return outcomes
