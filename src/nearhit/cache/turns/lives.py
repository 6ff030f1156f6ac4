"""Plans the lives of results, for a solver that has declared its step.

A result's *life* is the number of calls that it serves. A miss transforms the input that is
expected in the middle of that life, so the life's errors cancel, and a hit needs no arithmetic.
Neighbours take turns to miss.

No declaration is taken on trust. Errors count as under the longest step that the operator's gain
allows, and a solver that moves as under momentum gets momentum's limits, and must settle.

Four limits shorten a life:

- **Stability.** A held result is a delay in the solver's loop, whose gain is the step times the
  operator's norm at that location. That norm is measured before the first life, since the inputs
  may have next to nothing of the modes that a life would make grow.
- **The detail.** What a life leaves uncancelled follows the largest change of any one value of the
  result, times the step. That is measured at every miss.
- **The drift.** The same for the norm of that change.
- **Speed.** A value that meets a bound a little late ends up a share of its own step away.

Keys guard the plan: they enforce the tolerance, shorten the lives on a path that rings, and end one
whose path breaks.
`journal/decisions/own-solver/planned-lives.md` has the measurements.
"""

import math
from typing import NamedTuple

import msgspec

from nearhit.cache.keys.key import accepted_distance
from nearhit.cache.turns import doubts
from nearhit.cache.turns.settling import Settling

LONGEST = 4
_MOST_LOAD = 1.0  # norm × step × life
_MOST_LOAD_WITH_MOMENTUM = 2.7  # norm × step × life × (life + 2)
_EDGE = 1.14  # times those, up to which no mode grows. A norm's upper bound may use this margin
_SHARE_OF_DETAIL = 0.06
_SHARE_WITH_MOMENTUM = 0.007
_FASTEST_WITH_MOMENTUM = 1.0
_FIRST_SHARE_OF_DETAIL = 0.021  # until the solver's reaction to a hit has been measured
_FULL_SHARE_UNTIL = 40  # the call after which that falls
_FASTEST = 10.0  # details in a step
_ALONE = 9  # added to the spread, since few locations have no neighbours to offset their errors
_DRIFT = 0.1  # of the inputs' norm: what stands for the detail in the limit on norms
_RINGING = 0.6  # of a step: a bend at which no life begins
_BREAK = 1.5  # the same to end one, which leaves its errors uncancelled
_SHRUNK = 4.0  # times: on an input that keeps fading, the lives' relative errors add up
_MOST_LOSSES = 5  # that double a rest
_SETTLED = 12  # calls, after which ringing shortens a location's lives for good

Hindrance = tuple[str, float]
"""A reason for the user, and the figure that goes into it."""


class Seen(NamedTuple):
    """The norms that one input's key shows. Infinite or NaN where they are not known."""

    norm: float
    step: float
    bend: float  # the change of the step
    distance: float  # from the input of the stored result
    speed: float  # the largest value of the step, at a miss that can aim


class Course(msgspec.Struct, array_like=True):
    """One location's plan, and what it rests on. It follows its chunk to another client."""

    turn: int
    due: int = 0
    """The first call that the stored result does not serve."""
    middle: float = 0.0
    """The time, in calls, of the input that the stored result is for."""
    pace: float = 0.0
    """The norm of the step at that miss."""
    life: int = 1
    longest: int = LONGEST
    cut_at: int = 0
    losses: int = 0
    """Lives in a row whose result was gone or late before their end."""
    resumes: int = 0
    """The first call after the last of those that may begin another."""
    gain: float = 0.0
    """The most that the operator has amplified an input, or a change of one."""
    change: float = math.inf
    """The norm of the result's change in one call."""
    peak: float = math.inf
    """The largest value of that change."""
    largest_input: float = 0.0
    """The largest of the input, at the start of any life."""
    norm: float | None = None
    """The most that the operator can amplify any input, once that has been measured."""
    measured_for: float = 0.0
    """The step under which that bound was tight enough."""
    terms: int = 1
    """The operators that get its input. A solver adds their results up, and so their norms."""

    @property
    def most_gain(self) -> float:
        """What counts for the limit on stability."""
        return self.terms * max(self.gain, (self.norm or 0.0) / _EDGE)

    def learn(self, elapsed: float, moved: float, change: float, peak: float) -> None:
        """A new result differs from the last by these, and its input has `moved` by that norm."""
        is_known = elapsed > 0 and math.isfinite(change + peak)
        self.change, self.peak = (change / elapsed, peak / elapsed) if is_known else (math.inf,) * 2
        if moved > 0 and change > self.gain * moved:
            self.gain = change / moved


