"""A client's dealings with its own node, which keeps its entries after it has gone.

The client tells the node, a few times a second, which entries its arena holds. The node offers the
arenas of departed clients to the job's other clients there, who read them in place.
"""

import fcntl
import logging
import math
import threading
import time
from collections.abc import Callable, Sequence

from nearhit.cache.local.entry import Entry, Holder, end_of
from nearhit.cache.local.index import Index
from nearhit.cache.local.own_entries import OwnEntries
from nearhit.cache.remote.backlog import Backlog
from nearhit.cache.remote.publisher import sealed
from nearhit.cache.remote.seats import Seats
from nearhit.cache.remote.shard_ring import ShardRing
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.peers import Call, Peer, exchange
from nearhit.cluster.handle import Member

log = logging.getLogger("nearhit.cache")

_PRESSED = 60.0  # seconds for which a client that ran out of room needs all that it wants
_INHERITING = 0.05  # seconds for which a new client waits for what its node has kept
_REVIEWED = 256  # listed entries that each report checks, beyond twice the number that it adds


class Tenancy:
    """A client's quota, its node's list of its entries, and the entries that it has inherited."""

    def __init__(
        self,
        job: str,
        placement: ShardRing,
        own_entries: OwnEntries,
        counters: Callable[[], dict[str, int]],
        room: Callable[[int], int],
    ) -> None:
        """`room` gives the bytes that inherited entries may take under a quota."""
        self.quota = self._wanted = own_entries.capacity
        self._served = True  # by `_home`, as far as that has said
        self._shortages, self._pressed_until = 0, -math.inf
        self.inherited = Index()
        self.inherited_bytes = 0
        self._job, self._room = job, room
        self._placement = placement
        self._counters = counters
        self._own_entries = own_entries
        self._holder = own_entries.arena.holder
        self._home: Peer | None = None
        self._seats: Seats | None = None
        self._reported = 0  # bytes in use
        self._unlisted, self._listed = Backlog(own_entries), Backlog(own_entries)
        self._estates: dict[Holder, list[Entry]] = {}  # each in order of where its entries end
        self._refused = 0  # bytes of the last entry that there was no room to inherit
        self._lock = threading.Lock()
        # The kernel holds this until the last mapping has gone. Only then may the node trim.
        fcntl.flock(self._holder.file, fcntl.LOCK_SH)

    @property
    def up_to_date(self) -> bool:
        known = self._home is self._placement.peers.get(self._holder.node)
        if not self.may_be_served and (known or not self._holder.node):
            return True
        reported = self._reported == self._own_entries.used and self._shortages == self._short()
        return known and not self._unlisted and reported

    @property
    def backlog(self) -> int:
        """Entries that its node has yet to be told of."""
        return len(self._unlisted) * self.may_be_served

    @property
    def is_served(self) -> bool:
        """Whether other nodes can fetch from this client's arena."""
        home = self._placement.peers.get(self._holder.node)
        if home is None or home is not self._home:
            return False
        return self._served and not (home.silent_since or home.has_restarted)

    @property
    def may_be_served(self) -> bool:
        return self._served and self._holder.node in self._placement.peers

    def settle(self, home: Member) -> None:
        """Take a node, which has yet to count this client."""
        self._seats = seats = Seats(home)
        self.quota = min(self._wanted, seats.size if seats.cover(seats.size) else 0)

    def unsettle(self) -> None:
        """The node is down. If it never counted this client, that has its own limit again."""
        if self._home is None:
            self.quota = self._wanted
            self._cover(0)

    def close(self) -> None:
        if self._seats:
            self._seats.close()

    def add(self, entries: Sequence[Entry]) -> None:
        self._unlisted.add(entries)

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
                self._unlisted.put_back(self._listed)
            if home is not None and (home is not self._home or not leaving):
                self._send_report(home, deadline, published, False)
            if self._home is not None:
                self._cover(self.quota * self._served)
            if home is not None and home is self._home and self._served:
                self._list(home, deadline, leaving)
                if leaving:
                    patience = deadline - time.monotonic()
                    self._leave_small_results(home, patience)
                    self._send_report(home, time.monotonic() + patience, published, True)
            self._unlisted.prune()
        finally:
            self._lock.release()

    def _cover(self, quota: int) -> None:
        if self._seats:
            self._seats.cover(quota)

    def _short(self) -> int:
        """How often the client has run out of room."""
        return self._own_entries.refused + self._own_entries.evicted

    def _send_report(self, home: Peer, deadline: float, published: bool, leaving: bool) -> None:
        used, counters, now = self._own_entries.used, self._counters(), time.monotonic()
        if self._shortages != (short := self._short()):
            self._shortages, self._pressed_until = short, now + _PRESSED
        needed = self._wanted if now < self._pressed_until else 2 * used
        report = protocol.Report(
            self._job, self._holder, self._wanted, used, published, leaving, counters, needed
        )
        report.ring = self._placement.name
        if leaving:
            report.kept = self._own_entries.end_pinning()
        if isinstance(quota := _ask(home, report, deadline), protocol.Quota):
            if self._served and not quota.served:
                log.warning(
                    "node %s can't open this process's memory, so results over 4 KB reach no other "
                    "machine; to share them, run a node on this machine, as this user and in this "
                    "container, and leave out node=",
                    home.name,
                )
            if self._home is None:
                deadline = min(deadline, time.monotonic() + _INHERITING)
            self.quota = max(quota.size, 0)
            self._served, self._home, self._reported = quota.served, home, used
            self._inherit(home, {} if leaving else dict(quota.estates), deadline)

    def _list(self, home: Peer, deadline: float, thorough: bool) -> None:
        """An entry that has gone, but is still listed at a crash, is a miss."""
        adding, listed = len(self._unlisted), self._listed
        reviewing = len(listed) if thorough else min(len(listed), 2 * adding + _REVIEWED)
        while adding or reviewing:
            new = self._unlisted.take(min(adding, protocol.MOST_KEYS))
            old, gone = listed.take_with_gone(min(reviewing, protocol.MOST_KEYS))
            adding, reviewing = (max(each - protocol.MOST_KEYS, 0) for each in (adding, reviewing))
            # The index has all of a small entry that has been published.
            new = [e for e in new if e.size > protocol.INLINE or not e.published]
            for entry in new:
                entry.seal = entry.description_sum()
            change = protocol.Listing(self._holder.arena, new, gone)
            if (new or gone) and _ask(home, change, deadline) is None:
                self._unlisted.add(new)
                listed.add(old, gone)
                return
            listed.add(old + new)

    def _leave_small_results(self, home: Peer, patience: float) -> None:
        """Whole, so that the node can give them to a new shard without keeping the arena."""
        held = self._own_entries.policy.entries[:]
        small = [entry for entry in held if entry.published and entry.size <= protocol.INLINE]
        for start in range(0, len(small), protocol.MOST_KEYS):
            some = [sealed(e, self._own_entries) for e in small[start : start + protocol.MOST_KEYS]]
            listing = protocol.Listing(self._holder.arena, some, [])
            if _ask(home, listing, time.monotonic() + patience) is None:
                return

    def _inherit(self, home: Peer, kept: dict[Holder, int], deadline: float) -> None:
        room = self._room(self.quota)
        for holder, entries in list(self._estates.items()):
            top = kept.get(holder, 0)
            while entries and (end_of(entries[-1]) > top or self.inherited_bytes > room):
                self.inherited_bytes -= entries[-1].overhead
                self.inherited.pop(entries.pop().id)
            if holder not in kept:
                del self._estates[holder]
        for holder in kept:
            entries = self._estates.setdefault(holder, [])
            while not entries or end_of(entries[-1]) < kept[holder]:
                if self.inherited_bytes + self._refused > room:
                    return
                after = end_of(entries[-1]) if entries else 0
                page = _ask(home, protocol.Inherit(self._job, holder.arena, after), deadline)
                if not isinstance(page, protocol.Changes) or not page.added:
                    break
                for entry in page.added:
                    if self.inherited_bytes + entry.overhead > room:
                        self._refused = entry.overhead
                        return
                    self.inherited_bytes += entry.overhead
                    entry.holder, entry.prefetched = holder, True
                    entries.append(entry)
                    if entry.is_intact():
                        self.inherited.add(entry)


def _ask(home: Peer, request: protocol.Request, deadline: float) -> protocol.Reply | None:
    call = Call(home, request)
    exchange([call], deadline, patient=True)
    return call.reply
