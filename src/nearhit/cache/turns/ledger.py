"""The ledger of a location: what a miss sends, so that the errors of its hits are repaid.

A location's *entry* is the input that its result is for, and its *gap* is the input less the entry.
FISTA's momentum β keeps an error of the gradient as a velocity, so the *debt* adds up the errors of
the inputs that were used, and fades as that velocity does. In each iteration:

    sent   = 0                                         at a hit
             0.98 step + 0.53 gap - 0.92 debt          at a miss that *leads*: a hit is to follow
             gap - β debt                              at any other miss, which repays all
    debt   = β debt + sent - gap
    entry += sent / (1 + transient)

So a *transient* share of what is sent acts for one iteration only, which damps the turns.
`journal/decisions/reuse/turns.md` has the measurements.

A hit doesn't touch the large arrays. The next miss catches up from the input's *push*, which is its
part that momentum has added, and from a *mark* that the last miss has left.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

TRANSIENT = 0.08
_ON_STEP = 0.98
_ON_GAP = 0.53
_ON_DEBT = 0.92


class Momenta(NamedTuple):
    """FISTA's momentum at the end of an iteration, and of the two before it."""

    now: float
    last: float
    earlier: float

    @classmethod
    def at(cls, iteration: int, momentum: Callable[[int], float]) -> "Momenta":
        return cls(*(momentum(max(iteration - back, 0)) for back in range(3)))


class Turn(NamedTuple):
    """What the locations do in one iteration. Each array has a flag for each."""

    rests: np.ndarray
    leads: np.ndarray
    has_rested: np.ndarray
    """In the iteration before."""
    momenta: Momenta
    transient: float

    @property
    def needs_push(self) -> np.ndarray:
        return np.asarray(~self.rests & (self.leads | self.has_rested))

    def sent(self, gap: np.ndarray, step: np.ndarray, debt: np.ndarray) -> np.ndarray:
        """By the first recurrence, for arrays `[location, any]`."""
        lead, repayment = (_ON_GAP, _ON_STEP, -_ON_DEBT), (1, 0, -self.momenta.now)
        gains = np.where(self.leads[:, None], lead, repayment) * ~self.rests[:, None]
        on_gap, on_step, on_debt = gains.astype(gap.dtype).T[..., None]
        return np.asarray(on_gap * gap + on_step * step + on_debt * debt)

    def terms(self) -> np.ndarray:
        """The recurrences as `Update.payer` takes them: float32 `[location, 3, 5]`.

        The rows are the entry's change, the new debt and the new mark. The columns are factors on
        the gap, the push, the debt, the mark and the entry's change once it has been rounded.
        The mark is the input less the entry, and without its push if the location leads.
        """
        gap, push, debt, mark, change = np.eye(5)[:, None]
        (now, last, earlier), rested = self.momenta, self.has_rested[:, None]
        two_steps_back = (1 + earlier) * (gap - push - push / (last or 1)) - earlier * mark
        last_gap = np.where(rested, two_steps_back, mark)
        debt = np.where(rested, last * debt - last_gap, debt)
        sent = self.sent(gap, gap - last_gap, debt)
        debt = now * debt + (1 + self.transient) * change - gap
        mark = gap - change - self.leads[:, None] * push
        return np.stack([sent / (1 + self.transient), debt, mark], axis=1).astype(np.float32)


class KeyLedger:
    """The same ledger on the locations' keys, which are linear. It knows of no rounding."""

    def __init__(self, shape: tuple[int, ...]) -> None:
        self.entries, self._debts = np.zeros((2, *shape), np.float32)

    def settle(self, turn: Turn, keys: np.ndarray, steps: np.ndarray) -> np.ndarray:
        """Take in one iteration. Returns the squared norm of each entry's change."""
        gaps = keys - self.entries
        sent = turn.sent(gaps, steps, self._debts)
        self._debts *= np.float32(turn.momenta.now)
        self._debts += sent
        self._debts -= gaps
        sent /= np.float32(1 + turn.transient)
        self.entries += sent
        return np.asarray(np.vecdot(sent, sent))
