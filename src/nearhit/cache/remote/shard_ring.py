"""Which shard holds which bucket: consistent hashing over the cache processes that answer."""

import random
import time
from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from importlib import import_module
from typing import TypeVar

import numpy as np
import xxhash

from nearhit.cache.remote.transport.addresses import Addresses
from nearhit.cache.remote.transport.peers import Peer, RoundTrip, Way
from nearhit.cache.remote.transport.routes import Grid
from nearhit.cluster.membership.member import Member

_Item = TypeVar("_Item")
_POINTS = 64  # on the ring, for each shard
_SILENCE = 1.0  # seconds after which a client moves a shard without the cluster's verdict
_RELAY_WORK = 3  # what a hop costs the nodes, over what a relayed request costs its client


def _scramble(values: np.ndarray) -> np.ndarray:
    values = (values ^ (values >> np.uint64(31))) * np.uint64(0x9FB21C651E98DF25)
    return (values ^ (values >> np.uint64(29))) * np.uint64(0xD1342543DE82EF95)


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
        points = _scramble(seeds[:, None] + np.arange(_POINTS, dtype=np.uint64)).ravel()
        order = np.argsort(points)
        self._points = points[order]
        self._owners = np.append(order, order[:1]) // _POINTS

    def owners(self, buckets: Sequence[int]) -> list[Peer]:
        """The shard of each bucket. The ring must not be empty."""
        places = self._points.searchsorted(_scramble(np.array(buckets, np.uint64)))
        return [self.peers[owner] for owner in self._owners[places].tolist()]


class ShardRing:
    """A client's view of the cluster. One thread updates it; any may read it."""

    def __init__(self, members: Sequence[Member], secret: bytes, home: str) -> None:
        import_module("nearhit.wire.encryption")  # now, and not within the deadline of a lookup
        self.peers: dict[str, Peer] = {}
        self.gateway: Peer | None = None  # through which a large cluster is reached
        self.home = home
        self._grid = self._routed = Grid([], {})
        self._distant = RoundTrip()  # typical of nodes on other machines
        self._relayed = RoundTrip(self._distant)  # one for all, since each peer is seldom asked
        self.ring = Ring([])
        self._secret = secret
        self._addresses = Addresses()
        self._lives: dict[str, object] = {}
        self.follow(members)

    @property
    def weight(self) -> float:
        """All the work that a request causes, over this client's part of it."""
        return 2 + _RELAY_WORK * self._grid.axes * (self.gateway is not None)

    @property
    def has_restarts(self) -> bool:
        """Whether a cache process has restarted since `follow`, whatever the registry says."""
        return any(peer.has_restarted for peer in self.peers.values())

    def is_shared(self, ring: Ring) -> bool:
        """Whether other clients look for keys where this ring puts them."""
        return not self.has_restarts and ring.peers == list(self.peers.values())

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
                    peers[name] = Peer(name, member.cache, self._addresses, self._secret)
                    if member.host != here:
                        peers[name].round_trip.like = self._distant
                    new_hosts.append(member.cache[0])
        self._addresses.expect(new_hosts)
        previous, self.peers, self._lives = self.peers, peers, lives
        for name, peer in previous.items():
            if peers.get(name) is not peer:
                peer.close()
        live = {name: peer.address for name, peer in peers.items()}
        self._grid = Grid([member.name for member in members], live)
        self.tend()

    def tend(self) -> bool:
        """Take silent shards off the ring and put recovered ones back. True if any is silent."""
        used = [peer for peer in self.peers.values() if peer.used_at]
        for peer in used:
            peer.tend()
        now = time.monotonic()
        lost = {peer for peer in used if now - (peer.silent_since or now) >= _SILENCE}
        live = [peer for peer in self.peers.values() if peer not in lost]
        self._choose_gateway(live)
        if live != self.ring.peers:
            self.ring = Ring(live)
        return any(peer.silent_since for peer in used)

    def _choose_gateway(self, live: list[Peer]) -> None:
        """In a large cluster it is this client's node, or a stand-in while that is silent."""
        home, gateway = self.peers.get(self.home), None
        if self._grid.axes > 1 and live:
            kept = next((peer for peer in (home, self.gateway) if peer in live), None)
            gateway = kept or random.choice(live)
        if gateway is not self.gateway or self._grid is not self._routed:
            self.gateway, self._routed = gateway, self._grid
            for name, peer in _giving_way(self.peers.items()):
                if gateway is None or peer is gateway or peer is home:
                    peer.way = None
                    if peer.round_trip is self._relayed:
                        peer.round_trip = RoundTrip(self._distant)
                else:
                    peer.way = Way(gateway, partial(self._grid.route, gateway.name, name))
                    peer.round_trip = self._relayed

    def close(self) -> None:
        self.follow([])
        self._addresses.close()
