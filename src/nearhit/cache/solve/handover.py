"""Passes a location's history to its next owner, where chunks move between clients.

The gates judge an input by the path that led to it, so entries alone give a new owner no hits.
After each call, the owner leaves a note in the index: the path, what the policy has learned, and
the location's entries. The next owner asks for it, and decides as the last one would have.
A note is only advice. Its entries are checked like any others, and without it the call misses.
"""

from collections import deque

import msgspec

from nearhit.cache.local.entry import Entry
from nearhit.cache.operator_entries import OperatorEntries
from nearhit.cache.policy.reuse import Lessons, ReusePolicy
from nearhit.cache.policy.solver_path import PathState
from nearhit.cache.solve.inputs import Input
from nearhit.cache.solve.locations import InputSequence, Location

# Seconds that moving chunks must be worth, per call. A hit through a note takes up to 2 ms, and in
# lockstep a trial costs about twice its own time.
_COST = 0.005
# Where no note arrives in so many iterations, as on a slow network, all clients give up on them,
# and try again together at multiples of so many.
_PATIENCE, _RETRY = 3, 16
_MEMORY = 0.8  # of the share of calls that have moved, from one round to the next


class _Note(msgspec.Struct, array_like=True):
    iteration: int
    entries: list[Entry]
    path: PathState
    lessons: Lessons
    searching: bool
    symmetric: bool
    seconds: tuple[float, ...]
    bears_lag: bool
    streak: int


_decode = msgspec.msgpack.Decoder(_Note).decode


class Handover:
    """One operator's notes. They are left only while enough chunks move for that to pay."""

    def __init__(self, entries: OperatorEntries, policy: ReusePolicy) -> None:
        self.active = False
        self._entries, self._store, self._policy = entries, entries.context.store, policy
        self._first = (entries.context.iterations or range(0)).start
        self._possible = self._store.in_cluster and entries.declared.per_location
        self._calls = self._moved = self._answered = 0  # in this iteration
        self._unanswered = 0  # iterations in a row in which notes were asked for, and none came
        self._moving = 0.0  # the share of calls

    def next_iteration(self) -> None:
        self._unanswered = (
            0 if self._answered else self._unanswered + (self.active and self._moved > 0)
        )
        if self._store.iteration % _RETRY == 0:
            self._unanswered = min(self._unanswered, _PATIENCE - 2)
        if self._calls:
            self._moving = max(self._moved / self._calls, _MEMORY * self._moving)
        self._calls = self._moved = self._answered = 0
        self._choose(self._moving)

    def take(self, place: Location, x: Input, iteration: int, now: int, deadline: float) -> None:
        """Carry on from the last owner, if the location was not here in the last iteration."""
        if not self._possible or place.unplaced:
            return
        self._calls += 1
        if place.iteration >= iteration - 1:
            return
        self._moved += 1
        if not self.active:  # so that the first move already leaves notes
            return self._choose(self._moved / (self._calls + 1))
        found = self._store.note(x.scope, deadline, self._entries.usage)
        if found is None or found.id == place.note:
            self._moved -= found is not None
            return
        self._answered += 1
        try:
            note = _decode(found.metadata)
        except msgspec.DecodeError:
            return
        age = self._first + self._store.iteration - note.iteration
        if age < 0 or iteration - age <= place.iteration or not note.path.fits(x.encoded.key):
            return
        with self._entries.lock:
            self._take_entries(place, x, note.entries)
            if age:  # or else another client has just made this very call
                self._take_path(place, place.sequence_of(x), note, now - age)
            place.note = found.id

    def leave(self, place: Location, x: Input, streak: int) -> None:
        """Leave a note on the call that makes this `streak`. Nothing waits for it to arrive."""
        if not self.active or place.unplaced or not place.sequences:
            return
        with self._entries.lock:
            for entry in place.entries:
                entry.seal = entry.seal or entry.description_sum()
            note = _Note(
                self._first + self._store.iteration,
                list(place.entries),
                place.sequences[-1].path.state(),
                self._policy.lessons(),
                place.search.seen,
                bool(place.symmetric),
                place.seconds,
                place.bears_lag,
                streak,
            )
        packed, usage = msgspec.msgpack.encode(note), self._entries.usage
        place.note = self._store.leave_note(x.scope, packed, place.note, usage)

    def _choose(self, moving: float) -> None:
        usage = self._entries.usage
        self.active = moving * usage.recompute > _COST and self._unanswered < _PATIENCE
        usage.adopts = not self.active  # a copy would be left behind at once

    def _take_entries(self, place: Location, x: Input, entries: list[Entry]) -> None:
        """The note's list replaces this client's, whose other results are freed."""
        store, usage = self._store, self._entries.usage
        own = {entry.id: entry for entry in place.entries if store.owns(entry)}
        place.entries = deque()
        for entry in entries:
            if entry.id in own:
                place.entries.append(own.pop(entry.id))
            elif entry.scope == x.scope and entry.is_intact() and usage.accepts(entry):
                entry.prefetched = True
                place.entries.append(entry)
        for entry in own.values():
            store.supersede(entry)

    def _take_path(self, place: Location, sequence: InputSequence, note: _Note, then: int) -> None:
        sequence.path.restore(note.path)
        sequence.round, sequence.unseen = then, place.bypassed
        place.search.resume(sequence.path.last_two())
        place.search.seen |= note.searching
        place.symmetric &= note.symmetric
        place.seconds = place.seconds or note.seconds
        place.bears_lag, place.streak = note.bears_lag, note.streak
        self._policy.take(note.lessons)
