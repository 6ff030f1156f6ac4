"""One TV weight's solve on one node: exact, or through the cache.

get the misses' answers -> agree that no entry is damaged -> step, and send the next misses
-> one sum -> judge the keys
"""

import logging
from collections.abc import Iterator
from typing import Any

import numpy as np

from nearhit.cache.keys.contrast import SUMS, contrast_of_rows, sums_of_norm
from nearhit.cache.keys.key import Sketch
from nearhit.cache.local.codes import WHOLE, Codes, narrow_values
from nearhit.cache.split.planner import Planner, Verdict
from nearhit.engine import error_limits
from nearhit.engine.tally import Tally
from nearhit.lamino.operators.planes import piece_width
from nearhit.lamino.solver.fista import Fista, Gradient, Sums
from nearhit.lamino.solver.state import State
from nearhit.lamino.solver.survey import tv_threshold
from nearhit.parallel import in_rounds
from nearhit.recon.solve.entries import Entries
from nearhit.recon.solve.halos import Halos, halo_bits
from nearhit.recon.solve.misses import Misses, NearMisses
from nearhit.recon.solve.workspace import Workspace
from nearhit.spans import length
from nearhit.team.socket_exchange import SocketExchange

log = logging.getLogger(__name__)

MOST_LATE = 0.1
"""The share of an iteration's answers without which a node may begin its step."""


class Solve:
    """The exact solve. It is also its own step's `fista.Follower`.

    All but `__init__` is collective.
    """

    def __init__(
        self, workspace: Workspace, state: State, data_term: np.ndarray, weight: float
    ) -> None:
        w, norm = workspace, workspace.operator.lipschitz
        self._workspace, self.state, self._data_term = w, state, data_term
        threshold = tv_threshold(w.geometry, w.spec.survey, norm, weight)
        self._threshold = threshold
        self.fista = Fista(w.local, state, 1 / norm, threshold, w.spec.problem.nonnegative)
        self._halos: Halos | None = None

    def step(self, done: int, shortening: float) -> Sums:
        """Take the step that follows `done` others."""
        w = self._workspace
        self._halos = self._halos or Halos(w.mesh, w.couriers, self.fista)
        gradient, bits = self._gradient(done)
        self._halos.begin(bits)
        sums = self.fista.step(done, gradient, shortening, self._halos, self)
        self._halos.end()
        return sums

    def measure(self) -> np.ndarray:
        """This node's share of what must be summed after a step, or before the first."""
        return np.zeros(0)

    def judge(self, total: np.ndarray, done: int, iterations: int) -> None:
        """Take in that sum, after `done` steps."""

    def drain(self) -> None:
        """Wait for the planes that are under way, before the solve is given up."""

    def start(self, order: list[int]) -> None:
        pass

    def reader(self, start: int) -> object:
        return None

    def finished(self, band: int) -> None:
        pass

    def _gradient(self, done: int) -> tuple[Gradient, int]:
        """Also gives the bits of the step's halos."""
        used = [Misses(self._workspace)] if done else []
        for misses in used:
            misses.stack(self.state.lines, self._inputs)

        def bands(order: list[int]) -> Iterator[tuple[Any, object]]:
            return ((results, None) for _, results in self._results(used, order))

        return Gradient(bands, self._data_term), WHOLE

    def _results(self, used: list[Any], order: list[int]) -> Iterator[tuple[slice, Any]]:
        """For each band in turn, its rows and the sum of the answers that it still lacks."""
        g, cuts = self._workspace.geometry, self._workspace.local.cuts
        stacks = [misses.answers.bands(read=True, write=False, order=order) for misses in used]
        for band, *blocks in zip(order, *stacks, strict=True):
            results = None
            for misses, block in zip(used, blocks, strict=True):
                results = misses.results(band, block, results)
            if results is None:
                empty = np.empty((0, length(cuts[band]), 2 * piece_width(g.n)), np.uint8)
                results = Codes(empty, piece_width(g.n), 8, np.full(g.planes, -1, "i4")).reader()
            yield cuts[band], results

    def _inputs(self, rows: slice) -> list[np.ndarray]:
        return self.state.views(rows)[:1]


