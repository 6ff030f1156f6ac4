"""Answers the calls of a linear operator: by a stored result, or by a miss that aims ahead."""

import logging
import math
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from nearhit.cache import values
from nearhit.cache.context import Group
from nearhit.cache.identity import modes_identity, name_of
from nearhit.cache.keys.key import RESOLUTION, is_in_range
from nearhit.cache.keys.path import differences
from nearhit.cache.linear import norms
from nearhit.cache.linear.handover import Handover
from nearhit.cache.linear.layout import Layout, numbers
from nearhit.cache.linear.places import Place, Places
from nearhit.cache.local.clock import unhindered
from nearhit.cache.local.entry import Entry
from nearhit.cache.local.metadata import Metadata, read_metadata
from nearhit.cache.native import _vectors
from nearhit.cache.operator_entries import OperatorEntries, deadline_for
from nearhit.cache.turns.lives import LONGEST, Course, Lives, Seen
from nearhit.cache.turns.reaction import LAGS, Reaction

log = logging.getLogger("nearhit.cache")

Compute = Callable[[list[Any], Iterable[np.ndarray]], Iterator[tuple[np.ndarray, float]]]
"""Takes locations and their inputs, and gives each one's result and the seconds that it took."""

_ORDERS = 3  # differences of a path
_FAR = 4.0  # times a limit: a location that will need many calls to come under it
_OPENING = 12  # calls in which any solver's steps are long, and its momentum is measured
_SHARPNESS = 16  # a sum of such powers over the nodes is close to its largest term
_STRAIGHT = 0.01  # of a step: a smaller bend may be rounding
_TURN = 2 * LONGEST  # steps: no stable solver bends by more in reaction to a life's end
_FEW = 10  # calls for each hit
_ADAPTING = 0.1
_UNSEEN = Seen(*[math.inf] * 5)


@dataclass(slots=True)
class _Call:
    """One location's part in a call."""

    x: np.ndarray
    location: Any
    place: Place
    layout: Layout | None = None  # that the caller gave, if `x` may be a copy
    is_followed: bool = False
    y: np.ndarray | None = None
    before: np.ndarray | None = None
    source: Entry | None = None  # of `y`, if it was read
    replaced: Entry | None = None
    lead: float = 0.0
    elapsed: float = 0.0  # calls from the last result's input to this one's
    seen: Seen = _UNSEEN
    scale: float = 0.0  # the typical norm of the inputs that it was looked up with
    used: float = 0.0  # seconds of its deadline
    spent: float = 0.0


