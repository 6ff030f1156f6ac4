"""Whether reuse pays: a budget for the time that it may lose, and a schedule for trying again.

Neither reads a clock. They are told seconds, so nodes that tell them the same decide alike. Time
also passes in rounds, one for each iteration of the solver.
"""

from typing import Any

from nearhit.cache.policy.counts import Counts

LOSS_SHARE = 0.005
"""Of the compute time so far, that may have been lost."""

ADVANCE = 0.01
"""Of the compute time of a whole solve, that may be lost before anything has been gained."""

TRIAL, LONG_TRIAL = 4, 16
"""Calls in a row that a location needs for its first hit: at the least, and for a wary policy."""

SHORT_SOLVE = 24
"""Rounds that are counted on where a solve's length is not known."""

_BANKED = 0.1  # in each round, of the gain that could still be spent
_FIRST_REST, _LONGEST_REST = 4, 32  # rounds
# A probe ends after so many calls, once it has also lost so many times a call's compute time.
_PATIENCE = {"promising": (LONG_TRIAL, 1.5), "hopeless": (2, 0.08)}


class LossBudget:
    """The seconds that the cache may still spend without saving any."""

    def __init__(self, rounds: int = 0, grace: float = 0.0, share: float = LOSS_SHARE) -> None:
        """The advance is for a solve of so many `rounds`, but is at least `grace` seconds."""
        self.work = self.spent = self.saved = 0.0
        self.round_work = 0.0
        """The compute time of a round: of the latest ones, or of this one if that is more."""
        self._rounds, self._grace, self._share = rounds, grace, share
        self._this_round = 0.0
        self._banked = 0.0  # of the net gain, that may no longer be spent

    def record(self, work: float = 0.0, spent: float = 0.0, saved: float = 0.0) -> None:
        """Count calls that take `work` seconds without the cache, and what it added and saved."""
        self.work += work
        self.spent += spent
        self.saved += saved
        self._this_round += work
        if self._this_round > self.round_work:
            self.round_work = self._this_round

    def next_round(self) -> None:
        self._banked += _BANKED * max(self.saved - self.spent - self._banked, 0.0)
        self.round_work, self._this_round = (self.round_work + self._this_round) / 2, 0.0

    @property
    def advance(self) -> float:
        return max(ADVANCE * self._rounds * self.round_work, self._grace)

    @property
    def balance(self) -> float:
        """Negative once too much has been lost."""
        return self.advance + self._share * self.work + self.saved - self.spent - self._banked

    def report(self, counts: Counts, is_aside: bool) -> dict[str, Any]:
        """`seconds_saved` is net of `seconds_spent`, so it is negative where the cache has lost."""
        return {
            "seconds_saved": self.saved - self.spent,
            "seconds_spent": self.spent,
            "stepped_aside": self.why_aside(counts) if is_aside else None,
        }

    def why_aside(self, counts: Counts) -> str:
        """For the user, once most calls bypass the cache."""
        if (net := self.saved - self.spent) > 0:
            return f"reuse has stopped paying at most locations, after saving {net:.3g} s"
        loss = f"the cache has lost {-net:.3g} s"
        if counts.near <= counts.lookups // 20:
            return (
                f"only {counts.near} of {counts.lookups} inputs were within the tolerance of a "
                f"stored one, as with solvers that transform a fresh direction each time; {loss}"
            )
        if counts.hits <= counts.lookups // 20:
            return (
                f"only {counts.hits} of {counts.lookups} results could be reused safely and in "
                f"time; {loss}"
            )
        return f"recomputing is cheaper than reuse: {loss}"


class ProbeSchedule:
    """When one location uses the cache: always while that pays, and otherwise in probes.

    The rests between probes double in length. Each ends at a multiple of its length, so clients in
    lockstep probe in the same rounds, and the job waits for a probe only once.
    """

    __slots__ = ("_calls", "_gain", "_rest", "lost", "paying", "resume")

    def __init__(self) -> None:
        self.paying = False
        """Whether its latest hits have saved more than the calls since then have cost."""
        self.resume = 0
        """The round in which its rest ends."""
        self.lost = 0.0
        """Seconds that this probe has yet to win back."""
        self._gain = 0.0
        self._calls, self._rest = 0, _FIRST_REST

    def record(self, now: int, work: float, gain: float, hopeless: bool = False) -> None:
        """Count a call of round `now` that used the cache, and gained or lost these seconds.

        It was `hopeless` if its input was too far from the last for any reuse.
        """
        self._gain = min(max(self._gain, 0.0) + gain, 2 * work)
        self.paying = self._gain > 0
        self.lost = max(self.lost - gain, 0.0)
        self._calls += 1
        if self.paying:
            self._calls, self._rest = 0, self._rest if self.lost else _FIRST_REST
            return
        calls, loss = _PATIENCE["hopeless" if hopeless else "promising"]
        if self._calls >= calls and self.lost > loss * work:
            self.resume = (now // self._rest + 1) * self._rest
            self._calls, self.lost, self._rest = 0, 0.0, min(2 * self._rest, _LONGEST_REST)
