"""Copies of hot scopes, kept up to date by their shards, so that lookups need no round trip.

A copy outlives the failure of a shard: it goes on answering, and subscribes to the shard's heir.
Each shard sends its changes, or none, at least once a second. While one is silent, what the copy
lacks may exist all the same.
"""

import resource
import select
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress

from nearhit.cache.local.entry import Entry
from nearhit.cache.local.index import Index
from nearhit.cache.remote.background import in_background
from nearhit.cache.remote.shard_ring import ShardRing
from nearhit.cache.remote.transport import link as links
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.link import Link
from nearhit.cache.remote.transport.peers import Peer
from nearhit.cache.remote.transport.pool import MOST_IDLE

_HOT = 16  # lookups of one scope that went to the index within a second
_MOST = 64
_MOST_FEEDS = 16  # links, in a cluster whose nodes can fill the pool of links by themselves
_UNUSED = 60.0
_COOL_DOWN = 10.0
_CHANGES_A_LOOKUP = 8  # beyond which keeping a copy costs more than asking
_CATCH_UP = 0.001
_TICK = 0.25
_SILENT, _BROKEN = 2.5, 10.0  # seconds without a word, after which a feed is doubted, or made anew
_FILES_SHARE = 8  # the mirrors of all clients in a process may take one in so many descriptors
_links: dict[int, int] = {}  # that each of those mirrors needs, by its identity


def _spare_links() -> int:
    files = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    return files // _FILES_SHARE - sum(_links.copy().values())


class _Mirror:
    """`bucket` is None for a partitioned scope, which has a feed from every shard."""

    def __init__(self, bucket: int | None) -> None:
        self.bucket = bucket
        self.index = Index()
        self.feeds: dict[Peer, Link] = {}
        self.lock = threading.Lock()
        self.size = 0
        self.complete = self.refused = False
        self.used_at = time.monotonic()
        self.allowance = 1024
        self._loading: set[Peer] = set()
        self._heard: dict[Peer, float] = {}  # when each feed last sent anything
        self._shards = 0
        self._poll = select.poll()
        self._behind = False

    def follow(self, shards: list[Peer], request: protocol.Subscribe) -> None:
        with self.lock:
            self._shards, now = len(shards), time.monotonic()
            for peer, heard in list(self._heard.items()):
                if peer not in shards or now - heard > _BROKEN:
                    self._hang_up(peer)
            for peer in shards:
                if peer not in self.feeds and peer.ready(patient=True):
                    with suppress(OSError):
                        link = self.feeds[peer] = peer.connect(0)
                        self._loading.add(peer)
                        self._heard[peer] = now
                        self._poll.register(link.socket, select.POLLIN)
                        link.send(request)

    def catch_up(self, until: float) -> bool:
        """Apply the changes that have arrived. True if that was all of them."""
        if not self.lock.acquire(timeout=max(until - time.monotonic(), 0)):
            return False
        try:
            if self._behind or self._loading or self._poll.poll(0):
                self._behind = not all(self._drain(peer, until) for peer in list(self.feeds))
            return not self._behind
        finally:
            self.lock.release()

    def is_fed(self, now: float) -> bool:
        """Whether every shard has sent all that it holds, and has been heard of lately."""
        heard = list(self._heard.values())
        is_whole = len(heard) == self._shards and not self._loading
        return is_whole and now - min(heard, default=0.0) < _SILENT

    def close(self) -> None:
        with self.lock:
            self.complete = False
            for peer in list(self.feeds):
                self._hang_up(peer)
        _links.pop(id(self), None)
        while self.index.pop_oldest() is not None:  # freed bit by bit, to cause no pause
            if len(self.index) % 256 == 0:
                time.sleep(0)

    def remove(self, entry_id: int) -> None:
        """Hold the lock."""
        if (gone := self.index.pop(entry_id)) is not None:
            self.size -= gone.overhead

    def _drain(self, peer: Peer, until: float) -> bool:
        try:
            while (changes := self.feeds[peer].advance()) is not None:
                if not isinstance(changes, protocol.Changes):
                    self.refused = True
                    break
                self._apply(changes, peer)
                if time.monotonic() > until:
                    return False
        except OSError:
            self._hang_up(peer)
        return True

    def _apply(self, changes: protocol.Changes, peer: Peer) -> None:
        self._heard[peer] = time.monotonic()
        for entry in changes.added:
            if entry.is_intact() and self.index.add(entry):
                self.size += entry.overhead
        for entry_id in changes.removed:
            self.remove(entry_id)
        if peer not in self._loading:
            self.allowance -= len(changes.added)
        elif changes.complete:
            self._loading.remove(peer)
            self.complete |= not self._loading

    def _hang_up(self, peer: Peer) -> None:
        link = self.feeds.pop(peer)
        self._loading.discard(peer)
        del self._heard[peer]
        self._poll.unregister(link.socket)
        link.close()


