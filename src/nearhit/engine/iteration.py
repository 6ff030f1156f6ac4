"""The iteration: one node's side of a problem's solves, one for each TV weight, in lockstep."""

import math
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

import numpy as np
from msgspec.structs import replace

from nearhit.engine import step_size
from nearhit.engine.backend import Backend, Start, Step, Sums
from nearhit.engine.coverage import MOST_ITERATIONS
from nearhit.engine.error_limits import CLOSING_ITERATIONS, tolerance_for
from nearhit.engine.exact import ExactSolve
from nearhit.engine.form import Form
from nearhit.engine.incremental import IncrementalSolve, stiff_planes
from nearhit.engine.offloaded import OffloadedSolve
from nearhit.engine.problem import Problem
from nearhit.engine.reuse import CachedSolve
from nearhit.engine.settling import is_settling
from nearhit.engine.tally import Tally
from nearhit.errors import NearhitError
from nearhit.lamino.operators.lipschitz import is_doubtful
from nearhit.lamino.solver.survey import DEFAULT_TV_WEIGHT, Survey, tv_threshold
from nearhit.parallel import split
from nearhit.team.base import Team

Refill = Callable[[], None]
"""Fills a part of the data term that was not measured again, from the first solve's volume."""

Solve = ExactSolve | IncrementalSolve | OffloadedSolve | CachedSolve

_TURNS = 3
"""In a row. A thin plate or a reused result can turn a step back too, but that passes."""
_ROUGH_ITERATIONS = 20


