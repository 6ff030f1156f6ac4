"""Planning the turns of a solve that is known to be plain FISTA, one iteration early if it helps.

Even and odd locations take turns: while one kind rests, the other misses and leads. Neighbours that
rested together would make the solve diverge.

Keys are linear, so the nodes' shares of every distance add up in one small sum. Each node then
works out the same plan from the same bits, and nothing has to be voted on.

A plan that is made early lets its misses travel while the inputs are still being made. The true
keys come with the next sum, before any result is used. A location that they put outside the
tolerance, or over the gate's budget, then misses after all and repays its debt.
"""

import math
from collections.abc import Callable, Container
from functools import lru_cache
from typing import NamedTuple

import numpy as np
import xxhash

from nearhit.cache.keys.key import ROUNDING, accepted_distance
from nearhit.cache.keys.path import differences
from nearhit.cache.local.codes import STEPPED_WIDTHS, WHOLE, Damaged
from nearhit.cache.policy import rounding
from nearhit.cache.policy.rounding import Bits
from nearhit.cache.turns import gate
from nearhit.cache.turns.allowance import Allowance, Moment
from nearhit.cache.turns.ledger import TRANSIENT, KeyLedger, Momenta, Turn

_SHARE_ON_LINKS = 0.5
"""Of the allowed rounding, to set the room of stepped codes. It leaves some for large pieces."""
_SHARE_WITH_TRENDS = 2.0
_STEADY_MOMENTUM = 0.85
_LEARNING = 3  # iterations
"""From that momentum on, and once they have learned, trends leave under a quarter of a change."""
_SHARE_ON_DISK = 1.4
"""The same where all bits count. The next width up loses about half an octave less than this."""
_LEAST_LEADING = 0.15
"""The share of locations under which their turns would save less than the ledger costs."""
_WITHOUT_PEAKS = 3
"""The last iteration that is planned before any peak is known, or whose peaks no scaled code holds.
Those have no level for zero, and would spread a dense part's rounding over its whole piece."""
_WARMING = 3  # iterations through the entries, which measure the gains, before the first lead


class Plan(NamedTuple):
    """The locations to compute for one iteration."""

    missed: np.ndarray
    bits: Bits
    turn: Turn | None
    """None if the inputs go whole and past the entries, as in a solve without the cache."""
    fresh: bool = False
    """All are missed, and their entries start again from zero."""
    errors: np.ndarray | None = None
    """If they are rounded: for every location, the norms that its input and its answer may lose,
    both in the input's units."""
    stepped: np.ndarray | None = None
    """The same in their own units, if the codes are stepped. The `bits` are then only room."""


def stepped_room(bits: Bits) -> Bits:
    narrow, wide = STEPPED_WIDTHS
    return Bits(*(narrow if each <= narrow else wide for each in bits))


class _Inputs(NamedTuple):
    """What the keys, true or extrapolated, say of one iteration's inputs."""

    at: Moment
    distance: np.ndarray  # of each from its entry
    step: np.ndarray  # the norm of each one's last
    radius: float  # the distance that the tolerance allows
    smooth: gate.Verdict