class Mirrors:
    """A client's copies of hot scopes. `room` gives the bytes that all copies together may take."""

    def __init__(self, job: str, placement: ShardRing, room: Callable[[], int]) -> None:
        self.used = False
        self.scopes: dict[bytes, _Mirror] = {}
        self._job = job
        self._placement = placement
        self._room = room
        self._asked: Counter[bytes] = Counter()
        self._counting_since = 0.0
        self._refused_until: dict[bytes, float] = {}
        self._lock = threading.Lock()
        self._running = self._closed = False

    def copy_of(self, scope: bytes, lookups: int) -> tuple[Index, bool] | None:
        """What the index holds of the scope, and whether that is all. None if it must be asked."""
        if (mirror := self.scopes.get(scope)) is None:
            return None
        mirror.used_at = time.monotonic()
        mirror.allowance = min(mirror.allowance + _CHANGES_A_LOOKUP * lookups, 1 << 16)
        current = mirror.complete and mirror.catch_up(mirror.used_at + _CATCH_UP)
        return (mirror.index, mirror.is_fed(mirror.used_at)) if current else None

    def note_asked(self, scopes: list[bytes], buckets: list[int] | None) -> None:
        """Count lookups that went to the index, and start copying a scope that has many."""
        now = time.monotonic()
        if not self._lock.acquire(blocking=False):
            return
        try:
            if now - self._counting_since > 1.0:
                self._asked.clear()
                self._counting_since = now
                self._refused_until = {s: t for s, t in self._refused_until.items() if t > now}
            for row, scope in enumerate(scopes):
                self._asked[scope] = count = self._asked.get(scope, 0) + 1
                if count == _HOT and scope not in self.scopes and scope not in self._refused_until:
                    self._start(scope, buckets[row] if buckets else None)
        finally:
            self._lock.release()

    def forget(self, entry: Entry) -> None:
        """A shard that has restarted since the entry went can't tell the copy."""
        if (mirror := self.scopes.get(entry.scope)) and mirror.lock.acquire(blocking=False):
            mirror.remove(entry.id)
            mirror.lock.release()

    def close(self) -> None:
        self._closed = True

    def _start(self, scope: bytes, bucket: int | None) -> None:
        needed = len(self._placement.ring.peers) if bucket is None else 1
        full = len(self.scopes) >= _MOST or needed > _spare_links()
        if len(self._placement.peers) > MOST_IDLE:
            full |= needed + sum(_links[id(each)] for each in self.scopes.values()) > _MOST_FEEDS
        if not (full or self._closed):
            mirror = _Mirror(bucket)
            _links[id(mirror)], self.scopes[scope] = needed, mirror
            if not self._running:
                self._running = True
                if not in_background(self._run):
                    self._running = False

    def _spare(self) -> int:
        return self._room() - sum(mirror.size for mirror in list(self.scopes.values()))

    def _run(self) -> None:
        while mirrors := self._keep_useful():
            ring, spare = self._placement.ring, self._spare()
            for scope, mirror in mirrors.items():
                self.used |= mirror.size > 0
                if shards := ring.peers:
                    shards = shards if mirror.bucket is None else ring.owners([mirror.bucket])
                    if len(shards) - _links[id(mirror)] > _spare_links():  # the ring has grown
                        mirror.refused = True
                        continue
                    _links[id(mirror)] = len(shards)
                    most = (spare + mirror.size) // len(shards)
                    mirror.follow(shards, protocol.Subscribe(self._job, scope, mirror.bucket, most))
            until = time.monotonic() + _TICK
            while time.monotonic() < until:
                if all([m.catch_up(time.monotonic() + _CATCH_UP / 4) for m in mirrors.values()]):
                    feeds = [link for m in mirrors.values() for link in list(m.feeds.values())]
                    links.wait(feeds, until)

    def _keep_useful(self) -> dict[bytes, _Mirror]:
        now = time.monotonic()
        ended = []
        with self._lock:
            for scope, mirror in sorted(self.scopes.items(), key=lambda item: item[1].used_at):
                useless = mirror.refused or mirror.allowance < 0 or now - mirror.used_at > _UNUSED
                if self._closed or useless or self._spare() < 0:
                    ended.append(self.scopes.pop(scope))
                    self._refused_until[scope] = now + _COOL_DOWN
            if not (kept := dict(self.scopes)):
                self._running = False
        for mirror in ended:
            mirror.close()
        return kept
