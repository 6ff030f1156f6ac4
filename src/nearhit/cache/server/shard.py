"""One shard of the index: the keys of some buckets of every job, within a memory limit."""

import time
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator

from nearhit.cache.local.entry import Entry
from nearhit.cache.local.index import Index
from nearhit.cache.local.positions import position_of
from nearhit.cache.remote.transport.protocol import LINGER, RENEWAL, Since

Topic = tuple[str, bytes]
"""A job and one of its scopes."""

_IDLE_JOB = LINGER + RENEWAL
_TABLE = 2048  # bytes that a partitioned scope's own table takes
_STEP = 128  # keys that a search for strays looks at in one go
_EMPTY = Index()


def _is_stray(entry: Entry, arcs: list[int]) -> bool:
    return bisect_left(arcs, position_of(entry.bucket)) % 2 == 0


class _Job:
    """All per-location scopes share the table `b""`; a partitioned scope has its own."""

    def __init__(self) -> None:
        self.tables: dict[bytes, Index] = {}
        self.used = 0
        self.active_at = time.monotonic()
        self.arcs: list[int] | None = None  # of the ring, as a client last gave them
        self.unchecked: Iterator[list[Entry]] = iter(())  # against those
        self.had_strays = False  # in that pass

    def in_steps(self) -> Iterator[list[Entry]]:
        for table in list(self.tables.values()):
            for oldest in table.items(None, 1):
                for start in range(oldest.order, table.cursor, _STEP):
                    yield table.arrived(start, start + _STEP)


class Shard:
    """The tables of one cache process. When full, the job that holds most loses its oldest keys."""

    def __init__(self, limit: int, removed: Callable[[str, Entry], None]) -> None:
        self.limit = limit
        self.used = self.evicted = 0
        self._removed = removed
        self._jobs: dict[str, _Job] = {}

    def table(self, job: str, scope: bytes) -> Index:
        if (state := self._jobs.get(job)) is None:
            return _EMPTY
        state.active_at = time.monotonic()
        return state.tables.get(scope) or _EMPTY

    def add(self, job: str, entries: Iterable[Entry]) -> None:
        state = self._jobs.get(job) or self._jobs.setdefault(job, _Job())
        state.active_at = time.monotonic()
        for entry in entries:
            if (table := state.tables.get(entry.table)) is None:
                table = state.tables[entry.table] = Index()
            if state.arcs is not None and _is_stray(entry, state.arcs):
                state.arcs = None
            if table.add(entry):
                size = entry.overhead + _TABLE * (bool(entry.table) and len(table) == 1)
                state.used += size
                self.used += size
        self.resize(self.limit)

    def newest(self, job: str, since: Since) -> tuple[list[Entry], int]:
        """Of the copies that many clients have stored of one result, only the last is given."""
        table = self.table(job, b"")
        entries = table.arrived(max(since.cursor, table.cursor - 2 * since.most), table.cursor)
        distinct = {e.sums: e for e in entries if e.sums and e.holder.arena != since.arena}
        return list(distinct.values())[-since.most :], table.cursor

    def strays(self, job: str, arcs: list[int]) -> list[Entry] | None:
        """Those of the next few keys that lie outside the arcs. None if all have been seen.

        Clients that give the same arcs share one pass over the keys.
        """
        if (state := self._jobs.get(job)) is None:
            return None
        if state.arcs != arcs:
            state.arcs, state.unchecked = arcs, state.in_steps()
        if (entries := next(state.unchecked, None)) is None:
            if state.had_strays:  # the next pass will show whether all have been moved
                state.arcs, state.had_strays = None, False
            return None
        strays = [entry for entry in entries if _is_stray(entry, arcs)]
        state.had_strays |= bool(strays)
        return strays

    def drop_moved(self, job: str, arcs: list[int], scope: bytes, entry_id: int) -> None:
        """Remove a stray without telling subscribers, since another shard has the key now."""
        table = self.table(job, scope)
        if (entry := table.get(entry_id)) is not None and _is_stray(entry, arcs):
            table.pop(entry_id)
            self._free(job, entry)

    def resize(self, limit: int) -> None:
        self.limit = limit
        while self.used > limit:
            self._evict(max(self._jobs, key=lambda name: self._jobs[name].used))
            self.evicted += 1

    def remove(self, job: str, scope: bytes, entry_id: int) -> None:
        if (entry := self.table(job, scope).pop(entry_id)) is not None:
            self._forget(job, entry)

    def expire(self, most: int) -> bool:
        """Drop up to `most` keys of jobs that have long been silent. True if more are due."""
        for job, state in list(self._jobs.items()):
            while state.used and time.monotonic() - state.active_at > _IDLE_JOB:
                if not most:
                    return True
                self._evict(job)
                most -= 1
            if not state.used:
                self._jobs.pop(job, None)
        return False

    def keys_by_job(self) -> dict[str, int]:
        return {job: sum(map(len, state.tables.values())) for job, state in self._jobs.items()}

    def _evict(self, job: str) -> None:
        entry = max(self._jobs[job].tables.values(), key=len).pop_oldest()
        assert entry is not None
        self._forget(job, entry)

    def _forget(self, job: str, entry: Entry) -> None:
        self._free(job, entry)
        self._removed(job, entry)

    def _free(self, job: str, entry: Entry) -> None:
        state, size = self._jobs[job], entry.overhead
        if not state.tables[entry.table]:
            del state.tables[entry.table]
            size += _TABLE * bool(entry.table)
        state.used -= size
        self.used -= size
