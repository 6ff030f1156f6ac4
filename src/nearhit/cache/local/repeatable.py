"""Keeps what an iteration's near hits were made of, so that a repeated call gets the same bits."""

import threading

import numpy as np

from nearhit.cache.local.entry import PIECE, Entry
from nearhit.cache.local.own_entries import OwnEntries
from nearhit.cache.local.payloads import checksum


class Repeatable:
    """One client's entries that are not to be freed yet, and its copies of others' results."""

    def __init__(self, own_entries: OwnEntries) -> None:
        self._own_entries = own_entries
        self._held = own_entries.held
        self._superseded: list[Entry] = []
        self._copies: list[Entry] = []
        self._charged = 0
        self._lock = threading.Lock()  # of that

    def hold(self, entries: list[Entry]) -> bool:
        """Keep this client's own. False if any lies in memory that another client may reuse."""
        holder = self._own_entries.arena.holder
        self._held.update([entry.id for entry in entries if entry.holder is holder])
        return all(entry.holder is holder or entry.payload is not None for entry in entries)

    def copy(self, sources: list[Entry], result: np.ndarray) -> Entry | None:
        """An entry that carries a result whose sources `hold` has refused, if there is room.

        It counts as another client's. It has no key and no extents, so nothing finds or frees it.
        """
        like = next(each for each in sources if each.holder is not self._own_entries.arena.holder)
        if not self.charge(like.overhead + like.size):
            return None
        name = next(self._own_entries.ids)
        copy = Entry(name, like.scope, b"", like.metadata, like.size, like.holder, like.bucket)
        copy.cost, copy.payload, copy.prefetched = like.cost, result.tobytes(), True
        pieces = range(0, copy.size or 1, PIECE)
        copy.sums = b"".join([checksum((copy, copy.payload, None), start) for start in pieces])
        self._copies.append(copy)
        return copy

    def charge(self, size: int) -> bool:
        """Count so many bytes in the client's memory for this iteration, if there is room."""
        if has_room := self._own_entries.room_for_records >= size:
            with self._lock:
                self._charged += size
            self._own_entries.charge(size)
        return has_room

    def supersede(self, entry: Entry) -> None:
        if entry.id in self._held:
            self._superseded.append(entry)
        else:
            self._own_entries.drop(entry)

    def next_iteration(self) -> None:
        self._own_entries.release_held()
        while self._superseded:
            self._own_entries.drop(self._superseded.pop())
        while self._copies:
            self._copies.pop().payload = b""  # whoever still refers to the entry
        with self._lock:
            charged, self._charged = self._charged, 0
        self._own_entries.charge(-charged)
