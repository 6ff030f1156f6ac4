"""Whether a solver with momentum settles, which decides if it amplifies the errors of hits.

Momentum leaves next to no damping, so a small lag in the solver's own loop, such as a prox of a few
warm-started steps, can make it *ring*: its path then bends by a large share of each step. Ringing
that grows takes any error along, up to about its own size. A path that ends smooth, or with
ringing too small to matter, has not amplified anything that matters.

So lives begin only on a smooth path near the solve's end, and stop for good if it rings. That can't
be foreseen for certain, so a solve that has had lives must also end settled. Nor may it have
*swung*: a path can be smooth and yet go to and fro for ever, which a bound makes chaotic. No life
begins while the solver moves so fast that it could be taken for such a one.
`journal/decisions/own-solver/lives-under-momentum.md` has the measurements.
"""

import math
from collections import deque

from nearhit.cache.turns.doubts import Doubt
from nearhit.errors import NearhitError

_HORIZON = 72  # the last calls of a solve, in which lives may begin
_OPENING = 11  # bends that must have been seen before that
_WINDOW = 4  # calls, which hold an outer step of ADMM or a turn of every life
_SMOOTH = 0.33  # of a step: a bend under which lives may begin
_RINGING = 0.42  # the same, over which they end for good
_RESTART = 4.0  # the same, in a call in which a smooth path all but stops
_RISING = 1.3  # times, that bends may grow in a window before the first life
_HARMLESS = 6e-4  # of the inputs' norm: last bends that keep the drift, however long they ring
_BEARABLE = 2e-2  # the same within the horizon
_BEARABLE_IF_GROWN = 5e-3
_ROUNDING = 1e-6
_GROWN = 6.0  # times their least size
_SWINGING = 1.3  # times the inputs' norm: a longer path is no approach to an answer
_NEARLY = 1.5  # times that: a path ahead that may be short enough within a few calls


