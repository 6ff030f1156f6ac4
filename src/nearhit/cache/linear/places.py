"""What a client keeps of each location of a linear operator, and which of them it follows."""

import math
from collections.abc import Hashable
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from nearhit.cache.context import Context
from nearhit.cache.local.entry import Entry
from nearhit.cache.policy.budget import SHORT_SOLVE, TRIAL, LossBudget, ProbeSchedule
from nearhit.cache.policy.counts import Counts
from nearhit.cache.turns.lives import LONGEST, Course, Hindrance

_PLACE = 24 << 10  # bytes of keys and records that one takes
_GRACE = 0.02  # seconds: a loss too small to step aside for
_LOSS_SHARE = 0.015  # of the compute time, that trials may lose
_FIRST_COST = 1e-4  # seconds for a call on trial, until they are measured
_FIRST_RATE = 1e9  # and its bytes a second
_KEYS = 2.0  # times the expected cost of a miss, of which a key is about a fifteenth
_SHORTEST_REST = 4  # calls
_STALL = 3.0  # times the usual cost of a miss: a call that takes longer has lost its core
_MEASURING = 2.0  # times the budget's advance, that norms may cost beyond what hits have saved
_PROBES = 5  # calls that a norm usually takes
_REPAYING = 16  # calls that must be left for a location's hits to repay the measuring of its norm
_ADAPTING = 0.1
_NEVER = 1 << 30  # calls


@dataclass(slots=True, eq=False)
class Place:
    """One location. Its keys and entries are of this node's rows, if the inputs are split."""

    course: Course
    name: Hashable = None
    called: int = -_NEVER
    """The last call that this client had it in."""
    followed: int = -_NEVER
    """The call that `path` is of."""
    scope: bytes = b""
    path: list[np.ndarray] = field(default_factory=list)
    """The key of the input, and its differences in time."""
    trail: list[np.ndarray] = field(default_factory=list)
    """The same for `Settling`, also while the location is not followed."""
    result: Entry | None = None
    result_key: np.ndarray | None = None
    before: Entry | None = None
    """The input of the last call before a miss, from which that miss aims."""
    jump: np.ndarray | None = None
    """The key of the result's last change."""
    jumped_at: int = -_NEVER
    """The call in which that ended a life."""
    hit_at: int = -_NEVER
    note: int | None = None
    schedule: ProbeSchedule = field(default_factory=ProbeSchedule)
    seconds: float = 0.0  # of its function
    size: float = 0.0  # bytes
    keeping: float = 0.0  # seconds that storing its input took last
    takers: set[str] = field(default_factory=set)
    """The operators that have had its last input."""
    is_charged: bool = False
    is_busy: bool = False
    """Whether a call of it is under way."""
    hindrance: Hindrance | None = None
    """Why its last result served one call only."""


