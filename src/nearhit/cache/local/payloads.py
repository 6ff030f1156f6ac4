"""Writes payloads into an arena and reads them back verified, a piece at a time.

A payload has one checksum for each piece, seeded with its entry's description. The checksum is
taken from the very bytes that are copied or blended, so the source may change at any moment.
"""

import math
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
    for entry in entries:
        arena.make_resident(entry.extents)
    sums = [b""] * len(entries)
    rows, start, bypass = list(range(len(entries))), 0, entries[0].size >= _UNCACHED_WRITE
    while rows:
        tasks = [(arena.memory, entries[i].extents, [(i, payloads[i], None)], None) for i in rows]
        seeds = [entries[i].description_sum() for i in rows]
        results = _copy.run(tasks, seeds, start, start + PIECE, math.inf, bypass)
        for i, (checksum, _) in zip(rows, results, strict=True):
            sums[i] += checksum
        start += PIECE
        rows = [i for i in rows if entries[i].size > start]
    return sums


def read_piece(source: Source, out: Any, deadline: float) -> int:
    """Copy a payload of one piece to `out`. Returns the outcome."""
    task, seed = (out, None, [source], None), source[0].description_sum()
    ((sums, finished),) = _copy.run([task], [seed], 0, PIECE, deadline, False)
    return outcome_of(sums, source[0].sums, finished, deadline)


def outcome_of(sums: bytes, expected: bytes, finished: float, due: float) -> int:
    if finished < math.inf and (not sums or sums != expected):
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
    rows, piece = list(range(len(sets))), 0
    while rows:
        tasks = [(outs[i], None, sets[i], weights[i]) for i in rows]
        seeds = [source[0].description_sum() for i in rows for source in sets[i]]
        due = math.inf if deadline is None else deadline + piece * allowance
        turn, stop, own = time.monotonic(), (piece + 1) * PIECE, slice(8 * piece, 8 * piece + 8)
        results = _copy.run(tasks, seeds, stop - PIECE, stop, due, bypass_caches)
        unfinished = []
        for i, (sums, finished) in zip(rows, results, strict=True):
            expected = b""
            for entry, _, _ in sets[i]:
                expected += entry.sums[own]
            if deadline is None:
                due, turn = turn + len(sets[i]) * allowance, finished
            outcomes[i] = outcome_of(sums, expected, finished, due)
            if outcomes[i] == GOOD and entry.size > stop:
                unfinished.append(i)
        rows, piece = unfinished, piece + 1
    return outcomes
