"""A client's dealings with the rest of the cluster, none of which it needs in order to go on.

A lookup first uses what is here: inherited entries, mirrors, news and deferred lookups' finds.
It waits for another node only if the measured round trip is short enough for that to pay.
"""

import math
import random
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import cast

import msgspec
import numpy as np

from nearhit.cache.local.clock import waited_for_a_core
from nearhit.cache.local.entry import DEADLINE, Entry, StoreUsage
from nearhit.cache.local.index import MAX_LIMIT, within
from nearhit.cache.local.own_entries import OwnEntries
from nearhit.cache.local.payloads import GOOD
from nearhit.cache.policy.budget import LossBudget
from nearhit.cache.remote.background import can_afford, charged, in_background, until_beat
from nearhit.cache.remote.boards import Boards
from nearhit.cache.remote.deferred import Deferred
from nearhit.cache.remote.fetch import Fetcher
from nearhit.cache.remote.membership import Membership
from nearhit.cache.remote.mirrors import Mirrors
from nearhit.cache.remote.news import News
from nearhit.cache.remote.notes import PATIENCE, Notes
from nearhit.cache.remote.publisher import Publisher
from nearhit.cache.remote.search import Lookups, Search, Wait
from nearhit.cache.remote.shard_ring import ShardRing
from nearhit.cache.remote.strays import Strays
from nearhit.cache.remote.tenancy import Tenancy
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.peers import Call, Peer, exchange

_TICK = 0.25
_SPARE_CANDIDATES = 3  # some may be this client's own, out of reach, or copies of one another
_MOST_ASIDE = 64 << 20  # each for mirrors, news, inherited keys and what deferred lookups fetch
_MEASURED = 2  # round trips in one tick
_MEASURING_SHARE = 0.0025  # of the compute time of the lookups that came here
_SHARED_GAIN = 0.5  # of what other clients' entries have saved, that may go on publishing
_UNTIMED = 1.0  # seconds that a result counts for in the budgets, if nobody has timed it
_IDLE_TICK = 1.0  # also between the reports of a client that has stored nothing new
_CROWDED = 0.02  # seconds without a core in one tick, after which the next is an idle one
_FIRST_QUOTA = 1.0  # seconds for which a new client waits for its share of the node's memory
_RETRY = 0.02
_TRIAL = 3  # times what an iteration's local misses take, for which a trial of prompt news lasts
_EXPECTING = 8  # iterations for which a scope's next result is awaited
_FETCH_WORK, _FETCH_RATE = 0.001, 5e8  # a fetch's CPU seconds at both ends, and bytes a CPU second
_FIRST_FETCHES = 0.02  # seconds that fetching ahead may take before any has hit
# Shares of the time that a lookup has left:
_SEARCH_TIME = 0.67  # after which a search is given up, so that the miss too is prompt
_LONGEST_TRIP = 0.5  # of a round trip that is waited for, and also of the recompute time
_LONGEST_BLIND_TRIP = 0.28  # the same where nobody knows what a hit would save


