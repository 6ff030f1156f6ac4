"""Short messages that a client leaves under a scope, for whoever works there next.

A note is an entry of the index that has metadata but no payload. It is sent at once, since its
reader may ask for it within a millisecond, and nothing waits for it to arrive.
"""

from collections.abc import Iterator

import numpy as np
import xxhash

from nearhit.cache.local import cells
from nearhit.cache.local.entry import Entry, Holder
from nearhit.cache.remote.search import Lookups, Search, Wait
from nearhit.cache.remote.shard_ring import ShardRing
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.peers import Call

_KEYS = np.zeros((1, 1), np.float32)


class Notes:
    """One client's way to leave and read notes. `ids` numbers its entries."""

    def __init__(
        self, job: str, placement: ShardRing, search: Search, holder: Holder, ids: Iterator[int]
    ) -> None:
        self._job, self._placement, self._search = job, placement, search
        self._holder, self._ids = holder, ids

    def leave(self, scope: bytes, text: bytes, replaced: int | None, wait: Wait) -> int | None:
        """Returns the id of the scope's note: the new one's, unless its shard is too far to ask."""
        lookups, ring = _lookups(scope), self._placement.ring
        (own,), ((bucket,),) = lookups.scopes, lookups.probes
        if not ring.peers or not wait.bears(shard := ring.owners([bucket])[0]):
            return replaced
        note = Entry(next(self._ids), own, lookups.keys.tobytes(), text, 0, self._holder, bucket)
        note.seal, note.payload = note.description_sum(), b""  # so its holder need not be reached
        removed = [] if replaced is None else [(b"", replaced)]
        is_sent = shard.post(Call(shard, protocol.Publish(self._job, [note], removed)))
        return note.id if is_sent else replaced

    def latest(self, scope: bytes, deadline: float, wait: Wait) -> Entry | None:
        """The scope's newest note, if it arrives whole and in time."""
        lookups, ring = _lookups(scope), self._placement.ring
        (found,) = self._search.ask(ring, lookups, 1, deadline, wait) if ring.peers else [None]
        return found[0] if found and found[0].scope == lookups.scopes[0] else None


def _lookups(scope: bytes) -> Lookups:
    scopes = [xxhash.xxh3_128_digest(b"note" + scope)]
    return Lookups(scopes, _KEYS, cells.probes(scopes, _KEYS, [0.0], None), [0.0], False)
