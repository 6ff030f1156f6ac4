"""The iteration: one node's side of a problem's solves, one for each TV weight, in lockstep."""

import math
import time
from collections.abc import Callable, Sequence

import msgspec
import numpy as np

from nearhit.engine import error_limits, step_size
from nearhit.engine.backend import Backend, Start, Step, Sums
from nearhit.engine.exact import ExactSolve
from nearhit.engine.problem import Problem
from nearhit.engine.reuse import CachedSolve
from nearhit.engine.tally import Tally
from nearhit.errors import NearhitError
from nearhit.lamino.operators.lipschitz import is_doubtful
from nearhit.lamino.solver.survey import Survey, tv_threshold
from nearhit.parallel import split
from nearhit.team.base import Team

Refill = Callable[[], None]
"""Fills a part of the data term that was not measured again, from the first solve's volume."""

_TURNS_DESPITE_HITS = 3
_ROUGH_ITERATIONS = 20
_ROUGH_SHORTENINGS = (1.0, 0.5, 0.2, 0.05)


class Engine:
    """Solves a problem, given its scan's survey, with a backend and the team that shares it.

    Make it, fill the backend's data term, and then `run` it, or `iterate` until it `is_done`.
    Every method that steps or starts again is collective.
    """

    def __init__(
        self,
        problem: Problem,
        survey: Survey,
        backend: Backend,
        team: Team,
        narrow: bool | None = None,
    ) -> None:
        """By default the state is `narrow` if the backend offers that and the scan bears it."""
        self.problem, self.backend, self.team, self._survey = problem, backend, team, survey
        self._weights: Sequence[float] = () if problem.direct else problem.tv_weights
        has_room = bool(self._weights) and error_limits.has_room(problem, survey)
        self.bears_narrow = has_room and not is_doubtful(problem.geometry)
        """If not, a narrow state widens after its next step. The volume may come to show that."""
        self.narrow = (backend.offers_narrow and self.bears_narrow) if narrow is None else narrow
        backend.allocate(len(self._weights), self.narrow)
        self.iteration = 0
        """The iterations so far, discarded ones included."""
        self.tally = Tally()
        """Without this engine's lookups, which `figures` adds."""
        self.solves: list[ExactSolve | CachedSolve] = []
        self._stepping = self.solves
        self._counted = Tally()  # by solves that have been given up
        self._start: Start | None = None
        self._turns = 0  # the steps in a row that have turned back
        self._is_judged = False
        self._paces: dict[int, float] = {}  # of the cached solves that have just lost their entries

    @property
    def last_iteration(self) -> int:
        """It grows if the solve has to start again."""
        return self.problem.iterations + self.tally.discarded

    @property
    def is_done(self) -> bool:
        return self.iteration >= self.last_iteration

    def make_solves(self) -> None:
        """Unless there are some. Calling this ahead of the first step allocates their entries."""
        if not self.solves:
            self.solves = [self._new_solve(number) for number in range(len(self._weights))]
            self._is_judged = False

    def sharpen(self, refills: Sequence[Refill]) -> None:
        """Before the first iteration: make the refills, evenly spread over one rough solve."""
        if not refills:
            return
        for shortening in _ROUGH_SHORTENINGS:
            if self._solve_roughly(refills, shortening):
                break
        self._reset()
        self._counted = Tally()

    def start_from(self, start: Start) -> None:
        """Begin with this volume, unless iterations have been loaded, and after any restart."""
        self._start = start
        if not self.iteration:
            self._reset()

    def resume(self, iteration: int, tally: Tally) -> None:
        """Go on from a state that has been loaded into the backend, given its `figures`."""
        self.iteration, self.tally = iteration, tally
        # Rounded, the first misses have at most 16 bits, which is all that a narrow entry keeps.
        self._paces = dict(enumerate(tally.paces)) if self.narrow else {}
        for number, solve in enumerate(self.solves):
            if isinstance(solve, CachedSolve):
                solve.planner.pace = self._paces.pop(number, 0.0)

    def run(self, each: Callable[[int], object] = lambda iteration: None) -> Tally:
        """Iterate to the end, calling `each` after every iteration. Returns the `figures`."""
        while not self.is_done:
            self.iterate()
            each(self.iteration)
        self.stop()
        return self.figures()

    def iterate(self, vote: Callable[[], Sequence[float]] = tuple) -> np.ndarray:
        """Take one step in every solve, and decide how to go on from one sum over the nodes.

        `vote` is called after the step. Its numbers join that sum, and their totals are returned.
        """
        tally, began = self.tally, time.perf_counter()
        done = self.iteration - tally.discarded
        mine = self._step(done, self.problem.iterations, tally.shortening or 1.0)
        self.iteration += 1
        sums, votes = self._agree(mine, vote())
        if not np.isfinite(sums).all():
            raise NearhitError(f"the volume stopped being finite in iteration {self.iteration}")
        tally.change.append(math.sqrt(sums[0].change / sums[0].size) if sums[0].size else 0.0)
        self._check_step_size(sums, is_first=not done)
        tally.iteration_seconds.append(time.perf_counter() - began)
        return votes

    def restart(self) -> None:
        """Discard the iterations so far."""
        self.tally.discarded = self.iteration
        self._reset()

    def restart_if_harmed(self) -> None:
        """For a loaded state that was made under looser gates, whose errors stay to the end."""
        if self.problem.tolerance is None or self.iteration == self.tally.discarded:
            return
        is_sound = self.tally.shortening is not None or not is_doubtful(self.problem.geometry)
        is_sound &= error_limits.is_even(self._survey)
        if not is_sound:
            self._widen()
            self._prepare()
            self.restart()

    def stop(self) -> None:
        """Give up the solves' entries, and keep only their states."""
        for solve in self.solves:
            solve.drain()
        self._counted = self._added_to(Tally())
        self.solves = self._stepping = []
        self.backend.release()

    def figures(self) -> Tally:
        """The whole tally so far."""
        return self._added_to(self.tally)

    @property
    def hit_rate(self) -> float:
        """Of this engine's own lookups."""
        return self._count(Tally(), self._counted).hit_rate

    def _begin(self, done: int, iterations: int, solves: int | None = None) -> None:
        """Get the first `solves` ready for the step after `done` of these `iterations`."""
        if not self.backend.steps_on_host:
            self._widen()
        self._prepare()
        self.make_solves()
        self._stepping, self._at = self.solves[:solves], (done, iterations)

    def _new_solve(self, number: int) -> ExactSolve | CachedSolve:
        problem, norm = self.problem, self.backend.lipschitz
        threshold = tv_threshold(problem.geometry, self._survey, norm, self._weights[number])
        step = Step(1 / norm, threshold, problem.nonnegative)
        if problem.tolerance is None:
            return ExactSolve(self.backend.exact(number, step))
        pace = self._paces.pop(number, 0.0)
        return CachedSolve(problem, self._survey, self.backend, self.team, number, step, pace)

    def _step(
        self, done: int, iterations: int, shortening: float, solves: int | None = None
    ) -> np.ndarray:
        """Returns this node's `Sums`, for each solve that has stepped."""
        self._begin(done, iterations, solves)
        from_zero = not done and self._start is None
        if not (from_zero or self._is_judged):
            self._sum(np.zeros(0))
        sums = [solve.step(done, shortening, from_zero) for solve in self._stepping]
        self._at = done + 1, iterations
        return np.array(sums)

    def _agree(self, mine: np.ndarray, votes: Sequence[float]) -> tuple[list[Sums], np.ndarray]:
        """The totals of a step's sums and of the nodes' `votes`."""
        is_me = np.arange(self.team.size) == self.team.rank
        mine = np.c_[mine[:, :-1], mine[:, -1:] * is_me]  # each node's peak has its own place
        total = self._sum(np.concatenate([mine.ravel(), votes]))
        added, peaks = np.hsplit(total[: mine.size].reshape(mine.shape), [-self.team.size])
        sums = [Sums(*each) for each in np.c_[added, peaks.max(axis=1)].tolist()]
        done, iterations = self._at
        if self.bears_narrow:
            most = error_limits.narrow_range(self.problem, self._survey)
            self.bears_narrow = not any(error_limits.has_outgrown_narrow(s, most) for s in sums)
        if self.narrow and done < iterations and not self.bears_narrow:
            self._paces = dict(enumerate(self._last_paces()))
            with self.backend.timer.timed("widen"):
                self._widen()
        return sums, total[mine.size :]

    def _sum(self, others: np.ndarray) -> np.ndarray:
        """Sum `others` over the nodes, with what the solves need in order to plan their hits."""
        parts = [solve.measure() for solve in self._stepping]
        with self.backend.timer.timed("agree"):
            total = self.team.allreduce(np.concatenate([others, *parts]))
        others, *totals = np.split(total, np.cumsum([len(others), *map(len, parts[:-1])]))
        if np.isfinite(others).all():
            for solve, each in zip(self._stepping, totals, strict=True):
                solve.judge(each, *self._at)
        self._is_judged = True
        return others

    def _check_step_size(self, sums: list[Sums], is_first: bool) -> None:
        """Restart with a measured step, if the angles or the summed `sums` call for it."""
        if self.tally.shortening is not None:
            return
        doubtful = is_first and is_doubtful(self.problem.geometry)
        if doubtful or self._step_seems_too_long(sums):
            with self.backend.timer.timed("step size"):
                self.stop()
                self._widen()  # only a wide state and its budget have room for whole volumes
                self._prepare()
                norm = self.backend.measure_norm()
                self.tally.shortening = step_size.shortening(self.backend.lipschitz, norm, doubtful)
                self.restart()

    def _step_seems_too_long(self, sums: list[Sums]) -> bool:
        """A reused result can turn one step back too. That ends the hits, so such a sign passes."""
        self._turns = self._turns + 1 if any(map(step_size.turned_back, sums)) else 0
        return self._turns >= (1 if self.problem.tolerance is None else _TURNS_DESPITE_HITS)

    def _solve_roughly(self, refills: Sequence[Refill], shortening: float) -> bool:
        """With the first TV weight. False if the step proves too long."""
        self._reset()
        for refill, part in zip(refills, split(_ROUGH_ITERATIONS, len(refills)), strict=True):
            for done in range(part.start, part.stop):
                sums, _ = self._agree(self._step(done, part.stop, shortening, solves=1), ())
                if self._step_seems_too_long(sums):
                    return False
            self.stop()
            refill()
        return True

    def _prepare(self) -> None:
        self.backend.prepare(cached=self.problem.tolerance is not None)

    def _reset(self) -> None:
        self.stop()
        self._turns, self._paces = 0, {}
        self.backend.reset(self._start)

    def _widen(self) -> None:
        if self.narrow:
            self.stop()
            self.narrow = False
            self.backend.widen()

    def _last_paces(self) -> list[float]:
        return [each.planner.pace for each in self._stepping if isinstance(each, CachedSolve)]

    def _added_to(self, earlier: Tally) -> Tally:
        """`earlier`, with what the cache has done in this engine."""
        tally = self._count(earlier, self._counted)
        tally.paces = self._last_paces()
        tally.hits = earlier.hits + self._counted.hits
        tally.audits = earlier.audits + self._counted.audits
        if self.solves and isinstance(first := self.solves[0], CachedSolve):
            tally.hits += first.hits
            tally.audits += first.audits
        return tally

    def _count(self, *tallies: Tally) -> Tally:
        names = "lookups", "hits_local", "near_misses", "late_answers", "bypassed"
        counts = [solve.counts for solve in self.solves if isinstance(solve, CachedSolve)]
        totals = {name: sum(getattr(each, name) for each in (*tallies, *counts)) for name in names}
        return msgspec.structs.replace(tallies[0], **totals)
