"""One shard of the index: the keys of some buckets of every job, within a memory limit."""

import time
from collections.abc import Callable, Iterable

from nearhit.cache.local.entry import Entry
from nearhit.cache.local.index import Index
from nearhit.cache.remote.transport.protocol import LINGER, RENEWAL

Topic = tuple[str, bytes]
"""A job and one of its scopes."""

_IDLE_JOB = LINGER + RENEWAL
_TABLE = 2048  # bytes that a partitioned scope's own table takes
_EMPTY = Index()


class _Job:
    """All per-location scopes share the table `b""`; a partitioned scope has its own."""

    def __init__(self) -> None:
        self.tables: dict[bytes, Index] = {}
        self.used = 0
        self.active_at = time.monotonic()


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
            if table.add(entry):
                size = entry.overhead + _TABLE * (bool(entry.table) and len(table) == 1)
                state.used += size
                self.used += size
        self.resize(self.limit)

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
        state, size = self._jobs[job], entry.overhead
        if not state.tables[entry.table]:
            del state.tables[entry.table]
            size += _TABLE * bool(entry.table)
        state.used -= size
        self.used -= size
        self._removed(job, entry)
