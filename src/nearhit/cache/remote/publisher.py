"""Tells the index, in the background and in batches, what a client holds.

While its budget lasts, it sends the newest entries. `flush` sends everything, whatever it costs.
The same requests bring back other clients' newest keys.
"""

import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from contextlib import nullcontext

import msgspec

from nearhit.cache.local.entry import Entry, spans
from nearhit.cache.local.own_entries import OwnEntries
from nearhit.cache.policy.budget import LossBudget
from nearhit.cache.remote.background import can_afford, charged, in_background, until_beat
from nearhit.cache.remote.backlog import Backlog
from nearhit.cache.remote.news import News
from nearhit.cache.remote.shard_ring import Ring, ShardRing
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.peers import Call, Peer, exchange
from nearhit.cache.remote.transport.protocol import INLINE, LINGER, RENEWAL

_BATCH = 128
_MOST_REMOVALS = 1 << 14  # that may wait. A key that stays costs a miss, until its shard evicts it
_PATIENCE = 0.5
_SHORTEST_WAIT, _LONGEST_WAIT = 0.01, 0.25
_SHARE = 0.0075  # of the time that its entries took to compute
_WAITING_WORTH = 1.0  # seconds of computing that a second with no new entry counts for
_DUTY = 0.01  # the share of a core that publishing aims to stay under
_PAYING_DUTY = 0.04  # the same, while other clients' entries are hitting
_FADING = 0.8  # of the difference, in each round without such a hit


_Removal = tuple[int, bytes, int]
"""An entry's bucket, table and id."""


def sealed(entry: Entry, own_entries: OwnEntries) -> Entry:
    """As it is sent: a small one with its payload, unless it was replaced meanwhile."""
    entry.published, entry.seal = True, entry.description_sum()
    if entry.size > INLINE:
        return entry
    memory = own_entries.arena.memory
    parts = [memory[start : start + size] for start, size in spans(entry.extents, entry.size)]
    whole = msgspec.structs.replace(entry, payload=b"".join(parts))
    return whole if entry.stored else entry


