"""The cost rule: use the cache where it pays, and elsewhere only probe.

Time is counted in rounds, one for each iteration of the solver. While reuse pays, every call uses
the cache. Otherwise only a share of the locations does, small enough that keys, lookups and stores
cost `PROBE_BUDGET` of the compute time. A probe lasts `STINT` rounds, since a location has to be
seen several times before it can hit. Clients with like costs probe the same locations.
"""

PROBE_BUDGET = 0.015
_LOSS_LIMIT = 0.02  # of the compute time; probes stop while more has been lost
STINT = 6
_GOLDEN = 0.6180339887498949


class CostRule:
    """The time that the cache has saved and spent on one operator."""

    def __init__(self, grace: float, iterations: range | None = None, sure: float = 0.0) -> None:
        """`grace` is a loss in seconds too small to step aside for; infinite turns the rule off.

        A solve that says how many `iterations` it has may spend its whole budget at the start.
        The share `sure` of them uses the cache whatever it costs.
        """
        self._expected_rounds = len(iterations or ())
        self._sure_rounds = sure * self._expected_rounds
        self.rounds = 0
        self.saved = 0.0
        self.spent = 0.0
        self._grace = grace
        self._work = 0.0  # what every call so far would have cost without the cache
        self._work_tried = 0.0  # the same, of the calls that used the cache
        self._net = [0.0, 0.0]  # of the last round and this one
        self._paying_until = 0
        self._in_debt = False

    def record(self, work: float, spent: float | None, saved: float = 0.0) -> None:
        """Count a call that is worth `work` seconds. `spent` is None if it bypassed the cache."""
        self._work += work
        if spent is not None:
            self._work_tried += work
            self.spent += spent
            self.saved += saved
            self._net[1] += saved - spent

    def next_round(self) -> None:
        in_debt = self.spent - self.saved > max(self._advance, _LOSS_LIMIT * self._work)
        self.rounds += 1
        if self._net[1] > 0 and sum(self._net) > 0:
            # Long enough for locations that were not being probed to warm up.
            self._paying_until = self.rounds + (1 if in_debt else STINT)
        if self.rounds % STINT == 0 or self._expected_rounds:
            self._in_debt = in_debt
        self._net = [self._net[1], 0.0]

    @property
    def _advance(self) -> float:
        """The seconds that may be spent before any have been saved."""
        expected_work = self._work * self._expected_rounds / (self.rounds + 1)
        return max(self._grace, _LOSS_LIMIT * expected_work)

    @property
    def share(self) -> float:
        """The share of locations that use the cache now."""
        starting = self.spent <= self._advance or self.rounds < self._sure_rounds
        if starting or self.rounds < self._paying_until:
            return 1.0
        if self._in_debt:
            return 0.0
        return min(1.0, PROBE_BUDGET * self._work_tried / self.spent)

    def allows(self, lot: float) -> bool:
        """Whether a location uses the cache now. `lot` is its own fixed number in [0, 1)."""
        return (lot + self.rounds // STINT * _GOLDEN) % 1 < self.share

    def why_aside(self, lookups: int, near: int, hits: int) -> str | None:
        """Why the cache is stepping aside, if it is. `near` lookups passed the tolerance gate."""
        if self.share >= 1:
            return None
        cost = f"the cache spent {self.spent:.3g} s to save {self.saved:.3g} s"
        if near <= lookups // 20:
            return (
                f"only {near} of {lookups} inputs were within the tolerance of an earlier one, "
                f"as with solvers that transform a fresh direction each time; {cost}"
            )
        if hits <= lookups // 20:
            return f"only {hits} of {lookups} results could be reused safely and in time; {cost}"
        return f"recomputing is cheaper than reuse: {cost}"
