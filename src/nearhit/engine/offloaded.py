"""One TV weight's solve through the cache, for a state that lies on a disk.

There a ledger costs more bytes than its hits save. So the solve keeps only its gradient, and adds
to that the rounded result for each rounded step. Across slow links, both ends *carry* what their
rounding loses into the next step. Otherwise it is forgotten, and the codes take more bits: losses
add up until a *refresh* computes the gradient from the whole volume again.
See `journal/decisions/offloading/no-ledger-on-disk.md`.
"""

import logging
import math
from collections.abc import Container

import numpy as np

from nearhit.cache.local.codes import STEPPED_WIDTHS
from nearhit.cache.policy.rounding import (
    COARSEST,
    WHOLE,
    WIDTHS,
    Bits,
    fewest_bits,
    first_within,
    widened,
)
from nearhit.cache.turns.allowance import Moment
from nearhit.cache.turns.ledger import Momenta, repayment_of
from nearhit.cache.turns.planner import stepped_room
from nearhit.engine import error_limits
from nearhit.engine.backend import Backend, Rounding, Step, Sums
from nearhit.engine.density import high_density
from nearhit.engine.incremental import EveryPlane, is_refresh
from nearhit.engine.problem import Problem
from nearhit.lamino.solver.momentum import momentum
from nearhit.lamino.solver.survey import Survey
from nearhit.team.base import Team

log = logging.getLogger(__name__)

_SHARE_FOR_INPUTS = 1.0
"""Of what a carried answer may lose late in a solve, for an input that is not carried. Its loss
only shifts the result."""
_SHARE_FOR_ANSWERS = 1 / 64
"""The same for an answer, whose loss pushes the solve in every later step."""
_FORGETFUL_WIDTHS = (8, 10, 12, 14, 16)
_FIRST_DENSITY = 2  # iterations


class OffloadedSolve(EveryPlane):
    """Each step makes the next one's planes. See `reuse.CachedSolve` for the methods."""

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
        super().__init__((g := problem.geometry).convolved_planes)
        self.passes = backend.offloaded(number, step)
        self._problem, self._survey, self._weight = problem, survey, problem.tv_weights[number]
        self._backend, self._team, self._clearing, self.owes = backend, team, clearing, False
        self._allowance = error_limits.allowance(problem, survey, self._weight)
        self._norm = backend.lipschitz * math.cos(g.tilt)
        self._to_plane = math.sqrt(math.cos(g.tilt) / g.convolved_planes)
        self._change = 0.0  # this node's, in the last step
        self._sent: list[float] = []  # the planes' root mean square, of the last two steps
        self._peaks = np.full((2, 1), np.inf)  # of the last codes, as `widened` takes them
        self._gain = 1.0  # how much of a step the operator has passed on
        self._density, self._density_due, self._is_damaged = 0.0, _FIRST_DENSITY, False
        self._used: Rounding | None = None  # by the last step
        self._made: Rounding | None = None  # by it, for the next

    def step(self, done: int, shortening: float, from_zero: bool) -> Sums:
        if not from_zero:
            self.passes.convolve()
        if self._made and not self._made.is_refresh and self._is_gradient_damaged():
            log.warning("the gradient did not match its checksum, so it is computed again")
            self.passes.refresh()
            self._made = Rounding(Bits(WHOLE, WHOLE))
        self._used, left = self._made, self._problem.iterations - done - 2
        self._made = self._rounding(Moment(done + 1, left)) if left >= 0 else None
        sums = self.passes.step(done, shortening, self._made)
        self._change = sums.change
        self.count_step(is_near := bool(self._used and not self._used.is_refresh))
        self.owes = is_near and self.passes.carries and done not in self._clearing
        return sums

    def measure(self) -> np.ndarray:
        squares, damaged = self.passes.measure()
        return np.r_[self._change, squares[0].sum(), damaged, squares[2:].ravel()]

    def judge(self, total: np.ndarray, done: int, iterations: int) -> None:
        change, answers, damaged = total[:3]
        if self._used and not self._used.is_refresh:
            self._peaks = np.sqrt(total[3:]).reshape(2, -1)
        self._is_damaged |= bool(damaged)
        if self._used and not self._used.is_refresh and self._sent and self._sent[-1] and answers:
            self._gain = math.sqrt(answers / self._planes) / (self._norm * self._sent[-1])
        if self._steps:
            self._sent = [*self._sent[-1:], self._to_plane * math.sqrt(change)]
        if self._density_due <= done < iterations - 1:
            self._density_due = 4 * done
            self._density = high_density(self._backend, self._team, self._problem.geometry)
            self.replan(self._problem)

    def replan(self, problem: Problem) -> None:
        self._problem = problem
        self._allowance.detail = error_limits.detail_for_rounding(
            problem, self._survey, self._weight, self._density
        )

    def drain(self) -> None:
        self.passes.drain()

    def _is_gradient_damaged(self) -> bool:
        """On any node."""
        with self._backend.timer.timed("cache"):
            damaged = not self.passes.is_sound()
        with self._backend.timer.timed("agree"):
            return bool(self._team.allreduce(np.array([float(damaged)]))[0])

    def _rounding(self, at: Moment) -> Rounding:
        """For the planes of that iteration, whose step is taken to be as long as the last."""
        passes, allowance = self.passes, self._allowance
        step = self._sent[-1] if self._sent else math.inf
        clears = passes.carries and at.iteration in self._clearing
        errors = allowance.errors(np.array([step]), at, step, clears)[:, 0]
        inputs, allowed = errors.tolist()
        is_due = not passes.carries and is_refresh(at.iteration, self._problem.iterations)
        if is_due or self._is_damaged or not errors.min() > 0:
            self._is_damaged = False
            return Rounding(Bits(WHOLE, WHOLE))
        if not passes.carries:
            on_inputs = _SHARE_FOR_INPUTS / max(at.leeway, 1)
            error = allowed * min(on_inputs, _SHARE_FOR_ANSWERS / self._gain)
            if first_within(_FORGETFUL_WIDTHS, step, COARSEST * error) == WHOLE:
                return Rounding(Bits(WHOLE, WHOLE))
            bits = min(first_within(_FORGETFUL_WIDTHS, step, error), _FORGETFUL_WIDTHS[-1])
            bits = widened(Bits(bits, bits), self._peaks, np.array(error), _FORGETFUL_WIDTHS).inputs
            return Rounding(Bits(bits, bits), allowed)
        repayment = repayment_of(Momenta.at(at.iteration, momentum), clears)
        if not self._sent:
            return Rounding(Bits(*[STEPPED_WIDTHS[-1]] * 2), repayment=repayment)
        widths = fewest_bits(step / inputs, step * self._gain / allowed, allowed=1.0)
        stepped = np.outer([inputs, allowed * self._norm], np.ones(self._planes))
        widths = widened(widths, self._peaks, stepped, WIDTHS[:-1])
        if not passes.crosses_links:
            return Rounding(widths, allowed, None, repayment)
        return Rounding(stepped_room(widths), allowed, stepped, repayment)
