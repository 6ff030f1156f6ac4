"""Counts a solve's rounds, and chooses the calls that use the cache.

A location where reuse pays always uses it. The others are put on trial, each when its own probe
schedule says, and as many as the loss budget can carry. Once the trials have shown that a location
will repay its trial, all are tried. Until then, those that have waited longest come first.
Exact hits within a round have their own account, `Repeats`.
"""

import heapq
import math
import threading
from collections import OrderedDict, deque
from collections.abc import Callable, Hashable, Iterator
from typing import Any

from nearhit.cache.context import UNCHARGED, Context
from nearhit.cache.policy.budget import (
    LONG_TRIAL,
    LOSS_SHARE,
    SHORT_SOLVE,
    TRIAL,
    LossBudget,
    ProbeSchedule,
)
from nearhit.cache.policy.counts import Counts
from nearhit.cache.solve.locations import Location
from nearhit.cache.solve.lockstep import BEAT, Lockstep
from nearhit.cache.solve.repeats import Repeats

MAX_LOCATIONS = 1 << 15
_LOCATION = 32 << 10  # bytes of keys and records that following one takes
_STALE = 3  # iterations without a call, after which a location gives way to a new one
_GRACE = 0.02  # seconds: a loss too small to step aside for
_COSTS_KEPT = 9  # their median is not moved by a call that lost its core
# A miss that takes so many times the usual, and so many seconds more, has lost its core.
_OUTLIER, _STALL = 6, 0.001
_FIRST_COST = 0.5  # of its work, the most that a call is charged until the usual is known
_SPACING = 8  # iterations between the starts of trials, while the budget is short
_FIRST_HIT = TRIAL - 1  # calls that a trial loses even if it succeeds
_LASTING = 6  # rounds for which the balance must carry the trials that go on
_MEMORY = 0.7  # of what the tried locations have gained, from one round to the next
_LOSS_MEMORY = 0.95  # from one first hit to the next
_REPAID = 2  # times its cost, that a trial must be expected to gain before all locations get one
_DEAR_REPAID = 5  # the same if that doubles a round, which lockstep suffers at each client in turn
_MOST_LOSS = 3  # times the advance, that even such trials may lose
_UNGATED = 0.7  # of a miss's cost, that is left if it skips the gates
_MANY = 4  # locations
_OVERDRAFT = 0.5  # of a round's work
_ROUNDS_TO_A_WARNING = 24

Site = tuple[Hashable, ...]
"""A location, and the identity of any further arguments."""


