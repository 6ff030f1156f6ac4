"""Which shard holds which bucket: consistent hashing over the nodes that index a job.

Each job ranks the nodes in an order of its own, and the first tenth hold its keys. So a client's
requests go to few shards, in larger batches, and yet no shard's work grows with the cluster.
"""

import time
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Sequence
from importlib import import_module
from typing import TypeVar

import numpy as np
import xxhash

from nearhit.cache.local.positions import position_of
from nearhit.cache.remote.transport.addresses import Addresses
from nearhit.cache.remote.transport.peers import Peer, RoundTrip
from nearhit.cache.remote.transport.pool import LinkPool
from nearhit.cluster.membership.member import Member

_Item = TypeVar("_Item")
FEWEST_SHARDS, _NODES_A_SHARD = 8, 10
_POINTS = 64  # on the ring, for each shard
_SILENCE = 1.0  # seconds after which a client moves a shard without the cluster's verdict


def _giving_way(items: Iterable[_Item]) -> Iterator[_Item]:
    """Lets a lookup have the interpreter now and then, in a loop over a large cluster."""
    for count, item in enumerate(items, 1):
        yield item
        if count % 256 == 0:
            time.sleep(0)


class Ring:
    """Maps buckets to shards. When a shard goes, only its buckets move, spread over the others."""

    def __init__(self, peers: Sequence[Peer]) -> None:
        self.peers = list(peers)
        seeds = np.array([xxhash.xxh3_64_intdigest(p.name.encode()) for p in peers], np.uint64)
        points = position_of(seeds[:, None] + np.arange(_POINTS, dtype=np.uint64)).ravel()
        order = np.argsort(points)
        self._points = points[order].data
        self._owners = (np.append(order, order[:1]) // _POINTS).data

    def owners(self, buckets: Sequence[int]) -> list[Peer]:
        """The shard of each bucket. The ring must not be empty."""
        peers, owners, points = self.peers, self._owners, self._points
        return [peers[owners[bisect_left(points, position_of(bucket))]] for bucket in buckets]

    def arcs(self, peer: Peer) -> list[int]:
        """The peer's parts of the ring, as `HandOver` has them."""
        if peer not in self.peers:
            return []
        ends = [-1, *self._points.tolist(), (1 << 64) - 1]
        places = np.flatnonzero(np.asarray(self._owners) == self.peers.index(peer)).tolist()
        return [ends[place + side] for place in places for side in (0, 1)]


def _shards(ranked: list[Peer]) -> list[Peer]:
    return ranked[: max(FEWEST_SHARDS, len(ranked) // _NODES_A_SHARD)]


class ShardRing:
    """A client's view of the cluster. One thread updates it; any may read it."""

    def __init__(self, members: Sequence[Member], secret: bytes, home: str, job: str) -> None:
        import_module("nearhit.wire.encryption")  # now, and not within the deadline of a lookup
        self.peers: dict[str, Peer] = {}
        self.ranked: list[Peer] = []  # those that have memory for keys, in the job's order
        self.home = home
        self._seed = xxhash.xxh3_64_intdigest(job.encode())
        self.pool = LinkPool()
        self._distant = RoundTrip()  # typical of nodes on other machines
        self.ring = Ring([])
        self.name = 0  # of the processes that are the job's shards; the same for all clients
        self._secret = secret
        self._addresses = Addresses()
        self._lives: dict[str, object] = {}
        self.follow(members)

    @property
    def has_restarts(self) -> bool:
        """Whether a cache process has restarted since `follow`, whatever the registry says."""
        return any(peer.has_restarted for peer in self.peers.values())

    def is_shared(self, ring: Ring) -> bool:
        """Whether other clients look for keys where this ring puts them."""
        return bool(ring.peers) and not self.has_restarts and ring.peers == _shards(self.ranked)

    def follow(self, members: Sequence[Member]) -> None:
        here = next((member.host for member in members if member.name == self.home), None)
        peers, lives, new_hosts = {}, dict[str, object](), []
        for member in _giving_way(members):
            if member.up and member.cache is not None:
                name = member.name
                lives[name] = member.cache, member.pids.cache, member.life
                if lives[name] == self._lives.get(name) and not self.peers[name].has_restarted:
                    peers[name] = self.peers[name]
                else:
                    peers[name] = Peer(name, member.cache, self._addresses, self._secret, self.pool)
                    if member.host != here:
                        peers[name].round_trip.like = self._distant
                    new_hosts.append(member.cache[0])
        self._addresses.expect(new_hosts)
        previous, self.peers, self._lives = self.peers, peers, lives
        for name, peer in previous.items():
            if peers.get(name) is not peer:
                peer.close()
        self.ranked = sorted(
            {peers[m.name] for m in members if m.cache_memory and m.name in peers},
            key=lambda peer: xxhash.xxh3_64_intdigest(peer.name.encode(), self._seed),
        )
        self.name = xxhash.xxh3_64_intdigest(
            repr([lives[p.name] for p in _shards(self.ranked)]).encode()
        )
        self.tend()

    def tend(self) -> bool:
        """Take silent shards off the ring and put recovered ones back. True if any is silent."""
        self.pool.advance()
        used = [peer for peer in self.peers.values() if peer.used_at]
        for peer in used:
            peer.tend()
        now = time.monotonic()
        lost = {peer for peer in used if now - (peer.silent_since or now) >= _SILENCE}
        live = [peer for peer in _shards(self.ranked) if peer not in lost]
        if live != self.ring.peers:
            self.ring = Ring(live)
        return any(peer.silent_since for peer in used)

    def close(self) -> None:
        self.follow([])
        self.pool.close()
        self._addresses.close()
