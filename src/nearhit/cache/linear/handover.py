"""Passes a location's plan and result to its next owner, where chunks move between clients.

After each call, the owner leaves a note in the index. The next owner asks for the notes of all its
new chunks at once, and decides as the last would have. A note is only advice: its entries are
checked like any others, its keys must lead on to the new input, a roll call must show that it is of
the same solve, and without it the call misses.

A note and then its result take two round trips, which a lookup seldom has time for. So a thread
brings both while the chunks that have stayed are computed. Nobody waits for it beyond a deadline.
"""

import math
import threading
import time
from collections.abc import Callable, Iterable

import msgspec
import numpy as np

from nearhit.cache.linear.places import Place
from nearhit.cache.linear.roll_call import RollCall
from nearhit.cache.local.clock import unhindered
from nearhit.cache.local.entry import Entry
from nearhit.cache.operator_entries import OperatorEntries, deadline_for
from nearhit.cache.remote.background import in_background
from nearhit.cache.remote.notes import Change
from nearhit.cache.turns.lives import LONGEST, Course

_REMEMBERED = 16  # calls after a move, in which notes are left
_PATIENCE = 3  # calls that may ask in vain. The first does, since it comes before any note
_REST = 32  # at multiples of so many calls, all clients try again together
_WAITING = 0.67  # of a lookup's time; the rest is for its key and checksum


class _Note(msgspec.Struct, array_like=True):
    call: int
    course: Course
    keys: list[bytes]  # of the result, and then of the path
    result: Entry | None
    before: Entry | None
    seconds: float
    jump: bytes | None


_decode = msgspec.msgpack.Decoder(_Note).decode


class _Errand:
    """Runs one task at a time in the background."""

    def __init__(self) -> None:
        self._idle = threading.Event()
        self._idle.set()
        self._worked = 0.0

    @property
    def is_idle(self) -> bool:
        return self._idle.is_set()

    def start(self, task: Callable[[], None]) -> None:
        def run() -> None:
            try:
                task()
            finally:
                self._worked += time.thread_time()
                self._idle.set()

        self._idle.clear()
        if not in_background(run):
            self._idle.set()

    def join(self, used: float = 0.0) -> float:
        """Wait as long as a lookup may that has `used` some seconds. Returns its tasks' cost."""
        began, now = unhindered(), time.monotonic()
        self._idle.wait(_WAITING * (deadline_for(now) - now - used))
        worked, self._worked = self._worked, 0.0
        return max(unhindered() - began, worked) + worked  # the other end works as long


Arrivals = list[tuple[int, _Note] | None]
"""For each place that was asked about, the id of its note and that note, once they have come."""