class Places:
    """A location is followed while that pays, and otherwise in trials that a budget limits.

    The nodes of a group tell it the same seconds, so they decide alike.
    """

    def __init__(self, context: Context, nodes: int) -> None:
        """`nodes` hold rows of each input, or none if each client has whole chunks."""
        self.known: dict[Hashable, Place] = {}
        self._context, self._store, self._nodes = context, context.store, nodes
        rounds = max(len(context.iterations or ()), SHORT_SOLVE)
        self._budget = LossBudget(rounds, _GRACE, _LOSS_SHARE)
        self._slowness = 1.0  # the cost of a miss, over what was first expected
        self._promised = 0.0  # seconds, to the trials that this call begins
        self._measuring = 0.0  # seconds that norms have taken. Trials would stop if they paid them
        self._unmeasured: list[Place] = []  # that have asked for that in this call
        self._chosen: set[Place] = set()  # of the last call's
        self._unavoidable = 0.0  # seconds for copies, which stepping aside does not spare
        self._first_turn: int | None = None
        self._turns = 0
        self._followed = self._bypassed = 0  # in this call of the solver's
        self._is_aside = False
        self._is_hopeless = False  # whether the last trials have all been far from a hit
        self._is_promising = False  # whether most of them may soon hit
        self._hopes: list[bool | None] = []
        self._resume = self._calls = 0  # of the solver: before which nothing is tried, and so far

    def at(self, name: Hashable) -> Place | None:
        """None if the location is new, and the client's memory has no room for it.

        Turns are dealt in the order of first calls, from the first location's number on. So each
        client's misses are spread evenly, whether it has a run of locations or every n-th.
        A split operator's are dealt as if its nodes had every n-th.
        """
        if (place := self.known.get(name)) is None:
            is_charged = not (self._nodes or self._context.uncharged_locations.acquire(False))
            if is_charged:
                if self._store.room_for_records < _PLACE:
                    return None
                self._store.charge(_PLACE)
            if self._first_turn is None:
                self._first_turn = name if type(name) is int else 0
            course = Course(self._first_turn + sum(divmod(self._turns, self._nodes or 1)))
            place = self.known[name] = Place(course, name, is_charged=is_charged)
            self._turns += 1
        return place

    def follows(self, place: Place, now: int, may_have_moved: bool) -> bool:
        """Whether the location's call `now` is to use the cache."""
        schedule, balance = place.schedule, self._budget.balance
        if not self._context.cost_rule or schedule.paying or now < place.course.due:
            follows = True
        elif now < max(schedule.resume, self._resume):
            follows = False
        elif place.followed == now - 1 or (may_have_moved and not self._is_hopeless):
            is_first = 4 * self._followed < len(self.known)  # a few can finish the opening
            overdraft = 1.0 + is_first if self._is_promising else 0.5
            follows = balance > -overdraft * self._budget.advance
        elif self._is_hopeless and (now > self._resume or not self._is_scout(place, now)):
            follows = False
        else:  # a first call shows what the function takes, and may also make its plans
            cost = TRIAL * self._slowness * _expected_cost(place)
            follows = not self._is_cheap(place) and balance > self._promised
            self._promised += follows * cost
        self._followed += follows
        self._bypassed += not follows
        return follows

    def is_worth_a_key(self, place: Place) -> bool:
        """Whether the function takes so long that one more pass over its input does no harm."""
        return not self._context.cost_rule or place.seconds > _KEYS * _expected_cost(place)

    def may_measure(self, place: Place, now: int) -> bool:
        """Whether the location's norm may be measured. If not, that may be in the next call."""
        if not self._context.cost_rule or place in self._chosen:
            return True
        if not 0 < (self._context.iterations or range(0)).stop - now <= _REPAYING:
            self._unmeasured.append(place)
        return False

    def count_measuring(self, seconds: float) -> None:
        self._measuring += seconds

    def count_unavoidable(self, seconds: float) -> None:
        self._unavoidable += seconds

    def count_bypassed(self, seconds: float) -> None:
        self._budget.record(seconds)

    def count_chore(self, seconds: float) -> None:
        self._budget.record(spent=seconds)

    def count(
        self, place: Place, now: int, spent: float, is_hit: bool, has_hope: bool | None
    ) -> None:
        """Count a call that was followed, for which the cache has `spent` seconds.

        `has_hope` says whether hits may soon come there, if that is known.
        """
        self._hopes.append(has_hope)
        saved, usual = place.seconds * is_hit, self._slowness * _expected_cost(place)
        self._budget.record(place.seconds, spent, saved)
        spent = min(spent, _STALL * usual)  # the budget counts stalls, as it does the function's
        place.schedule.record(now, place.seconds, saved - spent, has_hope is False)
        if not is_hit:
            self._slowness *= 1 + _ADAPTING * (spent / usual - 1)

    def end_call(self, now: int) -> list[Place]:
        """After the solver's call `now`. Forgets and returns the locations that have left."""
        self._budget.next_round()
        self._choose_norms()
        hopes, self._hopes, self._calls = self._hopes, [], self._calls + 1
        self._is_hopeless &= not any(hopes)
        self._is_promising = 2 * hopes.count(False) < len(hopes)
        is_idle = self._is_hopeless and not hopes and now >= self._resume
        tried = len(hopes) if self._is_hopeless else len(self.known)
        if is_idle or (not any(hopes) and 3 * hopes.count(False) > tried):
            self._is_hopeless = True
            # Clients in lockstep then wait for one another's trials only once.
            rest = max(1 << self._calls.bit_length() >> 2, _SHORTEST_REST)
            self._resume = (now // rest + 1) * rest
        self._is_aside = self._bypassed > self._followed
        self._promised, self._followed, self._bypassed = 0.0, 0, 0
        left = [
            name
            for name, place in self.known.items()
            if place.called < now - LONGEST and not place.is_busy
        ]
        places = [self.known.pop(name) for name in left]
        for place in places:
            self.release(place)
            if place.is_charged:
                self._store.charge(-_PLACE)
            elif not self._nodes:
                self._context.uncharged_locations.release()
        return places

    def release(self, place: Place) -> None:
        """Free the location's entries, and forget its path."""
        for entry in filter(None, (place.result, place.before)):
            self._store.supersede(entry)
        place.result = place.before = place.result_key = None
        place.path, place.jump = [], None
        place.course.due = 0
        place.course.change = place.course.peak = math.inf

    def report(self, counts: Counts) -> dict[str, Any]:
        """The reason for stepping aside is that of the middle location."""
        report = self._budget.report(counts, self._is_aside)
        report["seconds_spent"] += self._measuring + self._unavoidable
        report["seconds_saved"] -= self._measuring + self._unavoidable
        places, cheap = (
            list(self.known.values()),
            ("the function takes less time than reuse would", 0.0),
        )
        reasons = sorted(
            filter(None, [cheap if self._is_cheap(p) else p.hindrance for p in places])
        )
        if self._is_aside and 2 * len(reasons) > len(self.known):
            reason, figure = reasons[len(reasons) // 2]
            report["stepped_aside"] = "at most locations " + reason.format(figure)
        return report

    def _choose_norms(self) -> None:
        """Those that can be paid for. The weakest locations take least, and repay it soonest."""
        waiting, self._unmeasured, self._chosen = self._unmeasured, [], set()
        funds = _MEASURING * self._budget.advance + self._budget.saved - self._measuring
        for place in sorted(waiting, key=lambda each: each.course.gain):
            if funds <= 0:
                break
            self._chosen.add(place)
            funds -= _PROBES * place.seconds

    def _is_scout(self, place: Place, now: int) -> bool:
        """Whether it is among the few that are tried in this call, while none has had any hope."""
        return (place.course.turn + now // _SHORTEST_REST) % min(len(self.known) // 4 + 1, 7) == 0

    def _is_cheap(self, place: Place) -> bool:
        """A function that takes less than a miss adds gains nothing, even from long lives."""
        return place.seconds <= self._slowness * _expected_cost(place)


def _expected_cost(place: Place) -> float:
    return _FIRST_COST + place.size / _FIRST_RATE
