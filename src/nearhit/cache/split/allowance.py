"""How much error a plain FISTA solve may have in its results: one rule for hits and rounding.

Each error must stay under two limits. A share of the solver's step keeps the solve stable, and lets
errors shrink as it settles. A share of the faintest detail that matters keeps them from spoiling
that, however long a dense part makes the steps. The norm of the input plays no part.

Errors are norms over one location, in the units of its input: the operator's norm counts as 1.
`journal/decisions/reuse/one-rule.md` and
`journal/decisions/reuse/one-low-limit.md` say how the constants were measured.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

_HIT_STEP, _HIT_DETAIL = 0.55, 0.0035
_ROUNDING_STEP, _ROUNDING_DETAIL = 0.11, 0.01
_BLIND = 0.5  # a factor on those
_SETTLING = 10  # iterations; an error's weight doubles over the first so many
_USUAL_LENGTH = 80  # iterations; a shorter solve counts as the end of one so long
FIRST_HIT = 24
"""The first iteration that may hit. Until then the path bends too sharply for a lead."""
_AT_THE_END, _DYING = 5.0, 4.5  # ringing's extra weight, and the iterations in which it dies down
_LEAST_GAIN = 0.05  # a difference may turn towards stiffer modes before its gain is measured again
_WHITE_GAIN = 0.1  # that which an input's rounding meets
_OWN_SHARE = 0.12  # of an input's difference: the most that its rounding may lose
_WEAKEST_DAMPING, _RINGING = 0.01, 0.65


class Moment(NamedTuple):
    """Where an iteration lies in its solve."""

    iteration: int
    left: float
    """The iterations after it. Infinite if they are not known."""

    @property
    def lateness(self) -> float:
        """A weight on its errors, which partly fade if many iterations follow."""
        return max(self.iteration, _USUAL_LENGTH - 1 - self.left) + _SETTLING

    @property
    def ending(self) -> float:
        """A weight on its errors. They make stiff modes ring, which the last ones can't damp."""
        return 1 + _AT_THE_END * math.exp(-self.left / _DYING)


@dataclass(frozen=True)
class Allowance:
    """One solve's side of the rule. `step` is always the root mean square over the locations."""

    detail: float
    """The norm that an input would have if all of it were as faint as the detail to keep."""
    damping: float = 1.0
    """From 0 to 1: how fully a regulariser removes errors that the operator doesn't see."""
    rings: bool = False
    """Whether errors in what it does see fade more slowly than usual."""
    is_blind: bool = False
    """Whether much of an input is unseen, and so keeps what rounding adds."""
    softness: np.ndarray | float = 1.0
    """For each location, a factor on the errors that it may have."""
    may_hit: np.ndarray | bool = True
    """For each location."""

    def loads(
        self, distance: np.ndarray, gain: np.ndarray, age: np.ndarray, at: Moment, step: float
    ) -> np.ndarray:
        """The share of the allowed error that each hit would use, `age` iterations after its miss.

        A held result lags by `distance × gain`, and the lead cancels a steady lag. What lasts comes
        from the bend that the lag itself gives the path, and so grows with the gain once more.
        A result is reused only once, since a second hit leaves several times the error.
        """
        gain = np.maximum(gain, _LEAST_GAIN)
        damping = min(self.damping, _RINGING if self.rings else 1.0)
        steady, lasting = _HIT_STEP * (1 + damping) / 2 * step, _HIT_DETAIL * self.detail
        with np.errstate(all="ignore"):
            loads = distance * gain**2 * at.ending / np.minimum(steady, lasting * self.softness)
        may_hit = (age == 1) & self.may_hit & (at.iteration >= FIRST_HIT)
        return np.where(may_hit & ~np.isnan(loads), loads, np.inf)

    def errors(self, distance: np.ndarray, at: Moment, step: float) -> np.ndarray:
        """What rounding may lose of inputs at these distances from their entries, and of answers.

        The operator weakens an input's error. But one that is large for its own location would
        pass for ringing there, and cost hits.
        """
        lasting = _ROUNDING_DETAIL * self.detail / math.sqrt(at.lateness)
        allowed = min(_ROUNDING_STEP * step, lasting) / math.sqrt(at.ending)
        allowed *= (_BLIND if self.is_blind else 1.0) * max(self.damping, _WEAKEST_DAMPING)
        answers = np.broadcast_to(allowed * self.softness, distance.shape)
        return np.array([np.minimum(answers / _WHITE_GAIN, _OWN_SHARE * distance), answers])


def leads(age: np.ndarray) -> np.ndarray:
    """The share to add in advance to an answer whose change took `age` iterations.

    After a hit it is half an iteration's change, which cancels the lag of a result that is used
    twice.
    """
    return (age > 1) / (2 * age)
