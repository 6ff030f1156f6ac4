"""A client's dealings with its own node, which keeps its entries after it has gone.

The client tells the node, a few times a second, which entries its arena holds. The node offers the
arenas of departed clients to the job's other clients there, who read them in place.
"""

import fcntl
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence

from nearhit.cache.local.entry import Entry, Holder
from nearhit.cache.local.index import Index
from nearhit.cache.local.own_entries import OwnEntries
from nearhit.cache.remote.shard_ring import ShardRing
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.peers import Call, Peer, exchange
from nearhit.cache.remote.transport.protocol import end_of

_REVIEWED = 256  # listed entries that each report checks, beyond twice the number that it adds


class Tenancy:
    """A client's quota, its node's list of its entries, and the entries that it has inherited."""

    def __init__(
        self,
        job: str,
        placement: ShardRing,
        own_entries: OwnEntries,
        counters: Callable[[], dict[str, int]],
    ) -> None:
        self.quota = self._wanted = own_entries.capacity
        self.inherited = Index()
        self._job = job
        self._placement = placement
        self._counters = counters
        self._own_entries = own_entries
        self._holder = own_entries.arena.holder
        self._home: Peer | None = None
        self._reported = 0  # bytes in use
        self._unlisted: deque[Entry] = deque()
        self._listed: deque[Entry] = deque()
        self._estates: dict[Holder, list[Entry]] = {}  # each in order of where its entries end
        self._lock = threading.Lock()
        # The kernel holds this until the last mapping has gone. Only then may the node trim.
        fcntl.flock(self._holder.file, fcntl.LOCK_SH)

    @property
    def up_to_date(self) -> bool:
        known = self._home is self._placement.peers.get(self._holder.node)
        return known and not self._unlisted and self._reported == self._own_entries.used

    def add(self, entries: Sequence[Entry]) -> None:
        if self._holder.node:
            self._unlisted.extend(entry for entry in entries if entry.size > protocol.INLINE)

    def forget(self, entry: Entry) -> None:
        if self._lock.acquire(blocking=False):  # or else at its next failure
            self.inherited.pop(entry.id)
            self._lock.release()

    def report(self, deadline: float, published: bool, leaving: bool = False) -> None:
        if not self._lock.acquire(timeout=max(deadline - time.monotonic(), 0)):
            return
        try:
            home = self._placement.peers.get(self._holder.node)
            if home is not self._home:  # a new cache process knows nothing
                self._unlisted.extend(self._listed)
                self._listed.clear()
            if home is not None and (home is not self._home or not leaving):
                self._send_report(home, deadline, published, False)
            if home is not None and home is self._home:
                self._list(home, deadline, leaving)
                if leaving:
                    self._send_report(home, deadline, published, True)
            if len(self._unlisted) > 2 * len(self._own_entries.index) + _REVIEWED:
                waiting = [self._unlisted.popleft() for _ in range(len(self._unlisted))]
                self._unlisted.extend(entry for entry in waiting if entry.stored)
        finally:
            self._lock.release()

    def _send_report(self, home: Peer, deadline: float, published: bool, leaving: bool) -> None:
        used, counters = self._own_entries.used, self._counters()
        report = protocol.Report(
            self._job, self._holder, self._wanted, used, published, leaving, counters
        )
        if isinstance(quota := _ask(home, report, deadline), protocol.Quota):
            self.quota, self._home, self._reported = max(quota.size, 0), home, used
            self._inherit(home, {} if leaving else dict(quota.estates), deadline)

    def _list(self, home: Peer, deadline: float, thorough: bool) -> None:
        """An entry that has gone, but is still listed at a crash, fails its checksum."""
        adding, listed = len(self._unlisted), self._listed
        reviewing = len(listed) if thorough else min(len(listed), 2 * adding + _REVIEWED)
        while adding or reviewing:
            new = [self._unlisted.popleft() for _ in range(min(adding, protocol.MOST_KEYS))]
            old = [listed.popleft() for _ in range(min(reviewing, protocol.MOST_KEYS))]
            adding, reviewing = adding - len(new), reviewing - len(old)
            new = [entry for entry in new if entry.stored]
            for entry in new:
                entry.seal = entry.description_sum()
            gone = {entry.id for entry in old if not entry.stored}
            change = protocol.Listing(self._holder.arena, new, list(gone))
            if (new or gone) and _ask(home, change, deadline) is None:
                self._unlisted.extend(new)
                listed.extend(old)
                return
            listed.extend(entry for entry in old + new if entry.id not in gone)

    def _inherit(self, home: Peer, kept: dict[Holder, int], deadline: float) -> None:
        for holder, entries in list(self._estates.items()):
            while entries and end_of(entries[-1]) > kept.get(holder, 0):
                self.inherited.pop(entries.pop().id)
            if holder not in kept:
                del self._estates[holder]
        for holder in kept:
            entries = self._estates.setdefault(holder, [])
            while not entries or end_of(entries[-1]) < kept[holder]:
                after = end_of(entries[-1]) if entries else 0
                page = _ask(home, protocol.Inherit(self._job, holder.arena, after), deadline)
                if not isinstance(page, protocol.Changes) or not page.added:
                    break
                for entry in page.added:
                    entry.holder, entry.prefetched = holder, True
                    entries.append(entry)
                    if entry.is_intact():
                        self.inherited.add(entry)


def _ask(home: Peer, request: protocol.Request, deadline: float) -> protocol.Reply | None:
    call = Call(home, request)
    exchange([call], deadline, patient=True)
    return call.reply
