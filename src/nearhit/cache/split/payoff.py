"""Whether a split operator uses the cache. All nodes tell it the same, so they decide alike."""

import math
from typing import Any

from nearhit.cache.context import Context
from nearhit.cache.policy.budget import SHORT_SOLVE, TRIAL, LossBudget, ProbeSchedule
from nearhit.cache.policy.counts import Counts

_GRACE = 0.05  # seconds: a loss too small to step aside for


class Payoff:
    """One loss budget and one probe schedule, for all locations together."""

    def __init__(self, context: Context) -> None:
        self._cost_rule, self._round = context.cost_rule, 0
        self._budget = LossBudget(len(context.iterations or ()) or SHORT_SOLVE, _GRACE)
        self.schedule = ProbeSchedule()
        self._recompute = math.inf  # seconds that a call takes without the cache
        self._reserve = 0.0  # seconds that the balance must hold for the cache to be tried
        self._cheapest = math.inf  # of the calls' overheads

    @property
    def uses_cache(self) -> bool:
        budget, schedule = self._budget, self.schedule
        can_afford = budget.spent <= _GRACE or budget.balance > self._reserve
        is_due = self._round >= schedule.resume and can_afford
        return not self._cost_rule or schedule.paying or is_due

    def record(self, computing: float, spent: float, hit_share: float, hopeless: bool) -> None:
        """Count the seconds of a call that used the cache."""
        if hit_share <= 0.5:
            self._recompute = min(self._recompute, computing / (1 - hit_share))
        work = self._recompute if self._recompute < math.inf else 0.0
        self._budget.record(work, spent, work * hit_share)
        self._reserve, self._cheapest = 0.0, min(self._cheapest, spent)
        self.schedule.record(self._round, work, work * hit_share - spent, hopeless)

    def bypass(self) -> None:
        """Count a call that did not. The next trial waits until it can last to its first hit."""
        if self._recompute < math.inf:
            self._budget.record(self._recompute)
            self._reserve = 2 * TRIAL * self._cheapest

    def next_round(self) -> None:
        self._round += 1
        self._budget.next_round()

    def report(self, counts: Counts) -> dict[str, Any]:
        return self._budget.report(counts, is_aside=bool(self._reserve))
