"""Deciding the misses of a solve that is known to be plain FISTA, one iteration early if it helps.

Keys are linear, so the nodes' shares of every distance add up in one small sum. Each node then
works out the same plan from the same bits, and nothing has to be voted on.

A plan that is made early judges extrapolated keys, so that its misses can travel while the inputs
are still being made. The true keys come with the next sum, before any result is used. A hit that
they put outside the tolerance then becomes a miss after all, and they say which answers may be
late.
"""

import math
from typing import Any, NamedTuple

import numpy as np
import xxhash

from nearhit.cache.keys.bulk import bulk_share, dim_share, mean_square
from nearhit.cache.keys.contrast import levels_in, share_of_cap
from nearhit.cache.keys.key import accepted_distance
from nearhit.cache.local.codes import WHOLE, Damaged
from nearhit.cache.policy import rounding
from nearhit.cache.policy.gates import Fit, Gates
from nearhit.cache.policy.reuse import Decision, ReusePolicy
from nearhit.cache.policy.solver_path import SolverPath
from nearhit.cache.split.owners import MOST_LOAD, evened_hits

_MARGIN = 0.9  # of the tolerance, for an extrapolated key
_FIRST_LATE = 10  # the iteration from which answers may be late
_FAINT, _FAINTEST = 0.5, 0.05  # shares of the cap
_BLURRED, _FIRST_BITS = 4, 8
"""Until this iteration a bright part may be too blurred to show, so misses get as many bits."""
_SHOWN = 40
"""By this iteration one has shown, if it is so bright that the errors until then spoil the rest."""
_EVEN = 0.8  # of `bulk_share`
_LONGEST_UNDAMPED = 16
"""Iterations between fresh starts of an undamped solve. A sum of differences keeps single
precision's errors, and momentum amplifies an error that lasts. Beside a bright part they
are larger, so fresh starts come sooner."""


class Plan(NamedTuple):
    """The locations to compute for one iteration, the most urgent first."""

    missed: np.ndarray
    bits: rounding.Bits
    leads: np.ndarray
    """For every location, the share of its answer that its owner is to add in advance."""
    fresh: bool = False
    """All are missed, and their entries start again from zero."""


class Verdict(NamedTuple):
    """What the true keys of an iteration's inputs say."""

    more: Plan | None
    """What must be computed besides the plan that was made early, if there was one."""
    may_be_late: np.ndarray
    """For each location, whether its last result will do until its answer comes."""


