"""Asks the sharded index which entries lie near some keys."""

import time
from collections import Counter, defaultdict
from dataclasses import dataclass

import numpy as np

from nearhit.cache import protocol
from nearhit.cache.entry import Entry
from nearhit.cache.mirrors import Mirrors
from nearhit.cache.peers import Call, Peer, exchange
from nearhit.cache.placement import Placement


@dataclass(slots=True)
class Lookups:
    """Keys to search for, with the scope, buckets and radius of each."""

    scopes: list[bytes]
    keys: np.ndarray
    probes: list[list[int]]
    radii: list[float]
    partitioned: bool

    def select(self, rows: list[int]) -> "Lookups":
        if len(rows) == len(self.scopes):
            return self
        scopes, radii = [self.scopes[i] for i in rows], [self.radii[i] for i in rows]
        probes = [self.probes[i] for i in rows]
        return Lookups(scopes, self.keys[rows], probes, radii, self.partitioned)


class Search:
    def __init__(self, job: str, placement: Placement, mirrors: Mirrors) -> None:
        self.mirrored = 0
        self._job = job
        self._placement = placement
        self._mirrors = mirrors

    def propose(
        self, lookups: Lookups, limit: int, deadline: float, patient: bool = False
    ) -> tuple[list[list[Entry]], set[int]]:
        """Unchecked candidates for each key, and the keys for which a shard gave no answer."""
        count = len(lookups.scopes)
        proposed: list[list[Entry]] = [[] for _ in range(count)]
        ring = self._placement.ring
        if not ring.peers:
            return proposed, set(range(count))
        buckets = list({bucket for probes in lookups.probes for bucket in probes})
        owner_of = dict(zip(buckets, ring.owners(buckets), strict=True))
        parts: dict[tuple[Peer, bytes], dict[int, list[int]]] = defaultdict(dict)
        for row, (scope, probes) in enumerate(zip(lookups.scopes, lookups.probes, strict=True)):
            for bucket in probes:
                parts[owner_of[bucket], scope].setdefault(row, []).append(bucket)

        to_ask: dict[tuple[Peer, bytes], dict[int, list[int]]] = defaultdict(dict)
        asked = Counter[tuple[Peer, bytes]]()
        for part, wanted in parts.items():
            found = None
            if self._mirrors:
                some = lookups.select(list(wanted))
                found = self._mirrors.find(part, [*wanted.values()], some.keys, some.radii, limit)
            if found is None:
                to_ask[part if lookups.partitioned else (part[0], b"")].update(wanted)
                asked[part] = len(wanted)
            else:
                self.mirrored += len(found)
                for row, entries in zip(wanted, found, strict=True):
                    proposed[row] += entries
        if not to_ask:
            return proposed, set()
        unanswered = self._ask(lookups, to_ask, proposed, limit, deadline, patient)
        for part, times in () if patient else asked.items():
            bucket_asked = next(iter(parts[part].values()))[0]
            self._mirrors.note_asked(part, None if lookups.partitioned else bucket_asked, times)
        return proposed, unanswered

    def _ask(
        self,
        lookups: Lookups,
        to_ask: dict[tuple[Peer, bytes], dict[int, list[int]]],
        proposed: list[list[Entry]],
        limit: int,
        deadline: float,
        patient: bool,
    ) -> set[int]:
        calls, rows_of = [], []
        patience = deadline - time.monotonic()
        for (peer, table), wanted in to_ask.items():
            all_rows = sorted(wanted)
            for start in range(0, len(all_rows), protocol.MOST_KEYS):
                rows = all_rows[start : start + protocol.MOST_KEYS]
                probes, radii = [wanted[row] for row in rows], [lookups.radii[i] for i in rows]
                query = protocol.Query(self._job, patience, table, probes, radii, limit)
                calls.append(Call(peer, query, lookups.keys[rows]))
                rows_of.append(rows)
        exchange(calls, deadline, patient=patient)
        unanswered: set[int] = set()
        for call, rows in zip(calls, rows_of, strict=True):
            if isinstance(call.reply, protocol.Found):
                for row, entries in zip(rows, call.reply.entries, strict=False):
                    proposed[row] += entries
            else:
                unanswered.update(rows)
        return unanswered