class CachedSolve(Solve):
    """A solve that computes only the planes that miss, as differences from their entries.

    `room` is the memory that it may use for streamed planes.
    """

    def __init__(
        self, workspace: Workspace, state: State, data_term: np.ndarray, weight: float, room: int
    ) -> None:
        super().__init__(workspace, state, data_term, weight)
        self._room = room
        w, g, problem = workspace, workspace.geometry, workspace.spec.problem
        assert problem.tolerance is not None
        damped = weight >= error_limits.DAMPING_TV_WEIGHT
        self.entries = Entries(w, state.narrow, rounded=damped)
        owners = w.partition.owner_of(np.arange(g.planes)) if w.is_streaming else None
        self.planner = Planner(
            g.planes, problem.iterations, problem.tolerance, w.operator.norm,
            error_limits.cap_share(weight, g, w.spec.survey), damped, owners,
            error_limits.most_damped(self._threshold),
            error_limits.air_level(g, w.spec.survey, w.operator.lipschitz),
            error_limits.clear_at(g, problem.iterations),
            error_limits.dimmest(g, problem.iterations, problem.nonnegative),
        )  # fmt: skip
        self._sketch = Sketch(w.seed)
        self._keys: np.ndarray | None = None  # of the rows of `ahead`, for each z
        self._contrast = np.zeros(SUMS)
        self._verdict = Verdict(None, np.zeros(0, bool))
        self._coming: NearMisses | None = None  # planned for the coming step
        self._used: list[NearMisses] = []  # by the last step
        self._overdue: list[NearMisses] = []
        self._near_misses = 0
        self.steps = self.from_zero = 0
        """The steps that it has taken, and how many of those had no input to look up."""

    @property
    def counts(self) -> Tally:
        planes, hits = self._workspace.geometry.planes, self.planner.hits
        found = sum(map(np.count_nonzero, hits[: self.steps - self.from_zero]))
        return Tally(
            lookups=planes * (self.steps - self.from_zero),
            hits_local=int(found),
            near_misses=self._near_misses,
            late_answers=self.planner.late_answers,
            bypassed=planes * self.from_zero,
        )

    def step(self, done: int, shortening: float) -> Sums:
        if not done:
            self.planner.start_from_zero(2 * self._sketch.size)
        return super().step(done, shortening)

    def measure(self) -> np.ndarray:
        w, answers = self._workspace, np.zeros((3, self._workspace.geometry.planes))
        for misses in self._used:
            if misses.trip:
                with w.timer.timed("planes"):
                    misses.trip.wait_for_own_work()
            answers[:2] += misses.squares
            answers[2, misses.late] = 1
        self._overdue, self._used = [misses for misses in self._used if len(misses.late)], []
        with w.timer.timed("cache"):
            slices = self._read_keys() if self._keys is None else self._keys
            keys = w.z.of_row(slices)
            contrast = self._contrast + sums_of_norm(np.square(slices, dtype=float).sum())
            return self.planner.measure(keys.reshape(len(keys), -1), contrast, answers)

    def judge(self, total: np.ndarray, done: int, iterations: int) -> None:
        if done == iterations:
            self.planner.finish(total)
            return
        w = self._workspace
        with w.timer.timed("cache"):
            early = w.is_streaming and bool(self._room or w.budget.window) and done + 1 < iterations
            self._verdict = self.planner.judge(total, done, early)

    def drain(self) -> None:
        for misses in (*self._overdue, self._coming):
            self._finish(misses)

    def start(self, order: list[int]) -> None:
        w, plan = self._workspace, self.planner.early
        self._coming = NearMisses(w, plan, self.entries) if plan and plan.missed.size else None
        if self._coming and self._coming.can_stream(self._room):
            w.stacks.release()  # the memory plan has room for a stack or a stream
            self._coming.stream(order)
        elif self._coming and w.budget.window:
            w.stacks.release()  # this step still reads the last stack, and the next one reads this
            self._coming.begin_stack(order, self._room // 2)
            w.stacks.release()
        self._keys = np.zeros((self.state.shape[1], self._sketch.size), np.float32)
        self._contrast = np.zeros(SUMS)

    def reader(self, start: int) -> object:
        assert self._keys is not None
        return self._sketch.reader(self._workspace.rows.start + start, self._keys)

    def finished(self, band: int) -> None:
        rows = self._workspace.local.cuts[band]
        if self._coming and self._coming.has_begun:
            self._coming.make(rows, self.state.lines)
        self._add_contrast(rows)

    def _gradient(self, done: int) -> tuple[Gradient, int]:
        entries, used = self.entries, self._answered()
        fresh = not done or any(misses.plan.fresh for misses in used)
        update = entries.gradient.update(fresh=fresh)
        self.steps, self.from_zero = self.steps + 1, self.from_zero + (not done)
        self._near_misses += sum(len(m.planes) for m in used if m.plan.bits.inputs < WHOLE)
        lacking = used if fresh else [*self._overdue, *used]
        self._used, self._overdue = used, []

        def bands(order: list[int]) -> Iterator[tuple[Any, object]]:
            for rows, results in self._results(lacking, order):
                yield results, update.adder(entries.gradient_rows[rows], (rows.start, 0))
            update.check("the total of the planes' results")

        narrow = narrow_values(entries.gradient_rows) if entries.narrow else None
        gradient = Gradient(
            bands, self._data_term if fresh else None, entries.gradient_rows, narrow
        )
        bits = halo_bits(max(misses.plan.bits.inputs for misses in used)) if used else WHOLE
        return gradient, bits

    def _answered(self) -> list[NearMisses]:
        """This step's misses, once enough of their answers are here."""
        w, early, (more, may_be_late) = self._workspace, self._coming, self._verdict
        for misses in self._overdue:
            self._finish(misses)
        if early and not early.has_begun:
            early.stack(self.state.lines, self._inputs)
        elif early and not early.trip:
            early.exchange()
        used = [early] if early else []
        if more:
            if early and not early.trip:
                w.stacks.release()  # or this stack would take the place of that one
            used.insert(0, NearMisses(w, more, self.entries))
            used[0].stack(self.state.lines, self._inputs)
        if self._is_damaged():
            self._finish(early)
            del early, used
            return [self._recomputed()]
        if early and early.trip:
            needed, least = ~may_be_late[early.planes], (1 - MOST_LATE) * len(early.planes)
            with w.timer.timed("planes"):
                early.trip.wait(lambda here: here[needed].all() and here.sum() >= least)
                if w.budget.window:  # bands and planes take turns with the same memory
                    early.trip.wait_for_own_work()
                w.pool.submit(int).result()  # answers can still come until a thread is free
        return used

    def _is_damaged(self) -> bool:
        """Collective. Whether an entry that this step would build on is, on any node."""
        w = self._workspace
        if not self.planner.hits:
            return False
        with w.timer.timed("cache"):
            damaged = not self.entries.are_sound()
        with w.timer.timed("agree"):
            return bool(w.mesh.allreduce(np.array([float(damaged)]))[0])

    def _recomputed(self) -> NearMisses:
        """Collective. Only the total of the results is kept, so every plane is then a miss."""
        w, self._coming = self._workspace, None
        log.warning("an entry did not match its checksum, so every plane is computed again")
        w.mesh.barrier()  # until then, an owner may be working on the plans that are given up
        w.stacks.release()
        self.entries.met_damage = False
        misses = NearMisses(w, self.planner.start_afresh(), self.entries)
        misses.stack(self.state.lines, self._inputs)
        return misses

    def _finish(self, misses: NearMisses | None) -> None:
        exchange = self._workspace.exchange
        if misses and misses.trip and isinstance(exchange, SocketExchange):
            with self._workspace.timer.timed("planes"):
                exchange.finish(misses.trip)

    def _read_keys(self) -> np.ndarray:
        """For a state that no step of this solve has written."""
        local, state = self._workspace.local, self.state

        def of_row(row: int) -> np.ndarray:
            return self._sketch.of_rows(state.ahead(slice(row, row + 1)), local.rows.start + row)

        keys = np.zeros((state.shape[1], self._sketch.size), np.float32)
        for rows in local.stream(local.cuts, self._inputs):
            for part in in_rounds(of_row, range(rows.start, rows.stop), local.pool):
                keys += part
            self._add_contrast(rows)
        return keys

    def _add_contrast(self, rows: slice) -> None:
        def lines(index: tuple[np.ndarray, np.ndarray]) -> np.ndarray:
            return self.state.ahead((rows.start + index[0], index[1]))

        shape, first = (
            (length(rows), *self.state.shape[1:]),
            self._workspace.rows.start + rows.start,
        )
        with np.errstate(all="ignore"):
            self._contrast += contrast_of_rows(lines, shape, first)
