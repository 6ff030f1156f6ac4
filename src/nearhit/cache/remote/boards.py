"""Keys in shared memory, through which the clients on one machine share exact results at once.

Keys that go through the index arrive too late for inputs that several clients have in the same
iteration, and a search costs a good part of a cheap call. So each client also posts such entries on
a board of its own, which its neighbours map. That needs no message, thread or lock between them.
A board only proposes: it may change while it is read, so its entries are checked like any others.
"""

import contextlib
import os
import threading

import msgspec
import xxhash

from nearhit import libc
from nearhit.cache.local.arena import is_open_here
from nearhit.cache.local.entry import Entry, Holder
from nearhit.cache.local.own_entries import OwnEntries
from nearhit.cluster import limits

# A board is a table of slots, and then records. A slot holds the hash of a scope and a key, with
# the number of that entry's record in its lowest bits. A record is a length and an encoded entry.
_SLOTS, _RECORDS, _RECORD = 8192, 2048, 4096
_TABLE = 8 * _SLOTS
_SIZE = _TABLE + _RECORDS * _RECORD
_MOST_NEIGHBOURS, _MOST_MET = 64, 4096

_decode = msgspec.msgpack.Decoder(Entry).decode


def _name(holder: Holder) -> str:
    return f"keys-of-nearhit-{holder.arena:x}"


def _slot_and_tag(scope: bytes, key: bytes) -> tuple[int, int]:
    tag = xxhash.xxh3_64_intdigest(scope + key) // _RECORDS
    return tag % _SLOTS, tag


class _Board:
    def __init__(self, file: int, writable: bool) -> None:
        memory, _ = libc.map_aligned(file, _SIZE, _TABLE, writable)
        self.slots, self._records = memory[:_TABLE].cast("Q"), memory[_TABLE:]

    def record(self, number: int) -> memoryview:
        return self._records[number * _RECORD : (number + 1) * _RECORD]


def _board_of(holder: Holder) -> _Board | None:
    folder, name = f"/proc/{holder.pid}/fd", f"/memfd:{_name(holder)} (deleted)"
    with contextlib.suppress(OSError), os.scandir(folder) as links:
        for link in links:
            with contextlib.suppress(OSError):  # its other files come and go
                if os.readlink(link) == name:
                    with open(link, "rb", 0) as file:
                        if os.fstat(file.fileno()).st_size == _SIZE:
                            return _Board(file.fileno(), writable=False)
    return None


class Boards:
    """A client's own board, and those of the job's other clients on its machine. Thread-safe."""

    def __init__(self, own_entries: OwnEntries) -> None:
        self._own_entries = own_entries
        self._file = open(libc.memfd_create(_name(own_entries.arena.holder)), "r+b", 0)  # noqa: SIM115
        self._own: _Board | None = None
        if limits.most_shared_memory() >= _SIZE:
            self._file.truncate(_SIZE)
            self._own = _Board(self._file.fileno(), writable=True)
        self._posted: dict[int, tuple[int, int]] = {}  # the slot and the record, by the entry's id
        self._free: list[int] = []  # records that have been used before
        self._touched = 0  # records, which count in the client's memory
        self._lock = threading.Lock()  # of that
        self._neighbours: dict[Holder, _Board] = {}  # replaced, never changed
        self._met: set[int] = set()  # arenas

    @property
    def has_neighbours(self) -> bool:
        return bool(self._neighbours)

    def post(self, entry: Entry) -> None:
        """Show one of this client's entries, if there is room and anybody to see it."""
        if not self._neighbours:
            return
        entry.seal = entry.description_sum()
        packed, own = msgspec.msgpack.encode(entry), self._own
        if own is None or len(packed) > _RECORD - 2 or (number := self._take_record()) is None:
            return
        own.record(number)[: 2 + len(packed)] = len(packed).to_bytes(2) + packed
        slot, tag = _slot_and_tag(entry.scope, entry.key_bytes)
        own.slots[slot], self._posted[entry.id] = tag * _RECORDS + number, (slot, number)
        if not entry.stored:  # another thread has evicted it meanwhile
            self.remove(entry)

    def remove(self, entry: Entry) -> None:
        if (own := self._own) and (place := self._posted.pop(entry.id, None)):
            slot, number = place
            if own.slots[slot] % _RECORDS == number:
                own.slots[slot] = 0
            self._free.append(number)

    def find(self, scope: bytes, key: bytes) -> Entry | None:
        """A neighbour's entry with this very scope and key."""
        if not (neighbours := self._neighbours):
            return None
        slot, tag = _slot_and_tag(scope, key)
        for holder, board in neighbours.items():
            if (word := board.slots[slot]) // _RECORDS == tag:
                record = board.record(word % _RECORDS)
                try:
                    entry = _decode(bytes(record[2 : 2 + int.from_bytes(record[:2])]))
                except (msgspec.DecodeError, UnicodeError):
                    continue
                is_it = (entry.scope, entry.key_bytes, entry.holder) == (scope, key, holder)
                if is_it and entry.is_intact():
                    entry.prefetched, entry.stored, entry.published = True, False, False
                    return entry
        return None

    def meet(self, holder: Holder) -> None:
        """Map the board of another client of the job, if it is on this machine. That takes time."""
        if holder.arena not in self._met and len(self._neighbours) < _MOST_NEIGHBOURS:
            if len(self._met) >= _MOST_MET:
                self._met.clear()
            self._met.add(holder.arena)
            if is_open_here(holder) and (board := _board_of(holder)):
                self._neighbours = self._neighbours | {holder: board}

    def forget_departed(self) -> None:
        for gone in [holder for holder in self._neighbours if not is_open_here(holder)]:
            self._neighbours = {h: board for h, board in self._neighbours.items() if h != gone}

    def close(self) -> None:
        self._own, self._neighbours = None, {}
        self._file.close()

    def _take_record(self) -> int | None:
        own_entries = self._own_entries
        with self._lock:
            if self._free:
                return self._free.pop()
            size = _RECORD + _TABLE * (not self._touched)
            if self._touched == _RECORDS or own_entries.records + size > own_entries.capacity // 4:
                return None
            own_entries.charge(size)
            self._touched += 1
            return self._touched - 1
