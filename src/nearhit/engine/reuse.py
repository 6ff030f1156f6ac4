"""One TV weight's solve through the cache: the reuse plan, for any backend.

get the misses' answers -> agree that no entry is damaged -> step, and send the next misses
-> one sum -> judge the keys
"""

import logging
import math
from collections.abc import Container

import numpy as np

from nearhit.cache.local.codes import WHOLE
from nearhit.cache.turns.allowance import Moment
from nearhit.cache.turns.planner import Plan, Planner
from nearhit.engine import error_limits
from nearhit.engine.backend import Backend, Step, Sums
from nearhit.engine.density import high_density
from nearhit.engine.problem import Problem
from nearhit.engine.tally import Tally
from nearhit.lamino.solver.momentum import momentum
from nearhit.lamino.solver.survey import Survey
from nearhit.team.base import Team

log = logging.getLogger(__name__)

_WORTH_MEASURING = 10  # iterations that are left to be rounded by the volume's density


class CachedSolve:
    """Has the backend compute only the planes that miss. Every method is collective.

    The steps whose numbers, counted from 0, are in `clearing` repay all its debts.
    """

    def __init__(
        self,
        problem: Problem,
        survey: Survey,
        backend: Backend,
        team: Team,
        number: int,
        step: Step,
        clearing: Container[int],
    ) -> None:
        g, weight = problem.geometry, problem.tv_weights[number]
        assert problem.tolerance is not None
        self.passes = passes = backend.cached(number, step)
        self._gate = error_limits.gate(problem, survey, weight)
        self._allowance = error_limits.allowance(problem, survey, weight) if passes.rounds else None
        self._problem, self._survey, self._weight, self._density = problem, survey, weight, 0.0
        self.planner = Planner(
            self._gate,
            problem.tolerance,
            momentum,
            norm=backend.lipschitz * math.cos(g.tilt),
            allowance=self._allowance,
            cross_links=passes.crosses_links,
            has_trends=passes.has_trends,
            clearing=clearing,
        )
        self.owes = False
        """Whether the last step has left errors that the next ones are to repay."""
        self._team, self._timer, self._planes = team, backend.timer, g.convolved_planes
        self._backend, self._geometry = backend, g
        self._density_due = 2  # iterations
        self._more: Plan | None = None  # what the true keys add to the early plan
        self._early: Plan | None = None  # for the coming step; the last step was given it
        self._steps = self._steps_from_zero = self._near_misses = 0

    def step(self, done: int, shortening: float, from_zero: bool) -> Sums:
        """Take the step that follows `done` others. One `from_zero` has no input to look up."""
        if from_zero:
            self.planner.start_from_zero(self.passes.key_size)
        plans = self._compute_misses()
        self._steps, self._steps_from_zero = self._steps + 1, self._steps_from_zero + from_zero
        self._near_misses += sum(len(plan.missed) for plan in plans if plan.bits.inputs < WHOLE)
        turns = [plan.turn for plan in plans if plan.turn and not plan.turn.clears]
        self.owes = any(self.passes.rounds or turn.keeps_dues.any() for turn in turns)
        self._early = self.planner.early
        return self.passes.step(done, shortening, self._early)

    def measure(self) -> np.ndarray:
        """This node's share of what must be summed after a step, or before the first."""
        with self._timer.timed("cache"):
            return self.planner.measure(*self.passes.measure())

    def judge(self, total: np.ndarray, done: int, iterations: int) -> None:
        """Decide the next hits from the keys summed over all nodes, after `done` steps."""
        if done == iterations:
            return
        self._follow_density(Moment(done, iterations - done - 1))
        with self._timer.timed("cache"):
            early = self.passes.sends_early and done + 1 < iterations
            self._more = self.planner.judge(total, done, early, iterations - done - 1)

    def replan(self, problem: Problem) -> None:
        """Go on under the limits of this problem, which may have another length."""
        self._problem, given = problem, (problem, self._survey, self._weight)
        self.planner.tolerance = problem.tolerance or 0.0
        self._gate.may_rest = error_limits.gate(*given).may_rest
        self._gate.detail = error_limits.detail_for_hits(*given) * self._density
        if self._allowance:
            self._allowance.detail = error_limits.detail_for_rounding(*given, self._density)

    def wind_down(self) -> bool:
        """Forget the next step's early plan. True if the last step had none either."""
        self.planner.early = None
        return self._early is None

    def drain(self) -> None:
        """Wait for the planes that are under way, before the solve is given up."""
        self.passes.drain()

    @property
    def counts(self) -> Tally:
        """Its lookups so far, by their outcome."""
        looked_up = self._steps - self._steps_from_zero
        return Tally(
            lookups=self._planes * looked_up,
            hits_local=int(sum(map(np.count_nonzero, self.planner.hits[:looked_up]))),
            near_misses=self._near_misses,
            bypassed=self._planes * self._steps_from_zero,
        )

    @property
    def hits(self) -> list[str]:
        """As in `Tally`."""
        rows = [np.zeros(self._planes, bool)] * self._steps_from_zero
        rows += self.planner.hits[: self._steps - self._steps_from_zero]
        return [(row.astype(np.uint8) + ord("0")).tobytes().decode() for row in rows]

    @property
    def audits(self) -> list[tuple[int, float]]:
        """As in `Tally`."""
        return [(done + 1, change) for done, change in self.planner.audits]

    def _follow_density(self, at: Moment) -> None:
        """Measure the volume's high density after ever longer gaps, if anything depends on it."""
        matters = (self._allowance and at.left >= _WORTH_MEASURING) or self._gate.is_open(at, 1)
        if at.iteration < self._density_due or not matters:
            return
        self._density_due = 4 * at.iteration
        self._density = high_density(self._backend, self._team, self._geometry)
        self.replan(self._problem)

    def _compute_misses(self) -> list[Plan]:
        """Returns this step's plans, once their answers are here."""
        early, more = self._early, self._more
        self.passes.convolve(more)
        if self._is_damaged():
            log.warning("an entry did not match its checksum, so every plane is computed again")
            self.passes.replace(fresh := self.planner.start_afresh())
            return [fresh]
        if early:
            self.passes.wait()
        return [plan for plan in (more, early) if plan]

    def _is_damaged(self) -> bool:
        """Whether any node has a damaged entry, which this step would build on."""
        if not self.planner.hits or (self._more and not self._more.turn):
            return False
        with self._timer.timed("cache"):
            damaged = not self.passes.are_sound()
        with self._timer.timed("agree"):
            return bool(self._team.allreduce(np.array([float(damaged)]))[0])
