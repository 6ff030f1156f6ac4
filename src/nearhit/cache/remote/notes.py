"""Short messages that a client leaves under scopes, for whoever works there next.

A note is an entry of the index that has metadata but no payload. Each shard gets one request for
a whole batch. Sending and asking are patient, so they are for a thread that nobody need wait for.
"""

import time
from collections import defaultdict
from collections.abc import Callable, Iterator

import numpy as np
import xxhash

from nearhit.cache.local import cells
from nearhit.cache.local.entry import Entry, Holder
from nearhit.cache.remote.search import Lookups, Search
from nearhit.cache.remote.shard_ring import ShardRing
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.peers import Call, Peer, exchange

PATIENCE = 0.25
"""Seconds after which a node counts as silent."""
Change = tuple[bytes, bytes | None, int | None]
"""A scope, the text of its new note if it gets one, and the id of the note that is to go."""


class Notes:
    """One client's way to leave and read notes. `ids` numbers its entries."""

    def __init__(
        self, job: str, placement: ShardRing, search: Search, holder: Holder, ids: Iterator[int]
    ) -> None:
        self._job, self._placement, self._search = job, placement, search
        self._holder, self._ids = holder, ids

    def write(self, changes: list[Change]) -> tuple[list[int | None], Callable[[], None]]:
        """The id of each scope's note, and what sends them. A silent shard keeps its old ones."""
        ids, ring = [replaced for _, _, replaced in changes], self._placement.ring
        if not ring.peers:
            return ids, lambda: None
        lookups = _lookups([scope for scope, _, _ in changes])
        buckets, key = [bucket for (bucket,) in lookups.probes], lookups.keys[0].tobytes()
        rows: dict[Peer, list[int]] = defaultdict(list)
        for row, shard in enumerate(ring.owners(buckets)):
            rows[shard].append(row)
        calls = []
        for shard in [each for each in rows if each.ready(patient=True)]:
            for count, row in enumerate(rows[shard]):
                if count % protocol.MOST_KEYS == 0:
                    calls.append(Call(shard, request := protocol.Publish(self._job, [], [])))
                (_, text, replaced), scope, ids[row] = changes[row], lookups.scopes[row], None
                if replaced is not None:
                    request.removed.append((b"", replaced))
                if text is not None:
                    note = Entry(next(self._ids), scope, key, text, 0, self._holder, buckets[row])
                    # With a payload, its holder need not be reached.
                    note.seal, note.payload, ids[row] = note.description_sum(), b"", note.id
                    request.added.append(note)
        return ids, lambda: exchange(calls, time.monotonic() + PATIENCE, patient=True)

    def latest(self, scopes: list[bytes]) -> list[list[Entry]]:
        """Each scope's two newest notes, or those that arrive whole and in time."""
        lookups, ring = _lookups(scopes), self._placement.ring
        if not ring.peers:
            return [[] for _ in scopes]
        found = self._search.ask(ring, lookups, 2, time.monotonic() + PATIENCE, None)
        return [
            [note for note in notes or () if note.scope == scope]
            for notes, scope in zip(found, lookups.scopes, strict=True)
        ]


def _lookups(scopes: list[bytes]) -> Lookups:
    scopes = [xxhash.xxh3_128_digest(b"note" + scope) for scope in scopes]
    keys, radii = np.zeros((len(scopes), 1), np.float32), [0.0] * len(scopes)
    return Lookups(scopes, keys, cells.probes(scopes, keys, radii, None), radii, False)
