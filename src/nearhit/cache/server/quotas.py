"""The arenas of a node's clients: how the node's memory is shared, and what is served from them."""

import fcntl
import mmap
import os
import resource
import time
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Sequence
from contextlib import suppress
from itertools import islice

from nearhit.cache.local.arena import is_open_here, view_arena
from nearhit.cache.local.entry import EXTENT, STAMP, Entry, Holder, end_of, spans, stamp_place
from nearhit.cache.local.remains import pages_between
from nearhit.cache.remote.transport.protocol import (
    LINGER,
    MOST_KEYS,
    HandOver,
    Inherit,
    Listing,
    Quota,
    Report,
    provisional_quota,
)
from nearhit.libc import HUGE_PAGE

_MOST_LEFT = 1 << 14  # arenas of departed clients; Linux allows a process 65,530 mappings
_LEFT_SHARE = 4  # each also takes a descriptor, and they may have one in so many
_MOST_OFFERED = 128  # the latest, to their job's new clients; the index finds the others' results
_STEP = 64  # a client that holds nothing is taken to need one part in so many of the memory


def fair_level(total: float, demands: Sequence[float]) -> float:
    """The largest equal share, where those who want less leave the rest to the others."""
    waiting = len(demands)
    for demand in sorted(demands):
        if demand * waiting >= total:
            return total / waiting
        total -= demand
        waiting -= 1
    return float("inf")


def fair_shares(total: float, needs: Sequence[float], wants: Sequence[float]) -> list[float]:
    """Meet the needs alike, and with what is left the further wants."""
    level = fair_level(total, needs)
    met = [min(need, level) for need in needs]
    further = [want - each for want, each in zip(wants, met, strict=True)]
    level = fair_level(max(total - sum(met), 0), further)
    return [each + min(more, level) for each, more in zip(met, further, strict=True)]