class Settling:
    """Follows the bends of all of an operator's locations together."""

    def __init__(self, iterations: range | None) -> None:
        self.inherited: Doubt | None = None
        """From the part of the solve before the save that it has resumed from."""
        self._end = iterations.stop if iterations else None
        self._sums = [0.0, 0.0, 0.0]
        self._of_step: deque[float] = deque([math.inf], _WINDOW)
        self._of_norm: deque[float] = deque([0.0], _WINDOW)
        self._steps: deque[float] = deque([0.0], _WINDOW)  # as shares of the inputs' norm
        self._seen, self._least, self._last = 0, math.inf, 0
        self._travelled = self._largest = 0.0  # since the first life
        self._is_open = self._has_rung = self._has_restarted = self._is_over = False

    def add(self, norm: float, step: float, bend: float) -> None:
        """Take in the squares of one location's norms."""
        if math.isfinite(norm + step + bend):
            self._sums = [a + b for a, b in zip(self._sums, (norm, step, bend), strict=True)]

    def end_call(self, now: int, has_held: bool) -> None:
        """`has_held` says whether any life has begun."""
        (norm, step, bend), self._sums = self._sums, [0.0, 0.0, 0.0]
        self._is_over = self._is_over or self._begins_another(now, norm, step, bend)
        if self._is_over or not norm:
            return
        self._steps.append(math.sqrt(step / norm))
        self._of_step.append(math.sqrt(bend / step) if step else 0.0)
        self._of_norm.append(math.sqrt(bend / norm))
        self._seen, self._last = self._seen + 1, now
        if has_held:
            self._travelled += math.sqrt(step)
            self._largest = max(self._largest, math.sqrt(norm))
        if self._is_open or (self.inherited and self._seen > _WINDOW):
            is_restart = self._of_step[-1] > _RESTART and self._of_step[-3] < _RINGING
            is_restart &= self._of_norm[-1] > _ROUNDING
            self._has_rung |= is_restart or self._bend > _RINGING
            # At a swing's turning point the step vanishes too, but it has slowed down before.
            has_kept_pace = self._steps[-2] > (1 - _RINGING) * self._steps[-3]
            is_restart &= has_kept_pace and self._of_step[-2] < _RINGING
            self._has_restarted |= is_restart and has_held and now < (self._end or math.inf)
            self._least = min(self._least, max(self._of_norm))
        if not self._is_open and self._seen >= _OPENING and self._bend < _SMOOTH:
            self._is_open = self._of_step[-1] <= max(_RISING * self._of_step[0], _SMOOTH / 10)

    def hindrance(self, now: int) -> str | None:
        """Why no life may begin in this call."""
        if self._end is None:
            return "hits under momentum need the number of `iterations=` in `connect`"
        if not self._seen:
            return "the function takes too little time to watch a solver with momentum"
        if self._has_rung or not self._is_open or self._bend > _SMOOTH:
            return "the path rings, so momentum could amplify any error"
        if not self._end - _HORIZON <= now < self._end:
            return f"a solver with momentum hits only in the last {_HORIZON} of its `iterations=`"
        if self._way_left(now) > _SWINGING:
            return "the solver moves too fast to be near its answer, and may swing about it"
        return None

    def is_near_end(self, now: int) -> bool:
        """Whether the path has to be watched for lives to begin in time."""
        end = self._end or 0
        return end - _HORIZON - _OPENING - _WINDOW <= now < end and not self._has_rung

    def may_open(self, now: int) -> bool:
        """Whether lives may begin within a few calls, which measure each location."""
        is_smooth = self._seen >= _OPENING - _WINDOW and self._bend < 2 * _SMOOTH
        is_slow = self._way_left(now) < _NEARLY * _SWINGING
        return is_smooth and is_slow and self.is_near_end(now) and self.is_near_end(now - _OPENING)

    def doubt(self) -> Doubt:
        """What a verdict would rest on now."""
        earlier, travelled = self.inherited or Doubt(), self._travelled / (self._largest or 1)
        ringing = max(self._of_norm) if self._bend > _SMOOTH else 0.0
        return Doubt(
            earlier.travelled + travelled,
            min(self._least, earlier.least_bend if self.inherited else math.inf),
            ringing if self._seen >= _WINDOW else earlier.ringing,
            earlier.has_restarted or self._has_restarted,
        )

    def require(self, name: str) -> None:
        """Raise unless the solve has ended settled."""
        doubt, is_late = self.doubt(), self._last > (self._end or 0) + _WINDOW
        most = _BEARABLE_IF_GROWN if doubt.ringing > _GROWN * doubt.least_bend else _BEARABLE
        if doubt.has_restarted:
            fault = "stopped short, as in a restart or a line search. Reused results may have "
            fault += "caused that: solve again with `tolerance=0`"
        elif doubt.travelled > _SWINGING:
            fault = "kept swinging to and fro after it had reused results, and may have amplified "
            fault += "their errors: solve again with less momentum, or with `tolerance=0`"
        elif doubt.ringing > (_HARMLESS if is_late else most):
            fault = "began to ring after it had reused results, and its last steps still bend by "
            fault += f"{doubt.ringing:.2%} of the inputs. It may have amplified their errors: "
            fault += "solve again with `tolerance=0`, or with a more exact prox"
        else:
            return
        saves = "The save that it resumed from" if self.inherited else "Any save of this solve"
        raise NearhitError(
            f"the solver of the operator {name!r} {fault}. {saves} rests on such results too, so "
            "begin from the start: give `open_state` a new `job`"
        )

    def _way_left(self, now: int) -> float:
        """The length of the path, in the inputs' norms, if it keeps its pace to the end."""
        return max(self._steps) * ((self._end or now) - now)

    def _begins_another(self, now: int, norm: float, step: float, bend: float) -> bool:
        """Whether a call with these squares breaks off from a solve that has had its length."""
        if self._end is None or now < self._end or not self._largest:
            return False
        pace = _RESTART * max(self._steps) * self._largest
        if now < self._end + _WINDOW:  # also from the last answer, where its momentum is lost
            return step > pace**2 or (bend > _RESTART**2 * step and self._bend < _RINGING)
        return step > max(pace**2, norm / 4)

    @property
    def _bend(self) -> float:
        """As a share of the step. Ringing shows in nearly every call, and a kick in one or two."""
        return sorted(self._of_step)[len(self._of_step) // 2 - 1]
