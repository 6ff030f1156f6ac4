"""Passes a location's plan and result to its next owner, where chunks move between clients.

After each call, the owner leaves a note in the index. The next owner asks for the notes of all its
new chunks at once, and decides as the last would have. A note is only advice: its entries are
checked like any others, its keys must lead on to the new input, and without it the call misses.
"""

import math
import time
from collections.abc import Callable

import msgspec
import numpy as np

from nearhit.cache.linear.places import Place
from nearhit.cache.local.clock import unhindered
from nearhit.cache.local.entry import Entry
from nearhit.cache.operator_entries import OperatorEntries, deadline_for
from nearhit.cache.remote.notes import Change
from nearhit.cache.turns.lives import LONGEST, Course

_REMEMBERED = 16  # calls after a move, in which notes are left
_PATIENCE = 3  # calls that may ask in vain. The first does, since it comes before any note
_REST = 32  # at multiples of so many calls, all clients try again together
NOTES_AT_ONCE = 16
"""That are asked for under one deadline, which must leave time to fetch. Each has about 14 KB."""
_LARGEST_BATCH = 32  # notes that are sent under one deadline
_BOTH_ENDS = 2  # a shard works about as long on a note as its client does


class _Note(msgspec.Struct, array_like=True):
    call: int
    course: Course
    keys: list[bytes]  # of the result, and then of the path
    result: Entry | None
    before: Entry | None
    seconds: float
    jump: bytes | None


_decode = msgspec.msgpack.Decoder(_Note).decode


class Handover:
    """One operator's notes. They are left only while chunks move, and others' notes arrive."""

    def __init__(self, entries: OperatorEntries, release: Callable[[Place], None]) -> None:
        self._release = release
        self._entries, self._store = entries, entries.context.store
        self._moved_at = -math.inf
        self._in_vain: set[int] = set()  # calls that have asked since a note last came
        self._resume = 0

    def notice_move(self, now: int) -> None:
        if self._store.in_cluster:
            self._moved_at = now

    def is_active(self, now: int) -> bool:
        return self._resume <= now <= self._moved_at + _REMEMBERED

    def take(self, places: list[Place], now: int, worth: float) -> float:
        """Carry on from the last owners of these, and return the seconds that this has cost.

        A hit would save `worth` seconds.
        """
        began, deadline = unhindered(), deadline_for(time.monotonic())
        notes = self._store.notes([place.scope for place in places], deadline, worth * len(places))
        for place, found in zip(places, notes, strict=True):
            note = self._checked(found, place, now) if found else None
            if note and note.result and place.result and note.result.id == place.result.id:
                note.result, place.result = place.result, None  # the chunk has come back to it
            self._release(place)
            if found and note:
                place.result_key, *place.path = (np.frombuffer(k, np.float32) for k in note.keys)
                place.course, place.followed, place.note = note.course, note.call, found.id
                place.result, place.before = note.result, note.before
                place.seconds = note.seconds
                place.jump = np.frombuffer(note.jump, np.float32) if note.jump else None
        self._in_vain = set() if any(notes) else self._in_vain | {now}
        if len(self._in_vain) >= _PATIENCE and self._entries.context.cost_rule:
            self._in_vain, self._resume = set(), (now // _REST + 1) * _REST
        return _BOTH_ENDS * (unhindered() - began)

    def leave(self, places: list[Place], now: int, worth: float) -> float:
        """Replace the notes of these. One that was not followed in call `now` gets none."""
        began = unhindered()
        for start in range(0, len(places), _LARGEST_BATCH):
            batch = places[start : start + _LARGEST_BATCH]
            changes: list[Change] = [(each.scope, _text(each, now), each.note) for each in batch]
            ids = self._store.leave_notes(
                changes, deadline_for(time.monotonic()), worth * len(batch)
            )
            for place, note in zip(batch, ids, strict=True):
                place.note = note
        return _BOTH_ENDS * (unhindered() - began)

    def _checked(self, found: Entry, place: Place, now: int) -> _Note | None:
        """The note, if it is of the last call and makes sense."""
        try:
            note = _decode(found.metadata)
        except msgspec.DecodeError:
            return None
        course, size = note.course, 4 * self._entries.context.sketch.size
        entries = [entry for entry in (note.result, note.before) if entry]
        is_sound = (
            note.call == now - 1
            and len(note.keys) > 1
            and (note.jump is None or len(note.jump) == size)
            and all(len(key) == size for key in (*note.keys, *(e.key_bytes for e in entries)))
            and 1 <= min(course.life, course.longest) <= max(course.life, course.longest) <= LONGEST
            and course.losses >= 0
            and course.due < now + LONGEST
            and 0 <= note.seconds < math.inf
            and all(e.scope == place.scope and e.is_intact() for e in entries)
            and all(map(self._entries.usage.accepts, entries))
        )
        for entry in entries:
            entry.prefetched, entry.stored, entry.published = True, False, False
        return note if is_sound else None


def _text(place: Place, now: int) -> bytes | None:
    if place.followed != now or place.result_key is None:
        return None
    for entry in filter(None, (place.result, place.before)):
        entry.seal = entry.description_sum()
    keys = [key.tobytes() for key in (place.result_key, *place.path)]
    jump = None if place.jump is None else place.jump.tobytes()
    note = _Note(now, place.course, keys, place.result, place.before, place.seconds, jump)
    return msgspec.msgpack.encode(note)