class _Tenant:
    """One arena. The node keeps it open, so that it outlasts its client."""

    def __init__(self, report: Report, memory: memoryview) -> None:
        self.report = report
        self.memory = memory
        self.left_at: float | None = None
        self.entries: dict[int, Entry] = {}
        self.listed = 0  # bytes that `entries` take
        self.estate: list[Entry] = []  # those left in the arena, in order of their ends
        self.unindexed: dict[int, Entry] = {}  # those that the index may lack
        self.regrown = 0  # as the last `HandOver` for which all were offered said
        self.size = 0  # of the memory that it holds then
        self.file: int | None = None
        with suppress(OSError):
            self.file = os.open(f"/proc/{report.holder.pid}/fd/{report.holder.file}", os.O_RDWR)

    def forget(self, entry_id: int) -> None:
        if (entry := self.entries.pop(entry_id, None)) is not None:
            self.listed -= entry.overhead
            self.unindexed.pop(entry_id, None)

    def leave(self) -> None:
        self.left_at = time.monotonic()
        self.estate = sorted((e for e in self.entries.values() if e.payload is None), key=end_of)
        top = end_of(self.estate[-1]) if self.estate else 0
        resident = 0 if self.file is None else 512 * os.fstat(self.file).st_blocks
        self.size = max(self.report.used, top, resident, min(HUGE_PAGE, self.report.wanted))
        if not self.estate:
            self.close()
            if self.report.leaving:
                self.size, self.memory = 0, memoryview(b"")

    def shrink(self, size: int) -> bool:
        """Free all but the first `size` bytes. False if no entry is left, or it can't be done."""
        size -= size % HUGE_PAGE
        while self.estate and end_of(self.estate[-1]) > size:
            self.forget(self.estate.pop().id)
        if not self.estate or self.file is None:
            return False
        try:
            if not self.report.leaving:  # this is refused while anything may use results in place
                fcntl.flock(self.file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            with mmap.mmap(self.file, 0) as memory:
                for start, end in pages_between([(0, size), *self.report.kept], len(memory)):
                    memory.madvise(mmap.MADV_REMOVE, start, end - start)
        except (OSError, ValueError):
            return False
        self.size, self.memory = size, self.memory[:size]  # reading a freed page brings it back
        return True

    def close(self) -> None:
        if self.file is not None:
            os.close(self.file)
            self.file = None


class Tenants:
    """The arenas that a cache process has mapped, with each client's latest report."""

    def __init__(self) -> None:
        self.counters: Counter[str] = Counter()  # of all clients there have been
        self._arenas: dict[int, _Tenant] = {}

    def __len__(self) -> int:
        return len(self._arenas)

    @property
    def listed(self) -> int:
        """Bytes that the lists of the arenas' entries take."""
        return sum(tenant.listed for tenant in self._arenas.values())

    def update(self, report: Report, budget: int) -> Quota:
        """Take a client's report and return its quota: jobs share alike, then a job's clients."""
        tenant = self._arenas.get(report.holder.arena)
        if tenant is not None:
            self.counters.subtract(tenant.report.counters)
            tenant.report = report
        elif (memory := view_arena(report.holder)) is not None:
            tenant = self._arenas[report.holder.arena] = _Tenant(report, memory)
            self.sweep(budget)  # it may be the successor of one that has just crashed
        elif is_open_here(report.holder):
            return Quota(min(report.wanted, provisional_quota(budget)), served=False)
        else:  # it is on another machine, and uses no memory here
            return Quota(report.wanted, served=False)
        self.counters.update(report.counters)
        if report.leaving and tenant.left_at is None:
            tenant.leave()
        self._make_room(budget)
        estates = [
            (Holder(report.holder.node, arena, os.getpid(), other.file), end_of(other.estate[-1]))
            for arena, other in self._arenas.items()
            if other.estate and other.file is not None and other.report.job == report.job
        ]
        return Quota(self._share(report, budget), estates[-_MOST_OFFERED:])

    def note(self, listing: Listing) -> None:
        if (tenant := self._arenas.get(listing.arena)) is not None and tenant.left_at is None:
            for entry_id in listing.removed:
                tenant.forget(entry_id)
            for entry in listing.added:
                if entry.id not in tenant.entries and entry.is_intact():
                    tenant.entries[entry.id] = entry
                    tenant.listed += entry.overhead

    def bequeath(self, request: Inherit) -> list[Entry]:
        if (tenant := self._arenas.get(request.arena)) is None or tenant.report.job != request.job:
            return []
        start = bisect_right(tenant.estate, request.after, key=end_of)
        return tenant.estate[start : start + MOST_KEYS]

    def sweep(self, budget: int) -> None:
        """Notice the clients that ended without a word."""
        for tenant in self._arenas.values():
            if tenant.left_at is None and not is_open_here(tenant.report.holder):
                tenant.leave()
        self._make_room(budget)

    def payload(self, job: str, arena: int, extents: bytes, size: int) -> list[memoryview] | None:
        """Views of it and then of its stamp. They may change, so the reader verifies its copy."""
        tenant = self._arenas.get(arena)
        if tenant is None or tenant.report.job != job or len(extents) % EXTENT.size:
            return None
        views = [tenant.memory[start : start + length] for start, length in spans(extents, size)]
        views.append(tenant.memory[stamp_place(extents)])
        return views if sum(map(len, views)) == size + STAMP else None

    def absent(self, holders: Sequence[Holder]) -> dict[int, bool]:
        """The arenas that are not served. True for those whose clients can't offer them again."""
        return {h.arena: not is_open_here(h) for h in holders if h.arena not in self._arenas}

    def unindexed(self, request: HandOver) -> list[Entry]:
        """Some entries of departed clients, whose keys may have gone with a shard."""
        found: list[Entry] = []
        for tenant in self._arenas.values():
            if tenant.left_at is not None and tenant.report.job == request.job:
                if tenant.report.ring != request.ring or tenant.regrown < request.regrown:
                    tenant.report.ring, tenant.regrown = request.ring, request.regrown
                    tenant.unindexed = dict(tenant.entries)
                for _, entry_id in request.moved if tenant.unindexed else ():
                    tenant.unindexed.pop(entry_id, None)
                found += islice(tenant.unindexed.values(), MOST_KEYS - len(found))
        return found

    def bytes_by_job(self) -> dict[str, int]:
        used: Counter[str] = Counter()
        for tenant in self._arenas.values():
            used[tenant.report.job] += min(tenant.report.used, len(tenant.memory))
        return used

    def _share(self, report: Report, budget: int) -> int:
        """A client's part of the budget, where each needs a step more than it says."""
        least = budget // _STEP
        jobs: dict[str, list[Report]] = defaultdict(list, {report.job: [report]})
        for other in self._arenas.values():
            if other.left_at is None and other.report is not report:
                jobs[other.report.job].append(other.report)
        needs = [[min(r.needed + least, r.wanted) for r in job] for job in jobs.values()]
        wants = [[r.wanted for r in job] for job in jobs.values()]
        of_job = fair_shares(budget, list(map(sum, needs)), list(map(sum, wants)))[0]
        return int(fair_shares(of_job, needs[0], wants[0])[0])

    def _make_room(self, budget: int) -> None:
        """Keep as much of the arenas left behind as lets those in use double.

        The `budget` is what all listings leave, but only those that are kept take memory.
        """
        left = []
        for arena, tenant in self._arenas.items():
            if tenant.left_at is None:
                budget -= min(2 * tenant.report.used, tenant.report.wanted)
            else:
                left.append((tenant.left_at, arena))
                budget += tenant.listed
        places = min(_MOST_LEFT, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // _LEFT_SHARE)
        for left_at, arena in sorted(left, reverse=True):
            tenant = self._arenas[arena]
            recent = places and time.monotonic() - left_at < LINGER
            may_hold_unlisted = tenant.report.published and not tenant.report.leaving
            wanted = recent and (may_hold_unlisted or tenant.entries)
            room = budget - tenant.listed
            if wanted and (tenant.size <= room or tenant.shrink(room)):
                budget -= tenant.size + tenant.listed
                places -= 1
            else:
                self._arenas.pop(arena).close()