class Handover:
    """One operator's notes. They are left only while chunks move, and others' notes arrive."""

    def __init__(
        self, entries: OperatorEntries, release: Callable[[Place], None], first: int
    ) -> None:
        """`first` is the number of the solve's first call."""
        self._release, self._roll_call = release, RollCall(entries, first)
        self._entries, self._store = entries, entries.context.store
        self._moved_at = -math.inf
        self._in_vain: set[int] = set()  # calls that have asked since a note last came
        self._resume = 0
        self._asking, self._leaving = _Errand(), _Errand()

    def notice_move(self, now: int) -> None:
        if self._store.in_cluster:
            self._moved_at = now

    def is_active(self, now: int) -> bool:
        is_moving = self._resume <= now <= self._moved_at + _REMEMBERED
        may_trust = self._roll_call.has_taken_part(now + 1) and not self._roll_call.has_rival
        return is_moving and may_trust

    def end_call(self, places: Iterable[Place], now: int) -> float:
        """Answer any roll call, whether or not chunks move. Returns the seconds for that."""
        if not self._roll_call.is_due(now):
            return 0.0
        began = unhindered()
        self._roll_call.claim([place.name for place in places if place.called == now], now)
        return unhindered() - began

    def close(self, places: Iterable[Place]) -> None:
        """Remove this client's notes and claims, which a later solve would find."""
        notes: list[Change] = [(p.scope, None, p.note) for p in places if p.note is not None]
        if (changes := notes + self._roll_call.withdrawn()) and (remote := self._store.remote):
            remote.notes.write(changes)[1]()

    def ask(self, places: list[Place], now: int, worth: float) -> Arrivals:
        """Send for the notes of these, and their results. A hit would save `worth` seconds."""
        arrivals: Arrivals = [None] * len(places)
        scopes, remote = [place.scope for place in places], self._store.remote
        names = [place.name for place in places]

        def bring() -> None:
            assert remote
            entries: list[Entry] = []
            found = remote.notes.latest(scopes + self._roll_call.scopes(names, now))
            self._roll_call.take_in(claims := [each or [] for each in found[len(scopes) :]], now)
            for i, notes in enumerate(found[: len(scopes)]):
                is_ours = notes and len(claims[i]) == 1 and not self._roll_call.is_in_doubt(now)
                if is_ours and (note := self._checked(notes[0], scopes[i], now)):
                    arrivals[i] = notes[0].id, note
                    entries += filter(None, (note.result, note.before))
            remote.fetch_whole(entries, worth)

        if self._asking.is_idle and self._roll_call.has_taken_part(now):
            self._asking.start(bring)
        return arrivals

    def take(self, places: list[Place], arrivals: Arrivals, now: int) -> float:
        """Carry on from the last owners of these, and return the seconds that this has cost."""
        spent = self._asking.join()
        for place, arrival in zip(places, arrivals[:], strict=True):
            number, note = arrival or (None, None)
            if note and note.result and place.result and note.result.id == place.result.id:
                note.result, place.result = place.result, None  # the chunk has come back to it
            self._release(place)
            if note:
                place.result_key, *place.path = (np.frombuffer(k, np.float32) for k in note.keys)
                if note.course.norm is None:
                    note.course.norm = place.course.norm
                    note.course.measured_for = place.course.measured_for
                place.course, place.followed, place.note = note.course, note.call, number
                place.result, place.before = note.result, note.before
                place.seconds = note.seconds
                place.jump = np.frombuffer(note.jump, np.float32) if note.jump else None
        is_answered = any(arrivals) or self._roll_call.is_in_doubt(now)
        self._in_vain = set() if is_answered else self._in_vain | {now}
        if len(self._in_vain) >= _PATIENCE and self._entries.context.cost_rule:
            self._in_vain, self._resume = set(), (now // _REST + 1) * _REST
        return spent

    def leave(self, places: list[Place], now: int, used: float = 0.0) -> float:
        """Replace the notes of these. One that was not followed in call `now` gets none."""
        began, remote = unhindered(), self._store.remote
        if not (remote and self._leaving.is_idle):
            return 0.0
        changes: list[Change] = [(each.scope, _text(each, now), each.note) for each in places]
        ids, send = remote.notes.write(changes)
        for place, note in zip(places, ids, strict=True):
            place.note = note
        self._leaving.start(send)
        return unhindered() - began + self._leaving.join(used)

    def _checked(self, found: Entry, scope: bytes, now: int) -> _Note | None:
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
            and (course.norm or 0.0) >= 0
            and course.due < now + LONGEST
            and 0 <= note.seconds < math.inf
            and all(e.scope == scope and e.is_intact() for e in entries)
            and all(map(self._entries.usage.accepts, entries))
        )
        for entry in entries:
            entry.prefetched, entry.stored, entry.published = True, False, False
        return note if is_sound else None


def _text(place: Place, now: int) -> bytes | None:
    if place.followed != now or place.result_key is None:
        return None
    result, before = (e and _described(e) for e in (place.result, place.before))
    keys = [key.tobytes() for key in (place.result_key, *place.path)]
    jump = None if place.jump is None else place.jump.tobytes()
    note = _Note(now, place.course, keys, result, before, place.seconds, jump)
    return msgspec.msgpack.encode(note)


def _described(entry: Entry) -> Entry:
    """As a note has it: sealed, and without the payload that may have been fetched for it."""
    return msgspec.structs.replace(entry, seal=entry.description_sum(), payload=None)
