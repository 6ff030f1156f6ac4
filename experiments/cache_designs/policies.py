"""Eviction policies that lost.

python -m benchmarks.cache.eviction --policies experiments.cache_designs.policies:{Lru,S3Fifo}
"""

from collections import OrderedDict

from nearhit.cache.local.entry import Entry
from nearhit.cache.local.eviction import CyclePolicy


class _Queued(CyclePolicy):
    """Admits everything, and evicts in the order that `_next_victim` gives."""

    def victims(self, newcomer: Entry, siblings: list[Entry], needed: int) -> list[Entry]:
        return [self._next_victim()] if self.entries else []

    def _next_victim(self) -> Entry:
        raise NotImplementedError


class Lru(_Queued):
    def __init__(self) -> None:
        super().__init__()
        self._order: OrderedDict[int, Entry] = OrderedDict()

    def hit(self, entries: list[Entry]) -> None:
        for entry in entries:
            self._order.move_to_end(entry.id)

    def add(self, entry: Entry) -> None:
        super().add(entry)
        self._order[entry.id] = entry

    def remove(self, entry: Entry) -> None:
        super().remove(entry)
        del self._order[entry.id]

    def _next_victim(self) -> Entry:
        return next(iter(self._order.values()))


class S3Fifo(_Queued):
    """A small queue on probation, a main queue with second chances, and ghosts of the evicted."""

    def __init__(self) -> None:
        super().__init__()
        self._small: OrderedDict[int, Entry] = OrderedDict()
        self._main: OrderedDict[int, Entry] = OrderedDict()
        self._ghosts: OrderedDict[int, bool] = OrderedDict()
        self._uses: dict[int, int] = {}

    def hit(self, entries: list[Entry]) -> None:
        for entry in entries:
            self._uses[entry.id] = min(self._uses[entry.id] + 1, 3)

    def add(self, entry: Entry) -> None:
        super().add(entry)
        self._uses[entry.id] = 0
        (self._main if self._ghosts.pop(entry.bucket, False) else self._small)[entry.id] = entry

    def remove(self, entry: Entry) -> None:
        super().remove(entry)
        del self._uses[entry.id]
        self._main.pop(entry.id, None)
        if self._small.pop(entry.id, None) is not None:
            self._ghosts[entry.bucket] = True
            while len(self._ghosts) > 0.9 * len(self.entries):
                self._ghosts.popitem(last=False)

    def _next_victim(self) -> Entry:
        while True:
            on_probation = len(self._small) >= 0.1 * len(self.entries) or not self._main
            queue = self._small if on_probation else self._main
            entry = next(iter(queue.values()))
            if not self._uses[entry.id]:
                return entry
            self._main[entry.id] = queue.pop(entry.id)
            self._uses[entry.id] = 0 if on_probation else self._uses[entry.id] - 1
