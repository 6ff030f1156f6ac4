"""Designs of the cache's client that lost, made by taking parts out of the one that won.

    python -m benchmarks.cache.burst --sockets --designs nearhit:connect \
        experiments.cache_designs.plain:{plain,batched,replicated}
    python -m benchmarks.cache.replay --slow 1 \
        --ways none wrap wrap=experiments.cache_designs.plain:plain
"""

import os
from typing import Any

import nearhit
from nearhit.cache.client import Cache
from nearhit.cache.remote.shard_ring import Ring

_REPLICAS = 4


def batched(*place: Any, **options: Any) -> Cache:
    """Lookups share round trips and expired ones are shed, but no scope is mirrored."""
    cache = nearhit.connect(*place, **options)
    cache._context.store._remote._mirrors.note_asked = lambda *_: None
    return cache


def plain(*place: Any, **options: Any) -> Cache:
    """Every local miss is one request to its shard, and every match is fetched, at any cost."""
    cache = batched(*place, **options, cost_rule=False)
    remote = cache._context.store._remote
    remote.deferred.take = lambda lookups, _: [[]] * len(lookups.scopes)
    find = remote.find

    def one_by_one(lookups: Any, limit: int, deadline: float, usage: Any, frugal: bool) -> list:
        for peer in remote.placement.peers.values():
            peer.ready = lambda patient=False: True  # no circuit breaker
            peer.silent_since = None
            peer.round_trip.seconds = 0.0
        rows = range(len(lookups.scopes))
        return [find(lookups.select([row]), limit, deadline, usage, False)[0] for row in rows]

    remote.find = one_by_one
    return cache


class _Shifted:
    """A ring whose every bucket belongs to a shard some places further on."""

    def __init__(self, ring: Ring, shift: int) -> None:
        self.peers = ring.peers
        self._ring = ring
        self._next = dict(zip(ring.peers, ring.peers[shift:] + ring.peers[:shift], strict=True))

    def owners(self, buckets: list[int]) -> list:
        return [self._next[peer] for peer in self._ring.owners(buckets)]


def replicated(*place: Any, **options: Any) -> Cache:
    """As `batched`, with every scope taken to be hot: four shards hold it, a client asks one."""
    cache = batched(*place, **options)
    remote = cache._context.store._remote
    send, ask, mine = remote.publisher._send, remote.search.ask, os.getpid() % _REPLICAS

    def send_to_all(ring: Ring, *changes: list) -> list:
        return [e for shift in range(_REPLICAS) for e in send(_Shifted(ring, shift), *changes)]

    remote.publisher._send = send_to_all
    remote.search.ask = lambda ring, *rest: ask(_Shifted(ring, mine), *rest)
    return cache