class Remote:
    """A client's way to other clients' entries: searching, fetching, publishing and its quota."""

    def __init__(
        self,
        membership: Membership,
        job: str,
        own_entries: OwnEntries,
        counters: Callable[[], dict[str, int]],
    ) -> None:
        self._membership, self._job = membership, job
        self._own_entries = own_entries
        self._holder = own_entries.arena.holder
        self._members = membership.members
        self.placement = ShardRing(self._members, membership.cluster.secret, self._holder.node, job)
        self.tenancy = Tenancy(job, self.placement, own_entries, counters, _aside)
        self._news = News(self._holder.arena, self._aside, self._take_news)
        self.boards = Boards(own_entries)
        self._expected: dict[bytes, int] = {}  # scopes, with the iteration that last wanted one
        self.prefetched = 0  # lookups whose candidates had come ahead of them
        self.publisher = Publisher(job, self.placement, own_entries, self._news, self._forget)
        self._charged = 0  # bytes of news and inherited keys, that count in the client's memory
        self._strays = Strays(job, self.placement)
        self._missed = 0.0  # seconds that this iteration's lookups here were worth
        self._computed = self._gainable = (
            0.0  # seconds for its results, and what sharing could save
        )
        self._fetching_ahead = LossBudget(grace=_FIRST_FETCHES)
        self._has_missed = False  # since the last tick
        self.fetcher = Fetcher(job, self.placement)
        self._mirrors = Mirrors(job, self.placement, self._aside)
        self.search = Search(job, self.placement, self._mirrors, self.fetcher)
        self.deferred = Deferred(
            own_entries.index, self.search, self.fetcher, self._aside, self._worth_fetching
        )
        self.notes = Notes(job, self.placement, self.search, self._holder, own_entries.ids)
        self._measuring = LossBudget(share=_MEASURING_SHARE)
        self._active = True  # since the last tick
        self._closed = threading.Event()
        self._stirred = threading.Event()  # ends an idle wait
        self._has_large = False  # entries that must be fetched, as they don't travel with keys
        self._settle()
        self.tenancy.report(time.monotonic() + _FIRST_QUOTA, False)
        own_entries.resize(self.tenancy.quota)
        in_background(self._watch)

    def find(
        self, lookups: Lookups, limit: int, deadline: float, usage: StoreUsage, frugal: bool
    ) -> list[list[Entry] | None]:
        """Checked entries of other clients. If `frugal`, spend time only where it is won back.

        None stands for a lookup that the index could not answer in time.
        """
        started, searches = time.monotonic(), usage.searches
        left, worth = deadline - started, usage.recompute if frugal else 0.0
        asked_for = min(limit + _SPARE_CANDIDATES, MAX_LIMIT)
        found: list[list[Entry] | None] = [*self._arrived(lookups, asked_for, frugal)]
        if inherited := self.tenancy.inherited:
            kept = inherited.find(*lookups.query, asked_for, self.fetcher.unreachable)
            found = [first or second for first, second in zip(found, kept, strict=True)]
        searches.record(len(found) * worth)
        self._missed += len(found) * worth
        self._measuring.record(usage.recompute or _UNTIMED)
        rows = [row for row, entries in enumerate(found) if not entries]
        if rows and (not worth or searches.balance > 0):
            wait = _wait_for(worth, left)
            self._has_missed = True
            until = started + _SEARCH_TIME * left
            proposed = self.search.propose(lookups.select(rows), asked_for, until, wait)
            for row, entries in zip(rows, proposed, strict=True):
                found[row] = entries
            searches.record(spent=(time.monotonic() - started) * bool(worth))
        deferred, own = [], self._holder.arena
        accepted: set[tuple[bytes, int]] = set()
        for row, (scope, entries) in enumerate(zip(lookups.scopes, found, strict=True)):
            if entries and len(entries) == 1 and (entry := entries[0]).payload is not None:
                # The usual answer to a burst: one small result, which came with its key.
                kind = entry.metadata, entry.size
                theirs = entry.scope == scope and entry.holder.arena != own
                if (
                    theirs
                    and entry.size <= protocol.INLINE
                    and (kind in accepted or usage.accepts(entry))
                ):
                    accepted.add(kind)
                    continue
            usable = [
                entry
                for entry in entries or ()
                if entry.scope == scope and entry.holder.arena != own and usage.accepts(entry)
            ]
            near = [entry for entry in usable if self.affordable(entry, deadline, worth)]
            if entries is not None:
                found[row] = self._nearby_first(near)[:limit]
            if frugal and usable and (not near or usable[0].payload is not None):
                self._expected[scope] = self._news.iteration
            if entries is None or (usable and not near):
                deferred.append(row)
        if deferred and not frugal:  # a frugal caller is about to store a result of its own
            self.deferred.add(lookups.select(deferred))
        self._active = True
        return found

    def add(self, entries: Sequence[Entry]) -> None:
        """Make new entries known, to this node and to the index."""
        for entry in entries:
            self.publisher.budget.record(entry.cost or _UNTIMED)
            self._fetching_ahead.record(entry.cost)
            self._computed += entry.cost
            is_mapped = self.boards.has_neighbours
            self._gainable += entry.cost if is_mapped else max(entry.cost - _fetch_work(entry), 0)
            self._has_large |= entry.size > protocol.INLINE
        self._active = True
        self.tenancy.add(entries)
        self.publisher.add(entries)
        if not self._stirred.is_set():
            self._stirred.set()

    def dropped(self, entry: Entry) -> None:
        """One of this client's entries has gone."""
        self.boards.remove(entry)
        if entry.published:
            self.publisher.remove(entry)

    def next_iteration(self) -> None:
        self._news.iteration = now = self._news.iteration + 1
        self._expected = {s: at for s, at in self._expected.copy().items() if now - at < _EXPECTING}
        missed, self._missed = self._missed, 0.0
        if now > 1 and now.bit_count() == 1 and missed:  # all clients together, ever more seldom
            gainable = self._gainable / self._computed if self._computed else 1.0
            self.publisher.try_harder(_TRIAL * missed * gainable)
        self.publisher.hurry()

    def note_hits(self, count: int, recompute: float) -> None:
        """Other clients' entries were used, so sharing is worth more work."""
        self.publisher.budget.record(saved=_SHARED_GAIN * count * (recompute or _UNTIMED))
        self._fetching_ahead.record(saved=(1 - _SHARED_GAIN) * count * recompute)

    def fetch_whole(self, entries: list[Entry], worth: float) -> None:
        """Give distant entries their payloads, if that takes less work than `worth` seconds each.

        It is patient. The payloads are unverified, and are checked as they are read.
        """
        wanted, room = [], self._aside()
        for entry in entries:
            pays = _fetch_work(entry) < worth and 0 < entry.size <= room
            if pays and self._worth_fetching(entry) and not self.fetcher.is_direct(entry):
                wanted.append(entry)
                room -= entry.size
        buffers = [np.empty(entry.size, np.uint8).data for entry in wanted]
        outcomes = self.fetcher.fetch(wanted, buffers, time.monotonic() + PATIENCE, patient=True)
        for entry, buffer, outcome in zip(wanted, buffers, outcomes, strict=True):
            if outcome == GOOD:
                entry.payload = cast(bytes, buffer)

    def flush(self, timeout: float) -> bool:
        deadline = time.monotonic() + timeout
        self._active = True
        self._stirred.set()
        knows_shards = not len(self._own_entries.index) or self._has_followed_roster(deadline)
        tenancy, published = self.tenancy, self.publisher.flush(deadline - time.monotonic())
        if self._has_large or not tenancy.up_to_date:  # its node may have restarted
            tenancy.report(deadline, self.publisher.published)
        while self._has_large and not tenancy.is_served:
            if not tenancy.may_be_served or time.monotonic() + _RETRY > deadline:
                return False
            time.sleep(_RETRY)
            tenancy.report(deadline, self.publisher.published)
        return published and knows_shards

    def _has_followed_roster(self, deadline: float) -> bool:
        """With an old roster, keys go where other clients no longer look."""
        deadline = (time.monotonic() + deadline) / 2  # the rest is for publishing
        if not self._membership.confirm(_TICK, deadline):
            return False
        while self._members != self._membership.members:
            self._stirred.set()
            if time.monotonic() > deadline or self._closed.wait(_RETRY):
                return False
        return True

    def close(self) -> None:
        """Leave the arena to this node's cache process, which serves it while it has room."""
        if not self._closed.is_set():
            self._closed.set()
            self._stirred.set()
            self._send_backlog()
            published = self.publisher.published
            patience = _TICK if published else DEADLINE
            self.tenancy.report(time.monotonic() + patience, published, leaving=True)
            for part in (self.publisher, self.deferred, self._mirrors, self.fetcher):
                part.close()
            self.boards.close()
            self.placement.close()
            self.tenancy.close()

    def _send_backlog(self) -> None:
        """Tell the index and the node of all entries, for as long as that advances."""
        publisher, tenancy, left = self.publisher, self.tenancy, math.inf
        patience = _TICK
        while not publisher.flush(patience) and 0 < publisher.backlog < left:
            left, patience = publisher.backlog, _IDLE_TICK  # which outlasts a silent shard
        left = math.inf
        while protocol.MOST_KEYS < tenancy.backlog < left:
            left = tenancy.backlog
            tenancy.report(time.monotonic() + _TICK, publisher.published)

    def _arrived(self, lookups: Lookups, limit: int, in_solve: bool) -> list[list[Entry]]:
        """The candidates that have come ahead of these lookups."""
        found = self.deferred.take(lookups, limit)
        if in_solve:
            self.publisher.start()
            for row, news in enumerate(self._news.find(lookups, limit, self.fetcher.unreachable)):
                if news:
                    both = {entry.id: entry for entry in news + found[row]}.values()
                    found[row] = within(both, lookups.keys[row], lookups.radii[row], limit)
        self.prefetched += len(found) - found.count([])
        return found

    def _take_news(self, entry: Entry) -> None:
        if self.fetcher.may_map(entry.holder):
            self.boards.meet(entry.holder)
        self._fetch_if_expected(entry)

    def _fetch_if_expected(self, entry: Entry) -> None:
        """A lookup that could not fetch its result in time has the scope's next one sent ahead."""
        pays = entry.cost > (work := _fetch_work(entry)) and self._fetching_ahead.balance > 0
        if pays and entry.payload is None and self._expected.pop(entry.scope, None) is not None:
            self._fetching_ahead.record(spent=work)
            self.deferred.fetch_ahead(entry)

    def _forget(self, entry: Entry) -> None:
        self._news.forget(entry)
        self._mirrors.forget(entry)
        self.deferred.forget(entry)
        self.tenancy.forget(entry)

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

    def affordable(self, entry: Entry, deadline: float, worth: float) -> bool:
        """Whether reading the entry is expected to end in time, and in under `worth` seconds."""
        if self.fetcher.is_direct(entry):
            return True
        left = deadline - time.monotonic()
        return self.fetcher.can_reach(entry) and self.fetcher.is_within(
            entry, min(worth or left, left)
        )

    def _worth_fetching(self, entry: Entry) -> bool:
        return entry.holder.arena != self._holder.arena and self.fetcher.can_reach(entry, True)

    def _aside(self) -> int:
        return _aside(self.tenancy.quota)

    def _resize(self) -> None:
        aside = self._aside() * (self._mirrors.used + self.deferred.used)
        self._own_entries.resize(self.tenancy.quota - aside)
        charged, self._charged = self._charged, self._news.size + self.tenancy.inherited_bytes
        self._own_entries.charge(self._charged - charged)

    def _settle(self) -> None:
        """Take a node, if there is one. All entries share the holder, so it is renamed in place."""
        if (home := self._membership.home()) is not None:
            self.tenancy.settle(home)
            msgspec.structs.force_setattr(self._holder, "node", home.name)
            self.placement.home = home.name

    def _watch(self) -> None:
        """Follow the membership, and this client's share of its node's memory."""
        distant = [peer for peer in self.placement.peers.values() if peer.round_trip.like]
        _time_round_trips(random.sample(distant, min(len(distant), 1)))
        troubled, reported, waited = False, time.monotonic(), waited_for_a_core()
        while True:
            before, waited = waited, waited_for_a_core()
            busy = troubled or self._active or not self.tenancy.up_to_date
            busy, self._active = busy and waited - before < _CROWDED, False
            if not busy:
                self._stirred.wait(until_beat(_IDLE_TICK, self._job) - _TICK)
            self._stirred.clear()
            if self._closed.wait(until_beat(_TICK, self._job)):
                break
            now = time.monotonic()
            if not busy or now - reported > _IDLE_TICK - _TICK / 2 or not self.tenancy.up_to_date:
                self.tenancy.report((reported := now) + 2 * _TICK, self.publisher.published)
            self._resize()
            self._own_entries.arena.touch_wanted()
            self.fetcher.forget_departed()
            self.boards.forget_departed()
            self._measure_again()
            if self._has_missed:
                self._has_missed = False
                self._strays.move_some()
            troubled = self.placement.tend()
            age = self._membership.cluster.poll_interval / (1 + 3 * troubled)
            self._membership.refresh(age - _TICK / 2, _TICK / 2)
            members = self._membership.members
            if any(each.name == self._holder.node and not each.up for each in members):
                self.tenancy.unsettle()
            changed = members != self._members or self.placement.has_restarts
            if changed and not self._closed.is_set():
                if not self._holder.node:
                    self._settle()
                self.placement.follow(members)
                self._members, self._active = members, True

    def _measure_again(self) -> None:
        """Time the round trips that have kept lookups from waiting, as far as the budget goes."""
        if can_afford(self._measuring):
            peers = self.placement.peers.values()
            doubted = [peer for peer in peers if peer.round_trip.doubted]
            with charged(self._measuring):
                _time_round_trips(random.sample(doubted, min(len(doubted), _MEASURED)))


def _aside(quota: int) -> int:
    return min(quota // 4, _MOST_ASIDE)


def _fetch_work(entry: Entry) -> float:
    """A small result needs no fetch, since it travels with its key."""
    return _FETCH_WORK + entry.size / _FETCH_RATE if entry.size > protocol.INLINE else 0.0


def _wait_for(worth: float, left: float) -> Wait:
    """For a lookup that has `left` seconds, and whose hit would save `worth`, if that is known."""
    longest = _LONGEST_TRIP * min(worth, left) if worth else _LONGEST_BLIND_TRIP * left
    return Wait(longest, may_connect=not 0 < worth < DEADLINE)  # that can cost as much


def _time_round_trips(peers: list[Peer]) -> None:
    for _ in range(2):  # a call that has to connect is not timed
        calls = [Call(peer, protocol.Ping()) for peer in peers]
        exchange(calls, time.monotonic() + _TICK, patient=True)
        for peer in peers:
            peer.round_trip.doubted = False
        peers = [call.peer for call in calls if call.reply and not call.seconds]
