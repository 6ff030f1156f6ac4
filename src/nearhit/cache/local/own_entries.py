"""The entries that one client holds itself: their keys, their space and their eviction."""

import itertools
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import numpy as np

from nearhit.cache.local.arena import GRANULE, Arena, Space, footprint
from nearhit.cache.local.entry import EXTENT, Entry, end_of, spans
from nearhit.cache.local.eviction import CROWD, CyclePolicy
from nearhit.cache.local.forks import Inherited
from nearhit.cache.local.index import Index
from nearhit.cluster import limits
from nearhit.libc import HUGE_PAGE, trim_heaps

_AHEAD = 64 << 20  # the most memory made resident ahead of need
_SLACK = 2 << 20
_LOOKUPS_WAIT = 0.001  # seconds; longer than a step of trimming


class OwnEntries:
    """Payloads, keys and bookkeeping together stay within `capacity` bytes.

    Nothing that a lookup calls waits long for the lock: its work is put off, or left out.
    """

    def __init__(self, node: str, capacity: int) -> None:
        capacity = min(capacity, limits.most_shared_memory())
        self.arena = Arena(node, capacity)
        self.index = Index()
        self.policy = CyclePolicy()
        self.capacity = capacity
        self.used = self.evicted = self.refused = 0
        self.records = 0  # the part of `used` that has been charged for other things than entries
        self.ids = itertools.count(self.arena.holder.arena)
        self.held: set[int] = set()  # the ids of those that no put may evict
        self.moved: dict[int, bytes] = {}  # by id, the payloads of those that the arena has lost
        self._overhead = self._touched = 0
        self._most_overhead = 0  # since the heap was last trimmed
        self._space = Space(capacity)
        self.dropped: Callable[[Entry], None] = lambda _: None
        self._lock = threading.RLock()
        self._put_off: deque[tuple[Callable[[Any], None], Any]] = deque()
        self._trimming: Iterator[bool] | None = None
        self._pins = weakref.WeakValueDictionary[int, np.ndarray]()  # by the entry's id
        self._dropped_pins = weakref.WeakValueDictionary[int, np.ndarray]()
        self._may_pin = True
        self._inherited = Inherited(self._live_pins)
        # Filled by the garbage collector, which may run while the lock is held.
        self._unpinned: deque[Entry] = deque()

    @property
    def room_for_records(self) -> int:
        """Bytes that may still be charged. Half of the capacity is kept for results."""
        return self.capacity // 2 - self.records

    def admit(self, entries: Sequence[Entry]) -> list[bool]:
        """Give extents to the entries worth keeping. Follow with `shelve` or `abandon`."""
        with self._lock:
            self._catch_up()
            admitted = [self._admit(entry) for entry in entries]
            top = self._space.top
            self._touched = max(self._touched, top)
            if self._touched + self._overhead > self.capacity + self.capacity // 16 + _SLACK:
                # The keys of small entries now take memory that large payloads once did.
                self._trimming = self._trimming or self._trim()
            self._go_on_trimming()
        self._return_freed_keys()
        self.refused += admitted.count(False)
        ahead = max(top // 8, min(4 * top, 3 * HUGE_PAGE))
        self.arena.reserve(top + min(ahead, _AHEAD, self.capacity - self.used))
        return admitted

    def shelve(self, entries: Sequence[Entry]) -> None:
        with self._lock:
            for entry in entries:
                entry.stored = True
                self.index.add(entry)
                self.policy.add(entry)

    def describe(self, entry: Entry, metadata: bytes) -> None:
        """Replace the metadata of an entry that has been admitted but not shelved."""
        with self._lock:
            self.used += len(metadata) - len(entry.metadata)
            self._overhead += len(metadata) - len(entry.metadata)
            entry.metadata = metadata

    def drop_unused(self, bucket: int, since: int) -> None:
        """Free a location's few entries that have not been put or hit after the access `since`."""
        with self._lock:
            self._catch_up()
            if len(entries := self.index.items(bucket, CROWD + 1)) <= CROWD:
                for entry in entries:
                    if entry.used <= since:
                        self._drop(entry)

    def abandon(self, entries: Sequence[Entry]) -> None:
        with self._lock:
            for entry in entries:
                self._free(entry)

    def drop(self, entry: Entry) -> None:
        self._soon(self._drop_if_own, entry)

    def charge(self, size: int) -> None:
        """Count bytes that the client keeps elsewhere, or no longer does if `size` is negative."""
        self._soon(self._charge, size)

    @contextmanager
    def unless_busy(self) -> Iterator[bool]:
        """Whether the lock could be had at once. Calls within the block then wait for nobody."""
        free = self._lock.acquire(blocking=False)
        try:
            yield free
        finally:
            if free:
                self._lock.release()

    def pin(self, entry: Entry, admitted: bool = False) -> np.ndarray | None:
        """The entry's bytes where they lie. Nothing else is put there while the array is alive.

        None unless the entry is in this arena, in one stretch, and is stored or just `admitted`.
        A lookup also gets None if it would have to wait.
        """
        if not self._lock.acquire(timeout=-1 if admitted else _LOOKUPS_WAIT):
            return None
        try:
            here = (
                entry.holder is self.arena.holder and (entry.stored or admitted) and self._may_pin
            )
            if not (here and len(entry.extents) == EXTENT.size and len(self.arena.memory)):
                return None
            if (pinned := self._pins.get(entry.id)) is None:
                start, _ = EXTENT.unpack(entry.extents)
                pinned = np.frombuffer(self.arena.memory, np.uint8, entry.size, start)
                self._pins[entry.id] = pinned
            return pinned
        finally:
            self._lock.release()

    def end_pinning(self) -> list[tuple[int, int]]:
        """Hand out no more results in place. Returns the start and end of those still in use."""
        with self._lock:
            self._may_pin = False
            pins = self._live_pins()
            return [(start := self.arena.offset_of(pin), start + pin.nbytes) for pin in pins]

    def release_held(self) -> None:
        """Let any entry be evicted again, and free the payloads that were moved out."""
        with self._lock:
            self.held.clear()
            self._charge(-sum(map(len, self.moved.values())))
            self.moved.clear()

    def note_hits(self, sets: Sequence[list[Entry]]) -> None:
        self._soon(self._note_hits, sets)

    def resize(self, capacity: int) -> None:
        """Change the capacity, up to what it was at first, and return any excess to the system."""
        with self._lock:
            self._catch_up()
            capacity = min(capacity, len(self.arena.memory))
            if capacity < self.capacity:
                self._trimming = self._trim()
            self.capacity = capacity
        while self._trimming:
            time.sleep(0)  # lets a lookup have the interpreter
            with self._lock:
                self._go_on_trimming()

    def close(self) -> None:
        with self._lock:
            self.capacity = self.used = self.records = 0
            self._put_off.clear()
            self.moved.clear()
            self._trimming, self._unpinned = None, deque()
            self.arena.close(self._live_pins())
            self._inherited.close()
            for entry in self.policy.entries:
                entry.stored = False
            self.index, self.policy.entries = Index(), []

    def _live_pins(self) -> list[Any]:
        """The arrays in the arena that are still referred to. It needs no lock."""
        references = self._pins.valuerefs() + self._dropped_pins.valuerefs()
        return [pin for reference in references if (pin := reference()) is not None]

    def _soon(self, work: Callable[[Any], None], argument: Any) -> None:
        """Do it now if the lock is free, or else before the next change."""
        self._put_off.append((work, argument))
        if self._lock.acquire(blocking=False):
            try:
                self._do_put_off()
            finally:
                self._lock.release()

    def _do_put_off(self) -> None:
        while self._put_off:
            work, argument = self._put_off.popleft()
            work(argument)

    def _note_hits(self, sets: Sequence[list[Entry]]) -> None:
        for entries in sets:
            self.policy.hit(entries)

    def _drop_if_own(self, entry: Entry) -> None:
        if entry.stored and entry.holder is self.arena.holder:
            self._drop(entry)

    def _charge(self, size: int) -> None:
        self.records += size
        self.used += size
        self._overhead += size

    def _return_freed_keys(self) -> None:
        """Large payloads may take the room of many keys, whose memory the heap would keep."""
        self._most_overhead = max(self._most_overhead, self._overhead)
        worthwhile = max(min(self.capacity // 16, self._most_overhead // 2), _SLACK)
        if self._most_overhead - self._overhead > worthwhile:
            self._most_overhead = self._overhead
            trim_heaps()

    def _go_on_trimming(self) -> None:
        if self._trimming and not next(self._trimming, False):
            self._trimming = None

    def _trim(self) -> Iterator[bool]:
        """Evict and free from the top of the arena until it and the keys fit, in short steps."""
        outside = self._overhead * min(self.capacity / (self.used + 1), 1)
        held = [each for each in self.policy.entries if each.id in self.held] if self.held else []
        if any(end_of(entry) > self.capacity - outside for entry in held):
            outside += min(sum(entry.size for entry in held), max(self.room_for_records, 0))
        self._space.set_limit(int(self.capacity - outside))
        limit = self._space.limit
        for too_high, spared in ((True, set()), (False, self.held), (False, set())):
            needed = self._space.top > limit if too_high else self.used > self.capacity
            for count, entry in enumerate(self.policy.last_to_first() if needed else ()):
                must_go = end_of(entry) > limit if too_high else self.used > self.capacity
                if entry.stored and must_go and entry.id not in spared:
                    if too_high and entry.id in self.held:
                        self._move_out(entry)
                    self._drop(entry)
                if count % 64 == 63:
                    yield True
        self._touched = min(self._touched, max(self._space.top, limit))
        while self.arena.release_above(max(self._space.top, self._space.limit)):
            yield True

    def _move_out(self, entry: Entry) -> None:
        """Keep the payload among the records for a repeated call, if there is room."""
        if self.room_for_records >= entry.size:
            memory, stretches = self.arena.memory, spans(entry.extents, entry.size)
            self.moved[entry.id] = b"".join([memory[at : at + size] for at, size in stretches])
            self._charge(entry.size)

    def _admit(self, entry: Entry) -> bool:
        siblings = self.index.items(entry.bucket, CROWD + 1)
        self.policy.offer(entry, siblings)
        size = footprint(entry.size)
        charge = size + entry.overhead
        while charge <= self.capacity:
            excess = self.used + charge - self.capacity
            if excess <= 0 and (extents := self._space.take(size)):
                entry.extents = extents
                self.used += charge
                self._overhead += charge - size
                return True
            room = self.capacity - self._overhead
            if excess <= 0 and self._space.limit + GRANULE <= room and not self._trimming:
                self._space.set_limit(min(room + _SLACK, self.capacity))  # the limit is out of date
                continue
            siblings = [each for each in siblings if each.stored]
            victims = self.policy.victims(
                entry, siblings, excess if excess > 0 else size, self.held
            )
            if not victims:
                break
            for victim in victims:
                self._drop(victim)
            self.evicted += len(victims)
        return False

    def _drop(self, entry: Entry) -> None:
        entry.stored = False
        self.index.pop(entry.id)
        self.policy.remove(entry)
        self._free(entry)
        self.dropped(entry)

    def _catch_up(self) -> None:
        self._do_put_off()
        self._inherited.release_ended()
        while self._unpinned:
            self._free(self._unpinned.popleft())

    def _free(self, entry: Entry) -> None:
        if self._pins and (pinned := self._pins.get(entry.id)) is not None:
            self._dropped_pins[entry.id] = pinned
            del self._pins[entry.id]
            weakref.finalize(pinned, self._unpinned.append, entry)
            return
        if entry.sums:  # or else it has no stamp, and its pages may not be resident
            self.arena.set_stamp(entry.extents)
        self._space.give_back(entry.extents)
        self.used -= footprint(entry.size) + (overhead := entry.overhead)
        self._overhead -= overhead
