"""Payloads that a client has no room for, left in the memory of cache-only nodes.

A payload's name picks its node on a ring, and that node's index finds it, so either direction takes
one request. The checksum stays with the client. What is late, evicted or changed is simply absent.

It runs at cd65829, in `nearhit.cache.remote`.
"""

import secrets
import threading
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping
from contextlib import suppress
from functools import partial

from xxhash import xxh3_64_intdigest

from nearhit.cache.local.entry import DEADLINE
from nearhit.cache.remote.background import in_background
from nearhit.cache.remote.fetch import sinks_for
from nearhit.cache.remote.shard_ring import ShardRing
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.peers import Call, Peer, exchange
from nearhit.cache.remote.transport.routes import WIDTH
from nearhit.cluster.handle import Cluster, Member
from nearhit.errors import NearhitError

_TICK = 0.25
_LONGEST = 10.0  # seconds for a request whose caller never gives up
_LEAST_NODES = 8  # that a client spreads its payloads over, if there are so many
_SHUNNED = 60.0  # seconds for which a name that found no room is not offered again


class Deposits:
    """One client's named payloads on cache-only nodes. Threads may move different names at once.

    The client is number `rank` of `clients`, which share out the nodes if there are many. A call
    moves up to `MOST_KEYS` payloads, and returns within a millisecond of `give_up` being set.
    """

    deadline = DEADLINE

    def __init__(self, cluster: Cluster, job: str, rank: int = 0, clients: int = 1) -> None:
        self._cluster, self._job, self._rank, self._clients = cluster, job, rank, clients
        self._members: list[Member] = []  # until the background thread has read the registry
        self._nodes = ShardRing(self._members, cluster.secret, "")
        self._salt = secrets.randbits(63)  # so that the clients of a job can use the same names
        self._held: dict[int, tuple[Peer, int]] = {}  # with its checksum
        self._refused: dict[int, float] = {}
        self._closed = threading.Event()
        in_background(self._watch)

    @property
    def available(self) -> bool:
        return bool(self._nodes.ring.peers)

    @property
    def count(self) -> int:
        return len(self._held)

    def holds(self, name: int) -> bool:
        """As far as is known. What is on a node that has fallen silent doesn't count."""
        return name in self._held and self._held[name][0] in self._nodes.ring.peers

    def forget(self, names: Iterable[int]) -> None:
        for name in names:
            self._held.pop(name, None)

    def forget_all(self) -> None:
        self._held.clear()

    def put(self, payloads: Mapping[int, memoryview], give_up: threading.Event) -> None:
        """Replace what these names hold, as far as there is room and time."""
        self.forget(payloads)
        ring, now = self._nodes.ring, time.monotonic()
        names = [name for name in payloads if self._refused.get(name, 0.0) < now]
        by_node: dict[Peer, list[int]] = defaultdict(list)
        for name, peer in zip(names, ring.owners(names) if ring.peers else (), strict=False):
            by_node[peer].append(name)
        calls = []
        for peer, some in by_node.items():
            views = [payloads[name] for name in some]
            request = protocol.Deposit(self._job, self._salted(some), list(map(len, views)))
            calls.append(Call(peer, request, views))
        exchange(calls, now + _LONGEST, patient=True, give_up=give_up)
        for call in calls:
            kept = call.reply.present if isinstance(call.reply, protocol.Payloads) else []
            for name, is_kept in zip(by_node[call.peer], kept, strict=False):
                if is_kept:
                    self._held[name] = call.peer, xxh3_64_intdigest(payloads[name], name)
                else:
                    self._refused[name] = now + _SHUNNED

    def get(self, buffers: Mapping[int, memoryview], give_up: threading.Event) -> set[int]:
        """The names whose buffers now hold what was last put. The others hold nothing of use."""
        by_node: dict[Peer, list[int]] = defaultdict(list)
        for name in filter(self.holds, buffers):
            by_node[self._held[name][0]].append(name)
        calls = [
            Call(
                peer,
                protocol.Recall(self._job, self._salted(some)),
                sinks=partial(sinks_for, [buffers[name] for name in some]),
            )
            for peer, some in by_node.items()
        ]
        exchange(calls, time.monotonic() + _LONGEST, patient=True, give_up=give_up)
        found = set()
        for call in calls:
            arrived = call.received
            present = call.reply.present if isinstance(call.reply, protocol.Payloads) else []
            for name, is_present in zip(by_node[call.peer], present, strict=False):
                arrived -= len(buffers[name]) * is_present
                if arrived < 0:  # the rest is late, and may do next time
                    break
                if is_present and xxh3_64_intdigest(buffers[name], name) == self._held[name][1]:
                    found.add(name)
                else:
                    del self._held[name]
        return found

    def close(self) -> None:
        """Free the memory of all the job's deposits on these nodes."""
        self._closed.set()
        used = [peer for peer in self._nodes.peers.values() if peer.requests]
        calls = [Call(peer, protocol.Release(self._job)) for peer in used]
        exchange(calls, time.monotonic() + _TICK, patient=True)
        self._nodes.close()

    def _salted(self, names: list[int]) -> list[int]:
        return [name ^ self._salt for name in names]

    def _chosen(self, members: list[Member]) -> list[Member]:
        """Nodes that are down count too, so that a failure moves no other node's payloads."""
        nodes = [member for member in members if member.cache_only]
        count = min(max(_LEAST_NODES, -(-len(nodes) // self._clients)), WIDTH, len(nodes))
        first = self._rank * len(nodes) // self._clients
        return (nodes[first:] + nodes[:first])[:count]

    def _watch(self) -> None:
        while not self._closed.is_set():
            self._nodes.tend()
            with suppress(NearhitError, OSError):
                members = self._chosen(self._cluster.members(self._cluster.poll_interval))
                if members != self._members and not self._closed.is_set():
                    self._nodes.follow(members)
                    self._members = members
            self._closed.wait(_TICK)