class Engine:
    """Solves a problem, given its scan's survey, with a backend and the team that shares it.

    Make it, fill the backend's data term, and then `run` it, or `iterate` until it `is_done`.
    Every method that steps or starts again is collective.
    """

    def __init__(self, problem: Problem, survey: Survey, backend: Backend, team: Team) -> None:
        self.problem, self.backend, self.team, self._survey = problem, backend, team, survey
        self._weights: Sequence[float] = () if problem.direct else problem.tv_weights
        backend.allocate(len(self._weights))
        self.iteration = 0
        """The iterations so far, discarded ones included."""
        self.tally = Tally()
        """Without this engine's lookups, which `figures` adds."""
        self.solves: list[Solve] = []
        self._counted = Tally()  # by solves that have been given up
        self._start: Start | None = None
        self._turns = 0  # the steps in a row that have turned back
        self._is_judged = False
        self._clearing: set[int] = set()  # the steps that are to repay all debts, counted from 0

    @property
    def last_iteration(self) -> int:
        """It grows if the solve has to start again."""
        return self.length + self.tally.discarded

    @property
    def length(self) -> int:
        """The iterations that the volume will have had."""
        return self.problem.iterations

    @property
    def is_done(self) -> bool:
        return self.iteration >= self.last_iteration

    def make_solves(self) -> None:
        """Unless there are some. Calling this ahead of the first step allocates their entries."""
        if not self.solves:
            self.solves = [self._new_solve(number) for number in range(len(self._weights))]
            self._is_judged = False

    def sharpen(self, refills: Sequence[Refill], tv_weight: float = DEFAULT_TV_WEIGHT) -> None:
        """Before the first iteration: make the refills, evenly spread over one rough solve.

        That solve is exact and has its own `tv_weight`. So the data term depends neither on the
        cache nor on the problem's weights.
        """
        if not refills:
            return
        if is_doubtful(self.problem.geometry) or not self._solve_roughly(refills, tv_weight):
            self._measure_step()
            self._solve_roughly(refills, tv_weight)
        self._reset()

    def start_from(self, start: Start) -> None:
        """Begin with this volume, unless iterations have been loaded, and after any restart."""
        self._start = start
        if not self.iteration:
            self._reset()

    @contextmanager
    def trial_step(self, size: float) -> Iterator[None]:
        """Within this, the first solve has gone from its start down the data's gradient alone."""
        self._prepare()
        self.solves = [solve := ExactSolve(self.backend.exact(0, Step(size, 0.0, False)))]
        solve.step(0, 1.0, from_zero=False)
        yield
        self._reset()

    def resume(self, iteration: int, tally: Tally) -> None:
        """Go on from a state that has been loaded into the backend, given its `figures`."""
        self.iteration, self.tally = iteration, tally
        if tally.length:
            self._replan(tally.length)

    def set_length(self, iterations: int) -> None:
        """Between two steps, go on as a solve of so many. With 0 it ends as soon as it can.

        Every node must pass the same, such as a number that follows from an iteration's sums.
        At least one step is left, or `CLOSING_ITERATIONS` under the shorter solve's tighter limits
        on errors. See `journal/decisions/job/steering.md`.
        """
        closing = CLOSING_ITERATIONS if self.tally.plans_errors else 1
        soonest = min(self.iteration - self.tally.discarded + closing, self.length)
        if (length := max(iterations, soonest)) != self.length or self._may_settle:
            self._replan(length)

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
        mine = self._step(done)
        self.iteration += 1
        sums, votes = self._agree(mine, vote(), done + 1)
        if not np.isfinite(sums).all():
            raise NearhitError(f"the volume stopped being finite in iteration {self.iteration}")
        tally.plans_errors |= not isinstance(self.solves[0], ExactSolve)
        change, size, *_ = np.sum(sums if self.problem.settles else sums[:1], axis=0)
        tally.change.append(math.sqrt(change / size) if size else 0.0)
        self._check_step_size(sums, is_first=not done)
        changes = tally.change[tally.discarded :]
        if self._may_settle and is_settling(changes, self.problem.geometry.offset_scan):
            self.set_length(min(done + 1 + CLOSING_ITERATIONS, self.length))
        tally.iteration_seconds.append(time.perf_counter() - began)
        return votes

    @property
    def owes(self) -> bool:
        """Whether the states have errors that only these solves' entries can repay.

        A solve that went on from the states alone would keep them as a velocity.
        """
        return any(s.owes for s in self.solves if isinstance(s, CachedSolve | OffloadedSolve))

    def clear_debts(self) -> None:
        """Between two steps: owe nothing after two more. The first has been planned already."""
        self._clearing.add(self.iteration - self.tally.discarded + 1)
        for solve in self.solves:
            if isinstance(solve, CachedSolve):
                solve.planner.plan_again()

    def wind_down(self) -> bool:
        """Get ready to `stop`. Could it now, without dropping debts or wasting planes?"""
        are_idle = [solve.wind_down() for solve in self.solves if isinstance(solve, CachedSolve)]
        if not (is_ready := all(are_idle) and not self.owes):
            self.clear_debts()
        return is_ready

    def restart(self) -> None:
        """Discard the iterations so far."""
        self.tally.discarded = self.iteration
        self._reset()

    def stop(self) -> None:
        """Give up the solves' entries, and keep only their states."""
        for solve in self.solves:
            solve.drain()
        self._counted = self._added_to(Tally())
        self.solves = []
        self.backend.release()

    def figures(self) -> Tally:
        """The whole tally so far."""
        return self._added_to(self.tally)

    @property
    def hit_rate(self) -> float:
        """Of this engine's own lookups."""
        return self._count(Tally(), self._counted).hit_rate

    @property
    def _may_settle(self) -> bool:
        """Not once its length has been set, by a user or by itself."""
        return self.problem.settles and not self.tally.length

    @property
    def _is_past_the_cache(self) -> bool:
        """A solve that was lengthened beyond the covered iterations makes the others exactly."""
        return bool(self.tally.length) and self.iteration - self.tally.discarded >= MOST_ITERATIONS

    def _replan(self, length: int) -> None:
        """The solves go on, since their debts would otherwise never be repaid.

        At the old end they owe nothing and have planned no further step, and so are made anew.
        """
        if not self._is_judged or self.is_done:
            self.stop()
        tolerance = self.problem.tolerance and tolerance_for(self.problem.tolerance, length)
        self.problem = replace(self.problem, iterations=length, tolerance=tolerance)
        self.tally.length = length
        for solve in self.solves:
            if not isinstance(solve, ExactSolve):
                solve.replan(self.problem)

    def _new_solve(self, number: int) -> Solve:
        problem, backend, step = self.problem, self.backend, self._step_for(self._weights[number])
        if backend.form is Form.EXACT or self._is_past_the_cache:
            return ExactSolve(backend.exact(number, step))
        if backend.form is Form.INCREMENTS:
            passes = backend.incremental(number, step, stiff_planes(g := problem.geometry))
            return IncrementalSolve(passes, g.convolved_planes, problem.iterations)
        kind = CachedSolve if backend.form is Form.LEDGERS else OffloadedSolve
        return kind(problem, self._survey, backend, self.team, number, step, self._clearing)

    def _step_for(self, tv_weight: float) -> Step:
        problem, norm = self.problem, self.backend.lipschitz
        threshold = tv_threshold(problem.geometry, self._survey, norm, tv_weight)
        return Step(1 / norm, threshold, problem.nonnegative)

    def _step(self, done: int) -> np.ndarray:
        """The one that follows `done` others. Returns this node's `Sums` for each solve."""
        self._prepare()
        if self._is_past_the_cache and not all(isinstance(s, ExactSolve) for s in self.solves):
            self.stop()
        self.make_solves()
        self._clearing |= {self.length - 1, MOST_ITERATIONS - 1}  # it may be lengthened past either
        from_zero, shortening = not done and self._start is None, self.tally.shortening or 1.0
        if not (from_zero or self._is_judged):
            self._sum(np.zeros(0), done)
        return np.array([solve.step(done, shortening, from_zero) for solve in self.solves])

    def _agree(
        self, mine: np.ndarray, votes: Sequence[float], done: int
    ) -> tuple[list[Sums], np.ndarray]:
        """The totals of a step's sums and of the nodes' `votes`."""
        total = self._sum(np.concatenate([mine.ravel(), votes]), done)
        sums = [Sums(*each) for each in total[: mine.size].reshape(mine.shape).tolist()]
        return sums, total[mine.size :]

    def _sum(self, others: np.ndarray, done: int) -> np.ndarray:
        """Sum `others` over the nodes, with what the solves need in order to plan their hits."""
        parts = [solve.measure() for solve in self.solves]
        with self.backend.timer.timed("agree"):
            total = self.team.allreduce(np.concatenate([others, *parts]))
        others, *totals = np.split(total, np.cumsum([len(others), *map(len, parts[:-1])]))
        if np.isfinite(others).all():
            for solve, each in zip(self.solves, totals, strict=True):
                solve.judge(each, done, self.problem.iterations)
        self._is_judged = True
        return others

    def _check_step_size(self, sums: list[Sums], is_first: bool) -> None:
        """Restart with a measured step, if the angles or the summed `sums` call for it."""
        doubtful = is_first and self.tally.shortening is None and is_doubtful(self.problem.geometry)
        if doubtful or self._step_seems_too_long(sums):
            self._measure_step()
            self.restart()

    def _step_seems_too_long(self, sums: list[Sums]) -> bool:
        """One that has been measured never does."""
        self._turns = self._turns + 1 if any(map(step_size.turned_back, sums)) else 0
        return self._turns >= _TURNS and self.tally.shortening is None

    def _measure_step(self) -> None:
        """This overwrites the states."""
        with self.backend.timer.timed("step size"):
            self.stop()
            self._prepare()
            norm, doubtful = self.backend.measure_norm(), is_doubtful(self.problem.geometry)
            self.tally.shortening = step_size.shortening(self.backend.lipschitz, norm, doubtful)

    def _solve_roughly(self, refills: Sequence[Refill], tv_weight: float) -> bool:
        """In the first solve's state. False if the step seems too long."""
        self._reset()
        for refill, part in zip(refills, split(_ROUGH_ITERATIONS, len(refills)), strict=True):
            self._prepare()
            self.solves = [ExactSolve(self.backend.exact(0, self._step_for(tv_weight)))]
            for done in range(part.start, part.stop):
                sums, _ = self._agree(self._step(done), (), done + 1)
                if self._step_seems_too_long(sums):
                    return False
            self.stop()
            refill()
        return True

    def _prepare(self) -> None:
        self.backend.prepare(cached=self.backend.form is not Form.EXACT)

    def _reset(self) -> None:
        self.stop()
        self._turns = 0
        self._clearing.clear()
        self.backend.reset(self._start)

    def _added_to(self, earlier: Tally) -> Tally:
        """`earlier`, with what the cache has done in this engine."""
        tally = self._count(earlier, self._counted)
        tally.hits = earlier.hits + self._counted.hits
        tally.audits = earlier.audits + self._counted.audits
        if self.solves and not isinstance(first := self.solves[0], ExactSolve):
            tally.hits += first.hits
            tally.audits += first.audits
        return tally

    def _count(self, *tallies: Tally) -> Tally:
        names = "lookups", "hits_local", "near_misses", "bypassed"
        counts = [solve.counts for solve in self.solves if not isinstance(solve, ExactSolve)]
        totals = {name: sum(getattr(each, name) for each in (*tallies, *counts)) for name in names}
        return replace(tallies[0], **totals)
