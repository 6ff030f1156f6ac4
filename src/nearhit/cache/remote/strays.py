"""Moves keys to their new shards when nodes come or go, for the clients that have closed.

Cache processes don't know the roster, so a client whose lookups miss tells them which parts of the
ring are theirs. Each hands over its other keys, the strays, and the client publishes those. Only
then does the shard drop them. A node also hands over the keys of its departed clients' results,
since their shard may have gone, or have lent its memory to a job for a while.
"""

import random
import time
from collections import Counter, defaultdict

from nearhit.cache.local.entry import Entry
from nearhit.cache.policy.budget import LossBudget
from nearhit.cache.remote.background import charged
from nearhit.cache.remote.shard_ring import Ring, ShardRing
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.peers import Call, Peer, exchange

_GROWTH = 4  # times its earlier size, up to which a cluster's earlier shards are asked first
_REST = 10.0  # seconds between rounds, since a client with another ring may add strays at any time
_LOOKING, _MOVING = 0.002, 0.05  # shares of the time, until strays have been found and after
_AT_ONCE = 2
_PATIENCE = 0.25


class Strays:
    """One client's round of the nodes that are, or may have been, its job's shards."""

    def __init__(self, job: str, placement: ShardRing) -> None:
        self._job, self._placement = job, placement
        self._ring: Ring | None = None  # that the round is for
        self._unasked: list[Peer] = []
        self._budget, self._share = LossBudget(share=1.0), _LOOKING
        self._paid_at = time.monotonic()
        self._regrown: Counter[Peer] = Counter()
        self._moved: dict[Peer, list[tuple[bytes, int]]] = {}  # that each has yet to be told of

    def move_some(self) -> None:
        """Go on with the round, as far as its share of the time allows."""
        placement, ring, now = self._placement, self._placement.ring, time.monotonic()
        if ring is not self._ring or (not self._unasked and now - self._paid_at > _REST):
            likely = placement.ranked[: _GROWTH * len(ring.peers)]
            others = placement.ranked[len(likely) :][::-1]
            self._ring, self._unasked = ring, others + random.sample(likely, len(likely))
            self._moved = {}
            self._share, self._paid_at = _LOOKING, now
        if not (self._unasked and placement.is_shared(ring)):
            return
        self._budget.record(self._share * (now - self._paid_at))
        self._paid_at = now
        if self._budget.balance >= 0:
            with charged(self._budget):
                for peer in self._unasked[-_AT_ONCE:]:
                    if not self._move_from(peer, ring):
                        self._unasked.remove(peer)

    def _move_from(self, peer: Peer, ring: Ring) -> bool:
        """Whether it may have more."""
        done, name = self._moved.pop(peer, []), self._placement.name
        regrown = sum(self._regrown[shard] for shard in ring.peers)
        call = Call(peer, protocol.HandOver(self._job, ring.arcs(peer), done, name, regrown))
        exchange([call], time.monotonic() + _PATIENCE, patient=True)
        if not isinstance(strays := call.reply, protocol.Changes):
            return False
        self._regrown |= Counter({peer: strays.regrown})
        moves: dict[Peer, list[Entry]] = defaultdict(list)
        for entry in strays.added:
            moves[ring.owners([entry.bucket])[0]].append(entry)
            self._share = _MOVING
        calls = [Call(to, protocol.Publish(self._job, each, [])) for to, each in moves.items()]
        exchange(calls, time.monotonic() + _PATIENCE, patient=True)
        if moved := [entry for call in calls if call.reply for entry in moves[call.peer]]:
            self._moved[peer] = [(entry.table, entry.id) for entry in moved]
        return not strays.complete or bool(strays.added)
