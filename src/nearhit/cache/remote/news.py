"""Other clients' newest keys, which arrive before any lookup asks for them.

A search takes a round trip, which a cheap call can't repay and a slow network can't make in time.
So when a client publishes, the shards that its lookups belong to answer with what the job's other
clients have published since. How much they send is bounded by the client's own lookups, however
many clients the job has. Like any proposal, an entry is checked by the lookup that uses it.
"""

import threading
from collections import Counter, deque
from collections.abc import Callable

from nearhit.cache.local.entry import Entry, Unreachable
from nearhit.cache.local.index import Index
from nearhit.cache.remote.search import Lookups
from nearhit.cache.remote.shard_ring import Ring
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.peers import Peer

_KEYS_A_LOOKUP = 8
_COUNTED = 4096  # of the latest lookups
_KEPT = 2  # iterations after the one in which a key arrived


class News:
    """The keys that have arrived. `room` gives the bytes that they may take."""

    def __init__(
        self, arena: int, room: Callable[[], int], arrived: Callable[[Entry], None]
    ) -> None:
        """`arena` is this client's, and `arrived` is told of each new entry."""
        self.iteration = self.size = 0
        self._arena, self._room, self._arrived = arena, room, arrived
        self._index = Index()
        self._buckets: deque[int] = deque(maxlen=_COUNTED)  # of the lookups since `requests`
        self._credit: Counter[Peer] = Counter()  # keys that each shard may still send
        self._cursors: dict[Peer, int] = {}
        self._lock = threading.Lock()  # of changes to the index

    @property
    def is_wanted(self) -> bool:
        return bool(self._buckets)

    def find(self, lookups: Lookups, limit: int, without: Unreachable) -> list[list[Entry]]:
        if not lookups.partitioned:
            self._buckets.extend([probes[0] for probes in lookups.probes])
        return self._index.find(*lookups.query, limit, without)

    def requests(self, ring: Ring) -> dict[Peer, protocol.Since]:
        """What to ask the shards now. One that no lookup needs is soon asked no more."""
        buckets = [self._buckets.popleft() for _ in range(len(self._buckets))]
        credit = Counter({peer: self._credit[peer] // 2 for peer in ring.peers})
        for peer in ring.owners(buckets) if ring.peers else ():
            credit[peer] = min(credit[peer] + _KEYS_A_LOOKUP, protocol.MOST_KEYS)
        self._credit = +credit
        self._cursors = {peer: self._cursors.get(peer, 0) for peer in ring.peers}
        return {
            peer: protocol.Since(self._cursors[peer], most, self._arena)
            for peer, most in self._credit.items()
        }

    def take(self, shard: Peer, reply: protocol.Newest) -> None:
        self._cursors[shard] = reply.cursor
        with self._lock:
            for entry in reply.entries:
                entry.prefetched, entry.used = True, self.iteration
                if entry.is_intact() and self._index.add(entry):
                    self.size += entry.overhead
                    self._arrived(entry)
            while oldest := self._index.items(None, 1):
                if self.size <= self._room() and oldest[0].used >= self.iteration - _KEPT:
                    break
                self._drop(oldest[0])

    def forget(self, entry: Entry) -> None:
        if self._lock.acquire(blocking=False):  # or else at its next failure
            self._drop(entry)
            self._lock.release()

    def _drop(self, entry: Entry) -> None:
        if (known := self._index.pop(entry.id)) is not None:
            self.size -= known.overhead