class Calls:
    """One operator's calls. Threads may make those of different locations at once."""

    def __init__(self, entries: OperatorEntries, lives: Lives, group: Group | None = None) -> None:
        """With a `group`, each input is this node's rows, and all nodes make the same calls."""
        self._entries, self._lives, self._group = entries, lives, group
        self._context, self._store, self._usage = (
            entries.context,
            entries.context.store,
            entries.usage,
        )
        self._usage.publish = False  # the notes say where entries are
        self._places = Places(self._context, group.size if group else 0)
        self._reaction = Reaction(lives)
        self._first = self._now = (self._context.iterations or range(0)).start
        self._handover = Handover(entries, self._places.release, self._first)
        self._may_hit = lives.tolerance >= RESOLUTION
        self._warns = not (group and group.rank)
        self._driver = threading.get_ident()  # the last that declared it, or called and marked
        self._callers: set[int] = set()  # the threads that have called since `_now` began
        self._unmarked = 0  # times that it has advanced since the last mark
        self._zero = np.zeros(self._context.sketch.size, np.float32)
        self._lock = threading.Lock()

    def answer(
        self,
        xs: Sequence[np.ndarray] | np.ndarray,
        locations: Sequence[Any],
        compute: Compute,
        layouts: Sequence[Layout] | None = None,
    ) -> list[np.ndarray]:
        """The results. The function gets its inputs in the `layouts`, or else in their own."""
        calls, began = list[_Call](), time.monotonic()
        try:
            with self._lock:
                arrived, now = self._admit(xs, locations, layouts, calls), self._now
            used = (time.monotonic() - began) / (len(calls) or 1)
            for call in calls:
                call.used = used
            self._answer_all(calls, arrived, now, compute)
        finally:
            for call in calls:
                call.place.is_busy = False
        return [call.y for call in calls if call.y is not None]

    def _answer_all(
        self, calls: list[_Call], arrived: list[_Call], now: int, compute: Compute
    ) -> None:
        waits = set(map(id, arrived))
        first = [call for call in calls if id(call) not in waits] if arrived else calls
        if arrived:  # their notes and results travel while the others are computed
            places = [call.place for call in arrived]
            arrivals = self._handover.ask(places, now, self._usage.recompute)
        scale = self._answer(first, now, compute, 0.0, len(calls))
        if arrived:
            began, spent = time.monotonic(), self._handover.take(places, arrivals, now)
            waited = time.monotonic() - began
            for call in arrived:
                call.used, call.spent = call.used + waited, spent / len(arrived)
            self._answer(arrived, now, compute, scale, len(calls))
        if followed := [call for call in calls if call.is_followed]:
            self._conclude(followed, now)

    def _answer(
        self, calls: list[_Call], now: int, compute: Compute, scale: float, count: int
    ) -> float:
        """Give each call its result, and learn from the misses.

        They are part of a batch of `count` inputs, whose root-mean-square norm is at least `scale`.
        Returns that bound with their own norms. Inputs that have no key count as zero.
        """
        if followed := [call for call in calls if call.is_followed]:
            rows = self._summed([self._look(call, now) for call in followed])
            scale = math.sqrt(scale * scale + sum([row[0] for row in rows]) / count)
            for call, row in zip(followed, rows, strict=True):
                call.scale = scale if is_in_range(scale) else math.nan
                self._decide(call, row, now)
            self._plan([call for call in followed if call.y is None], now, compute)
        if len(followed) < len(calls):
            self._watch([call for call in calls if not call.is_followed], now)
        missed = [call for call in calls if call.y is None]
        inputs = (self._input(call, now) for call in missed)
        results = compute([call.location for call in missed], inputs) if missed else ()
        rows = [self._keep(call, *result) for call, result in zip(missed, results, strict=True)]
        if self._group:
            rows = self._summed_over_nodes(rows, followed)
        for call, row in zip(missed, rows, strict=True):
            self._learn(call, row)
        return scale

    def count_copying(self, seconds: float) -> None:
        """Count a copy that keeps the values of an input or a result, with or without reuse."""
        self._places.count_unavoidable(seconds)

    def is_this_threads(self) -> bool:
        """Whether this thread takes part in the operator's solve."""
        return (thread := threading.get_ident()) == self._driver or thread in self._callers

    def next_iteration(self) -> None:
        with self._lock:
            if (thread := threading.get_ident()) in self._callers:
                self._driver = thread
            if self._callers or not self._unmarked:
                self._advance()
            self._unmarked = 0

    def leave_cluster(self) -> None:
        """Before the store closes."""
        with self._lock:
            self._handover.close(self._places.known.values())

    def finish(self) -> None:
        name = self._entries.declared.name
        why, self._warns = self._warns and self.stats()["stepped_aside"], False
        if why and self._has_few_hits:
            log.warning("the operator %s had few hits: %s", name, why)
        self._lives.require_settled(name, self._now)

    def stats(self) -> dict[str, Any]:
        counts = self._entries.counts
        report, lives = counts.as_dict() | self._places.report(counts), self._lives
        is_unexplained = not report["stepped_aside"] and self._has_few_hits
        if lives.momentum and self._may_hit and (is_unexplained or not counts.lookups):
            report["stepped_aside"] = lives.settling.hindrance(self._now - 1)
        return report

    @property
    def _has_few_hits(self) -> bool:
        counts = self._entries.counts
        return _FEW * counts.hits < counts.lookups + counts.bypassed

    def _admit(
        self,
        xs: Sequence[np.ndarray] | np.ndarray,
        locations: Sequence[Any],
        layouts: Sequence[Layout] | None,
        calls: list[_Call],
    ) -> list[_Call]:
        """Fill `calls`. Returns those whose chunks may have come from another client."""
        places, names = self._places, list(map(name_of, locations))
        known = [places.known.get(name) for name in names]
        if any(place and place.called == self._now for place in known):
            self._advance()
            self._unmarked += 1
        now, arrived = self._now, []
        self._callers.add(threading.get_ident())
        is_waiting = self._lives.momentum and not self._lives.settling.may_open(now)
        given = [None] * len(names) if layouts is None else layouts
        for x, location, name, layout in zip(xs, locations, names, given, strict=True):
            place = places.at(name)
            if place is None or place.is_busy:  # a batch may hold a location twice
                calls.append(_Call(x, location, Place(Course(0)), layout))
                continue
            calls.append(call := _Call(x, location, place, layout))
            place.is_busy = True
            if is_new := place.called != now - 1:
                self._lives.count_locations(
                    max(len(places.known), name + 1 if type(name) is int else 0)
                )
                if now > self._first and not self._group:
                    self._handover.notice_move(now)
                place.trail = []
            has_moved = is_new and self._handover.is_active(now)
            place.called = now
            may_hit = self._may_hit and (now < place.course.due or not is_waiting)
            may_hit = may_hit and self._can_imitate(call)
            call.is_followed = may_hit and places.follows(place, now, has_moved)
            if call.is_followed:
                if (scope := self._entries.scope(x, name, False, *modes_identity())) != place.scope:
                    place.course.norm = None
                if place.path and (
                    scope != place.scope or not (has_moved or place.followed == now - 1)
                ):
                    places.release(place)
                elif not place.path:
                    place.path = place.trail
                place.scope = scope
                arrived += [call] * has_moved
            elif place.path:
                places.release(place)
        return arrived

    def _can_imitate(self, call: _Call) -> bool:
        """Whether the function can be given other values, which lie as the caller's do."""
        if call.layout is None and call.x.flags.forc:
            return True
        return (call.layout or Layout.of(call.x)).can_hold_any(self._store.capacity)

    def _advance(self) -> None:
        now, known = self._now, self._places.known.values()
        if not self._group and any(place.called == now - 1 for place in known):
            self._handover.notice_move(now)
        if self._may_hit and not self._group:
            self._places.count_chore(self._handover.end_call(known, now))
        if noted := [place for place in self._places.end_call(now) if place.note is not None]:
            self._places.count_chore(self._handover.leave(noted, now))
        self._reaction.end_call()
        self._lives.settling.end_call(now, self._lives.has_held)
        self._now, self._callers = now + 1, set()

    def _decide(self, call: _Call, row: list[float], now: int) -> None:
        """Leave a call its stored result, if that may serve. `row` is the sum of `_look`'s."""
        lives, place = self._lives, call.place
        (norm, step, bend, distance), (speed, lacks_result) = map(math.sqrt, row[:4]), row[4:6]
        speed = lives.detail * speed ** (1 / _SHARPNESS)
        course, call.seen = place.course, Seen(norm, step, bend, distance, speed)
        lag, is_turn = now - 1 - place.jumped_at, bend > _TURN * course.pace
        if not is_turn and (lag == 0 or (lag < LAGS and place.hit_at == now - 1)):
            self._reaction.add(lag, *row[6:9])
        self._reaction.add_bend(*row[9:])
        lives.settling.add(*row[:3])
        is_hit = lives.hits(course, now, call.seen, call.scale) and not lacks_result
        if is_hit and self._is_in_time(call, now):
            place.hit_at = now
            return
        call.replaced, place.result, call.y, call.source = place.result, None, None, None
        place.jumped_at = now if place.hit_at == now - 1 and not is_turn else place.jumped_at

    def _is_in_time(self, call: _Call, now: int) -> bool:
        """Do the rest of a hit's work. A group has agreed on the hit, so it can't be late here."""
        left = deadline_for(-call.used)
        seconds = self._keep_input(call, now, can_store=call.place.keeping < left)
        call.used += seconds
        if seconds <= left or self._group:
            return True
        assert call.source
        self._store.withdraw([call.source])
        with self._lock:
            self._entries.counts.late += 1
        return False

    def _plan(self, calls: list[_Call], now: int, compute: Compute) -> None:
        """Begin the lives of these misses. A location's first needs its norm."""
        lives, together = self._lives, self._group.size if self._group else 1
        unknown = [c for c in calls if lives.needs_norm(c.place.course, now, c.seen, c.scale)]
        unknown = [call for call in unknown if self._places.may_measure(call.place, now)]
        for first in range(0, len(unknown), together):
            self._measure(unknown[first : first + together], compute)
        for call in calls:
            middle = (course := call.place.course).middle
            call.lead = lives.plan(course, now, call.seen, call.scale)
            call.elapsed = course.middle - middle

    def _measure(self, calls: list[_Call], compute: Compute) -> None:
        """Bound the function's norm at these locations, by inputs of the usual size and layout."""

        def scaled(call: _Call, vector: np.ndarray) -> np.ndarray:
            layout = call.layout or Layout.of(call.x)
            return layout.filled(lambda out: np.multiply(vector, call.scale, out=out))

        def apply(which: list[int], vectors: list[np.ndarray]) -> Iterator[np.ndarray]:
            some = [calls[i] for i in which]
            results = compute([call.location for call in some], map(scaled, some, vectors))
            for call, vector, (y, _) in zip(some, vectors, results, strict=True):
                yield np.divide(numbers(y, like=call.x), call.scale, dtype=vector.dtype)

        began, rank = unhindered(), self._group.rank if self._group else 0
        starts = [norms.random_like(numbers(c.x), [rank, *c.place.scope]) for c in calls]
        found = norms.bounds(starts, apply, self._summed, self._lives.is_settled_by)
        for call, bounds in zip(calls, found, strict=True):
            self._lives.learn_norm(call.place.course, *bounds)
        ((seconds, nodes),) = self._summed([[unhindered() - began, 1]])
        self._places.count_measuring(seconds / nodes)

    def _look(self, call: _Call, now: int) -> list[float]:
        """Key an input, and read what its plan needs. Returns what is to be summed."""
        place = call.place
        deadline = deadline_for((clock := time.monotonic()) - call.used)
        began, zero, speed = unhindered(clock), self._zero, math.inf
        key, norm = self._context.sketch.of(x := numbers(call.x))
        if not norm < math.inf:
            key = zero
        if not self._group:  # whose nodes would count differently
            self._count_terms(place, key)
        orders, result = differences(key, place.path, _ORDERS), place.result
        place.path, place.trail, place.followed = orders[:_ORDERS], orders[:2], now
        if result and now < place.course.due:
            call.y, call.source = self._read(result, deadline), result
            if call.y is not None and not self._store.owns(result):
                place.result = self._store.own_copy(result)
        elif place.before and (last := self._read(place.before, deadline, False)) is not None:
            call.before, speed = last, _vectors.peak(x, last)
        step, bend, third = [*orders[1:], zero, zero, zero][:_ORDERS]
        jump = zero if place.jump is None else place.jump
        gram = _vectors.gram([step, bend, key - result.key if result else zero, third, jump])
        carried = math.nan, math.nan
        has_jumped = place.jump is not None and place.course.life == 1
        if self._reaction.is_opening and len(orders) > _ORDERS and has_jumped:
            rest = bend + np.float32(self._lives.step) * jump
            (last_bend, product), _ = _vectors.gram([bend - third, rest])
            carried = product, last_bend + _STRAIGHT**2 * gram[0][0]
        call.spent += unhindered() - began
        call.used += time.monotonic() - clock
        return [
            norm * norm,
            gram[0][0] if len(orders) > 1 else math.inf,
            gram[1][1] if len(orders) > _ORDERS else math.nan,
            gram[2][2] if result else math.inf,
            _as_term(speed / self._lives.detail),
            call.y is None,
            *gram[3][3:],
            gram[4][4],
            *carried,
        ]

    def _count_terms(self, place: Place, key: np.ndarray) -> None:
        """By the last input, since other operators may have yet to get this one."""
        same = self._driver, place.name, hash(key.tobytes())
        takers = self._context.takers.setdefault(same, set())
        takers.add(self._entries.declared.name)
        place.course.terms, place.takers = max(len(place.takers), len(takers)), takers

    def _watch(self, calls: list[_Call], now: int) -> None:
        """Show `Settling` the inputs that bypass the cache. It costs one pass over each."""
        lives, rows = self._lives, []
        is_needed = lives.is_in_doubt
        is_useful = self._may_hit and lives.momentum and lives.settling.is_near_end(now)
        for call in calls:
            if not (is_needed or (is_useful and self._places.is_worth_a_key(call.place))):
                call.place.trail = []
                continue
            orders = differences(self._context.sketch.of(numbers(call.x))[0], call.place.trail, 2)
            call.place.trail, products = orders[:2], _vectors.gram([*orders])
            rows.append([products[i][i] if i < len(orders) else math.inf for i in range(3)])
        for row in self._summed(rows) if rows else ():
            lives.settling.add(*row)

    def _read(self, entry: Entry, deadline: float, counts: bool = True) -> np.ndarray | None:
        """An entry's payload, unless fetching it would take longer than computing."""
        store = self._store
        if not (
            entry.stored if store.owns(entry) else store.can_fetch(entry, deadline, self._usage)
        ):
            return None
        self._usage.adopts = counts
        payload = self._entries.read(entry, deadline, copy=False)
        if payload is not None and not counts:
            store.withdraw([entry])
        return _as_stored(entry, payload)

    def _input(self, call: _Call, now: int) -> np.ndarray:
        """What a miss transforms. It lies in memory as the caller's input did."""
        x, layout, before = call.x, call.layout, call.before
        if call.is_followed:
            self._keep_input(call, now)
        if call.lead:
            assert before is not None
            began, call.before, layout = unhindered(), None, layout or Layout.of(x)
            aimed = layout.filled(lambda out: _vectors.aim(out, numbers(x), before, call.lead))
            call.spent += unhindered() - began
            return aimed
        if layout is None or layout.fits(x) or not self._can_imitate(call):
            return x
        began = unhindered()
        np.copyto(again := layout.empty(), x)
        self.count_copying(unhindered() - began)
        return again

    def _keep_input(self, call: _Call, now: int, can_store: bool = True) -> float:
        """Store the input, if the next call is a miss that may aim ahead. Returns the seconds."""
        place, clock = call.place, time.monotonic()
        began, course = unhindered(clock), place.course
        if place.before:
            self._store.supersede(place.before)
            place.before = None
        is_last = can_store and course.due == now + 1
        if is_last and self._lives.load(course, now, call.seen, call.scale, 2) < _FAR:
            x = numbers(call.x)
            described = Metadata(x.dtype.str, x.shape)
            place.before = self._entries.put(place.scope, place.path[0], x, described)
        spent = unhindered(ended := time.monotonic()) - began
        place.keeping = spent if place.before else place.keeping
        call.spent += spent
        return ended - clock

    def _keep(self, call: _Call, y: np.ndarray, seconds: float) -> list[float]:
        """Store a result, and compare it with the last. Returns what is to be summed."""
        call.y, place = y, call.place
        if not call.is_followed:
            return [seconds, call.x.nbytes]
        began, peak, old = unhindered(), math.inf, call.replaced
        result_key, size = self._context.sketch.of(numbers(y, like=call.x))
        key = place.path[0] + np.float32(call.lead) * place.path[1] if call.lead else place.path[0]
        moved = change = 0.0
        follows_on = old or (self._reaction.is_opening and len(place.path) > 1)
        if follows_on and place.result_key is not None and size < math.inf:
            place.jump = jump = result_key - place.result_key
            (moved, _), (_, change) = _vectors.gram([key - old.key if old else place.path[1], jump])
            if (last := self._last_result(old) if old else None) is not None:
                peak = _vectors.peak(numbers(y), numbers(last, like=y))
            del last
        else:  # a linear function gives zero for zero
            place.jump, moved, change = None, _vectors.gram([key])[0][0], size * size
        if old:
            self._store.supersede(old)
        place.result_key = result_key if size < math.inf else None
        if size < math.inf and not self._reaction.is_early:
            arrays, form = values.take_apart(y, "a result")
            stored = values.joined(arrays)
            described = Metadata(stored.dtype.str, stored.shape, form=form)
            place.result = self._entries.put(place.scope, key, stored, described)
        call.spent += unhindered() - began
        return [seconds, call.x.nbytes, moved, change, _as_term(peak / self._lives.detail)]

    def _last_result(self, entry: Entry) -> np.ndarray | None:
        """For comparison only. Damage to this client's own could only shorten a life."""
        if self._store.owns(entry) and (pinned := self._entries.in_place(entry)) is not None:
            return _as_stored(entry, pinned)
        return self._read(entry, deadline_for(time.monotonic()), counts=False)

    def _conclude(self, calls: list[_Call], now: int) -> None:
        """Pass the plans on, and count what the calls have cost."""
        leaving = 0.0
        if self._handover.is_active(now):
            used = min(call.used if call.source else 0.0 for call in calls)
            leaving = self._handover.leave([call.place for call in calls], now, used) / len(calls)
        hits, counts = [[call.source] for call in calls if call.source], self._entries.counts
        with self._lock:
            for call in calls:
                place, seen, scale = call.place, call.seen, call.scale
                is_hit = call.source is not None
                has_hope = is_hit or self._has_hope(place, now, seen, scale)
                self._places.count(place, now, call.spent + leaving, is_hit, has_hope)
                if not is_hit and place.course.life > 1:
                    place.hindrance = None
                elif not is_hit:
                    why = self._lives.hindrance(place.course, now, seen, scale)
                    place.hindrance = why or place.hindrance
                counts.near += seen.distance <= self._lives.radius(scale)
            counts.lookups += len(calls)
            self._entries.count_hits(hits)

    def _learn(self, call: _Call, row: list[float]) -> None:
        seconds, size, *measured = row
        place, usage = call.place, self._usage
        place.seconds, place.size = min(seconds, 2 * place.seconds or seconds), size
        usage.recompute += _ADAPTING * (seconds - usage.recompute) if usage.recompute else seconds
        if measured:
            moved, change, peak = measured
            peak = self._lives.detail * peak ** (1 / _SHARPNESS)
            place.course.learn(call.elapsed, math.sqrt(moved), math.sqrt(change), peak)
        else:
            self._entries.counts.bypassed += 1
            self._places.count_bypassed(seconds)

    def _has_hope(self, place: Place, now: int, seen: Seen, scale: float) -> bool | None:
        """Whether the location may soon hit, if its last calls show that."""
        course, lives = place.course, self._lives
        if seen.step == math.inf or not (self._reaction.is_early or course.peak < math.inf):
            return None
        if seen.step > seen.norm:
            return False
        if now < self._first + _OPENING:  # stiff locations too, since they bend the others' paths
            return True
        if lives.is_stiff(course) or math.inf > seen.bend > seen.step:
            return False
        if self._reaction.is_early:
            return None
        may_hold = not lives.has_momentum or lives.settling.may_open(now)
        return may_hold and lives.load(course, now, seen, scale, 2) <= _FAR

    def _summed(self, rows: list[list[float]]) -> list[list[float]]:
        return self._group.allreduce(np.array(rows, float)).tolist() if self._group else rows

    def _summed_over_nodes(self, rows: list[list[float]], calls: list[_Call]) -> list[list[float]]:
        """The rows of `_keep`. Seconds and sizes become means, and so do the calls' `spent`."""
        assert self._group
        table = np.zeros((len(rows), 5))
        for line, row in zip(table, rows, strict=True):
            line[: len(row)] = row
        total = self._group.allreduce(np.append(table, [call.spent for call in calls]))
        table, nodes = total[: table.size].reshape(table.shape), self._group.size
        table[:, :2] /= nodes
        for call, spent in zip(calls, (total[table.size :] / nodes).tolist(), strict=True):
            call.spent = spent
        return [line[: len(row)] for line, row in zip(table.tolist(), rows, strict=True)]


def _as_stored(entry: Entry, payload: np.ndarray | None) -> np.ndarray | None:
    """The array whose axes lie in the payload as they did in its memory."""
    form = read_metadata(entry.metadata).form
    return None if payload is None else values.rebuilt(payload, form)


def _as_term(peak: float) -> float:
    """For a sum over the nodes that stands for the largest of their peaks."""
    return max(peak, 1e-18) ** _SHARPNESS if peak < 1e18 else math.inf
