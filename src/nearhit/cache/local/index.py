"""A table of entries in buckets, searched by the exact Euclidean distance between keys.

A million entries must cause no pause. So no dictionary holds more than a small share of them, as it
is copied whole when it grows, and the dictionaries hold nothing that the garbage collector follows.
"""

import math
from array import array
from collections import defaultdict
from collections.abc import Collection, Iterable
from itertools import chain, filterfalse, islice
from typing import Any

import msgspec

from nearhit.cache.local.entry import Entry, Unreachable
from nearhit.cache.native._scan import nearest

MAX_LIMIT = 64
"""The most entries that one search returns."""

_PARTS = 251  # dictionaries that ids, and buckets, are spread over
_RUN = 256  # consecutive ids, or arrivals, that share a dictionary
_FEW = 16  # entries of a bucket that are compared one by one
_EFFORT, _LEAST_EFFORT = 1024, 8
"""Keys that a search compares whole, in all and at least for each that it looks for. Each takes up
to half a microsecond, and heads rule none out where the inputs have a common part."""
_HEAD, _BLOCK = 16, 64  # as in _scan.c
_NO_PART: dict[int, Any] = {}
_EMPTY_BLOCK = array("f", [math.nan] * _HEAD * _BLOCK).tobytes()


class _Few(msgspec.Struct, gc=False):
    """A small bucket. `searched` is its entries."""

    searched: tuple[Entry, ...]

    def add(self, entry: Entry) -> None:
        self.searched += (entry,)

    def remove(self, entry: Entry) -> None:
        place = self.searched.index(entry)
        self.searched = self.searched[:place] + self.searched[place + 1 :]

    def entries(self) -> tuple[Entry, ...]:
        return self.searched


class _Many(msgspec.Struct, gc=False):
    """A large bucket. `searched` is its entries by slot, and the heads of their keys.

    Most keys are ruled out by their head, which is their first few floats. The heads are laid out
    as [block, float, slot in the block], so that a search takes a block's slots at once.
    """

    searched: tuple[dict[int, Entry], bytearray] = msgspec.field(
        default_factory=lambda: ({}, bytearray())
    )
    slots: dict[int, int] = msgspec.field(default_factory=dict)

    def add(self, entry: Entry) -> None:
        entries, heads = self.searched
        if len(entries) % _BLOCK == 0:
            heads += _EMPTY_BLOCK
        self._put(entry, len(entries))

    def remove(self, entry: Entry) -> None:
        entries, heads = self.searched
        slot, (_, last) = self.slots.pop(entry.id), entries.popitem()
        if last is not entry:
            self._put(last, slot)
        if len(entries) % _BLOCK == 0:
            del heads[-len(_EMPTY_BLOCK) :]

    def entries(self) -> Collection[Entry]:
        return self.searched[0].values()

    def _put(self, entry: Entry, slot: int) -> None:
        entries, heads = self.searched
        first = slot // _BLOCK * _BLOCK * _HEAD + slot % _BLOCK
        head = memoryview(entry.key_bytes[: 4 * _HEAD].ljust(4 * _HEAD, b"\0")).cast("f")
        memoryview(heads).cast("f")[first : first + _BLOCK * _HEAD : _BLOCK] = head
        entries[slot], self.slots[entry.id] = entry, slot