class Admission:
    """One operator's locations, rounds and loss budget.

    `release` frees a location's results, and `warn` is told why the cache steps aside. They are
    called with `lock` held, as all methods but `admit` must be.
    """

    def __init__(
        self,
        context: Context,
        counts: Counts,
        lock: threading.Lock,
        release: Callable[[Location], None],
        warn: Callable[[str], None],
    ) -> None:
        self.counts, self.lock, self._release, self._warn = counts, lock, release, warn
        self._cost_rule, self._announced = context.cost_rule, len(context.iterations or ())
        self.budget = LossBudget(self._announced or SHORT_SOLVE, _GRACE)
        self.places: OrderedDict[Site, Location] = OrderedDict()
        self._store, self._uncharged = context.store, context.uncharged_locations
        self._charged = 0  # of the places
        self._most_unknown = self._room_for_unknown()
        self.told = False  # whether the caller marks its iterations
        self.iteration = 0
        self.round = 0  # counts only the iterations that had a call
        self.last_called = 0  # the iteration

        # Of this round:
        self.calls = 0
        self.bypassed_seconds = 0.0  # that the budget has yet to be told of
        self._starts = self._extensions = math.inf  # of trials, that it may still make
        self._turned_away = 0  # calls, for want of room for their locations
        self._promised = 0  # further calls, to the trials that it has begun or continued
        self._unknown: dict[Site, int] = {}  # iterations waited, where there is no `Location`
        self._turn = 0  # iterations that a location must have waited for a trial to start

        self._last_unknown: dict[Site, int] = {}
        self._last_calls = self._lookups_before = self._hits_before = 0
        self._is_aside = False
        self._costs: deque[float] = deque(maxlen=_COSTS_KEPT)  # of the latest calls on trial
        self._tried = [0.0, 0.0, 0.0]  # fading calls, hits and gain, at warm locations
        self._trial_loss = 0.0  # seconds until a location's first hit: the most of late
        self._repeats = Repeats()
        self._proven, self._proven_until = False, 0  # whether a trial is expected to be repaid
        self._lockstep, self.timed_round = Lockstep(), -1
        self._gain = self._gain_of_hits = 0.0  # seconds, were it not for waiting for other ranks
        self._invested = 0.0  # seconds that have gone on new memory
        self._credit = 0.0  # seconds that a lone trial may lose beyond the balance
        self._stalls = 0.0  # seconds that are reported, but that the budget is not charged

    def admit(self, site: Site, unplaced: bool) -> Location | None:
        """The call's location, or None if it is to bypass the cache.

        A call that bypasses runs with cold processor caches, where each further function costs
        microseconds. So its way through here is short, and takes no lock.
        """
        place = self.places.get(site)
        if not self.told and place and self._all_were_called():
            with self.lock:
                if not self.told and self._all_were_called():  # or another thread came first
                    self._next_round()
        self.calls, self.last_called = self.calls + 1, self.iteration
        self._repeats.calls.append(site)
        repeats = site in self._repeats.sites
        if place is None:
            waited = self._last_unknown.get(site, 0)
            if self.told and not (repeats or (self._starts >= 1 and waited >= self._turn)):
                self.counts.bypassed += 1
                if len(self._unknown) < self._most_unknown:
                    self._unknown[site] = waited + 1
                return None
            with self.lock:
                if (place := self.place(site, unplaced)) is None:
                    self.counts.bypassed += 1
                    self.calls -= not self.told  # a round ends by the calls at known locations
                    return None
        schedule, streak, place.repeats = place.schedule, place.streak, repeats
        if schedule.paying or place.unjudged == self.round:
            return place
        if self.iteration >= schedule.resume:
            if repeats and place.round == self.round:
                return place
            if not (streak and place.round >= self.round - 1):
                # Once a call has bypassed, its repeat must not get a near hit.
                was_called = self.told and place.iteration == self.iteration
                if self._starts >= 1 and place.waited >= self._turn and not was_called:
                    self._starts, self._promised = self._starts - 1, self._promised + TRIAL - 1
                    return place
            elif streak < TRIAL and not self._is_overdrawn():
                self._promised += TRIAL - 1 - streak
                return place
            elif self._extensions > 0:
                self._extensions -= 1
                return place
        if place.approximated == self.round:  # this call may repeat that one
            return place
        place.waited += place.iteration != self.iteration
        place.iteration = self.iteration
        if repeats and not place.unplaced:
            place.streak, place.unjudged = 0, self.round
            return place
        self.counts.bypassed += 1
        if streak or place.unjudged >= 0:
            with self.lock:
                place.streak, place.unjudged = 0, -1
                self._release(place)
        return None

    def place(self, site: Site, unplaced: bool) -> Location | None:
        """The site's location. None if it is new, and the client's memory has no room for it."""
        if (place := self.places.get(site)) is None:
            if not self._make_room():
                return None
            place = self.places[site] = Location(unplaced, since=self.iteration)
            place.waited = self._unknown.pop(site, 0) or self._last_unknown.get(site, 0)
            if site in self._last_unknown:
                place.iteration = self.iteration - 1
            if not self.told:
                self._go_on_opening()
        return place

    def record(
        self, place: Location, work: float, spent: float, saved: float, hopeless: bool = False
    ) -> None:
        """Count a call that used the cache. Its `work` is 0 if nobody knows what it is worth."""
        charged = spent if saved else self._without_stalls(work, spent)
        self._stalls += spent - charged
        self._gain += saved - spent
        self._gain_of_hits += saved and saved - spent
        saved *= self._lockstep.share
        self.budget.record(work, charged, saved)
        place.round, place.waited, schedule = self.round, 0, place.schedule
        if not (self._cost_rule and work):
            return
        warm = saved or schedule.paying or (place.streak > 2 * TRIAL and not hopeless)
        if saved and not schedule.paying:
            self._trial_loss = max(schedule.lost, _LOSS_MEMORY * self._trial_loss)
        schedule.record(self.iteration, work, saved - charged, hopeless)
        if warm:
            calls, hits, gain = self._tried
            self._tried = [calls + 1, hits + bool(saved), gain + saved - charged]
        if spent > saved and not schedule.paying:
            self._costs.append(spent - saved)
            if self.budget.spent < _GRACE / 4:
                schedule.resume = 0
            elif not self.can_afford_more:
                self._starts = self._extensions = 0.0

    def record_exact(
        self, place: Location, is_first: bool, work: float, spent: float, saved: float
    ) -> None:
        """Count a call that skipped the gates. Its gain neither proves nor pays for a trial."""
        self.budget.record(work)
        if self._cost_rule:
            self._repeats.record(
                is_first, spent, saved, self._without_stalls(work, spent), place.size
            )
        else:
            self.budget.record(0.0, spent, saved)

    def record_shared(self, place: Location, spent: float, saved: float) -> None:
        """Count a hit through the gates on another client's result for the very same input.

        While calls that skip the gates get such hits for less, it is no gain of the gates'.
        """
        if not self._repeats.sites:
            return self.record(place, saved, spent, saved)
        self.record(place, saved, spent / 2, 0.0, hopeless=True)
        self._repeats.record(True, spent / 2, saved, spent / 2, place.size)

    def withdraw(self, spent: float, saved: float) -> None:
        """Take back what a hit saved, as it came too late."""
        self.budget.record(0.0, spent, -saved * self._lockstep.share)

    def time_round(self, now: float) -> None:
        """At a round's first lookup. Among many locations, the ranks' hits even out."""
        is_first, self.timed_round = self.timed_round != self.round, self.round
        if is_first and self._cost_rule and self._last_calls < _MANY:
            self._lockstep.begin_round(self.round, now, self._gain)

    def rest_until(self, place: Location, iteration: int) -> None:
        if self._cost_rule and iteration > self.iteration:
            place.schedule.resume = max(place.schedule.resume, iteration)

    def invest(self, seconds: float) -> None:
        """Count a cost that is paid once, and so says nothing of the calls to come."""
        self.budget.record(spent=seconds)
        self._invested += seconds

    @property
    def is_on_the_beat(self) -> bool:
        """Whether a near hit would shorten this iteration, where ranks wait for one another."""
        return not (self._lockstep.on_the_beat and self.iteration % BEAT)

    @property
    def can_afford_more(self) -> bool:
        further = _MOST_LOSS * self.budget.advance + self._invested if self._proven else 0.0
        return self.budget.balance > -further

    def next_iteration(self) -> None:
        if not self.told:  # so far, iterations have only been guessed
            self.told, self.iteration = True, 0
            self.calls, self._last_calls = self.counts.lookups + self.counts.bypassed, 0
            # Any hits were within one iteration, and say nothing of reuse across them.
            gain = max(self.budget.saved - self.budget.spent, 0.0)
            self.budget.saved, self._repeats.saved = self.budget.saved - gain, gain
            self._tried, self._proven_until = [0.0, 0.0, 0.0], 0
            if self.counts.hits and (cost := self._trial_cost()):
                self._repeats.estimate = -_UNGATED * cost, self._gain_of_hits / self.counts.hits
        if self.calls:
            self._next_round()
        else:
            self.iteration += 1
        if self._store.room_for_records < _LOCATION:  # another operator may be waiting for it
            for site in [site for site, place in self.places.items() if self._is_stale(place)]:
                self._forget(site)

    def report(self) -> dict[str, Any]:
        """`seconds_saved` is net of `seconds_spent`, so it is negative where the cache has lost."""
        spent = self.budget.spent + self._repeats.spent + self._stalls
        return {
            "seconds_saved": self.budget.saved + self._repeats.saved - spent,
            "seconds_spent": spent,
            "stepped_aside": self._why_aside(),
        }

    def _without_stalls(self, work: float, spent: float) -> float:
        if spent <= _STALL:
            return spent
        return min(spent, _STALL + (_OUTLIER * self._trial_cost() or _FIRST_COST * work))

    def _make_room(self) -> bool:
        """Pay for one more location. In a cycle that is too long, a stable part of them stays."""
        if len(self.places) < MAX_LOCATIONS and self._pay():
            return True
        if not self.places:
            return False
        site, oldest = next(iter(self.places.items()))
        # Unless iterations are marked, none ends while only new locations are called.
        if self._is_stale(oldest) or (not self.told and self._turned_away > MAX_LOCATIONS):
            self._forget(site, refund=False)
            return True
        self.places.move_to_end(site)
        self._turned_away += 1
        return False

    def _pay(self) -> bool:
        if self._uncharged.acquire(blocking=False):
            return True
        if has_room := self._store.room_for_records >= _LOCATION:
            self._charged += 1
            self._store.charge(_LOCATION)
        return has_room

    def _room_for_unknown(self) -> int:
        """No more locations need wait for a trial than could ever be followed."""
        room = max(self._store.room_for_records, 0) // _LOCATION
        return min(UNCHARGED + len(self.places) + room, MAX_LOCATIONS)

    def _size_at(self, site: Site) -> int:
        return place.size if (place := self.places.get(site)) else 0

    def _is_stale(self, place: Location) -> bool:
        return self.iteration - max(place.iteration, place.since) > _STALE

    def _forget(self, site: Site, refund: bool = True) -> None:
        if refund and self._charged:
            self._charged -= 1
            self._store.charge(-_LOCATION)
        elif refund:
            self._uncharged.release()
        self._release(self.places.pop(site))

    def _all_were_called(self) -> bool:
        return self.calls >= min(len(self.places), MAX_LOCATIONS // 8)

    def _is_overdrawn(self) -> bool:
        """Whether even the trials that have begun must end, as nothing has hit yet."""
        if self._proven and self.can_afford_more:
            return False
        overdraft = max(_OVERDRAFT * self.budget.round_work, self._credit)
        return not self.budget.saved and self.budget.balance + self._invested < -overdraft

    def _why_aside(self) -> str | None:
        """Why most calls of a round bypassed the cache, if no trial since then has had a hit."""
        is_aside = self._is_aside and not self._repeats.sites
        return self.budget.why_aside(self.counts) if is_aside else None

    def _next_round(self) -> None:
        self.round, self.iteration = self.round + 1, self.iteration + 1
        self._last_calls, self.calls = self.calls, 0
        self._last_unknown, self._unknown, self._turned_away = self._unknown, {}, 0
        self._most_unknown = self._room_for_unknown()
        excess = -self._store.room_for_records // _LOCATION  # as the client's quota has shrunk
        for _ in range(min(excess, self._charged)):
            self._forget(next(reversed(self.places)))
        most_bypassed = 2 * (self.counts.lookups - self._lookups_before) < self._last_calls
        self._is_aside = most_bypassed or (self._is_aside and self.counts.hits == self._hits_before)
        self._lookups_before, self._hits_before = self.counts.lookups, self.counts.hits
        self._count_bypassed()
        self.budget.next_round()
        if self.told and self.iteration == 1:
            self.budget.round_work = self.budget.work
        self._plan_trials()
        if self.told:
            self._repeats.next_round(self.iteration, self._size_at)
        if self.told and self.iteration == 1:  # so far, these have paid only through repeats
            for site in self.places.keys() & self._repeats.sites:
                self.places[site].schedule = ProbeSchedule()
        self._promised, self._tried = 0, [_MEMORY * each for each in self._tried]
        if self.round % _ROUNDS_TO_A_WARNING == 0 and (why := self._why_aside()):
            self._warn(why)

    def _count_bypassed(self) -> None:
        seconds, self.bypassed_seconds = self.bypassed_seconds, 0.0
        self.budget.record(seconds)

    def _trial_cost(self) -> float:
        """Of one call, or 0 until that is known. The first calls also pay for first uses."""
        costs = sorted(self._costs)
        return costs[len(costs) // 2 if len(costs) == _COSTS_KEPT else 0] if len(costs) > 2 else 0.0

    def _go_on_opening(self) -> None:
        """Start as many trials as the balance can finish, while new locations keep appearing."""
        if cost := self._trial_cost():
            self._count_bypassed()
            budget, calls = self.budget, self.counts.lookups + self.counts.bypassed
            budget.round_work = max(
                budget.round_work, budget.work / max(calls, 1) * len(self.places)
            )
            self._starts = (budget.balance / cost - self._promised) / TRIAL

    def _plan_trials(self) -> None:
        """Decide how many trials the next round may start, and how many older ones may go on.

        Until reuse has proved itself, a few are enough to notice when hits begin, and can be
        followed for longer. They start in iterations that all clients share, so that a job in
        lockstep waits for them only once.
        """
        self._turn, self._credit = 0, 0.0
        if not (cost := self._trial_cost()):
            if self.can_afford_more:  # one trial will show it
                self._starts = max(self._starts, 1.0)
            return
        count = self._last_calls
        calls, hits, gain = self._tried
        left = self._announced - self.iteration - TRIAL if self._announced else SHORT_SOLVE / 2
        needed = _REPAID * TRIAL * cost
        if cost * count > self.budget.round_work:
            needed = max(needed, _DEAR_REPAID * self._trial_loss)
        if hits > 1.5 and gain * left > needed * calls:
            self._proven_until = max(self._proven_until, self.round + TRIAL)
        self._proven = self.round < self._proven_until
        if self._proven and self.can_afford_more:
            self._starts = self._extensions = math.inf
            return
        free = self.budget.balance / cost - self._promised
        self._starts, self._extensions = free / TRIAL, math.floor(free) / _LASTING
        if free < LONG_TRIAL * count:
            few = max(min(free / LONG_TRIAL, count / _SPACING), min(self._starts, 1.0))
            if few < 1:  # a single trial may also use what the rest of the solve will earn
                rest = self._announced - self.iteration if self._announced else self.iteration
                self._credit = LOSS_SHARE * max(rest, 0) * self.budget.round_work
                few = float(free + self._credit / cost >= _FIRST_HIT)
            self._starts = 0.0 if self.iteration % _SPACING else few
        if self._starts >= 1:
            self._turn = min(heapq.nlargest(int(self._starts), self._waits()), default=0)

    def _waits(self) -> Iterator[int]:
        """The wait of each location that could start a trial in this round."""
        yield from self._last_unknown.values()
        for place in self.places.values():
            if place.waited and place.schedule.resume <= self.iteration <= place.iteration + 1:
                yield place.waited
