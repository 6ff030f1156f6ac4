"""The cost model: every decision on whether some use of the cache pays. It reads no clock.

Each operator has one `CostModel`. It knows what a result costs to recompute, and weighs against
that using the cache at all, asking other nodes, and fetching from them.

Time is counted in rounds, one for each iteration of the solver. While reuse pays, every call uses
the cache. Otherwise it is only probed, at so few locations that keys, lookups and stores cost
`PROBE_BUDGET` of the compute time. A probe lasts `PROBE_ROUNDS` rounds, since a location has to be
seen several times before it can hit.

In lockstep a round lasts as long as its slowest client. So the rounds and locations of a probe
follow from the job and the iteration alone, and no client may lose much more in one than another.
"""

import math
from dataclasses import dataclass
from typing import Any

from nearhit.cache.policy.counts import Counts

PROBE_BUDGET = 0.015
_UNEVEN = 0.4  # of each budget, where clients probe different numbers of locations
_LOSS_LIMIT = 0.0175  # of the compute time; probes are rarer while more has been lost
_MOST_LOSS = 0.02  # of it, where a probe takes whole rounds and so can't be made small
_FADE = 0.9
_OUTLIER = 3  # times the cheapest miss; a dearer call has met new memory or lost its core
_ALL_FAR = 8  # lookups in a row that found nothing near, after which little is hoped for
_SHORT_SOLVE = 40  # rounds that are counted on where the length is not known
PROBE_ROUNDS = 6
_PROBE_SPACING = 3  # from the start of one probe to that of the next, in probes
_OPENING = 2 * PROBE_ROUNDS  # rounds in which a solve's first hits are waited for
_LASTING = 20  # rounds over which an advance is spread
_SCOUT = 0.03  # of a round's compute time, that one location may cost throughout the opening
_MANY_CALLS = 6  # in a round; with fewer, the locations can't be probed a part at a time
_OVERRUN = 1.2  # of a round's budget, after which its further calls bypass the cache
_CONVINCING_CALLS, _CONVINCING_RATIO = 6, 2.0  # enough to act on before the round ends
_DEAR = 1 / _CONVINCING_RATIO  # an overhead at which a client's gain may well be the job's loss
_GROWTH = 3  # of the share, after a round that paid on thinner evidence
_WARMING = 3  # rounds before a location's first hit
_SEARCH_BUDGET = 0.01  # the share of the recompute time that may go on searches that find nothing
_DIVIDEND = 0.1  # of the net gain, that may go on searching, and as much on publishing
_OVERDRAFT, _MOST_CREDIT = 4, 20  # recomputes
_ONE_SEARCH = 0.0025  # seconds; the account's limits count a recompute as at least this
_GOLDEN = 0.6180339887498949


@dataclass(slots=True)
class _Round:
    calls: int = 0
    work: float = 0.0
    loss: float = 0.0