class Lives:
    """The rule, for one operator in one solve."""

    def __init__(
        self,
        step: float,
        momentum: bool,
        detail: float,
        tolerance: float,
        spread: float | None,
        iterations: range | None,
    ) -> None:
        self.step, self.momentum, self.detail = step, momentum, detail
        self.is_damped: bool | None = None
        """Whether the solver's path has shown that it has no momentum. None until that is known."""
        self.is_measured = False
        """Whether its reaction to hits has shown its step."""
        self.settling, self.has_held = Settling(iterations), False
        self._gain = 0.0  # the largest of any location
        self.tolerance = tolerance
        self.is_spread_told, self.spread = spread is not None, spread or 1.0
        """The number of values whose errors may meet in one value of the unknown."""
        if iterations is not None and iterations.start:
            self.inherit(doubts.inherited())

    def inherit(self, doubt: doubts.Doubt | None) -> None:
        """Before the first call: answer for the hits that the solve's save rests on."""
        self.settling.inherited, self.has_held = doubt, bool(doubt)

    def doubt(self) -> doubts.Doubt | None:
        """What is yet to be judged on closing, if anything."""
        return self.settling.doubt() if self.is_in_doubt else None

    def require_settled(self, name: str, now: int) -> None:
        """After the solve's last call, `now`. Raises only once."""
        is_in_doubt, self.has_held = self.is_in_doubt, False
        if is_in_doubt:
            self.settling.end_call(now, True)
            self.settling.require(name)
            if self.settling.inherited:
                doubts.dispel()

    @property
    def is_in_doubt(self) -> bool:
        """Whether the solve must end settled. One that has resumed may yet show its momentum."""
        may_have_momentum = self.has_momentum or (self.settling.inherited and not self.is_damped)
        return self.has_held and bool(may_have_momentum)

    def count_locations(self, count: int) -> None:
        """There are at least so many. Unless told, take them for the planes of one transform."""
        if not self.is_spread_told:
            self.spread = max(self.spread, count)

    @property
    def has_momentum(self) -> bool:
        """Whether the solver is said to have any, or moves as if it had."""
        return self.momentum or self.is_damped is False

    def radius(self, scale: float) -> float:
        return accepted_distance(self.tolerance * scale, scale)

    def hits(self, course: Course, now: int, seen: Seen, scale: float) -> bool:
        """Whether the stored result serves call `now`. `scale` is the inputs' typical norm."""
        self._gain = max(self._gain, course.gain)
        rings = math.inf > seen.bend > _RINGING * seen.step
        if rings and course.life > 1 and now >= max(course.cut_at, _SETTLED):
            course.longest, course.cut_at = course.life - 1, now + 2 * course.life
        is_on_path = seen.bend <= _BREAK * course.pace
        return is_on_path and now < course.due and seen.distance <= self.radius(scale)

    def plan(self, course: Course, now: int, seen: Seen, scale: float) -> float:
        """Begin the life of a miss. Returns how many steps its input is to lead by."""
        if now < course.due:  # which left that life's errors uncancelled
            course.losses += 1
            course.resumes = now + (LONGEST << min(course.losses, _MOST_LOSSES)) * (
                course.losses > 1
            )
        elif course.middle < now - 1:
            course.losses = 0
        course.life = 1 if course.norm is None else self.longest(course, now, seen, scale)
        life = 1 + -(now + 1 + course.turn) % course.life
        course.due, course.middle, course.pace = now + life, now + (life - 1) / 2, seen.step
        self.has_held |= life > 1
        if life > 1:
            course.largest_input = max(course.largest_input, seen.norm)
        # Steps shorten as a solve settles.
        return (life - 1) / 2 - (life * life - 1) / (4 * (now + 3))

    def longest(self, course: Course, now: int, seen: Seen, scale: float) -> int:
        """The longest life that keeps all limits, for what is known of the norm."""
        is_calm = seen.bend <= _RINGING * seen.step and now >= course.resumes
        is_safe = not self.settling.hindrance(now) if self.has_momentum else self.is_damped
        has_shrunk = _SHRUNK * seen.norm < course.largest_input
        if not (is_safe and is_calm and not has_shrunk and self.haste(seen) <= 1):
            return 1
        for life in range(course.longest, 1, -1):
            if self.load(course, now, seen, scale, life) <= 1:
                return life
        return 1

    def load(self, course: Course, now: int, seen: Seen, scale: float, life: int) -> float:
        """How much of the tightest limit such a life would use."""
        if not ((radius := self.radius(scale)) > 0 and seen.step < math.inf):
            return math.inf
        fading = min((_FULL_SHARE_UNTIL + 10) / (now + 10), 1) ** 2
        share = _SHARE_OF_DETAIL if self.is_measured else _FIRST_SHARE_OF_DETAIL * fading
        share = _SHARE_WITH_MOMENTUM * fading if self.has_momentum else share
        # No solver is stable under a step of over 2 / gain. The first share has room for the 2.
        step = max(self.step, 1 / (self._gain or math.inf))
        error = step * self._error(course, scale, life) / share
        reach = seen.step * (life - 1) / 2 / radius
        return max(error, self._stiffness(course.most_gain, life), reach)

    def haste(self, seen: Seen) -> float:
        """How much of the limit on the input's speed it uses."""
        fastest = _FASTEST_WITH_MOMENTUM if self.has_momentum else _FASTEST
        return seen.speed * self._meeting / (fastest * self.detail)

    def hindrance(self, course: Course, now: int, seen: Seen, scale: float) -> Hindrance | None:
        """What has kept a miss from a longer life, if that is known."""
        if not (math.isfinite(seen.step) and self.radius(scale) > 0):
            return None
        if seen.step > 2 * self.radius(scale) or course.longest == 1:
            return "the inputs jump or ring, as if each were a fresh direction", 0
        if self.is_stiff(course):
            return (
                "the step times the function's norm is too large: at least {:.2f}",
                self.step * course.terms * course.gain,
            )
        if why := self.has_momentum and self.settling.hindrance(now):
            doubt = "the inputs move as under momentum, or under a longer step: "
            return (why if self.momentum else doubt + why), 0
        if course.peak == math.inf:
            return None
        haste = self.haste(seen) if seen.speed < math.inf else 0
        excess = max(self.load(course, now, seen, scale, 2), haste)
        return (
            ("the solve moves {:.0f} times too fast for its `detail=`", excess)
            if excess > 1.5
            else None
        )

    def is_stiff(self, course: Course) -> bool:
        """Whether the location can never hold a result."""
        return course.longest == 1 or self._stiffness(course.most_gain, 2) > 1

    def needs_norm(self, course: Course, now: int, seen: Seen, scale: float) -> bool:
        """Whether a life could begin in this miss, once the operator's norm has been bounded."""
        is_outdated = self.step > 2 * course.measured_for
        if is_outdated and not self.is_settled_by(course.gain, course.norm or 0.0):
            course.norm = None
        return course.norm is None and self.longest(course, now, seen, scale) > 1

    def learn_norm(self, course: Course, least: float, most: float) -> None:
        course.norm, course.measured_for = most, self.step
        if least < math.inf:
            course.gain = max(course.gain, least)

    def is_settled_by(self, least: float, most: float) -> bool:
        """Whether all norms between these allow the same lives."""
        return all(
            self._stiffness(least, life) > 1 or self._stiffness(most, life) <= _EDGE
            for life in range(2, LONGEST + 1)
        )

    @property
    def _meeting(self) -> float:
        """The factor by which errors grow where those of all locations meet."""
        return math.sqrt(self.spread + _ALONE)

    def _error(self, course: Course, scale: float, life: int) -> float:
        """What a life leaves under a step of 1, as a share of the detail or of the drift."""
        of_detail = course.peak * self._meeting / self.detail
        return (life * life - 1) / 12 * max(of_detail, course.change / (_DRIFT * scale))

    def _stiffness(self, norm: float, life: int) -> float:
        """How much of the limit on stability a life uses, where the operator has this norm."""
        most = _MOST_LOAD_WITH_MOMENTUM / (life + 2) if self.has_momentum else _MOST_LOAD
        return self.step * norm * life / most
