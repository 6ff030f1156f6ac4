"""One node's rows of a job's solves, which advance in lockstep: one for each TV weight."""

from collections.abc import Sequence
from functools import partial

import msgspec
import numpy as np

from nearhit.cache.split.planner import Planner
from nearhit.engine import error_limits
from nearhit.engine.tally import Tally
from nearhit.lamino.operators.lipschitz import is_doubtful
from nearhit.lamino.solver import step_size
from nearhit.lamino.solver.fista import Sums
from nearhit.lamino.solver.state import State, Volume
from nearhit.parallel import parallel_map
from nearhit.recon.solve.misses import Misses
from nearhit.recon.solve.solves import CachedSolve, Solve
from nearhit.recon.solve.workspace import Workspace
from nearhit.spans import length
from nearhit.team.stacks import Stack

_SUMS = len(Sums._fields)


class Solver:
    """Holds the data term and the state. Every method that steps or starts again is collective.

    An iteration is `step` and then `agree`, which is its only large sum.
    """

    def __init__(self, workspace: Workspace, narrow: bool | None = None) -> None:
        """By default the state has the width that the budget is for, if the scan bears it."""
        w, problem = workspace, workspace.spec.problem
        self._workspace, self._shape = w, (length(w.rows), w.geometry.nz, w.geometry.n)
        self._weights: Sequence[float] = () if problem.direct else problem.tv_weights
        if narrow is None:
            too_noisy = error_limits.is_too_noisy(w.spec.survey, self._weights)
            caps = [error_limits.cap_share(tv, w.geometry, w.spec.survey) for tv in self._weights]
            narrow = (
                bool(w.budget.wide) and all(caps) and not (too_noisy or is_doubtful(w.geometry))
            )
        self.narrow = narrow
        if not self.narrow:
            w.widen()
        self.data_term = self._new_data_term()
        self.states = [self._new_state(number) for number in range(len(self._weights))]
        self.solves: list[Solve] = []
        self._counted = Tally()  # by solves that have been given up
        self._judged = self._spoilt = self._dense = self._bypasses = False

    @property
    def volumes(self) -> list[Volume]:
        """The results. A filtered backprojection has no solve, and is held as the data term."""
        return [state.volume for state in self.states] or [Volume(self.data_term)]

    def arrays(self) -> dict[str, np.ndarray]:
        """The state that changes, by name."""
        return {name: array for state in self.states for name, array in state.arrays.items()}

    def entries(self) -> list[np.ndarray]:
        """Collective. The memory of the cache's entries, for the caller to touch."""
        self._begin()
        cached = [solve.entries for solve in self.solves if isinstance(solve, CachedSolve)]
        return [array for entries in cached for array in entries.memory]

    def step(
        self, done: int, iterations: int, shortening: float = 1.0, solves: int | None = None
    ) -> np.ndarray:
        """Take the step after `done` of them, in the first `solves`. Returns this node's `Sums`."""
        w = self._workspace
        w.begin_iterating()
        self._begin()
        self._stepping, self._at = self.solves[:solves], (done, iterations)
        if done and not self._judged:
            self._sum(np.zeros(0))
        sums: list[Sums] = []
        for solve in self._stepping:
            if sums and not w.is_streaming:
                w.mesh.barrier()  # others may still be reading the last solve's shared planes
            sums.append(solve.step(done, shortening))
        self._at = done + 1, iterations
        if self._bypasses:
            self._counted.hits.append("0" * w.geometry.planes)
            self._counted.bypassed += w.geometry.planes * len(sums)
        return np.array(sums)

    def agree(self, mine: np.ndarray, votes: Sequence[float] = ()) -> tuple[list[Sums], np.ndarray]:
        """The totals of a step's sums and of the nodes' `votes`."""
        total = self._sum(np.concatenate([mine.ravel(), votes]))
        sums = [Sums(*each) for each in total[: mine.size].reshape(-1, _SUMS).tolist()]
        done, iterations = self._at
        self._spoilt = any(planner.is_spoilt for planner in self._planners)
        self._dense = any(planner.has_dense_part for planner in self._planners)
        if self.narrow and done < iterations and self._must_widen(done):
            with self._workspace.timer.timed("widen"):
                self._widen()
        return sums, total[mine.size :]

    def check_step(self, iteration: int, sums: list[Sums], tally: Tally) -> None:
        """Start again with a measured step, if the angles or the summed `sums` call for it.

        Leave the cache once a bright part shows, and start again if it was there from the first.
        """
        w = self._workspace
        doubtful = iteration == tally.discarded + 1 and is_doubtful(w.geometry)
        if self._spoilt:
            tally.discarded = iteration
            w.begin_iterating()
            self.reset()
        tally.left_cache |= self._dense
        self.follow(tally)
        if tally.shortening is not None or not (doubtful or any(map(step_size.turned_back, sums))):
            return
        with w.timer.timed("step size"):
            self.stop()
            if self.narrow:  # only a wide state and its budget have room for whole volumes
                self._widen()
                w.begin_iterating()
            ahead, volume, _ = self.states[0].arrays.values()
            norm = step_size.measure_norm(w.local, self.data_term, self._exact, (ahead, volume))
            tally.shortening = step_size.shortening(w.operator.lipschitz, norm, doubtful)
            tally.discarded = iteration
            self.reset()

    def follow(self, tally: Tally) -> None:
        """Take no further step through the cache, if the job has left it."""
        if tally.left_cache and not self._bypasses:
            self.stop()
            self._bypasses = True

    def check_inherited(self, iteration: int, tally: Tally) -> None:
        """Start again if an earlier release's cache may have harmed the state that is loaded.

        Such errors stay to the end. A dense part shows only in the state, so no command can tell.
        Without a tilt it may have shown only in the first iterations, so none of those jobs passes.
        """
        w, done = self._workspace, iteration - tally.discarded
        if w.spec.problem.tolerance is None or not done:
            return
        w.begin_iterating()
        self._begin()
        self._stepping, self._at = self.solves, (done, done + 1)
        planners = [solve.planner for solve in self.solves if isinstance(solve, CachedSolve)]
        self._sum(np.zeros(0))
        tally.left_cache = any(planner.has_dense_part for planner in planners)
        is_sound = not tally.left_cache and not error_limits.is_level(w.geometry)
        is_sound &= all(
            error_limits.cap_share(tv, w.geometry, w.spec.survey) for tv in self._weights
        )
        is_sound &= tally.shortening is not None or not is_doubtful(w.geometry)
        is_sound &= not (self.narrow and self._must_widen(done))
        self.stop()
        if not is_sound:
            if self.narrow:
                self._widen()
                w.begin_iterating()
            tally.discarded = iteration
            self.reset()

    def reset(self) -> None:
        """Go back to before the first step."""

        def clear(*parts: np.ndarray) -> None:
            for part in parts:
                part[...] = 0

        self.stop()
        self._workspace.local.each_tile(clear, None, list(self.arrays().values()))

    def stop(self) -> None:
        """Give up the solves' entries, and keep only their states."""
        for solve in self.solves:
            solve.drain()
        self._counted = self.added_to(Tally())
        self.solves = self._stepping = []
        self._workspace.stacks.release()

    def forget_counts(self) -> None:
        self._counted = Tally()

    @property
    def hit_rate(self) -> float:
        return self._count(Tally(), self._counted).hit_rate

    def added_to(self, earlier: Tally) -> Tally:
        """`earlier`, with what the cache has done in this epoch."""
        tally = self._count(earlier, self._counted)
        tally.hits = earlier.hits + self._counted.hits
        tally.audits = earlier.audits + self._counted.audits
        if self.solves and isinstance(first := self.solves[0], CachedSolve):
            rows = [np.zeros(len(first.entries.held.versions), bool)] * first.from_zero
            rows += first.planner.hits[: first.steps - first.from_zero]
            tally.hits += [(row.astype(np.uint8) + ord("0")).tobytes().decode() for row in rows]
            tally.audits += [(n + 1, float(e)) for n, _, e in first.planner.report()["audits"]]
        return tally

    def _count(self, *tallies: Tally) -> Tally:
        names = "lookups", "hits_local", "near_misses", "late_answers", "bypassed"
        counts = [solve.counts for solve in self.solves if isinstance(solve, CachedSolve)]
        totals = {name: sum(getattr(each, name) for each in (*tallies, *counts)) for name in names}
        return msgspec.structs.replace(tallies[0], **totals)

    def _sum(self, others: np.ndarray) -> np.ndarray:
        w, parts = self._workspace, [solve.measure() for solve in self._stepping]
        with w.timer.timed("agree"):
            total = w.mesh.allreduce(np.concatenate([others, *parts]))
        others, *totals = np.split(total, np.cumsum([len(others), *map(len, parts[:-1])]))
        if np.isfinite(others).all():
            for solve, each in zip(self._stepping, totals, strict=True):
                solve.judge(each, *self._at)
        self._judged = True
        return others

    def _begin(self) -> None:
        """Make the solves, unless there are some."""
        w = self._workspace
        if self.solves:
            return
        cached = partial(CachedSolve, room=w.budget.streams // max(len(self.states), 1))
        kind = Solve if w.spec.problem.tolerance is None or self._bypasses else cached
        self.solves = [
            kind(w, state, self.data_term, weight)
            for state, weight in zip(self.states, self._weights, strict=True)
        ]
        self._judged = False

    def _new_data_term(self) -> np.ndarray:
        w = self._workspace
        return w.pager.array("data", self._shape, np.float32, w.budget.data)

    def _new_state(self, number: int) -> State:
        return State(self._shape, self.narrow, self._workspace.local.array, str(number))

    @property
    def _planners(self) -> list[Planner]:
        return [solve.planner for solve in self._stepping if isinstance(solve, CachedSolve)]

    def _must_widen(self, done: int) -> bool:
        planners = self._planners
        contrast = min((planner.contrast for planner in planners), default=1.0)
        faint = error_limits.must_widen(contrast, done, self._workspace.spec.survey, self._weights)
        return faint or not all(planner.damped for planner in planners)

    def _widen(self) -> None:
        w = self._workspace
        self.stop()
        room = w.budget.data
        w.widen()
        self.narrow = False
        if w.budget.data < min(room, self.data_term.nbytes):
            held, self.data_term = self.data_term, self._new_data_term()
            w.local.each_tile(np.copyto, None, [self.data_term, held])
            del held
        self.states = [self._widened(state, number) for number, state in enumerate(self.states)]

    def _widened(self, narrow: State, number: int) -> State:
        local, wide = self._workspace.local, self._new_state(number)
        for rows in local.stream(local.cuts, lambda rows: narrow.views(rows) + wide.views(rows)):
            parallel_map(partial(wide.widen, narrow), range(rows.start, rows.stop), local.pool)
        return wide

    def _exact(self, volume: np.ndarray) -> Stack:
        return Misses(self._workspace).stack(lambda rows: volume[rows], lambda rows: [volume[rows]])
