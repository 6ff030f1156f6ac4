"""Whether a split operator uses the cache. All nodes tell it the same, so they decide alike."""

from typing import Any

from nearhit.cache.context import Context
from nearhit.cache.policy.budget import SHORT_SOLVE, TRIAL, LossBudget, ProbeSchedule
from nearhit.cache.policy.counts import Counts

_GRACE = 0.05  # seconds: a loss too small to step aside for
_WARM_UP = 0.15  # of a declared FISTA's iterations, whose steps are too long for hits
_FIRST_BLEND = 24  # the iteration by which blends hit, if the solve is long enough to wait for it


class Payoff:
    """One loss budget and one probe schedule, for all locations together."""

    def __init__(
        self, context: Context, declared: bool, opening: int, blends: bool = False
    ) -> None:
        """The first `opening` rounds are followed without a rest, if the budget allows."""
        self._opening = opening
        rounds = len(context.iterations or ())
        self.recompute = 0.0
        """The seconds that a call takes without the cache, or 0 until that is known."""
        self.warm_up = declared * max(
            _WARM_UP * rounds, blends * min(_FIRST_BLEND, 2 * _WARM_UP * rounds)
        )
        """The rounds in which the cache is used whatever it costs."""
        self._cost_rule = context.cost_rule
        self._budget, self._schedule = LossBudget(rounds or SHORT_SOLVE, _GRACE), ProbeSchedule()
        self._round = self._waits_until = 0
        self._reserve = 0.0  # seconds that the balance must hold for the cache to be tried
        self._cheapest = float("inf")  # of the calls' overheads

    @property
    def uses_cache(self) -> bool:
        budget, schedule = self._budget, self._schedule
        if self._opening <= self._round < self._waits_until:
            return False
        if not self._cost_rule or self._round < self.warm_up or budget.spent <= _GRACE:
            return True
        is_due = self._round >= schedule.resume or (self._round < self._opening and budget.is_ample)
        return schedule.paying or (is_due and budget.balance > self._reserve)

    def record(self, spent: float, saved: float, hopeless: bool) -> None:
        """Count a call that used the cache. It was `hopeless` if no entry was near."""
        self._budget.record(self.recompute, spent, saved)
        self._reserve, self._cheapest = 0.0, min(self._cheapest, spent)
        if self._round >= self.warm_up or saved:
            self._schedule.record(self._round, self.recompute, saved - spent, hopeless)

    def wait_for(self, excess: float, opens: int) -> None:
        """Rest while errors are far over their cap, unless something has hit."""
        may_rest = self._cost_rule and not self._budget.saved
        if may_rest and self._schedule.wait_for(self._round, excess, opens):
            self._waits_until = self._schedule.resume

    def bypass(self) -> None:
        """Count a call that did not. The next trial waits until it can last to its first hit."""
        self._budget.record(self.recompute)
        self._reserve = TRIAL * self._cheapest if self._budget.spent else 0.0

    def next_round(self) -> None:
        self._round += 1
        self._budget.next_round()

    def report(self, counts: Counts) -> dict[str, Any]:
        budget = self._budget
        return {
            "seconds_saved": budget.saved - budget.spent,
            "seconds_spent": budget.spent,
            "stepped_aside": budget.why_aside(counts) if self._reserve else None,
        }
