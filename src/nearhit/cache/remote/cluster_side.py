"""A client's dealings with the rest of the cluster, none of which it needs in order to go on."""

import threading
import time
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress

from nearhit.cache.local.entry import DEADLINE, Entry, StoreUsage
from nearhit.cache.local.index import MAX_LIMIT
from nearhit.cache.local.own_entries import OwnEntries
from nearhit.cache.policy.costs import CostModel
from nearhit.cache.remote import protocol
from nearhit.cache.remote.fetch import Fetcher
from nearhit.cache.remote.mirrors import Mirrors
from nearhit.cache.remote.peers import Call, exchange
from nearhit.cache.remote.prefetch import Prefetcher
from nearhit.cache.remote.publisher import Publisher
from nearhit.cache.remote.search import Lookups, Search
from nearhit.cache.remote.shard_ring import ShardRing
from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError

_TICK = 0.25
_SPARE_CANDIDATES = 3  # some may be this client's own, out of reach, or copies of one another
_MOST_ASIDE = 64 << 20  # for mirrors, and again for prefetched payloads
_SMALL_CLUSTER = 16  # nodes, all of which a client that searches will soon need


class Remote:
    """A client's way to other clients' entries: searching, fetching, publishing and its quota."""

    def __init__(
        self,
        cluster: Cluster,
        job: str,
        own_entries: OwnEntries,
        counters: Callable[[], dict[str, int]],
    ) -> None:
        self._cluster = cluster
        self._job = job
        self._own_entries = own_entries
        self._counters = counters
        self._holder = own_entries.arena.holder
        self._wanted = self._quota = own_entries.capacity
        self._members = cluster.members(max_age=_TICK)
        self.placement = ShardRing(self._members, cluster.secret)
        self.publisher = Publisher(job, self.placement, own_entries)
        self.fetcher = Fetcher(job, self._holder.node, self.placement)
        self._mirrors = Mirrors(job, self.placement, self._aside)
        self.search = Search(job, self.placement, self._mirrors)
        self.prefetcher = Prefetcher(
            own_entries.index, self.search, self.fetcher, self._aside, self._worth_staging
        )
        self._attached_to: object = None
        self._closed = threading.Event()
        threading.Thread(target=self._watch, name="cache watcher", daemon=True).start()

    def find(
        self, lookups: Lookups, limit: int, deadline: float, usage: StoreUsage, frugal: bool
    ) -> list[list[Entry] | None]:
        """Checked entries of other clients. If `frugal`, spend time only where it is won back."""
        started, count = time.monotonic(), len(lookups.scopes)
        costs = usage.costs
        frugal = frugal and costs.recompute > 0
        asked_for = min(limit + _SPARE_CANDIDATES, MAX_LIMIT)
        staged = None if lookups.partitioned else self.prefetcher.take(lookups, asked_for)
        found: list[list[Entry] | None] = [*(staged or [[]] * count)]
        costs.record_lookups(count)
        rows = [row for row, entries in enumerate(found) if not entries]
        if rows and (costs.searching_pays or not frugal):
            proposed = self.search.propose(lookups.select(rows), asked_for, deadline)
            for row, entries in zip(rows, proposed, strict=True):
                found[row] = entries
            costs.record_remote(time.monotonic() - started)
        own = self._holder.arena
        return [
            entries
            and self._nearby_first(
                [
                    entry
                    for entry in entries
                    if entry.scope == scope
                    and entry.holder.arena != own
                    and usage.accepts(entry)
                    and (entry.payload is not None or self._affordable(entry, costs, frugal))
                ]
            )[:limit]
            for scope, entries in zip(lookups.scopes, found, strict=True)
        ]

    def next_iteration(self) -> None:
        self.publisher.hurry()
        self.prefetcher.next_iteration()

    def flush(self, timeout: float) -> bool:
        deadline = time.monotonic() + timeout
        published = self.publisher.flush(timeout)
        if self._attached_to is not self.placement.peers.get(self._holder.node):
            self._report(deadline)
        return published

    def close(self) -> None:
        """Leave the arena to this node's cache process, which serves it while it has room."""
        if not self._closed.is_set():
            self._closed.set()
            self.publisher.flush(_TICK)
            self._report(time.monotonic() + (_TICK if self.publisher.published else DEADLINE))
            for part in (self.publisher, self.prefetcher, self._mirrors, self.fetcher):
                part.close()
            self.placement.close()

    def _nearby_first(self, entries: list[Entry]) -> list[Entry]:
        """Of copies of one result, keep one that needs no fetch, or else any: the load spreads."""
        if len(entries) < 2 or entries[0].payload is not None:
            return entries
        copies: dict[bytes, list[Entry]] = defaultdict(list)
        for entry in entries:
            copies[entry.key_bytes + entry.sums].append(entry)
        return [
            next(filter(self.fetcher.is_direct, each), each[self._holder.arena % len(each)])
            for each in copies.values()
        ]

    def _affordable(self, entry: Entry, costs: CostModel, frugal: bool) -> bool:
        if self.fetcher.is_direct(entry):
            return True
        return self.fetcher.can_reach(entry) and (
            not frugal
            or costs.fetching_pays(
                self.fetcher.times, entry.node, entry.size, DEADLINE + entry.grace
            )
        )

    def _worth_staging(self, entry: Entry) -> bool:
        return entry.holder.arena != self._holder.arena and self.fetcher.can_reach(entry, True)

    def _aside(self) -> int:
        return min(self._quota // 4, _MOST_ASIDE)

    def _watch(self) -> None:
        """Follow the membership, and this client's share of its node's memory."""
        while not self._closed.is_set():
            self._report(time.monotonic() + 2 * _TICK)
            aside = self._aside() * (self._mirrors.used + self.prefetcher.used)
            self._own_entries.resize(self._quota - aside)
            if self._closed.wait(_TICK):
                break
            self.fetcher.forget_departed()
            self._connect_ahead()
            troubled = self.placement.tend()
            with suppress(NearhitError, OSError):  # the registry is not on the lookup path
                members = self._cluster.members(self._cluster.poll_interval / (1 + 3 * troubled))
                if members != self._members and not self._closed.is_set():
                    self.placement.follow(members)
                    self._members = members

    def _connect_ahead(self) -> None:
        """Between machines, connecting alone can take longer than a lookup may."""
        peers = self.placement.peers.values()
        if self.search.used and len(peers) <= _SMALL_CLUSTER:
            calls = [Call(peer, protocol.Ping()) for peer in peers if not peer.used_at]
            exchange(calls, time.monotonic() + _TICK, patient=True)

    def _report(self, deadline: float) -> None:
        if (home := self.placement.peers.get(self._holder.node)) is None:
            return
        report = protocol.Report(
            self._job,
            self._holder,
            self._wanted,
            self._own_entries.used,
            self.publisher.published,
            self._closed.is_set(),
            self._counters(),
        )
        call = Call(home, report)
        exchange([call], deadline, patient=True)
        if isinstance(call.reply, protocol.Quota):
            self._quota, self._attached_to = max(call.reply.size, 0), home
