"""Repeats in the background the lookups that could not wait, in case their keys are asked again.

Nobody waits for it, so it also works over a network that is too slow for the deadline. What it
finds is only a proposal: the later lookup checks it like any other. It also fetches the results
that a solve is expected to want.
"""

import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import replace

import msgspec
import numpy as np

from nearhit.cache.local.entry import Entry
from nearhit.cache.local.index import Index
from nearhit.cache.local.payloads import GOOD
from nearhit.cache.remote.background import in_background
from nearhit.cache.remote.fetch import Fetcher
from nearhit.cache.remote.search import Lookups, Search

_BATCH = 32
_PATIENCE = 0.5
_MOST = 256  # batches that wait
_SETTLING = 0.02  # seconds in which the caller may compute and store a result itself


class Deferred:
    """A client's deferred lookups, and the entries that they have found.

    `room` gives the bytes that may be kept; `wanted` filters what the index proposes.
    """

    def __init__(
        self,
        own: Index,
        search: Search,
        fetcher: Fetcher,
        room: Callable[[], int],
        wanted: Callable[[Entry], bool],
    ) -> None:
        self.used = False  # whether it has held payloads
        self._own, self._search, self._fetcher = own, search, fetcher
        self._room, self._wanted = room, wanted
        self._waiting: deque[Lookups] = deque(maxlen=_MOST)
        self._expected: deque[Entry] = deque(maxlen=_MOST)
        self._found, self._size = Index(), 0
        self._lock = threading.Lock()  # of changes to what was found
        self._running = threading.Lock()
        self._closed = False

    def take(self, lookups: Lookups, limit: int) -> list[list[Entry]]:
        """What has been found for these lookups."""
        return self._found.find(*lookups.query, limit, self._fetcher.unreachable)

    def add(self, lookups: Lookups) -> None:
        self._waiting.append(replace(lookups, keys=lookups.keys.copy()))
        self._start()

    def fetch_ahead(self, entry: Entry) -> None:
        self._expected.append(entry)
        self._start()

    def forget(self, entry: Entry, wait: bool = False) -> None:
        """A lookup doesn't wait: the entry is then forgotten at its next failure."""
        if self._lock.acquire(blocking=wait):
            if (known := self._found.pop(entry.id)) is not None:
                self._size -= known.overhead
            self._lock.release()

    def close(self) -> None:
        self._closed = True

    def _start(self) -> None:
        if self._running.acquire(blocking=False) and not in_background(self._run):
            self._waiting.clear()
            self._running.release()

    def _run(self) -> None:
        try:
            while not self._closed:
                while self._expected:
                    if self._wanted(entry := self._expected.popleft()) and self._fits(entry):
                        self._fetch(entry)
                time.sleep(_SETTLING)
                waiting = [self._waiting.pop() for _ in range(len(self._waiting))]
                if not (waiting or self._expected):
                    return
                for lookups in _joined(waiting):
                    held = self._own.find(*lookups.query, 1), self._found.find(*lookups.query, 1)
                    rows = [i for i, each in enumerate(zip(*held, strict=True)) if not any(each)]
                    for entry in self._best(lookups.select(rows[:_BATCH])) if rows else ():
                        self._fetch(entry)
        finally:
            self._running.release()

    def _best(self, lookups: Lookups) -> list[Entry]:
        proposed = self._search.propose(lookups, 4, time.monotonic() + _PATIENCE)
        best = (next(filter(self._wanted, entries), None) for entries in proposed if entries)
        distinct = {entry.id: entry for entry in best if entry is not None}
        return [entry for entry in distinct.values() if self._fits(entry)]

    def _fits(self, entry: Entry) -> bool:
        return 0 <= entry.size <= self._room()

    def _fetch(self, entry: Entry) -> None:
        while self._found and self._size + entry.size + entry.overhead > self._room():
            for oldest in self._found.items(None, 1):
                self.forget(oldest, wait=True)
        entry = msgspec.structs.replace(entry, prefetched=True)
        if not self._fetcher.is_direct(entry):  # or else only the search is worth saving
            buffer, deadline = np.empty(entry.size, np.uint8).data, time.monotonic() + _PATIENCE
            if self._fetcher.fetch([entry], [buffer], deadline, patient=True) != [GOOD]:
                return
            entry, self.used = msgspec.structs.replace(entry, payload=buffer), True
        with self._lock:
            if self._found.add(entry):
                self._size += entry.overhead


def _joined(batches: list[Lookups]) -> list[Lookups]:
    """The same lookups, in as few batches as their kinds allow."""
    kinds: dict[tuple[bool, int], list[Lookups]] = defaultdict(list)
    for batch in batches:
        kinds[batch.partitioned, batch.keys.shape[1]].append(batch)
    return [
        Lookups(
            [scope for each in alike for scope in each.scopes],
            np.concatenate([each.keys for each in alike]),
            [probes for each in alike for probes in each.probes],
            [radius for each in alike for radius in each.radii],
            partitioned,
        )
        for (partitioned, _), alike in kinds.items()
    ]
