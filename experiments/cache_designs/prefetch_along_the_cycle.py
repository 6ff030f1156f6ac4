"""Fetches, ahead of time, what the cycle says will be looked up next.

A solver asks for the same locations in the same order in every iteration, with inputs that change
smoothly. So when an iteration starts, each location's next key is extrapolated from its last two.
Those that this client could not answer itself are searched for in the background, and what is found
is staged until its turn comes. Nobody waits for that, so it also works over a network too slow for
the deadline. A guess decides only what is staged: the lookup itself is checked like any other.

A lookup that could not wait for its answer is also made here, in case the key is asked for again.

This was `nearhit.cache.remote.prefetch`, and runs at commit 265a63e. It raised hits from 39 to 45%
and lowered the speed-up from 1.13 to 1.08 (`journal/decisions/cache-sharing/when-a-fetch-pays.md`).
"""

import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import replace
from functools import partial

import msgspec
import numpy as np

from nearhit.cache.local.entry import Entry
from nearhit.cache.local.index import Index
from nearhit.cache.policy.costs import PrefetchSchedule
from nearhit.cache.remote.budget import Budget, in_background
from nearhit.cache.remote.fetch import Fetcher
from nearhit.cache.remote.search import Lookups, Search
from nearhit.cache.remote.shard_ring import ShardRing

_MOST = 2048  # lookups remembered from one iteration
_WIDENING = 1.5  # the next key is only guessed
_BATCH = 32
_BATCH_BYTES = 1 << 20
_PATIENCE = 0.5
_SHARE = 0.0025  # of the time spent computing what this client lacked
_MOST_DEFERRED = 256
_SETTLING = 0.02  # seconds in which the caller may compute and store a result itself

_Wish = tuple[bytes, bytes, float]  # scope, key, radius