class CostModel:
    """The time that the cache has saved and spent on one operator, and what is worth doing next."""

    def __init__(
        self,
        grace: float = math.inf,
        iterations: range | None = None,
        warm_up: float = 0.0,
        job: int = 0,
    ) -> None:
        """`grace` is a loss in seconds too small to step aside for; infinite turns the rule off.

        A solve may spend the budget of all its `iterations` at once, as an advance.
        The cache is always used for the first `warm_up` fraction of them. `job` is a number that
        the clients of a job share, and that sets its probes apart from other jobs'.
        """
        self._expected_rounds = len(iterations or ())
        self._warm_up_rounds = warm_up * self._expected_rounds
        self.rounds = 0
        self._iteration = (
            iterations.start if iterations else 0
        ) + job % _PROBE_SPACING * PROBE_ROUNDS
        self.share = 1.0  # of the locations, that use the cache now
        self.shares = 1.0, 1.0  # that of cold and of warm ones; 0 once the round has lost too much
        self.shift = 0.0  # those whose position plus this, modulo 1, is under the share
        self._allowed_loss = math.inf  # in this round, as a share of its work
        self.saved = 0.0
        self.spent = 0.0
        self.recompute = 0.0  # seconds for one call's results; 0 if unknown
        self._remote_credit = 0.0  # what other nodes' entries have saved, less what they cost
        self._reinvested = 0.0
        self._grace = grace
        self._work = 0.0  # what every call so far would have cost without the cache
        self._recent_work = self._recent_spent = 0.0  # fading sums, of calls that used the cache
        # This round's calls, and what they saved and spent, warming up aside.
        self._evidence = [0, 0.0, 0.0]
        self._last_gain = 0.0
        self._round, self._last_round = _Round(), _Round()
        self._paying_until = 0
        self._paying_share = 1.0
        self._opened = -math.inf  # the round in which the share last rose to all locations
        self._probe = 0  # which locations are probed
        self._gain_on_opening = -math.inf
        self._in_debt = self._leapt = False
        self.settled = True  # whether the inputs have come near enough to try the advance on
        self._far = 0  # lookups in a row
        self._advanced = 0.0  # seconds of the advance that have been spent
        self._least_spent = math.inf  # on a miss
        self._usual_loss = 0.0  # with outliers cut down, so that no one call ends all probing

    def record(
        self, work: float, spent: float | None, saved: float = 0.0, warming: bool = False
    ) -> None:
        """Count a call that is worth `work` seconds. `spent` is None if it bypassed the cache.

        A miss while `warming` a location up is paid for, but says nothing of what is to come.
        """
        self._work += work
        self._round.calls += 1
        self._round.work += work
        if spent is None:
            return
        self._round.loss += spent - saved
        self._recent_work = _FADE * self._recent_work + work
        if not saved:
            self._least_spent = min(self._least_spent, spent)
        usual = min(spent, _OUTLIER * self._least_spent)
        self._recent_spent = _FADE * self._recent_spent + usual
        self._usual_loss += usual - saved
        self._advanced += spent * self._advancing
        self.spent += spent
        self.saved += saved
        if not warming:
            calls, all_saved, all_spent = self._evidence
            self._evidence = [calls + 1, all_saved + saved, all_spent + spent]
            if calls >= _CONVINCING_CALLS and all_saved > _CONVINCING_RATIO * all_spent:
                self._open(1.0)
            elif calls >= 2 * _CONVINCING_CALLS and all_saved < all_spent / 4 and self._owes():
                self._close()
        self._plan()

    def record_background(self, seconds: float) -> None:
        """Count another thread's work on new memory. It is paid once, so it is no evidence."""
        self._round.loss += seconds
        self.spent += seconds
        self._plan()

    def record_nearness(self, near: bool) -> None:
        """Count a lookup at a location that has warmed up, and whether any entry was near."""
        self._far = 0 if near else self._far + 1

    def record_recompute(self, seconds: float) -> None:
        self.recompute += (seconds - self.recompute) * (0.1 if self.recompute else 1.0)

    def record_lookups(self, count: int) -> None:
        """Every lookup that this client can't answer adds a little to the budget for searches."""
        self.record_remote(-_SEARCH_BUDGET * self.recompute * count)

    def reinvest(self) -> float:
        """Put a little of the net gain into searches, and return as many seconds for publishing.

        Neither pays until the other has begun, and their budgets alone are too small to start them.
        """
        seconds = min(_DIVIDEND * (self.saved - self.spent) - self._reinvested, self.recompute / 4)
        self._reinvested += (seconds := max(seconds, 0.0))
        self.record_remote(-seconds)
        return seconds

    def record_remote(self, seconds: float, hits: int = 0) -> None:
        """Count time spent on other nodes, and the hits that it brought."""
        if self.recompute:
            most = _MOST_CREDIT * max(self.recompute, _ONE_SEARCH)
            credit = self._remote_credit + hits * self.recompute - seconds
            self._remote_credit = max(min(credit, most), -most)

    def next_round(self) -> None:
        in_debt = self._owes()
        share, gain = self.share, self._evidence[1] - self._evidence[2]
        self.rounds += 1
        if gain > max(0, -self._last_gain):
            self._open(min(1.0, max(_GROWTH * share, self._leap())))
        elif gain > 0:  # hits may be starting
            self._open(share)
        elif gain < 0 and in_debt and self._evidence[0] >= _CONVINCING_CALLS:
            self._close()
        if (self._iteration + 1) % PROBE_ROUNDS == 0 or self._expected_rounds:
            self._in_debt = in_debt
        self._evidence, self._last_gain = [0, 0.0, 0.0], gain
        self._round, self._last_round = _Round(), self._round
        self.skip_round()

    def skip_round(self) -> None:
        """Keep step with the job, in an iteration in which this client had no call."""
        self._iteration += 1
        due = self._iteration % PROBE_ROUNDS == 0 and self.rounds >= PROBE_ROUNDS
        if self._expected_rounds and not self._probe:  # the first lasts as long as the advance
            due = True
        if due and not (self._advancing or self._paying or self._scouting):
            self._probe = 1 + self._iteration // (_PROBE_SPACING * PROBE_ROUNDS)
        self._plan()

    def end_warm_up(self) -> None:
        """The inputs show no sign of settling."""
        self._warm_up_rounds = 0

    def settle(self) -> None:
        """The inputs have come near one another, so the advance starts now."""
        self.settled, self._far = True, 0
        if not self._paying:
            self._probe = 0
        self._plan()

    @property
    def _advancing(self) -> bool:
        return self.settled and self._far < _ALL_FAR and self._advanced <= self._advance

    @property
    def _scouting(self) -> bool:
        """Whether the first locations stay in use, as a solver is believed only after a while."""
        if self.rounds >= _OPENING or self._last_round.calls < _MANY_CALLS:
            return False
        return self._overhead <= _SCOUT * self._last_round.calls

    @property
    def _overhead(self) -> float:
        """What using the cache adds to a call, as a share of its work."""
        return self._recent_spent / self._recent_work if self._recent_work else 0.0

    def _owes(self) -> bool:
        return self.spent - self.saved > max(self._advance, _LOSS_LIMIT * self._work)

    @property
    def _paying(self) -> bool:
        return self.rounds < self._paying_until

    def _leap(self) -> float:
        """The share of locations that a second advance warms up, if the first has found a gain."""
        if self._leapt or not (self._many_calls and self._advancing) or self.share >= 1:
            return 0.0
        self._leapt = True
        round_cost = self._round.work * self._overhead
        return self._advance / (_WARMING * round_cost) if round_cost else 1.0

    def _open(self, share: float) -> None:
        """Use the cache at this share of the locations, for long enough that they warm up.

        In debt, that is risked only if it has gained time since it was last risked.
        """
        gain = self.saved - self.spent
        if gain > self._gain_on_opening or not self._owes():
            if not self._paying:
                self._gain_on_opening = gain
            if self.share < 1 == share:
                self._opened = self.rounds
            self._paying_until, self._paying_share = self.rounds + PROBE_ROUNDS, share

    def _close(self) -> None:
        """Go back to probing, unless most locations have only just begun to use the cache.

        Hits often come in every other round, so the last round must have lost time too.
        """
        if self.rounds > self._opened + 2 and self._last_gain <= 0:
            self._paying_until = 0

    @property
    def _advance(self) -> float:
        """The seconds that may be spent before any have been saved."""
        expected_work = self._work * (self._expected_rounds or _SHORT_SOLVE) / (self.rounds + 1)
        return max(self._grace, self._caution * _LOSS_LIMIT * expected_work)

    def _can_afford_a_round(self) -> bool:
        """A new probe must also be able to last until its first hit."""
        rounds = 1 if self.share else _WARMING + 1
        work = max(self._round.work, self._last_round.work)
        whole = max(self._work, (self._expected_rounds or _SHORT_SOLVE) * work)
        return self._usual_loss + rounds * self._overhead * work <= _MOST_LOSS * whole

    @property
    def _many_calls(self) -> bool:
        return self._round.calls >= _MANY_CALLS or self._last_round.calls >= _MANY_CALLS

    @property
    def _caution(self) -> float:
        return _UNEVEN if self._many_calls else 1.0

    def _budget(self) -> float:
        """The share of this round's compute time that may be lost."""
        if self.spent <= self._grace or self.rounds < self._warm_up_rounds:
            return math.inf
        usual = _PROBE_SPACING * PROBE_BUDGET * self._caution
        if self._advancing:
            lasting = _UNEVEN * _LOSS_LIMIT * (self._expected_rounds or _SHORT_SOLVE) / _LASTING
            return max(lasting, usual) if self._many_calls else math.inf
        if self._recent_spent <= _LOSS_LIMIT * self._recent_work:
            return math.inf
        if not (self._many_calls or self._paying or self._can_afford_a_round()):
            return 0.0
        if self.rounds >= _OPENING and self._iteration // PROBE_ROUNDS % _PROBE_SPACING:
            return 0.0
        return usual / 3 if self._in_debt or self._far >= _ALL_FAR else usual

    def _plan(self) -> None:
        """Work out what `allows` needs. Most calls bypass the cache, and have no time for that."""
        budget = self._budget()
        self.share, self._allowed_loss, self.shift = 1.0, math.inf, self._probe * _GOLDEN
        if budget < math.inf and self._recent_spent:
            self.share = min(1.0, budget * self._recent_work / self._recent_spent)
            if self._paying:
                self.share = max(self.share, self._paying_share)
                budget = max(budget, _PROBE_SPACING * PROBE_BUDGET * self._caution)
            if self._many_calls and (self._overhead > _DEAR or not self._paying):
                self._allowed_loss = _OVERRUN * budget
        self._ration()

    def _ration(self) -> None:
        """Hold the round to its loss. A dear cache is held to it even while it pays.

        Its cold locations then stop at half of that, so that the warm ones can earn it back.
        In debt they wait until the round has gained a recompute.
        """
        cold = warm = math.inf
        if self._allowed_loss < math.inf:
            cold = warm = self._allowed_loss * max(self._round.work, self._last_round.work)
            if self._paying:
                cold = -self.recompute if self._owes() else warm / 2
        loss = self._round.loss
        self.shares = self.share * (loss <= cold), self.share * (loss <= warm)

    def allows(self, position: float, warm: bool = True) -> bool:
        """Whether a location uses the cache now. `position` is its own fixed number in [0, 1).

        It is `warm` if its last call did.
        """
        self._ration()
        return (position + self.shift) % 1 < self.shares[warm]

    @property
    def searching_pays(self) -> bool:
        """Nothing is asked while searches have lost time, so they cost at most their budget."""
        return self._remote_credit > -_OVERDRAFT * max(self.recompute, _ONE_SEARCH)

    def report(self, counts: Counts) -> dict[str, Any]:
        """`seconds_saved` is net of `seconds_spent`, so it is negative where the cache has lost."""
        return {
            "seconds_saved": self.saved - self.spent,
            "seconds_spent": self.spent,
            "stepped_aside": self.why_aside(counts),
        }

    def why_aside(self, counts: Counts) -> str | None:
        """Why the cache is stepping aside, if it is."""
        if self.share >= 1 or self._paying:
            return None
        lookups, near, hits = counts.lookups, counts.near, counts.hits
        net = self.saved - self.spent
        if net > 0:
            return f"reuse has stopped paying, after saving {net:.3g} s"
        loss = f"the cache has lost {-net:.3g} s"
        if near <= lookups // 20:
            return (
                f"only {near} of {lookups} inputs were within the tolerance of an earlier one, "
                f"as with solvers that transform a fresh direction each time; {loss}"
            )
        if hits <= lookups // 20:
            return f"only {hits} of {lookups} results could be reused safely and in time; {loss}"
        return f"recomputing is cheaper than reuse: {loss}"
