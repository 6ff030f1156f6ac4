"""Moves that plain FISTA can't make, whatever its bounds or its convex regulariser.

Its inputs are `y = x + β m`, where the momentum `m` is the last change of `x`. With `β` near one, a
step `d` of the inputs gives the new momentum as the mean of `d` and the old. And the next `x` is
`T y`, where a proximal gradient step `T` is a third of the identity plus two thirds of a map that
lengthens nothing. So after a step `d`, the next momentum obeys `‖m − d / 3‖ ≤ 2 ‖d‖ / 3`.

FISTA can therefore lose its momentum, but only by a step back. A restart loses it without one.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

_EXCESS = 0.03  # of the momentum. A restart exceeds the limit by up to a quarter
_COASTING, _IDLE, _SHORT = 0.85, 0.2, 0.5  # of the momentum
# Of a step that goes back with a cosine of 0.99, at most 0.14 is made by values that move on.
_MOVING_ON = 0.2
_IN_LINE = 0.7  # a product of two cosines; such values reach at most 0.5
_NO_PUSH = 0.7  # steps over the iteration. The gradient adds about three such, or more
_SAME = 1e-3  # of a step
_BACK = 0.95  # a cosine
_GIVEN_UP, _FROM_REST = 0.55, 0.35  # of the momentum, and of the step that took it back
# Cosines with the way that it came and with the next step, and how much longer that step is.
# Keys blur the first by about 0.09. From rest, FISTA's second step is a quarter longer.
_SETTING_OUT = (0.4, 0.9, 1.0), (0.1, 0.99, 1.15)


class Motion(NamedTuple):
    """The squares that `SolverPath.follow` returns for one call, summed over its locations."""

    step: float
    ahead: float
    turn: float
    momentum: float
    apart: float

    @property
    def along(self) -> float:
        """The product of the step and the new momentum."""
        return (self.step + self.momentum - self.apart) / 2

    @property
    def before(self) -> float:
        """The square of the momentum before the step."""
        return max(4 * self.momentum - 4 * self.along + self.step, 0.0)

    @property
    def carried(self) -> float:
        """How much of that momentum the step carries on. Negative for a step back."""
        return (2 * self.along - self.step) / self.before if self.before else 1.0

    def product(self, last: "Motion") -> float:
        """Of this step and the last."""
        return (self.step + last.step - self.turn) / 2


def outruns_its_step(last: Motion, now: Motion) -> bool:
    """Whether the momentum breaks the limit. Stale results can do that to any FISTA."""
    product = (last.along + now.product(last)) / 2  # of the new momentum and the last step
    distance = math.sqrt(abs(now.momentum - 2 * product / 3 + last.step / 9))
    return distance - 2 * math.sqrt(last.step) / 3 > _EXCESS * math.sqrt(last.before)


def drops_its_momentum(motions: Sequence[Motion]) -> bool:
    """Whether the last three steps coast, all but stop, and then don't go back.

    The limit can miss that, if the stale result behind a restart adds a step across the path.
    """
    coast, stop, then = motions[-3:]
    is_short = stop.step < _SHORT**2 * stop.before
    stops = is_short and abs(stop.carried) < _IDLE
    return coast.carried > _COASTING and stops and then.carried > -_IDLE


def coasts(last: Motion, now: Motion, iteration: int) -> bool:
    """Whether this step is all momentum, which FISTA shortens by `3 / iteration`."""
    kept = 1 - 3 / (iteration + 1.5)
    push = now.step - 2 * kept * now.product(last) + kept * kept * last.step
    return push * iteration**2 < _NO_PUSH**2 * now.step


def undoes(last: Motion, now: Motion) -> bool:
    """Whether this step returns to the very input that the last one left."""
    return last.step + now.step + 2 * now.product(last) < _SAME**2 * last.step


def starts_again(motions: Sequence[Motion]) -> bool:
    """Whether the last four steps coast, go back to the iterate, and gather speed from rest.

    Values that a bound has sent back can't set out again the way that they came.
    """
    coast, back, second, third = motions[-4:]
    is_straight = -back.product(coast) > _BACK * math.sqrt(back.step * coast.step)
    returns = is_straight and min(coast.carried, -back.carried) > _GIVEN_UP
    is_short = _SAME**2 * back.step < second.step < _FROM_REST**2 * back.step
    if not (returns and is_short and third.step):
        return False
    onward = -second.product(back) / math.sqrt(second.step * back.step)
    in_line = third.product(second) / math.sqrt(third.step * second.step)
    growth = math.sqrt(third.step / second.step)
    return any(onward > a and in_line > b and growth > c for a, b, c in _SETTING_OUT)


def has_met_bounds(motions: Sequence[Motion]) -> bool:
    """Whether the first of the last three steps went straight back because values met a bound.

    FISTA has taken those values back within two steps, and they then rest. A line search stays on
    its line, forwards or backwards.
    """
    back, second, third = motions[-3:]
    lengths = second.step * math.sqrt(back.step * third.step)
    in_line = abs(second.product(back) * third.product(second)) > _IN_LINE * lengths > 0
    return third.step <= _MOVING_ON**2 * back.step and not in_line
