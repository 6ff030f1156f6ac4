"""Turns entries into verified results, wherever their payloads are."""

import threading
import time
from collections import OrderedDict
from collections.abc import Callable, Iterable, Sequence
from itertools import compress, repeat
from typing import Any

import numpy as np

from nearhit import libc
from nearhit.cache.local.entry import EXTENT, PIECE, Entry, StoreUsage
from nearhit.cache.local.index import within
from nearhit.cache.local.own_entries import OwnEntries
from nearhit.cache.local.payloads import GOOD, Outcome, Source, read_payload
from nearhit.cache.remote.cluster_side import Remote
from nearhit.cache.remote.transport.protocol import INLINE

_KEPT_SCRATCH = 16 << 20
_MOST_BORROWED = 1024
_ADOPTING, _ADOPTING_RATE = 0.0005, 4e9  # seconds and bytes a second, to keep a fetched payload


class Reader:
    """Reads entries for one client, and counts the outcomes.

    `adopt` is given each payload that came over the network, once it has been verified.
    """

    def __init__(
        self, own_entries: OwnEntries, adopt: Callable[[Entry, Any, StoreUsage], None]
    ) -> None:
        self.remote: Remote | None = None
        self.counts = {"hits_local": 0, "hits_remote": 0, "late": 0, "corrupt": 0}
        self._own_entries = own_entries
        self._adopt = adopt
        self._thread = threading.local()
        self._borrowed: OrderedDict[bytes, Entry] = OrderedDict()  # by scope, the latest last

    def borrowed(self, scope: bytes, key: np.ndarray, radius: float) -> list[Entry]:
        """The scope's last hit in another arena on this machine, if that is near enough again."""
        entry = self._borrowed.get(scope)
        arena = self.remote.fetcher.arena(entry.holder) if entry and self.remote else None
        if entry is None or arena is None:
            return []
        # Arenas shrink from the top, and reading there would take that memory again.
        if not libc.is_resident(arena, max(map(sum, EXTENT.iter_unpack(entry.extents))) - 1):
            return []
        return within([entry], key, radius, 1)

    def read_one(self, entry: Entry, out: Any, deadline: float, usage: StoreUsage) -> bool:
        """`read` for one copy. The most common has no use for pieces or the network."""
        arena, sets = self._own_entries.arena, [[entry]]
        memory: memoryview | None = arena.memory
        if entry.holder is not arena.holder:
            # One from a neighbour's board owes nothing to the index, so no budget is credited.
            from_board = entry.prefetched and not entry.published and entry.payload is None
            memory = self.remote.fetcher.arena(entry.holder) if self.remote and from_board else None
        if memory is None:
            return self.read(sets, [None], [out], deadline, usage)[0]
        outcome = self._read_payload([(entry, memory, entry.extents)], None, out, deadline)
        return self._settle(sets, [outcome])[0]

    def read(
        self,
        sets: list[list[Entry]],
        weights: list[Any],
        outs: list[Any],
        deadline: float,
        usage: StoreUsage,
    ) -> list[bool]:
        """Blend each set into its output, or copy it if its weights are None."""
        if not sets:
            return []
        holder = self._own_entries.arena.holder
        foreign = [e for entries in sets for e in entries if e.holder is not holder]
        if not foreign:
            memory = self._own_entries.arena.memory
            own: list[list[Source]] = [[(e, memory, e.extents) for e in each] for each in sets]
            return self._settle(
                sets, [*map(self._read_payload, own, weights, outs, repeat(deadline))]
            )
        started = time.monotonic()
        sources, missing = self._gather(sets, weights, outs, deadline)
        outcomes = list(map(self._read_payload, sources, weights, outs, repeat(deadline)))
        for i, outcome in missing.items():
            outcomes[i] = outcome
        good = self._settle(sets, outcomes)
        if self.remote is not None:
            if foreign[0].size > INLINE and usage.adopts:
                self._adopt_distant(compress(sources, good), deadline, usage)
            self._borrow(compress(sources, good))
            hits = sum(entries[0].holder is not holder for entries in compress(sets, good))
            self.remote.note_hits(hits, usage.recompute)
            if not foreign[0].prefetched:  # which is no credit to searching
                usage.searches.record(0.0, time.monotonic() - started, hits * usage.recompute)
        return good

    def _read_payload(
        self, sources: list[Source], weights: Any, out: Any, deadline: float
    ) -> Outcome:
        """`read_payload`, following any that a shrinking arena moves out, even meanwhile."""
        moved = self._own_entries.moved
        while True:
            if count := len(moved):
                sources = [(s[0], at, None) if (at := moved.get(s[0].id)) else s for s in sources]
            outcome = read_payload(sources, weights, out, deadline)
            if not outcome.spoilt or len(moved) == count:
                return outcome

    def _gather(
        self, sets: list[list[Entry]], weights: list[Any], outs: list[Any], deadline: float
    ) -> tuple[list[list[Source]], dict[int, Outcome]]:
        """Find each entry's payload, in an arena or as a copy. Also says which sets lack one."""
        holder, memory = self._own_entries.arena.holder, self._own_entries.arena.memory
        sources: list[list[Source]] = [[(e, e.payload, None) for e in each] for each in sets]
        missing: dict[int, Outcome] = {}
        rows, entries, buffers, scratch_used = [], [], [], 0
        for i, source in enumerate(sources):
            for j, (entry, payload, _) in enumerate(source):
                if payload is not None:
                    continue
                if entry.holder is holder:
                    source[j] = entry, memory, entry.extents
                    continue
                if entry.size != (out := memoryview(outs[i])).nbytes or self.remote is None:
                    missing[i] = Outcome(spoilt=[entry])
                    continue
                if (arena := self.remote.fetcher.arena(entry.holder)) is not None:
                    source[j] = entry, arena, entry.extents
                    continue
                if weights[i] is None and entry.size:
                    buffer = np.frombuffer(out, np.uint8).data
                else:
                    buffer = self._scratch(scratch_used, entry.size)
                    scratch_used += entry.size
                source[j] = entry, buffer, None
                rows.append(i)
                entries.append(entry)
                buffers.append(buffer)
        if entries and self.remote is not None:
            fetched = self.remote.fetcher.fetch(entries, buffers, deadline)
            missing |= {i: each for i, each in zip(rows, fetched, strict=True) if each != GOOD}
        for i in missing:
            sources[i] = [(sets[i][0], b"", None)] * len(sets[i])  # fails at once
        return sources, missing

    def _scratch(self, offset: int, size: int) -> memoryview:
        """Memory of this thread's that has been touched before, as far as it goes."""
        if offset + size > _KEPT_SCRATCH:
            return np.empty(size, np.uint8).data
        if not hasattr(self._thread, "scratch"):
            self._thread.scratch = np.empty(_KEPT_SCRATCH, np.uint8).data
        return self._thread.scratch[offset : offset + size]

    def _settle(self, sets: list[list[Entry]], outcomes: Sequence[Outcome]) -> list[bool]:
        """Count the outcomes, tell the eviction policy of hits, and get rid of bad entries."""
        holder, own, good = self._own_entries.arena.holder, [], []
        for entries, outcome in zip(sets, outcomes, strict=True):
            good.append(outcome == GOOD)
            if outcome.late:
                self.counts["late"] += 1
            elif outcome.spoilt:
                self._discard(outcome.spoilt)
            elif (source := entries[0].holder) is holder:
                own.append(entries)
            else:
                self.counts["hits_local" if source.node == holder.node else "hits_remote"] += 1
        if own:
            self.counts["hits_local"] += len(own)
            self._own_entries.note_hits(own)
        return good

    def _discard(self, entries: Sequence[Entry]) -> None:
        """These were replaced or damaged; none is to be proposed again."""
        own = [entry for entry in entries if entry.holder is self._own_entries.arena.holder]
        if not all(entry.stored for entry in own):
            return  # it was evicted while it was being read
        self.counts["corrupt"] += 1
        for entry in entries:
            if entry.holder is self._own_entries.arena.holder:
                self._own_entries.drop(entry)
            elif self.remote is not None:
                self._borrowed.pop(entry.scope, None)
                self.remote.publisher.remove(entry)

    def _borrow(self, hits: Iterable[list[Source]]) -> None:
        for entry, _, extents in (sources[0] for sources in hits):
            if extents and entry.holder is not self._own_entries.arena.holder:
                self._borrowed.pop(entry.scope, None)
                self._borrowed[entry.scope] = entry
                if len(self._borrowed) > _MOST_BORROWED:
                    self._borrowed.popitem(last=False)

    def _adopt_distant(
        self, hits: Iterable[list[Source]], deadline: float, usage: StoreUsage
    ) -> None:
        for source in hits:
            for entry, payload, extents in source:
                in_time = time.monotonic() + _ADOPTING + entry.size / _ADOPTING_RATE < deadline
                if extents is None and in_time and entry.size <= PIECE and entry.key_bytes:
                    self._adopt(entry, payload, usage)