class Planner:
    """One solve's decisions. Every node calls `measure`, sums, and calls `judge` with the total.

    `cap` is the solve's share of the cap on errors. If it is `damped`, a regulariser removes noise
    from what the operator doesn't see. With `owners`, misses are evened out among those.
    The regulariser is too weak for inputs whose root mean square is over `most_damped`. Their
    values up to `air` are mere noise. From iteration `clear_at`, a dim part is no mere blur.
    """

    def __init__(
        self,
        locations: int,
        iterations: int,
        tolerance: float,
        norm: float,
        cap: float,
        damped: bool,
        owners: np.ndarray | None = None,
        most_damped: float = math.inf,
        air: float = 0.0,
        clear_at: float = math.inf,
        dimmest: float = 0.0,
    ) -> None:
        self.late_answers = 0
        self.hits: list[np.ndarray] = []
        self.contrast = 1.0
        """The latest inputs' `share_of_cap`."""
        self.damped = damped
        self.must_restart = False
        """Whether a bright part has shown so early that the solve is to start again, exactly."""
        self.early: Plan | None = None
        """The plan for the iteration after the one that was judged last."""
        self.owners = owners
        self._policy = ReusePolicy(Gates(), range(iterations), norm)
        self._path = SolverPath(locations)
        self._count, self._tolerance, self._cap = locations, tolerance, cap
        self._most_damped, self._air, self._bulk = most_damped, air, 1.0
        self._clear_at, self._dimmest, self._is_even = clear_at, dimmest, True
        self._stored: np.ndarray | None = None  # this node's share of the keys of the entries
        self._keys: np.ndarray | None = None
        self._decision: Decision | None = None  # behind the early plan
        self._lesson: tuple[Decision, np.ndarray] | None = None
        self._since_fresh = self._digest = 0

    @property
    def has_dense_part(self) -> bool:
        """Whether a bright part has made up the norm of any inputs that were judged."""
        return not self._is_even

    def start_from_zero(self, key_size: int) -> None:
        """Before a step that has no input to look up."""
        self._keys = np.zeros((self._count, key_size), np.float32)

    def measure(self, keys: np.ndarray, contrast: np.ndarray, answers: np.ndarray) -> np.ndarray:
        """This node's share of the sum, given its share of the `keys` of the coming inputs.

        For each location, `answers` has the squared norms of the last iteration's answer and of its
        result, on its owner alone, and whether that answer was late here.
        """
        last, self._keys = keys if self._keys is None else self._keys, keys
        with np.errstate(all="ignore"):
            step = keys - last
            apart = keys if self._stored is None else keys - self._stored
            pairs = (keys, keys), (apart, apart), (step, step), (apart, step)
            products = [np.vecdot(a, b) for a, b in pairs]
        travel = self._path.follow(2 * keys[:, ::4])  # a sample of each key is enough
        return np.concatenate([*products, *travel, *answers, contrast, [self._digest, 1]])

    def judge(self, total: np.ndarray, iteration: int, plans_early: bool) -> Verdict:
        """Judge the inputs of `iteration`, counted from 0. If `plans_early`, plan the next too."""
        table, contrast, (digests, nodes) = np.split(total, [12 * self._count, -2])
        if digests != self._digest * nodes:
            raise Damaged("the nodes' plans did not match")
        own, apart, step, both, *rest = table.reshape(12, -1)
        travel, (changes, sizes, late) = np.array(rest[:5]), rest[5:]
        if self._lesson:
            squares = np.array([changes, changes, sizes])[:, self._lesson[1]]
            self._policy.learn(*self._lesson, squares)
        self.late_answers += int(np.count_nonzero(late))
        self._weigh(contrast, iteration)
        scale = math.sqrt(own.mean()) if 1e-24 < own.max() < 1e34 else math.nan
        radius = accepted_distance(self._tolerance * scale, scale)
        norm, distance = np.sqrt(own), np.sqrt(apart)
        fit = _fit(norm, distance, radius if self._stored is not None else -1.0)

        planned, decision = self.early, self._decision
        may_be_late, missed = np.zeros((2, self._count), bool)
        if planned and decision:
            missed[planned.missed] = True
            more = self._plan(~missed & ~fit.used[:, 0], decision._replace(fit=fit))
            if self._is_ordinary(decision) and iteration >= _FIRST_LATE:
                with np.errstate(all="ignore"):
                    load = decision.load * fit.residual / decision.fit.residual
                may_be_late = (load <= MOST_LOAD) & ~decision.audited
            decision = decision._replace(fit=fit)
        else:
            decision, more = self._decide(iteration, travel, fit)
        missed[more.missed] = True
        self._count_in(missed, planned or more)
        self._lesson = decision, np.flatnonzero(missed)

        self.early = self._decision = None
        if plans_early and step.any():
            coming = np.sqrt(np.where(missed, step, abs(apart + 2 * both + step)))
            fit = _fit(norm, coming, _MARGIN * radius)
            self._decision, self.early = self._decide(iteration + 1, travel, fit)
        plans = [
            (plan.missed.tolist(), plan.bits, plan.fresh) for plan in (more, self.early) if plan
        ]
        self._digest = xxhash.xxh32_intdigest(repr(plans).encode() + may_be_late.tobytes())
        return Verdict(more if len(more.missed) else None, may_be_late)

    def start_afresh(self) -> Plan:
        """In place of the plans for the inputs that were judged last, if an entry is damaged."""
        every = np.ones(self._count, bool)
        plan = Plan(np.flatnonzero(every), rounding.both_ways(WHOLE), np.zeros(self._count), True)
        self.hits.pop()
        self._count_in(every, plan)
        self._lesson = None
        return plan

    def finish(self, total: np.ndarray) -> None:
        """In place of `judge`, after the last iteration."""
        self.late_answers += int(np.count_nonzero(total[11 * self._count : 12 * self._count]))

    def report(self) -> dict[str, Any]:
        return self._policy.report()

    def _weigh(self, sums: np.ndarray, iteration: int) -> None:
        """Take in the inputs' sums of `contrast`.

        A bright part that has shown ends hits for good. As its blur clears, what lies beside it can
        sink to the level of air, and leave an input that looks even.
        """
        levels = levels_in(sums)
        self._bulk = min(self._bulk, bulk_share(levels, self._air))
        is_dim = iteration >= self._clear_at and dim_share(levels, self._air) < self._dimmest
        if self._is_even and (self._bulk < _EVEN or is_dim):
            self.must_restart = iteration <= _SHOWN
            self._is_even = False
        self.contrast = share_of_cap(sums, self._air) if self._is_even else 0.0
        # Rounding follows the norm, so that must be within reach of both the bulk and TV.
        self.damped &= self._is_even and math.sqrt(mean_square(levels)) <= self._most_damped

    def _decide(self, iteration: int, travel: np.ndarray, fit: Fit) -> tuple[Decision, Plan]:
        size = fit.norm * _steepened(self.contrast) * self._cap
        self._path.has_reused = False  # or a short step could pass for a restart, and end all reuse
        decision = self._policy.decide(self._path, iteration, travel, size, fit)
        reuse = decision.reuse
        if self.owners is not None and self._is_ordinary(decision):
            reuse = evened_hits(decision.load, self.owners) & ~decision.audited
            self._path.reused = reuse.copy()
        stale = not self.damped and self._since_fresh >= _LONGEST_UNDAMPED * self._bulk
        if self._stored is None or stale:
            self._path.reused[:] = False
            decision = decision._replace(fit=_fit(fit.norm, fit.norm, -1.0), audited=reuse & False)
            return decision, self._plan(np.ones(self._count, bool), decision)._replace(fresh=True)
        return decision, self._plan(~reuse, decision)

    def _plan(self, missed: np.ndarray, decision: Decision) -> Plan:
        places, bits = np.flatnonzero(missed), WHOLE
        if self.damped:
            distance, allowed = decision.fit.distance * missed, decision.allowed_rounding
            ordinary = self._is_ordinary(decision)
            bits = rounding.bits_for(distance, allowed, decision.pooled, True, ordinary)
            bits = max(bits, _FIRST_BITS * (decision.iteration < _BLURRED))
        if self.owners is not None and len(places) < self._count:
            places = places[np.argsort(-decision.load[places], kind="stable")]
        return Plan(places, rounding.both_ways(bits), np.zeros(self._count))

    def _count_in(self, missed: np.ndarray, plan: Plan) -> None:
        assert self._keys is not None
        if self._stored is None:
            self._stored = np.zeros_like(self._keys)
        self._stored[missed] = self._keys[missed]
        self._since_fresh = 1 if plan.fresh else self._since_fresh + 1
        self.hits.append(~missed)

    def _is_ordinary(self, decision: Decision) -> bool:
        ordinary = rounding.is_ordinary(self._cap, self.contrast)
        return ordinary and decision.pooled and self.damped  # a fresh start's answers can't be late


def _steepened(contrast: float) -> float:
    """The share of the cap for this `share_of_cap`, which noise raises in a faint sample."""
    return min(contrast, max(contrast * contrast / _FAINT, _FAINTEST))


def _fit(norm: np.ndarray, distance: np.ndarray, radius: float) -> Fit:
    """Each location has one entry, which counts only within the `radius`."""
    near = distance <= radius
    residual, first = np.where(near, distance, np.inf), np.zeros(len(near), int)
    return Fit(near[:, None], near[:, None].astype(float), residual, norm, first, distance)
