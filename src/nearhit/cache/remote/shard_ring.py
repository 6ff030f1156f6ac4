"""Which shard holds which bucket: consistent hashing over the cache processes that answer."""

import time
from collections.abc import Sequence

import numpy as np
import xxhash

from nearhit.cache.remote.addresses import Addresses
from nearhit.cache.remote.peers import Peer
from nearhit.cluster.membership.member import Member

_POINTS = 64  # on the ring, for each shard
_SILENCE = 1.0  # seconds after which a client moves a shard without the cluster's verdict
_MOST_CONNECTED = 256


def _scramble(values: np.ndarray) -> np.ndarray:
    values = (values ^ (values >> np.uint64(31))) * np.uint64(0x9FB21C651E98DF25)
    return (values ^ (values >> np.uint64(29))) * np.uint64(0xD1342543DE82EF95)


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

    def __init__(self, members: Sequence[Member], secret: bytes) -> None:
        self.peers: dict[str, Peer] = {}
        self.ring = Ring([])
        self._secret = secret
        self._addresses = Addresses()
        self._lives: dict[str, object] = {}
        self.follow(members)

    def follow(self, members: Sequence[Member]) -> None:
        peers, lives, new_hosts = {}, dict[str, object](), []
        for member in members:
            if member.up and member.cache is not None:
                name = member.name
                lives[name] = member.cache, member.pids.cache, member.life
                if lives[name] == self._lives.get(name):
                    peers[name] = self.peers[name]
                else:
                    peers[name] = Peer(name, member.cache, self._addresses, self._secret)
                    new_hosts.append(member.cache[0])
        self._addresses.expect(new_hosts)
        previous, self.peers, self._lives = self.peers, peers, lives
        for name, peer in previous.items():
            if peers.get(name) is not peer:
                peer.close()
        self.tend()

    def tend(self) -> bool:
        """Take silent shards off the ring and put recovered ones back. True if any is silent."""
        used = sorted((p for p in self.peers.values() if p.used_at), key=lambda p: -p.used_at)
        for peer in used:
            peer.tend()
        for peer in used[_MOST_CONNECTED:]:
            peer.hang_up()
        now = time.monotonic()
        live = [p for p in self.peers.values() if now - (p.silent_since or now) < _SILENCE]
        if live != self.ring.peers:
            self.ring = Ring(live)
        return any(peer.silent_since for peer in used)

    def close(self) -> None:
        self.follow([])
        self._addresses.close()
