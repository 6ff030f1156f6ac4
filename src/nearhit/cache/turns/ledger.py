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
part that momentum has added, and from a *mark* that the last miss has left. The debt and the mark
are a location's *dues*. One that is not taking turns has none, and its rounding is not repaid.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from nearhit.cache.local.codes import Repayment

TRANSIENT = 0.08
_ON_STEP = 0.98
_ON_GAP = 0.53
_ON_DEBT = 0.92
_REPAID = (0.85, 0.9), (1.0, 0.75)
"""Momenta, and the share of its rounding's debt that an answer repays. All of it would lengthen
the later codes, which are short."""
_REPAID_IN_A_LEAD = 0.55  # of that share, since the repayment then acts twice
_FADING = 1 / 3
"""That debt fades by this share of what the momentum does, since the momentum is still growing. An
error in iteration k moves the end of a solve in proportion to k."""
_LASTING = ((0.6, 0.75, 0.93), (0.95, 0.8, 0.95)), ((0.45, 0.78, 0.93), (0.92, 0.68, 0.95))
"""For inputs and for answers: momenta, and the share of a trend that lasts an iteration."""
_LEARNED = ((0.88, 0.93), (1.2, 1.05)), ((0.84, 0.89), (1.05, 0.5))
"""Likewise, the share of what it missed that a trend takes on. Late codes are mostly rounding."""
_LEAD = 0.4  # steps


class Momenta(NamedTuple):
    """FISTA's momentum at the end of an iteration, and of the two before it."""

    now: float
    last: float
    earlier: float

    @classmethod
    def at(cls, iteration: int, momentum: Callable[[int], float]) -> "Momenta":
        return cls(*(momentum(max(iteration - back, 0)) for back in range(3)))


def repayment_of(
    momenta: Momenta, clears: bool, leads: bool = False, has_rested: bool = False
) -> Repayment:
    """For a location's answer. What was owed during a rest counts for that iteration too."""
    now, last, _ = (1 - _FADING * (1 - each) for each in momenta)
    share = 1.0 if clears else float(np.interp(momenta.now, *_REPAID))
    share *= _REPAID_IN_A_LEAD if leads else 1
    return Repayment(share, now * last, now) if has_rested else Repayment(share, now, 0.0)


class Turn(NamedTuple):
    """What the locations do in one iteration. Each array has a flag for each."""

    rests: np.ndarray
    leads: np.ndarray
    has_rested: np.ndarray
    has_led: np.ndarray
    """Both in the iteration before."""
    momenta: Momenta
    transient: float
    clears: bool = False
    """Whether it leaves next to no debts, so that the solve could go on from its state alone."""

    @property
    def needs_push(self) -> np.ndarray:
        return np.asarray(~self.rests & (self.leads | self.has_rested))

    @property
    def keeps_dues(self) -> np.ndarray:
        """A location whose rest is called off may lead again at once."""
        return np.asarray(self.leads | self.has_led)

    def repayment(self, location: int) -> Repayment:
        leads, has_rested = self.leads[location], self.has_rested[location]
        return repayment_of(self.momenta, self.clears, leads, has_rested)

    def trend_factors(self, fresh: bool) -> np.ndarray:
        """As `Update.trend` takes them: float32 `[inputs or answers, location, 3]`.

        A trend is the change for one step, and a miss makes up for as many as its entry is behind.
        """
        steps = 1 + self.has_rested + _LEAD * (1.0 * self.leads - self.has_led - self.has_rested)
        (now, last, _), ways = self.momenta, []
        is_step = not fresh or (now > 0 and not last)  # the first input is a step from zero
        for lasting, learned in zip(_LASTING, _LEARNED, strict=True):
            kept = np.interp(now, *lasting) ** (1 + self.has_rested)
            ways.append((steps * kept, kept, is_step * np.interp(now, *learned) / steps))
        return np.array(ways, np.float32).transpose(0, 2, 1).copy()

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
        dues = (each * self.keeps_dues[:, None] for each in (debt, mark))
        return np.stack([sent / (1 + self.transient), *dues], axis=1).astype(np.float32)


class KeyLedger:
    """The same ledger on the locations' keys, which are linear. It knows of no rounding."""

    def __init__(self, shape: tuple[int, ...]) -> None:
        self.entries, self._debts = np.zeros((2, *shape), np.float32)
        self._has_mark = np.zeros((shape[0], 1), bool)

    def settle(self, turn: Turn, keys: np.ndarray, steps: np.ndarray) -> np.ndarray:
        """Take in one iteration. Returns the squared norm of each entry's change."""
        gaps = keys - self.entries
        sent = turn.sent(gaps, np.where(self._has_mark, steps, gaps), self._debts)
        self._has_mark = turn.keeps_dues[:, None]
        self._debts *= np.float32(turn.momenta.now)
        self._debts += sent
        self._debts -= gaps
        self._debts *= self._has_mark
        sent /= np.float32(1 + turn.transient)
        self.entries += sent
        return np.asarray(np.vecdot(sent, sent))
