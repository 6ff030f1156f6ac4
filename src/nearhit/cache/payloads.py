"""Writes payloads into an arena and reads them back verified, a piece at a time.

A payload has one checksum for each piece, seeded with its entry's description. The checksum is
taken from the very bytes that are copied or blended, so the source may change at any moment.
"""

import time
from collections.abc import Sequence
from functools import lru_cache
from typing import Any

from nearhit.cache import _copy
from nearhit.cache.arena import Arena
from nearhit.cache.entry import PIECE, Entry

GOOD, CORRUPT, LATE = range(3)

Source = tuple[Entry, Any, bytes | None]
"""An entry, and the memory and extents that hold its payload. A plain copy has no extents."""

_COPY = 1  # and the blends, as `Action` in checksum.h
_BLENDS = {"f": 2, "Zf": 2, "d": 3, "Zd": 3}
_UNCACHED_WRITE = 16 << 10


def write_payloads(arena: Arena, entries: Sequence[Entry], payloads: Sequence[Any]) -> list[bytes]:
    """Copy each payload to its entry's extents. Returns each entry's checksums."""
    tasks, ends = [], []
    for entry, payload in zip(entries, payloads, strict=True):
        arena.make_resident(entry.extents)
        seed = entry.description_sum()
        for _, start, length, _ in _pieces(entry.size):
            places = [(arena.memory, entry.extents), (payload, None, seed + start, 1.0)]
            tasks.append((_COPY, start, length, places))
        ends.append(len(tasks))
    sums = [checksum for checksum, _ in _copy.run(tasks, entries[0].size >= _UNCACHED_WRITE)]
    return [b"".join(sums[start:end]) for start, end in zip([0, *ends], ends, strict=False)]


def read_payloads(
    sets: Sequence[Sequence[Source]],
    weights: Sequence[Sequence[float] | None],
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
    tasks: list[Any] = []
    checks: list[tuple[int, bytes, float]] = []
    waiting = 0
    for i, sources in enumerate(sets):
        out, row = memoryview(outs[i]), weights[i]
        action, size = _action(out.format, row is None), out.nbytes
        for number, start, length, part in _pieces(size):
            places: list[Any] = [(out, None)]
            sums = b""
            for j, (entry, memory, extents) in enumerate(sources):
                if entry.size != size:
                    outcomes[i] = CORRUPT
                sums += entry.sums[part]
                seed = entry.description_sum() + start
                places.append((memory, extents, seed, row[j] if row else 1.0))
            if outcomes[i] != GOOD:
                break
            tasks.append((action, start, length, places))
            checks.append((i, sums, allowance * (len(sources) if deadline is None else number)))
            if (waiting := waiting + length) >= PIECE:  # so as to give up soon after a deadline
                _run(tasks, checks, outcomes, deadline, bypass_caches)
                tasks, checks, waiting = [], [], 0
    if tasks:
        _run(tasks, checks, outcomes, deadline, bypass_caches)
    return outcomes


def _run(
    tasks: list[Any],
    checks: list[tuple[int, bytes, float]],
    outcomes: list[int],
    deadline: float | None,
    bypass_caches: bool,
) -> None:
    """Each check is a task's set, the checksums that it must have, and its allowance."""
    turn = time.monotonic()
    if deadline is not None and turn > deadline + checks[0][2]:
        for i, _, _ in checks:
            outcomes[i] = LATE
        return
    results = _copy.run(tasks, bypass_caches)
    for (i, expected, allowance), (sums, finished) in zip(checks, results, strict=True):
        if not sums or sums != expected:
            outcomes[i] = CORRUPT
        elif finished > (deadline or turn) + allowance:
            outcomes[i] = LATE
        turn = finished or turn


@lru_cache(256)
def _pieces(size: int) -> list[tuple[int, int, int, slice]]:
    """Each piece's number, start and length, and where its checksum lies among the entry's."""
    starts = enumerate(range(0, size or 1, PIECE))
    return [(n, start, min(size - start, PIECE), slice(8 * n, 8 * n + 8)) for n, start in starts]


def _action(kind: str, copy: bool) -> int:
    if copy and "O" not in kind:
        return _COPY
    if kind not in _BLENDS:
        raise TypeError("only numbers can be read, and only floats of 32 or 64 bits blended")
    return _BLENDS[kind]