class Publisher:
    """A client's queue of entries to add to the index or remove from it, and its sending thread."""

    def __init__(
        self,
        job: str,
        placement: ShardRing,
        own_entries: OwnEntries,
        news: News,
        removed: Callable[[Entry], None],
    ) -> None:
        """`removed` is told of each entry of another client's that has turned out to be gone."""
        self.published = False
        self.budget = LossBudget(share=_SHARE)
        self._tell_removed = removed
        self._news = news
        self._duty, self._saved = _DUTY, 0.0
        self._flushing = 0
        self._job = job
        self._placement = placement
        self._own_entries = own_entries
        self._ring = placement.ring
        self._added = Backlog(own_entries)
        self._parked: dict[Peer, Backlog] = defaultdict(lambda: Backlog(own_entries))
        """What silent shards are to get. Trying it in every round would take the solver's core."""
        self._removed: deque[_Removal] = deque(maxlen=_MOST_REMOVALS)
        self._heard_at: dict[Peer, float] = {}  # by each shard that holds keys of this client's
        # Keys that each had ever evicted: at its last answer, and when it last lacked none of ours.
        self._evicted: dict[Peer, int] = {}
        self._checked: dict[Peer, int] = {}
        self._renewed_at = self._last_put = time.monotonic()
        self._node = own_entries.arena.holder.node  # that the index has been told of
        self._wake = threading.Event()
        self._progress = threading.Condition()
        self._rounds = self._clean_round = 0
        self._closed = False

    @property
    def backlog(self) -> int:
        return len(self._added) + sum(map(len, list(self._parked.values())))

    def add(self, entries: Sequence[Entry]) -> None:
        self._added.add(entries)
        self._last_put = time.monotonic()
        self.start()

    def remove(self, entry: Entry) -> None:
        self._removed.append((entry.bucket, entry.table, entry.id))
        if entry.holder is not self._own_entries.arena.holder:
            self._tell_removed(entry)
        self.start()

    def hurry(self) -> None:
        if self._added and can_afford(self.budget):
            self._wake.set()

    def try_harder(self, seconds: float) -> None:
        """For so long, exchange keys as often as if that paid. Stale ones can't show if it does."""
        self.budget.record(saved=2 * _PAYING_DUTY * seconds)  # both ends' work is charged
        self._wake.set()

    def flush(self, timeout: float) -> bool:
        if self._added:
            self.start()  # again, if no thread could be started before
        with self._progress:
            if not self.published:
                return not self._added
            started = self._rounds
            self._flushing += 1
            self._wake.set()
            clean = self._progress.wait_for(lambda: self._clean_round > started, timeout)
            self._flushing -= 1
            return clean

    def close(self) -> None:
        self._closed = True
        self._wake.set()

    def start(self) -> None:
        if not self.published:
            with self._progress:
                if not self.published:
                    self.published = in_background(self._run)

    def _run(self) -> None:
        pause = _SHORTEST_WAIT
        while not self._closed:
            slept_at = time.monotonic()
            self._wake.wait(pause if pause < _LONGEST_WAIT else until_beat(pause, self._job))
            self._wake.clear()
            # Or the last entries would never be sent, and one that only hits would get no news.
            if (self.backlog and self._last_put < slept_at) or self._news.is_wanted:
                self.budget.record(_WAITING_WORTH * (time.monotonic() - slept_at))
            with self._progress:
                self._rounds += 1
            began = time.thread_time()
            idle = (
                not (self._added or self._removed or self._news.is_wanted) or not self._may_send()
            )
            if self._round():
                with self._progress:
                    self._clean_round = self._rounds
                    self._progress.notify_all()
            has_hit, self._saved = self.budget.saved > self._saved, self.budget.saved
            self._duty = _PAYING_DUTY if has_hit else _DUTY + _FADING * (self._duty - _DUTY)
            pause = 2 * pause if idle else (time.thread_time() - began) / self._duty
            pause = min(max(pause, _SHORTEST_WAIT), _LONGEST_WAIT)

    def _may_send(self) -> bool:
        return (can_afford(self.budget) or self._flushing > 0) and not self._closed

    def _round(self) -> bool:
        """Send what is due now. False if some of it has to be sent again."""
        ring = self._placement.ring
        if ring is not self._ring and ring.peers:
            self._send_again(self._ring, ring)
            self._ring = ring
        is_thorough = bool(self._flushing) or time.monotonic() - self._renewed_at > RENEWAL
        all_answer = self._keep_keys_alive(ring, is_thorough)
        for shard in [each for each in self._parked if each not in ring.peers or each.ready(True)]:
            self._added.put_back(self._parked.pop(shard))
        for backlog in (self._added, *self._parked.values()):
            backlog.prune()
        additions, removals = len(self._added), len(self._removed)
        asks, newest = self._news.is_wanted, not self._flushing
        while (additions or removals or asks) and ring.peers and self._may_send():
            added = self._added.take(count := min(additions, _BATCH), newest)
            removed = [self._removed.popleft() for _ in range(min(removals, _BATCH))]
            additions, removals = additions - count, removals - len(removed)
            with nullcontext() if self._flushing else charged(self.budget):
                news, asks = self._news.requests(ring) if asks else {}, False
                self._send(ring, sorted(added, key=lambda entry: entry.id), removed, news)
            if newest:
                self._added.prune()
                additions = min(additions, len(self._added))
            time.sleep(0)  # lets a lookup have the interpreter
        is_sent = all_answer and not (self._parked or additions or (removals and ring.peers))
        is_sent = is_sent and self._placement.is_shared(ring)
        return is_sent and is_thorough and self._queue_evicted(ring)

    def _keep_keys_alive(self, ring: Ring, renew: bool) -> bool:
        """Shards drop the keys of a silent job. After a long pause or cut, send all again.

        False if a shard that holds some was asked, as each is for a flush, and did not answer.
        """
        silent: set[Peer] = set()
        now, node = time.monotonic(), self._own_entries.arena.holder.node
        lapsed = now - min(self._heard_at.values(), default=now) > LINGER
        if ring.peers and (lapsed or node != self._node):
            self._node, self._heard_at = node, {}
            self._send_again(Ring([]), ring)
        elif renew:
            self._renewed_at, heard = now, self._heard_at
            self._heard_at = {peer: heard[peer] for peer in ring.peers if peer in heard}
            shards = list(self._heard_at)
            for start in range(0, len(shards), _BATCH):
                empty = protocol.Publish(self._job, [], [])
                asked = shards[start : start + _BATCH]
                silent |= self._exchange([Call(peer, empty) for peer in asked])
        return not silent

    def _queue_evicted(self, ring: Ring) -> bool:
        """Ask the shards that have run short of memory what they lack. True if that is nothing."""
        evicted = self._evicted = {peer: self._evicted.get(peer, 0) for peer in ring.peers}
        doubted = {peer for peer, count in evicted.items() if count != self._checked.get(peer, 0)}
        held = [e for e in self._own_entries.policy.entries[:] if e.published] if doubted else []
        lacking = set[Peer]()
        for start in range(0, len(held), protocol.MOST_KEYS):
            some, asked = held[start : start + protocol.MOST_KEYS], defaultdict(list)
            for entry, owner in zip(some, ring.owners([e.bucket for e in some]), strict=True):
                if owner in doubted:
                    asked[owner].append((entry.table, entry.id))
            calls = [Call(peer, protocol.Check(self._job, each)) for peer, each in asked.items()]
            self._exchange(calls)
            for call in calls:
                if not isinstance(call.reply, protocol.Lacking):
                    return False
                if lost := set(call.reply.ids):
                    lacking.add(call.peer)
                    self._added.add([entry for entry in some if entry.id in lost])
        self._checked = {peer: count for peer, count in evicted.items() if peer not in lacking}
        return not lacking

    def _exchange(self, calls: list[Call]) -> set[Peer]:
        """Returns the shards that did not answer."""
        exchange(calls, (now := time.monotonic()) + _PATIENCE, patient=True)
        for call in calls:
            if isinstance(call.reply, protocol.Done):
                self._evicted[call.peer] = call.reply.evicted
            if isinstance(call.reply, protocol.Newest):
                self._news.take(call.peer, call.reply)
            # One that has lapsed stays so, until its keys have been sent again.
            if call.reply is not None and now - self._heard_at.get(call.peer, now) <= LINGER:
                self._heard_at[call.peer] = now
        return {call.peer for call in calls if call.reply is None}

    def _send_again(self, old: Ring, new: Ring) -> None:
        """Queue the published entries whose shard is not the one that the `old` ring gave."""
        held = self._own_entries.policy.entries[:]
        for start in range(0, len(held), 4 * _BATCH):
            entries = [entry for entry in held[start : start + 4 * _BATCH] if entry.published]
            buckets = [entry.bucket for entry in entries]
            before = old.owners(buckets) if old.peers else [None] * len(buckets)
            moves = zip(entries, before, new.owners(buckets), strict=True)
            self._added.add([entry for entry, was, now in moves if was is not now])
            time.sleep(0)

    def _send(
        self,
        ring: Ring,
        added: list[Entry],
        removed: list[_Removal],
        news: dict[Peer, protocol.Since],
    ) -> None:
        owners = ring.owners([entry.bucket for entry in added] + [each[0] for each in removed])
        batches: dict[Peer, protocol.Publish] = defaultdict(
            lambda: protocol.Publish(self._job, [], [])
        )
        for entry, owner in zip(added, owners, strict=False):
            batches[owner].added.append(sealed(entry, self._own_entries))
        for (_, table, number), owner in zip(removed, owners[len(added) :], strict=True):
            batches[owner].removed.append((table, number))
        for owner, since in news.items():
            batches[owner].since = since
        for shard in self._exchange([Call(peer, batch) for peer, batch in batches.items()]):
            if batches[shard].added:
                self._parked[shard].add(batches[shard].added)
