"""How much a plain FISTA solve may lose by rounding its misses.

Each error must stay under two limits. A share of the solver's step keeps the solve stable, and lets
errors shrink as it settles. A share of the faintest detail that matters keeps them from spoiling
that, however long a dense part makes the steps. The norm of the input plays no part.

Errors are norms over one location, in the units of its input: the operator's norm counts as 1.
`journal/decisions/reuse/one-low-limit.md` says how the constants were measured, and so do
`stepped-codes.md` and `a-cheaper-codec.md` in `decisions/iteration`.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

_SHARE_OF_STEP = 0.11
_SHARE_OF_DETAIL = 0.0028
_BLIND = 0.5  # a factor on those
_USUAL_LENGTH = 80  # iterations; a shorter solve counts as the end of one so long
_SCHEDULE = (2, 3, 5, 10, 25, 50, 72), (4.2, 3.3, 2.8, 2.7, 2.4, 0.3, -1.2)
"""Its iterations, and the octaves by which their errors may be larger. Early ones fade."""
_IN_LONGER_SOLVES = 2
"""The power of the iteration by which they shrink after those, as momentum carries them further."""
_WHITE_GAIN = 0.22  # that which an input's rounding meets
_OWN_SHARE = 0.12  # of an input's difference: the most that its rounding may lose
_WEAKEST_DAMPING = 0.01
_TO_CLEAR = 1 / 8
"""A factor on the error of an answer that clears its debts, since that error may never be repaid.
See `journal/decisions/reuse/clearing-debts-before-a-save.md`."""


class Moment(NamedTuple):
    """Where an iteration lies in its solve."""

    iteration: int
    left: float
    """The iterations after it. Infinite if they are not known."""

    @property
    def leeway(self) -> float:
        """A factor on its errors."""
        place = max(self.iteration, _USUAL_LENGTH - 1 - self.left)
        beyond = max((place + 1) / _USUAL_LENGTH, 1)
        return float(2 ** np.interp(place, *_SCHEDULE)) / beyond**_IN_LONGER_SOLVES


@dataclass
class Allowance:
    """One solve's limits on rounding."""

    detail: float
    """The norm that an input would have if all of it were as faint as the detail to keep.
    It may be set anew as the solve shows more."""
    damping: float = 1.0
    """From 0 to 1: how fully a regulariser removes errors that the operator doesn't see."""
    is_blind: bool = False
    """Whether much of an input is unseen, and so keeps what rounding adds."""

    def errors(
        self, distance: np.ndarray, at: Moment, step: float, clears: bool = False
    ) -> np.ndarray:
        """What rounding may lose of entries' changes of these norms, and of their answers.

        `step` is the root mean square over the locations. The operator weakens an input's error.
        But one that is large for its own location would pass for ringing there, and cost hits.
        """
        allowed = min(_SHARE_OF_STEP * step, _SHARE_OF_DETAIL * self.detail * at.leeway)
        allowed *= (_BLIND if self.is_blind else 1.0) * max(self.damping, _WEAKEST_DAMPING)
        answers = np.broadcast_to(allowed, distance.shape)
        inputs = np.minimum(answers / _WHITE_GAIN, _OWN_SHARE * distance)
        return np.array([inputs, answers * (_TO_CLEAR if clears else 1)])
