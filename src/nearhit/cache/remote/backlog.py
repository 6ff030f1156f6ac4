"""A queue of a client's entries that keeps none of them alive, since nothing counts its memory."""

from collections import deque
from collections.abc import Iterable
from contextlib import suppress

from nearhit.cache.local.entry import Entry
from nearhit.cache.local.own_entries import OwnEntries

_SLACK = 256  # ids


class Backlog:
    """It holds ids, and passes over the entries that have gone. One thread takes, and any add."""

    def __init__(self, own_entries: OwnEntries) -> None:
        self._own_entries = own_entries
        self._ids: deque[int] = deque()

    def __len__(self) -> int:
        return len(self._ids)

    def add(self, entries: Iterable[Entry], gone: Iterable[int] = ()) -> None:
        self._ids.extend([*gone, *[entry.id for entry in entries]])

    def put_back(self, other: "Backlog") -> None:
        """Move all of another's ahead of the oldest."""
        ids, other._ids = other._ids, deque()
        self._ids.extendleft(reversed(ids))

    def take(self, count: int, newest: bool = False) -> list[Entry]:
        """What is still stored of the oldest, or the `newest`, so many."""
        return self.take_with_gone(count, newest)[0]

    def take_with_gone(self, count: int, newest: bool = False) -> tuple[list[Entry], list[int]]:
        """`take`, and the ids of the others."""
        pop, get, ids = (
            self._ids.pop if newest else self._ids.popleft,
            self._own_entries.index.get,
            [],
        )
        with suppress(IndexError):
            for _ in range(count):
                ids.append(pop())
        entries = list(map(get, ids))
        gone = [each for each, entry in zip(ids, entries, strict=True) if entry is None]
        return [entry for entry in entries if entry is not None], gone

    def prune(self) -> None:
        """Forget the entries that have gone, once they are most."""
        if len(self._ids) > 2 * len(self._own_entries.index) + _SLACK:
            kept = dict.fromkeys(entry.id for entry in self.take(len(self._ids)))
            self._ids.extendleft(reversed(kept))
