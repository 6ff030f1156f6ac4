"""How much a plain FISTA solve may lose by rounding its misses.

Each error must stay under two limits. A share of the solver's step keeps the solve stable, and lets
errors shrink as it settles. A share of the faintest detail that matters keeps them from spoiling
that, however long a dense part makes the steps. The norm of the input plays no part.

Errors are norms over one location, in the units of its input: the operator's norm counts as 1.
`journal/decisions/reuse/one-rule.md` and `one-low-limit.md` say how the constants were measured.
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

_SHARE_OF_STEP = 0.11
_SHARE_OF_DETAIL = 0.01
_BLIND = 0.5  # a factor on those
_SETTLING = 10  # iterations; an error's weight doubles over the first so many
_USUAL_LENGTH = 80  # iterations; a shorter solve counts as the end of one so long
_AT_THE_END = 5.0  # ringing's extra weight
_DYING = 4.5  # the iterations in which ringing dies down
_WHITE_GAIN = 0.1  # that which an input's rounding meets
_WITHOUT_HITS = 2.5
"""A factor on an input's error if no location ever rests. The next miss then repays all of it."""
_OWN_SHARE = 0.12  # of an input's difference: the most that its rounding may lose
_WEAKEST_DAMPING = 0.01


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
    """One solve's limits on rounding."""

    detail: float
    """The norm that an input would have if all of it were as faint as the detail to keep."""
    damping: float = 1.0
    """From 0 to 1: how fully a regulariser removes errors that the operator doesn't see."""
    is_blind: bool = False
    """Whether much of an input is unseen, and so keeps what rounding adds."""
    softness: np.ndarray | float = 1.0
    """For each location, a factor on the errors that it may have."""

    def errors(self, distance: np.ndarray, at: Moment, step: float, may_hit: bool) -> np.ndarray:
        """What rounding may lose of entries' changes of these norms, and of their answers.

        `step` is the root mean square over the locations. The operator weakens an input's error.
        But one that is large for its own location would pass for ringing there, and cost hits.
        """
        lasting = _SHARE_OF_DETAIL * self.detail / math.sqrt(at.lateness)
        allowed = min(_SHARE_OF_STEP * step, lasting) / math.sqrt(at.ending)
        allowed *= (_BLIND if self.is_blind else 1.0) * max(self.damping, _WEAKEST_DAMPING)
        answers = np.broadcast_to(allowed * self.softness, distance.shape)
        inputs = answers / _WHITE_GAIN * (1.0 if may_hit else _WITHOUT_HITS)
        return np.array([np.minimum(inputs, _OWN_SHARE * distance), answers])