class Index:
    """Entries by id, by bucket and in order of arrival. An entry may be in only one index.

    One thread at a time may change it. Others may search it meanwhile, and at worst miss an entry
    that is being moved.
    """

    def __init__(self) -> None:
        self._ids: dict[int, dict[int, Entry]] = defaultdict(dict)
        self._buckets: dict[int, dict[int, _Few | _Many]] = defaultdict(dict)
        self._arrivals: dict[int, dict[int, Entry]] = defaultdict(dict)
        self._count = self._next_order = 0

    def __len__(self) -> int:
        return self._count

    def add(self, entry: Entry) -> bool:
        """False if its id is already there."""
        ids = self._ids[entry.id // _RUN % _PARTS]
        if entry.id in ids:
            return False
        order = entry.order = self._next_order
        ids[entry.id] = self._arrivals[order // _RUN][order] = entry
        self._next_order += 1
        self._count += 1
        buckets = self._buckets[entry.bucket % _PARTS]
        if (bucket := buckets.get(entry.bucket)) is None:
            buckets[entry.bucket] = _Few((entry,))
        elif isinstance(bucket, _Many) or len(bucket.searched) < _FEW:
            bucket.add(entry)
        else:
            buckets[entry.bucket] = _many((*bucket.entries(), entry))
        return True

    def get(self, entry_id: int) -> Entry | None:
        return self._ids.get(entry_id // _RUN % _PARTS, _NO_PART).get(entry_id)

    def pop(self, entry_id: int) -> Entry | None:
        if (entry := self._ids[entry_id // _RUN % _PARTS].pop(entry_id, None)) is None:
            return None
        self._count -= 1
        run = self._arrivals[number := entry.order // _RUN]
        del run[entry.order]
        if not run:
            del self._arrivals[number]
        elif len(run) in (_RUN // 8, _RUN // 64):  # a dictionary never shrinks by itself
            self._arrivals[number] = dict(run.items())
        buckets = self._buckets[entry.bucket % _PARTS]
        if len((bucket := buckets[entry.bucket]).entries()) == 1:
            del buckets[entry.bucket]
        else:
            bucket.remove(entry)
        return entry

    def pop_oldest(self) -> Entry | None:
        for run in self._arrivals.values():
            return self.pop(next(iter(run.values())).id)
        return None

    def find(
        self,
        probes: list[list[int]],
        keys: Any,
        radii: list[float],
        limit: int,
        without: Unreachable | None = None,
    ) -> list[list[Entry]]:
        """For each key, its buckets' entries within its radius: nearest, then newest, first.

        Among very many similar keys, it may miss any whose head differs from the key's.
        """
        if not (probes and self._count):
            return [[] for _ in probes]
        parts, found, flat = self._buckets, [], memoryview(keys).cast("B")
        size, last, searched = len(flat) // len(probes), None, list[Any]()
        effort = max(_EFFORT // len(probes), _LEAST_EFFORT)
        for row, (names, radius) in enumerate(zip(probes, radii, strict=True)):
            if names != last:
                searched, last = [], names
                for name in names:
                    if bucket := parts.get(name % _PARTS, _NO_PART).get(name):
                        searched.append(bucket.searched)
            key = flat[row * size : (row + 1) * size]
            near = nearest(searched, key, radius, limit, effort)
            if without and any(map(without.holds, near)):
                if len(near) == limit:  # they may be hiding others
                    near = nearest(searched, key, radius, MAX_LIMIT, _EFFORT)
                if len(near) == MAX_LIMIT and all(map(without.holds, near)):
                    near = [entry for name in names for entry in self.items(name, self._count)]
                near = within(filterfalse(without.holds, near), key, radius, limit)
            found.append(near)
        return found

    @property
    def cursor(self) -> int:
        """The number of entries that have ever arrived."""
        return self._next_order

    def arrived(self, start: int, stop: int) -> list[Entry]:
        """The entries that arrived between two values of `cursor`, and are still here."""
        runs = (self._arrivals.get(n, _NO_PART) for n in range(start // _RUN, stop // _RUN + 1))
        return [entry for run in runs for order, entry in run.items() if start <= order < stop]

    def items(self, bucket: int | None, most: int) -> list[Entry]:
        """Up to `most` entries of one bucket, or the oldest of all."""
        if bucket is None:
            return list(
                islice(chain.from_iterable(map(dict.values, self._arrivals.values())), most)
            )
        held = self._buckets.get(bucket % _PARTS, _NO_PART).get(bucket)
        return [] if held is None else list(islice(held.entries(), most))


def within(entries: Iterable[Entry], key: Any, radius: float, limit: int) -> list[Entry]:
    """`Index.find` among entries that are not in an index."""
    return nearest([tuple(entries)], key, radius, limit)


def _many(entries: Iterable[Entry]) -> _Many:
    bucket = _Many()
    for entry in entries:
        bucket.add(entry)
    return bucket