class Planner:
    """One solve's decisions. Every node calls `measure`, sums, and calls `judge` with the total.

    `momentum` gives that at the end of an iteration, and `norm` is the operator's. Misses are
    rounded within the `allowance`, if there is one, and to steps if they `cross_links`, whose ends
    may keep trends.
    Unrounded steps go past the entries while none could lead. In the iterations that are in
    `clearing` when they are planned, every location misses and repays all that it owes.
    """

    def __init__(
        self,
        rests: gate.Gate,
        tolerance: float,
        momentum: Callable[[int], float],
        norm: float,
        allowance: Allowance | None = None,
        cross_links: bool = False,
        has_trends: bool = False,
        clearing: Container[int] = (),
    ) -> None:
        self.hits: list[np.ndarray] = []
        self.audits: list[tuple[int, float]] = []
        """Iterations, and the most that a reused result had changed when they computed it again."""
        self.early: Plan | None = None
        """The plan for the iteration after the one that was judged last."""
        self._gate, self.tolerance, self._norm = rests, tolerance, norm
        self._momentum, self._clearing = lru_cache(4)(momentum), clearing
        self._allowance, self._cross_links, self._has_trends = allowance, cross_links, has_trends
        self._count = count = len(rests.may_rest)
        self._none = np.zeros(count, bool)
        self._keys: list[np.ndarray] = []  # this node's share, and its differences in time
        self._ledger: KeyLedger | None = None
        self._turn: Turn | None = None  # the last that the ledger has taken in
        self._sent = np.zeros(count)  # this node's share of its squared norms
        self._gain = np.ones(count)  # how much of its last difference the operator passed on
        self._since_fresh = self._digest = 0

    def start_from_zero(self, key_size: int) -> None:
        """Before a step that has no input to look up."""
        self._keys = [np.zeros((self._count, key_size), np.float32)]

    def measure(self, keys: np.ndarray, answers: np.ndarray) -> np.ndarray:
        """This node's share of the sum, given its share of the `keys` of the coming inputs.

        For each location, `answers` has four squares of the last iteration, on its owner alone: the
        norms of its answer and of its result, and the two peaks that `rounding.widened` takes.
        """
        with np.errstate(all="ignore"):
            orders = differences(keys, self._keys, gate.HISTORY - 1)
            self._keys, gaps = orders[: gate.HISTORY - 1], keys
            if self._ledger:
                gaps = keys - self._ledger.entries
            squares = [np.vecdot(each, each) for each in (keys, gaps, self._steps, orders[-1])]
        if len(orders) < gate.HISTORY:
            squares[-1] = np.full(self._count, np.inf)
        return np.concatenate([*squares, self._sent, *answers, [self._digest, 1]])

    def judge(
        self, total: np.ndarray, iteration: int, plans_early: bool, left: float = math.inf
    ) -> Plan | None:
        """Judge the inputs of `iteration`, counted from 0, after which so many are `left`.

        If `plans_early`, plan the next too. Returns what must be computed now, besides any plan
        that was made early.
        """
        digests, nodes = total[-2:]
        if digests != self._digest * nodes:
            raise Damaged("the nodes' plans did not match")
        norms = np.sqrt(total[:-2]).reshape(-1, self._count)
        (own, gap, step, roughness, sent, change, size), self._peaks = norms[:-2], norms[-2:]
        self._learn(iteration - 1, sent, change, size)
        scale = math.sqrt(np.mean(own**2)) if 1e-12 < own.max() < 1e17 else math.nan
        least = ROUNDING * own  # keys can't show that a distance is under their own rounding
        swing = np.hypot(step, roughness)  # infinite until the keys have a history
        np.multiply(swing, self._gain, swing, where=np.isfinite(swing))
        self._inputs = now = _Inputs(
            at := Moment(iteration, left),
            np.maximum(gap, least),
            np.maximum(step, least),
            accepted_distance(self.tolerance * scale, scale),
            self._gate.judge(at, swing),
        )
        planned = self.early
        plan = self._confirm(planned, now) if planned else self._decide(now)
        self._count_in(plan.turn, (planned or plan).fresh)
        self.early = self._plan_early() if plans_early and len(self._keys) > 1 else None
        plans = [(p.missed.tolist(), p.bits, p.fresh) for p in (plan, self.early) if p]
        leads = b"".join(p.turn.leads.tobytes() for p in (plan, self.early) if p and p.turn)
        self._digest = xxhash.xxh32_intdigest(repr(plans).encode() + leads)
        return plan if len(plan.missed) else None

    def start_afresh(self) -> Plan:
        """In place of the plans for the inputs that were judged last, if an entry is damaged."""
        self.hits.pop()
        plan = self._plan_afresh(self._inputs.at)
        self._count_in(plan.turn, fresh=True)
        self.plan_again()
        return plan

    def plan_again(self) -> None:
        """Make any early plan anew. None of its misses may have been sent."""
        self.early = self.early and self._plan_early()

    @property
    def _steps(self) -> np.ndarray:
        """The keys of the inputs' last steps. The first inputs count as a step from zero."""
        return self._keys[min(len(self._keys) - 1, 1)]

    def _learn(
        self, iteration: int, sent: np.ndarray, change: np.ndarray, size: np.ndarray
    ) -> None:
        """Take in the norms of that iteration's differences, their answers and the results."""
        known = (sent > 0) & np.isfinite(sent + change)
        self._gain[known] = change[known] / (self._norm * sent[known])
        if self._turn and (audited := known & self._turn.has_rested & (size > 0)).any():
            self.audits.append((iteration, float(np.max(change[audited] / size[audited]))))

    def _may_rest(self, inputs: _Inputs) -> np.ndarray:
        return np.asarray(inputs.smooth.to_rest & (inputs.distance <= inputs.radius))

    def _confirm(self, planned: Plan, inputs: _Inputs) -> Plan:
        """The misses that the true keys add to an early plan, with the iteration's whole turn."""
        assert planned.turn
        rests = planned.turn.rests & self._may_rest(inputs)
        return self._plan(planned.turn.rests & ~rests, planned.turn._replace(rests=rests), inputs)

    def _plan_early(self) -> Plan:
        """As if each input went straight on, and stayed as smooth as it is."""
        assert self._turn
        (iteration, left), distance, step, radius, smooth = self._inputs
        coming = np.where(self._turn.rests, distance, 0.0) + step
        return self._decide(_Inputs(Moment(iteration + 1, left - 1), coming, step, radius, smooth))

    def _decide(self, inputs: _Inputs) -> Plan:
        (iteration, left), last = inputs.at, self._turn
        clears = iteration in self._clearing
        rests = last.leads & self._may_rest(inputs) if last and not clears else self._none
        able = inputs.smooth.to_lead & (inputs.step <= inputs.radius) & (left > 0)
        able &= able.mean() >= _LEAST_LEADING
        may_lead = self._gate.is_open(inputs.at, _WARMING)
        if not (self._allowance or may_lead or (last and last.leads.any())):
            return Plan(np.arange(self._count), Bits(WHOLE, WHOLE), None)
        if not last and iteration != 1:  # no code has the bits for a whole volume that has settled
            return self._plan_afresh(inputs.at)
        if not last:
            first = self._fresh_turn(inputs.at, clears)
            return self._plan(~self._none, first, inputs)._replace(fresh=True)
        leads = able & (np.arange(iteration, iteration + self._count) % 2 == 0)
        leads &= iteration >= gate.FIRST_LEAD and not clears
        transient = TRANSIENT if (leads | last.leads).any() else 0.0
        momenta = Momenta.at(iteration, self._momentum)
        turn = Turn(rests, leads, last.rests, last.leads, momenta, transient, clears)
        return self._plan(~rests, turn, inputs)

    def _plan(self, missed: np.ndarray, turn: Turn, inputs: _Inputs) -> Plan:
        places = np.flatnonzero(missed)
        if not (self._allowance and len(places)):
            return Plan(places, Bits(WHOLE, WHOLE), turn)
        distance = np.maximum(inputs.distance, (1 + turn.leads) * inputs.step)
        step = math.sqrt(np.mean(inputs.step**2))
        errors = self._allowance.errors(distance, inputs.at, step, turn.clears)
        bits = self._bits(distance[missed], self._gain[missed], errors[:, missed], turn)
        stepped = errors * [[1], [self._norm]]
        widths = rounding.WIDTHS[:-1] if self._cross_links else rounding.WIDTHS
        bits = rounding.widened(bits, self._peaks[:, missed], stepped[:, missed], widths)
        is_unmeasured = not self._cross_links and inputs.at.iteration <= _WITHOUT_PEAKS
        if max(bits) == WHOLE or is_unmeasured:
            return Plan(places, Bits(WHOLE, WHOLE), turn)
        if not self._cross_links:
            return Plan(places, bits, turn, errors=errors)
        return Plan(places, stepped_room(bits), turn, errors=errors, stepped=stepped)

    def _bits(self, distance: np.ndarray, gain: np.ndarray, errors: np.ndarray, turn: Turn) -> Bits:
        """The fewest with which these misses keep to their errors on the whole, and any spare."""
        share = _SHARE_ON_LINKS if self._cross_links else _SHARE_ON_DISK
        is_steady = turn.momenta.now > _STEADY_MOMENTUM and self._since_fresh >= _LEARNING
        share = _SHARE_WITH_TRENDS if self._has_trends and is_steady else share
        with np.errstate(all="ignore"):
            excess = np.where(distance == 0, 0, np.array([distance, distance * gain]) / errors)
            inputs, answers = np.sqrt(np.mean(excess**2, axis=1))
        return rounding.fewest_bits(inputs, answers, share)

    def _plan_afresh(self, at: Moment) -> Plan:
        turn = self._fresh_turn(at, clears=True)
        return Plan(np.arange(self._count), Bits(WHOLE, WHOLE), turn, fresh=True)

    def _fresh_turn(self, at: Moment, clears: bool) -> Turn:
        """In the middle of a solve it keeps dues, since rounding whole inputs leaves a debt."""
        none = self._none
        keeps = ~none if self._allowance and at.iteration > _LEARNING else none
        return Turn(none, none, none, keeps, Momenta.at(at.iteration, self._momentum), 0.0, clears)

    def _count_in(self, turn: Turn | None, fresh: bool) -> None:
        self._turn, self._sent = turn, np.zeros(self._count)
        self._since_fresh = 1 if fresh else self._since_fresh + 1
        self.hits.append(turn.rests if turn else self._none)
        if fresh or not turn:
            self._ledger = KeyLedger(self._keys[0].shape) if turn else None
        if turn and self._ledger:
            with np.errstate(all="ignore"):
                self._sent = self._ledger.settle(turn, self._keys[0], self._steps)
