"""Keeps results and finds them again, here or on other nodes, under promises 1 to 3.

Whatever proposes an entry, it is returned only after this process has checked its scope and
distance, and its payload counts only if the bytes handed over match the checksum in time.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import compress
from typing import Any, Literal

import msgspec
import numpy as np

from nearhit.cache.local import cells
from nearhit.cache.local.entry import DEADLINE, Entry, StoreUsage
from nearhit.cache.local.own_entries import OwnEntries
from nearhit.cache.local.payloads import write_payloads
from nearhit.cache.local.repeatable import Repeatable
from nearhit.cache.reader import Reader
from nearhit.cache.remote.cluster_side import Remote
from nearhit.cache.remote.membership import Membership
from nearhit.cache.remote.search import Lookups
from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError

__all__ = ["DEADLINE", "Entry", "EntryStore", "StoreUsage"]

DEFAULT_MEMORY = 1 << 30
Reach = Literal["local", "near", "paying"]
_NO_KEY = np.zeros((1, 1), np.float32)


@dataclass
class Draft:
    """An entry whose payload is being made. Without `metadata` at the end, it is not stored."""

    payload: np.ndarray
    metadata: bytes | None
    entry: Entry | None = None  # once it has been stored


class EntryStore:
    """One client's entries and its way to everybody else's. Thread-safe."""

    def __init__(
        self, cluster: Cluster | None, job: str, node: str | None = None, memory: int | None = None
    ) -> None:
        """`memory` is the most that it may use; its node may allow less."""
        if memory is not None and memory < 0:
            raise NearhitError("the cache's memory cannot be negative")
        membership = None if cluster is None else Membership(cluster, node)
        home = membership.home() if membership else None
        limits = [memory, home.cache_memory if home else None]
        capacity = min((limit for limit in limits if limit is not None), default=DEFAULT_MEMORY)
        self._plain = StoreUsage()
        self._own_entries = OwnEntries(home.name if home else "", capacity)
        self._reader = Reader(self._own_entries, self._adopt)
        self.repeatable = Repeatable(self._own_entries)
        self._iterations_began = -1, -1  # the last and this, by the count of accesses
        self.iteration = 0
        self.in_cluster = cluster is not None
        self._remote = None
        if membership is not None:
            self._remote = Remote(membership, job, self._own_entries, self._counters)
            self._reader.remote = self._remote
            self._own_entries.dropped = self._remote.dropped

    @property
    def node(self) -> str:
        """The node that serves this client's results. Empty until there is one."""
        return self._own_entries.arena.holder.node

    @property
    def late(self) -> int:
        """Searches and reads that got no answer in time."""
        return self._reader.counts["late"]

    @property
    def capacity(self) -> int:
        """Bytes for payloads and keys. It shrinks while other clients share the node's memory."""
        return self._own_entries.capacity

    @property
    def room_for_records(self) -> int:
        return self._own_entries.room_for_records

    def charge(self, size: int) -> None:
        """Count the caller's records in this client's memory, or with a negative size, no more."""
        self._own_entries.charge(size)

    def put(
        self,
        scope: bytes,
        key: np.ndarray,
        payload: Any,
        metadata: bytes = b"",
        usage: StoreUsage | None = None,
    ) -> Entry | None:
        """Store a copy of the payload, unless the eviction policy prefers what is there."""
        usage = usage or self._plain
        entry = self._offer(scope, key, memoryview(payload).nbytes, metadata, usage)
        if self._own_entries.admit([entry])[0]:
            self._write([entry], [payload], usage)
        return entry if entry.sums else None

    def put_many(
        self,
        scopes: Sequence[bytes],
        keys: np.ndarray,
        payloads: Sequence[Any],
        metadata: Sequence[bytes] | None = None,
        usage: StoreUsage | None = None,
    ) -> list[Entry | None]:
        usage = usage or self._plain
        described = [b""] * len(scopes) if metadata is None else metadata
        offered = [
            self._offer(scope, key, memoryview(payload).nbytes, each, usage)
            for scope, key, payload, each in zip(scopes, keys, payloads, described, strict=True)
        ]
        admitted = self._own_entries.admit(offered)
        if entries := list(compress(offered, admitted)):
            self._write(entries, list(compress(payloads, admitted)), usage)
        return [entry if entry.sums else None for entry in offered]

    @contextmanager
    def putting(
        self, scope: bytes, key: np.ndarray, size: int, metadata: bytes, usage: StoreUsage
    ) -> Iterator[Draft]:
        """`put` for a payload that is yet to be made. Its bytes are in the arena if they fit."""
        own_entries, entry = self._own_entries, self._offer(scope, key, size, metadata, usage)
        if own_entries.admit([entry]) == [False]:
            yield Draft(np.empty(size, np.uint8), metadata)
            return
        try:
            own_entries.arena.make_resident(entry.extents)
            pinned = own_entries.pin(entry, admitted=True)
            yield (draft := Draft(np.empty(size, np.uint8) if pinned is None else pinned, metadata))
        except BaseException:
            own_entries.abandon([entry])
            raise
        if draft.metadata is None:
            own_entries.abandon([entry])
            return
        own_entries.describe(entry, draft.metadata)
        self._write([entry], [draft.payload], usage)
        draft.entry = entry

    def drop_outdated(self, scope: bytes) -> None:
        """Free a location's results that this iteration and the last have had no use for."""
        (bucket,) = cells.homes([scope], _NO_KEY, None)
        self._own_entries.drop_unused(bucket, self._iterations_began[0])

    def owns(self, entry: Entry) -> bool:
        return entry.holder is self._own_entries.arena.holder

    def is_here(self, entry: Entry) -> bool:
        """Whether its payload can be read without a fetch."""
        return self.owns(entry) or self._remote is None or self._remote.fetcher.is_direct(entry)

    def own_copy(self, entry: Entry) -> Entry:
        """This client's copy of another's entry, if reading it has left one. Or else that entry."""
        (same,) = self._own_entries.index.find([[entry.bucket]], entry.key_bytes, [0.0], 1)
        return same[0] if same and same[0].sums == entry.sums else entry

    def show_neighbours(self, entry: Entry) -> None:
        """Let the job's other clients on this machine find an entry at once, by `neighbours`."""
        if self._remote is not None:
            self._remote.boards.post(entry)

    def neighbours(self, scope: bytes, key: bytes, usage: StoreUsage) -> list[Entry]:
        """An entry with this very key that a client on this machine is showing, if there is one."""
        entry = self._remote.boards.find(scope, key) if self._remote else None
        return [entry] if entry and usage.accepts(entry) else []

    def can_fetch(self, entry: Entry, deadline: float, usage: StoreUsage) -> bool:
        """Whether another client's entry can be read in time, and faster than it is computed."""
        return bool(self._remote and self._remote.affordable(entry, deadline, usage.recompute))

    @property
    def remote(self) -> Remote | None:
        """The way to other clients, in a cluster."""
        return self._remote

    def pin(self, entry: Entry) -> np.ndarray | None:
        """The payload where it lies, if it is this client's. `read` to there only verifies it."""
        return self._own_entries.pin(entry)

    def find(
        self,
        scope: bytes,
        key: np.ndarray,
        radius: float,
        limit: int,
        deadline: float,
        usage: StoreUsage | None = None,
        reach: Reach = "near",
    ) -> list[Entry]:
        """Up to `limit` entries of the scope within `radius`: nearest, then newest, first."""
        return self.find_many([scope], key[None], [radius], limit, deadline, usage, reach)[0] or []

    def find_many(
        self,
        scopes: Sequence[bytes],
        keys: np.ndarray,
        radii: float | Sequence[float] | np.ndarray,
        limit: int,
        deadline: float,
        usage: StoreUsage | None = None,
        reach: Reach = "near",
    ) -> list[list[Entry] | None]:
        """As `find`, with None where the index was asked and gave no answer in time.

        `reach` is "local" for this client's entries alone; "near" to ask the index where those
        give nothing; "paying" to do so only while it saves time.
        """
        usage = usage or self._plain
        keys = np.ascontiguousarray(keys, np.float32)
        scopes, bounds = list(scopes), _listed(radii, len(scopes))
        probes = cells.probes(scopes, keys, bounds, usage.spread)
        found: list[Any] = self._own_entries.index.find(probes, keys, bounds, limit)
        for i, entries in enumerate(found):
            if entries:
                found[i] = [entry for entry in entries if entry.scope == scopes[i]]
            elif reach == "near" and limit == 1:
                found[i] = self._reader.borrowed(scopes[i], keys[i], bounds[i])
        if self._remote is None or reach == "local":
            return found
        rows = [i for i, entries in enumerate(found) if not entries]
        lookups = Lookups(scopes, keys, probes, bounds, usage.spread is not None)
        if rows:
            others = self._remote.find(
                lookups.select(rows), limit, deadline, usage, frugal=reach != "near"
            )
            for i, entries in zip(rows, others, strict=True):
                found[i] = entries
            self._reader.counts["late"] += found.count(None)
        return found

    def read(
        self, entry: Entry, out: Any, deadline: float, usage: StoreUsage | None = None
    ) -> bool:
        """Copy the payload to `out`. If this is false, `out` holds nothing of use."""
        return self._reader.read_one(entry, out, deadline, usage or self._plain)

    def read_many(
        self,
        entries: Sequence[Entry],
        outs: Sequence[Any],
        deadline: float,
        usage: StoreUsage | None = None,
    ) -> list[bool]:
        sets = [[entry] for entry in entries]
        return self._reader.read(
            sets, [None] * len(sets), list(outs), deadline, usage or self._plain
        )

    def blend(
        self,
        entries: Sequence[Entry],
        weights: Sequence[float] | np.ndarray,
        out: np.ndarray,
        deadline: float,
        usage: StoreUsage | None = None,
    ) -> bool:
        """Set `out` to the weighted sum of the payloads, which are of its type."""
        row = _listed(weights, len(entries))
        return self._reader.read([list(entries)], [row], [out], deadline, usage or self._plain)[0]

    def withdraw(self, hits: Sequence[Entry]) -> None:
        """Take back the count of hits that were read in time, but not handed over in time."""
        for entry in hits:
            self._reader.counts["hits_local" if entry.node == self.node else "hits_remote"] -= 1

    def supersede(self, entry: Entry) -> None:
        """Free the entry, if it is this client's, as soon as no repeated call can need it."""
        self.repeatable.supersede(entry)

    def next_iteration(self) -> None:
        """Publish what is pending."""
        self.iteration += 1
        self.repeatable.next_iteration()
        self._iterations_began = self._iterations_began[-1], self._own_entries.policy.clock
        if self._remote is not None:
            self._remote.next_iteration()

    def flush(self, timeout: float = 2.0) -> bool:
        """Wait until other nodes can find what was put. False if they can't by `timeout`."""
        return self._remote is None or self._remote.flush(timeout)

    def stats(self) -> dict[str, int]:
        own_entries, remote = self._own_entries, self._remote
        peers = list(remote.placement.peers.values()) if remote else []
        return {
            **self._counters(),
            "entries": len(own_entries.index),
            "bytes": own_entries.used,
            "capacity": own_entries.capacity,
            "mirrored": remote.search.mirrored if remote else 0,
            "prefetched": remote.prefetched if remote else 0,
            "requests": sum(peer.requests for peer in peers),
            "links": len(remote.placement.pool) if remote else 0,
            "connections": sum(peer.connections for peer in peers),
        }

    def close(self) -> None:
        if self._remote is not None:
            self._remote.close()
        self._own_entries.close()

    def _counters(self) -> dict[str, int]:
        own_entries = self._own_entries
        return {
            **self._reader.counts,
            "evicted": own_entries.evicted,
            "refused": own_entries.refused,
        }

    def _adopt(self, entry: Entry, payload: Any, usage: StoreUsage) -> None:
        """Keep a payload that came over the network: it need not come again, and may be served.

        A lookup is waiting, and one new page can take all its time. So only resident ones are used.
        """
        own_entries = self._own_entries
        if any(e.key_bytes == entry.key_bytes for e in own_entries.index.items(entry.bucket, 8)):
            return
        copy = msgspec.structs.replace(
            entry,
            id=next(own_entries.ids),
            holder=own_entries.arena.holder,
            payload=None,
            published=False,
            prefetched=False,
            stored=False,
        )
        with own_entries.unless_busy() as free:
            if free and own_entries.admit([copy])[0]:
                if own_entries.arena.prepare(copy.extents):
                    self._write([copy], [payload], usage)
                else:
                    own_entries.abandon([copy])

    def _offer(
        self, scope: bytes, key: np.ndarray, size: int, metadata: bytes, usage: StoreUsage
    ) -> Entry:
        self._own_entries.arena.filler = usage
        key = np.ascontiguousarray(key, np.float32)
        return Entry(
            next(self._own_entries.ids),
            scope,
            key.tobytes(),
            metadata,
            size,
            self._own_entries.arena.holder,
            cells.probes([scope], key[None], [0.0], usage.spread)[0][0],
            usage.spread is not None,
            usage.recompute,
        )

    def _write(self, entries: list[Entry], payloads: list[Any], usage: StoreUsage) -> None:
        own_entries = self._own_entries
        try:
            sums = write_payloads(own_entries.arena, entries, payloads)
        except BaseException:
            own_entries.abandon(entries)
            raise
        for entry, checksums in zip(entries, sums, strict=True):
            entry.sums = checksums
        own_entries.shelve(entries)
        if self._remote is not None and usage.publish:
            self._remote.add(entries)


def _listed(values: float | Sequence[float] | np.ndarray, count: int) -> list[float]:
    if type(values) is list:
        return values
    values = values.tolist() if isinstance(values, np.ndarray) else values
    return [float(values)] * count if isinstance(values, float | int | np.number) else list(values)
