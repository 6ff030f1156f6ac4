"""Turns entries into verified results, wherever their payloads are."""

import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from typing import Any, TypeVar

import numpy as np

from nearhit.cache import _arena
from nearhit.cache._arena import CORRUPT, GOOD, LATE, PIECE
from nearhit.cache.entry import DEADLINE, Entry, Traits
from nearhit.cache.remote import Remote
from nearhit.cache.shelf import Shelf

_TASK = 4 << 20  # bytes of output for each task given to a pool
_UNCACHED = 16 << 20  # a batch this large would only flush the CPU caches
_KEPT_SCRATCH = 16 << 20
_Result = TypeVar("_Result")


def in_tasks(
    work: Callable[[slice], Sequence[_Result]], count: int, size: int, pool: Executor | None
) -> Sequence[_Result]:
    """Do `work` on `count` items of about `size` bytes, in the pool if there is enough of it."""
    tasks = min(count, count * size // _TASK)
    if pool is None or tasks < 2:
        return work(slice(None))
    parts = [slice(count * i // tasks, count * (i + 1) // tasks) for i in range(tasks)]
    futures = [pool.submit(work, part) for part in parts]
    for future in futures:
        future.exception()  # none may still be writing when an error is raised
    return [result for future in futures for result in future.result()]


class Reader:
    """`adopt` is given each payload that came over the network, once it has been verified."""

    def __init__(self, shelf: Shelf, adopt: Callable[[Entry, Any, Traits], None]) -> None:
        self.remote: Remote | None = None
        self.counts = {"hits_local": 0, "hits_remote": 0, "late": 0, "corrupt": 0}
        self._shelf = shelf
        self._adopt = adopt
        self._thread = threading.local()

    def read(
        self,
        sets: list[list[Entry]],
        weights: list[Any],
        outs: list[Any],
        pool: Executor | None,
        deadline: float | None,
        traits: Traits | None,
    ) -> list[bool]:
        """Blend each set into its output, or copy it if its weights are None."""
        if not sets:
            return []
        holder = self._shelf.arena.holder
        foreign = [i for i, each in enumerate(sets) if any(e.holder is not holder for e in each)]
        if not foreign:
            return self._settle(sets, self._verify(sets, sets, weights, outs, pool, deadline))
        started = time.monotonic()
        deadline = deadline or started + DEADLINE * len(foreign)
        sources, missing = self._gather(sets, foreign, weights, outs, deadline)
        if (grace := min(entries[0].grace for entries in sets)) > 0:
            deadline += grace  # each piece has had its own deadline while it was fetched
        rows = [i for i in range(len(sets)) if i not in missing]
        if missing:
            sources_left, weights, outs = ([x[i] for i in rows] for x in (sources, weights, outs))
        verified = self._verify(
            [], sources_left if missing else sources, weights, outs, pool, deadline
        )
        missing.update(zip(rows, verified, strict=True))
        good = self._settle(sets, [missing[i] for i in range(len(sets))])
        self._profit(sources, [i for i in foreign if good[i]], started, traits)
        return good

    def _verify(
        self,
        sets: list[list[Entry]],
        sources: list[Any],
        weights: list[Any],
        outs: list[Any],
        pool: Executor | None,
        deadline: float | None,
    ) -> Sequence[int]:
        """Further pieces of `sets`, if any are given, get further time."""
        if not sources:
            return []
        size, allowance = memoryview(outs[0]).nbytes, DEADLINE
        if deadline is not None:
            allowance = sets[0][0].grace / ((size - 1) // PIECE) if sets and size > PIECE else 0.0
        memory, bypass = self._shelf.arena.memory, size * len(outs) >= _UNCACHED
        return in_tasks(
            lambda part: _arena.read(
                memory, sources[part], weights[part], outs[part], deadline or 0, allowance, bypass
            ),
            len(outs),
            size,
            pool,
        )

    def _gather(
        self,
        sets: list[list[Entry]],
        foreign: list[int],
        weights: list[Any],
        outs: list[Any],
        deadline: float,
    ) -> tuple[list[list[Any]], dict[int, int]]:
        """Pair other clients' entries with private copies; also says which sets lack one."""
        holder = self._shelf.arena.holder
        sources: list[list[Any]] = sets[:]
        missing: dict[int, int] = {}
        rows, entries, buffers, scratch_used = [], [], [], 0
        for i in foreign:
            source = sources[i] = list[Any](sets[i])
            for j, entry in enumerate(sets[i]):
                if entry.payload is not None:
                    source[j] = entry, entry.payload
                elif entry.holder is holder:
                    continue
                elif entry.size != (out := memoryview(outs[i])).nbytes or self.remote is None:
                    missing[i] = CORRUPT
                else:
                    if weights[i] is None and entry.size:
                        buffer = np.frombuffer(out, np.uint8).data
                    else:
                        buffer = self._scratch(scratch_used, entry.size)
                        scratch_used += entry.size
                    source[j] = entry, buffer
                    rows.append(i)
                    entries.append(entry)
                    buffers.append(buffer)
        if entries and self.remote is not None:
            filled = self.remote.fetcher.fetch(entries, buffers, deadline)
            for i, outcome in zip(rows, filled, strict=True):
                if not outcome:
                    missing[i] = LATE if outcome is None else CORRUPT
        return sources, missing

    def _scratch(self, offset: int, size: int) -> memoryview:
        """Memory of this thread's that has been touched before, as far as it goes."""
        if offset + size > _KEPT_SCRATCH:
            return np.empty(size, np.uint8).data
        if not hasattr(self._thread, "scratch"):
            self._thread.scratch = np.empty(_KEPT_SCRATCH, np.uint8).data
        return self._thread.scratch[offset : offset + size]

    def _settle(self, sets: list[list[Entry]], outcomes: Sequence[int]) -> list[bool]:
        """Count the outcomes, tell the eviction policy of hits, and get rid of bad entries."""
        hits = []
        for entries, outcome in zip(sets, outcomes, strict=True):
            if outcome == GOOD:
                hits.append(entries)
            elif outcome == LATE:
                self.counts["late"] += 1
            else:
                self._discard(entries)
        local = sum(entries[0].local for entries in hits)
        self.counts["hits_local"] += local
        self.counts["hits_remote"] += len(hits) - local
        holder = self._shelf.arena.holder
        self._shelf.note_hits([entries for entries in hits if entries[0].holder is holder])
        return [outcome == GOOD for outcome in outcomes]

    def _discard(self, entries: list[Entry]) -> None:
        """One of these was overwritten or damaged; none is to be proposed again."""
        own = [entry for entry in entries if entry.holder is self._shelf.arena.holder]
        if not all(entry.stored for entry in own):
            return  # it was evicted while it was being read
        self.counts["corrupt"] += 1
        for entry in entries:
            if entry.holder is self._shelf.arena.holder:
                self._shelf.drop(entry)
            elif self.remote is not None:
                self.remote.publisher.remove(entry)

    def _profit(
        self, sources: list[list[Any]], hits: list[int], started: float, traits: Traits | None
    ) -> None:
        if self.remote is None:
            return
        traits = traits or Traits()
        for i in hits:
            for entry, payload in (each for each in sources[i] if isinstance(each, tuple)):
                prefetched = isinstance(entry.payload, memoryview)
                far = prefetched or not self.remote.fetcher.is_direct(entry)
                if far and time.monotonic() - started < DEADLINE / 2 and entry.size <= PIECE:
                    self._adopt(entry, payload, traits)
        self.remote.earn(traits, len(hits) * traits.cost - (time.monotonic() - started))