class Prefetcher:
    """Stages the entries that a client is expected to look up in this iteration.

    `room` gives the bytes that may be staged; `wanted` filters what the index proposes.
    """

    def __init__(
        self,
        own: Index,
        placement: ShardRing,
        search: Search,
        fetcher: Fetcher,
        room: Callable[[], int],
        wanted: Callable[[Entry], bool],
    ) -> None:
        self.hits = 0
        self.used = 0  # how many of its two stages have held payloads
        self.budget = Budget(_SHARE)
        self._filled: set[bool] = set()
        self._own = own
        self._placement = placement
        self._deferred: deque[Lookups] = deque(maxlen=_MOST_DEFERRED)
        self._catching_up = threading.Lock()
        self._belated = _Round({}, {})  # what deferred lookups found; it never ends
        self._search = search
        self._fetcher = fetcher
        self._room = room
        self._wanted = wanted
        self._wishes: dict[int, _Wish] = {}
        self._earlier: dict[int, _Wish] = {}
        self._round = _Round({}, {})
        self._schedule = PrefetchSchedule()

    def metadata(self, lookups: Lookups) -> None:
        """Remember these lookups for the next iteration."""
        if self._schedule.rest < 2 and len(self._wishes) < _MOST:
            for i, (bucket,) in enumerate(lookups.probes):
                if bucket not in self._wishes:
                    key = lookups.keys[i].tobytes()
                    self._wishes[bucket] = lookups.scopes[i], key, lookups.radii[i]

    def take(self, lookups: Lookups, limit: int) -> list[list[Entry]]:
        """The staged candidates for these lookups."""
        current, belated = self._round, self._belated.staged
        found = belated.find(*lookups.query, limit) if belated else [[]] * len(lookups.scopes)
        if current.wishes and not lookups.partitioned:
            ahead = current.staged.find(*lookups.query, limit)
            current.hits += len(ahead) - ahead.count([])
            current.passed({probes[0] for probes in lookups.probes})
            found = [first or second for first, second in zip(ahead, found, strict=True)]
        self.hits += len(found) - found.count([])
        return found

    def defer(self, lookups: Lookups) -> None:
        """Look these up in the background, and keep what is found."""
        self._deferred.append(replace(lookups, keys=lookups.keys.copy()))
        if self._catching_up.acquire(blocking=False):
            in_background(self._catch_up)

    def forget(self, entry: Entry) -> None:
        self._belated.unstage(entry.id)

    def next_iteration(self) -> None:
        last, earlier = self._round, self._earlier
        if not (last.wishes or earlier or self._wishes):  # as while the cache steps aside
            self._schedule.skip()
            return
        self._earlier, self._wishes = self._wishes, {}
        last.end()
        if last.wishes and last.earlier:  # a first guess, from one key, proves nothing
            self._schedule.record(last.hits, last.fetched, last.asked)
        else:
            self._schedule.skip()
        resting = self._schedule.rest or not self.budget.open
        self._round = _Round({} if resting else self._earlier, earlier)
        if self._round.wishes:
            in_background(partial(self._stage, self._round))

    def close(self) -> None:
        self._round.end()
        self._belated.end()

    def _catch_up(self) -> None:
        belated = self._belated
        try:
            while not belated.ended:
                time.sleep(_SETTLING)
                if not (waiting := [self._deferred.pop() for _ in range(len(self._deferred))]):
                    return
                for lookups in _joined(waiting):
                    held = self._own.find(*lookups.query, 1), belated.staged.find(*lookups.query, 1)
                    rows = [i for i, each in enumerate(zip(*held, strict=True)) if not any(each)]
                    for entry in self._best(lookups.select(rows[:_BATCH])) if rows else ():
                        belated.make_room(entry.size + entry.overhead, self._room())
                        self._fetch(belated, [entry])
        finally:
            self._catching_up.release()

    def _stage(self, current: "_Round") -> None:
        order = list(current.wishes)
        for start in range(0, len(order), _BATCH):
            buckets = [each for each in order[start : start + _BATCH] if each not in current.done]
            if current.ended or not self.budget.open:
                return
            with self.budget.charged(self._placement.weight):
                entries = self._candidates(current, buckets) if buckets else []
            while entries and self.budget.open:
                if not current.wait_for_room(entries[0].size, self._room()):
                    break
                count = max(min(_BATCH_BYTES, self._room()) // (entries[0].size + 1), 1)
                due = [entry for entry in entries[:count] if entry.bucket not in current.done]
                with self.budget.charged(self._placement.weight):
                    self._fetch(current, due)
                del entries[:count]

    def _candidates(self, current: "_Round", buckets: list[int]) -> list[Entry]:
        width = len(current.wishes[buckets[0]][1])
        buckets = [bucket for bucket in buckets if len(current.wishes[bucket][1]) == width]
        scopes, keys, radii = zip(*(current.wishes[bucket] for bucket in buckets), strict=True)
        before = [current.earlier.get(bucket, current.wishes[bucket])[1] for bucket in buckets]
        before = [old if len(old) == width else new for old, new in zip(before, keys, strict=True)]
        now, then = (np.frombuffer(b"".join(each), np.float32) for each in (keys, before))
        guesses = (2 * now - then).reshape(len(keys), -1)
        probes = [[bucket] for bucket in buckets]
        held = self._own.find(probes, guesses, list(radii), 1)
        if not (rows := [row for row, entries in enumerate(held) if not entries]):
            return []
        current.asked += len(rows)
        wider = [_WIDENING * radius for radius in radii]
        return self._best(Lookups(list(scopes), guesses, probes, wider, False).select(rows))

    def _best(self, lookups: Lookups) -> list[Entry]:
        proposed = self._search.propose(lookups, 4, time.monotonic() + _PATIENCE)
        best = (next(filter(self._wanted, entries), None) for entries in proposed if entries)
        distinct = {entry.id: entry for entry in best if entry is not None}
        return [entry for entry in distinct.values() if 0 <= entry.size <= self._room()]

    def _fetch(self, current: "_Round", entries: list[Entry]) -> None:
        distant = []
        for entry in entries:
            if self._fetcher.is_direct(entry):
                current.stage(msgspec.structs.replace(entry))  # only the search is worth saving
            else:
                distant.append(entry)
        buffers = [np.empty(entry.size, np.uint8).data for entry in distant]
        filled = self._fetcher.fetch(distant, buffers, time.monotonic() + _PATIENCE, patient=True)
        for entry, buffer, good in zip(distant, buffers, filled, strict=True):
            if good:
                self._filled.add(current is self._belated)
                self.used = len(self._filled)
                current.fetched += 1
                current.stage(msgspec.structs.replace(entry, payload=buffer))


def _joined(batches: list[Lookups]) -> list[Lookups]:
    """The same lookups, in as few batches as their kinds allow."""
    kinds: dict[tuple[bool, int], list[Lookups]] = defaultdict(list)
    for batch in batches:
        kinds[batch.partitioned, batch.keys.shape[1]].append(batch)
    return [
        Lookups(
            [scope for each in alike for scope in each.scopes],
            np.concatenate([each.keys for each in alike]),
            [probes for each in alike for probes in each.probes],
            [radius for each in alike for radius in each.radii],
            partitioned,
        )
        for (partitioned, _), alike in kinds.items()
    ]


class _Round:
    """One iteration's prefetching."""

    def __init__(self, wishes: dict[int, _Wish], earlier: dict[int, _Wish]) -> None:
        self.wishes = wishes
        self.earlier = earlier
        self.staged = Index()
        self.done: set[int] = set()
        self.hits = self.asked = self.fetched = 0
        self.ended = False
        self._places = {bucket: place for place, bucket in enumerate(wishes)}
        self._size = 0
        self._changed = threading.Condition()

    def stage(self, entry: Entry) -> None:
        entry.prefetched = True
        with self._changed:
            if self.staged.add(entry):
                self._size += entry.overhead

    def passed(self, buckets: set[int]) -> None:
        """Free what was staged for these buckets, and for any that the cycle has skipped."""
        with self._changed:
            known = [bucket for bucket in buckets if bucket in self._places]
            self.done.update(known)
            reached = max((self._places[bucket] for bucket in known), default=0)
            spent = [entry for bucket in known for entry in self.staged.items(bucket, 4)]
            for entry in self.staged.items(None, 2):
                if self._places.get(entry.bucket, 0) < reached - _BATCH:
                    spent.append(entry)
            for entry in spent:
                self.unstage(entry.id)

    def unstage(self, entry_id: int) -> None:
        with self._changed:
            if (entry := self.staged.pop(entry_id)) is not None:
                self._size -= entry.overhead
                self._changed.notify()

    def make_room(self, size: int, room: int) -> None:
        with self._changed:
            while self.staged and self._size + size > room:
                self.unstage(self.staged.items(None, 1)[0].id)

    def wait_for_room(self, size: int, room: int) -> bool:
        with self._changed:
            fits = self._changed.wait_for(lambda: self.ended or self._size + size <= room, 60)
            return fits and not self.ended

    def end(self) -> None:
        with self._changed:
            self.ended = True
            self._changed.notify()
