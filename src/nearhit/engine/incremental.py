"""One TV weight's solve that keeps its gradient, and adds to it the result for each step.

A step is small and needs few bits, so it goes through the transforms in half floats. Their errors
stay in the gradient, until a *refresh* computes that from the whole volume again.
See `journal/decisions/iteration/incremental-gradient.md`.
"""

import math

import numpy as np

from nearhit.engine.backend import IncrementalPasses, Sums
from nearhit.engine.error_limits import CLOSING_ITERATIONS
from nearhit.engine.problem import Problem
from nearhit.engine.tally import Tally
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.solver.momentum import momentum

_REFRESHES = (2, 5, 8, 11, 16, 22, 32, 44, 62)
"""After so many steps. The early ones are the longest, and leave the largest errors."""
_LATER_REFRESHES = 40  # steps apart
SHORT_SOLVE = 60
"""A solve of fewer steps ends with exact ones, since its last would leave large errors."""
_STIFF_WAVES = 8.0
"""Planes with fewer across the slab keep single precision, since they amplify errors most."""
_USUAL_NORM = 2.0**12
_LEAST_NORM = 2.0**8
_MOST_NORM = 2.0**15
"""Of a scaled step. No value of one overflows a half float, and few are too small for its bits."""
_LEAST_STEP = 1e-16  # its squares, in floats, may otherwise have been lost


def stiff_planes(geometry: Geometry) -> int:
    """How many of the first planes keep single precision."""
    return math.ceil(_STIFF_WAVES * geometry.convolved_period / geometry.nz)


class EveryPlane:
    """Counts for a solve that computes all of so many `planes` in every iteration."""

    def __init__(self, planes: int) -> None:
        self._planes, self._steps, self._increments = planes, 0, 0

    def count_step(self, is_near: bool) -> None:
        self._steps, self._increments = self._steps + 1, self._increments + is_near

    @property
    def counts(self) -> Tally:
        """Its planes so far. An increment's are near misses."""
        near, exact = self._increments, self._steps - self._increments
        planes = self._planes
        return Tally(lookups=planes * near, near_misses=planes * near, bypassed=planes * exact)

    @property
    def hits(self) -> list[str]:
        return ["0" * self._planes] * self._steps

    @property
    def audits(self) -> list[tuple[int, float]]:
        return []


class IncrementalSolve(EveryPlane):
    """See `reuse.CachedSolve` for the methods."""

    def __init__(self, passes: IncrementalPasses, planes: int, iterations: int) -> None:
        super().__init__(planes)
        self.passes, self._iterations = passes, iterations
        self._change = 0.0  # this node's, in the last step
        self._norms: list[float] = []  # of the volume's last two steps
        self._bound = 0.0  # on the norm of the last step of `ahead`
        self._scale = 0.0  # which that step was kept with

    def step(self, done: int, shortening: float, from_zero: bool) -> Sums:
        is_in_range = _LEAST_NORM <= self._scale * self._bound <= _MOST_NORM
        if is_near := is_in_range and not is_refresh(done, self._iterations):
            self.passes.convolve_step(_power_of_two(_MOST_NORM / (self._scale * self._bound)))
        elif not from_zero:
            self.passes.convolve()
        self._scale = _power_of_two(_USUAL_NORM / self._bound) if self._bound > _LEAST_STEP else 0.0
        sums = self.passes.step(done, shortening, self._scale)
        self._change = sums.change
        self.count_step(is_near)
        return sums

    def measure(self) -> np.ndarray:
        return np.array([self._change])

    def judge(self, total: np.ndarray, done: int, iterations: int) -> None:
        if self._steps:
            self._norms = [*self._norms[-1:], math.sqrt(total[0])]
            now, last = (momentum(max(done - back, 0)) for back in (1, 2))
            self._bound = (1 + now) * self._norms[-1] + last * self._norms[0]

    def replan(self, problem: Problem) -> None:
        self._iterations = problem.iterations

    def drain(self) -> None:
        pass


def is_refresh(done: int, iterations: int) -> bool:
    if iterations < SHORT_SOLVE and iterations - done <= CLOSING_ITERATIONS:
        return True
    since = done - _REFRESHES[-1]
    return done in _REFRESHES or (since > 0 and since % _LATER_REFRESHES == 0)


def _power_of_two(most: float) -> float:
    """The largest. A factor that is one changes no rounding, on any number of nodes."""
    return 2.0 ** math.floor(math.log2(most))
