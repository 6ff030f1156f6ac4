"""Asks the sharded index which entries lie near some keys."""

import time
from collections import defaultdict
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from nearhit.cache.local.entry import Entry
from nearhit.cache.local.index import MAX_LIMIT, within
from nearhit.cache.remote.fetch import Fetcher
from nearhit.cache.remote.mirrors import Mirrors
from nearhit.cache.remote.shard_ring import Ring, ShardRing
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.peers import Call, Peer, exchange


@dataclass(slots=True)
class Lookups:
    """Keys to search for, with the scope, buckets and radius of each."""

    scopes: list[bytes]
    keys: np.ndarray
    probes: list[list[int]]
    radii: list[float]
    partitioned: bool

    @property
    def query(self) -> tuple[list[list[int]], np.ndarray, list[float]]:
        return self.probes, self.keys, self.radii

    def select(self, rows: list[int]) -> "Lookups":
        if len(rows) == len(self.scopes):
            return self
        scopes, radii = [self.scopes[i] for i in rows], [self.radii[i] for i in rows]
        probes = [self.probes[i] for i in rows]
        return Lookups(scopes, self.keys[rows], probes, radii, self.partitioned)


class Wait(NamedTuple):
    """The longest round trip that a lookup waits for, and whether it may wait for a new link."""

    seconds: float
    may_connect: bool

    def bears(self, peer: Peer) -> bool:
        return peer.answers_within(self.seconds, self.may_connect)


class Search:
    """Finds candidates for a client's lookups, in its mirrors or else by asking the shards."""

    def __init__(self, job: str, placement: ShardRing, mirrors: Mirrors, fetcher: Fetcher) -> None:
        self.mirrored = 0
        self._job = job
        self._placement = placement
        self._mirrors, self._fetcher = mirrors, fetcher

    def propose(
        self, lookups: Lookups, limit: int, deadline: float, wait: Wait | None = None
    ) -> list[list[Entry] | None]:
        """For each key the entries within its radius, nearest first; None for want of an answer.

        Without a `wait`, the caller is in the background and can bear slow answers.
        """
        found: list[list[Entry] | None] = [None] * len(lookups.scopes)
        for scope in self._mirrors.scopes.keys() & lookups.scopes:
            rows = [row for row, each in enumerate(lookups.scopes) if each == scope]
            if (copy := self._mirrors.copy_of(scope, len(rows))) is not None:
                index, is_all = copy
                near = index.find(*lookups.select(rows).query, limit, self._fetcher.unreachable)
                for row, entries in zip(rows, near, strict=True):
                    if entries or is_all:
                        found[row] = entries
                        self.mirrored += 1
        if None in found and (ring := self._placement.ring).peers:
            rows = [row for row, entries in enumerate(found) if entries is None]
            some = lookups.select(rows)
            for row, answer in zip(rows, self.ask(ring, some, limit, deadline, wait), strict=True):
                found[row] = answer
            if wait:
                buckets = None if some.partitioned else [probes[0] for probes in some.probes]
                self._mirrors.note_asked(some.scopes, buckets)
        return found

    def ask(
        self, ring: Ring, lookups: Lookups, limit: int, deadline: float, wait: Wait | None
    ) -> list[list[Entry] | None]:
        """`propose`, from the shards alone."""
        owners = iter(ring.owners([bucket for probes in lookups.probes for bucket in probes]))
        parts: dict[tuple[Peer, bytes], dict[int, list[int]]] = defaultdict(dict)
        for row, probes in enumerate(lookups.probes):
            table = lookups.scopes[row] if lookups.partitioned else b""
            for bucket in probes:
                parts[next(owners), table].setdefault(row, []).append(bucket)
        calls, rows_of, unanswered = [], [], set[int]()
        patience, without = deadline - time.monotonic(), self._fetcher.unreachable or None
        for (peer, table), wanted in parts.items():
            if wait and not wait.bears(peer):
                unanswered.update(wanted)
                continue
            for start in range(0, len(wanted), protocol.MOST_KEYS):
                rows = list(wanted)[start : start + protocol.MOST_KEYS]
                some = lookups.select(rows)
                buckets = [wanted[row] for row in rows]
                query = protocol.Query(
                    self._job, patience, table, buckets, some.radii, limit, without
                )
                calls.append(Call(peer, query, some.keys))
                rows_of.append(rows)
        if calls:
            exchange(calls, deadline, patient=wait is None)
        proposed: list[list[Entry]] = [[] for _ in lookups.scopes]
        for call, rows in zip(calls, rows_of, strict=True):
            if isinstance(call.reply, protocol.Found):
                for row, entries in zip(rows, call.reply.entries, strict=False):
                    proposed[row] += entries
            else:
                unanswered.update(rows)
        return [
            (entries and _within(entries, lookups.keys[row], lookups.radii[row]))
            or (None if row in unanswered else [])
            for row, entries in enumerate(proposed)
        ]


def _within(entries: list[Entry], key: np.ndarray, radius: float) -> list[Entry]:
    """A shard only proposes: the distance is measured again here."""
    return [entry for entry in within(entries, key, radius, MAX_LIMIT) if entry.is_intact()]
