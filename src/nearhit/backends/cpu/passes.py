"""One solve's passes over a node's rows: the engine's `ExactPasses` and `CachedPasses`."""

from collections.abc import Iterator, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass
from functools import partial, reduce
from typing import Any

import numpy as np

from nearhit.backends.cpu.entries import Entries
from nearhit.backends.cpu.fista import Fista, Follower, Steps
from nearhit.backends.cpu.halos import Halos, halo_unit
from nearhit.backends.cpu.misses import Misses, NearMisses
from nearhit.backends.cpu.sweep import Band, Gradient
from nearhit.backends.host.node_planes import NodePlanes
from nearhit.backends.host.node_rows import NodeRows
from nearhit.cache.keys.key import Sketch
from nearhit.cache.local.codes import Codes
from nearhit.cache.turns.planner import Plan
from nearhit.engine.backend import Measures, Sums
from nearhit.lamino.operators.planes import piece_width
from nearhit.parallel import in_rounds
from nearhit.spans import length
from nearhit.team.mesh import Mesh
from nearhit.team.socket_exchange import SocketExchange


@dataclass
class Stepper:
    """What the exact and the cached passes have in common."""

    local: NodeRows
    planes: NodePlanes
    fista: Fista
    data_term: np.ndarray
    couriers: Executor
    follows_another: bool
    """Whether another solve takes its step before this one in each iteration."""
    _halos: Halos | None = None

    def await_turn(self) -> None:
        self.planes.await_turn(self.follows_another)

    def compute(self, misses: Misses, room: int) -> None:
        """Take these planes of the state along the stacked route, with `room` bytes in memory."""
        misses.begin_stack(room)
        self.make(misses)
        misses.exchange()

    def make(self, misses: Misses) -> None:
        """Make these planes of the state, once they have begun either route."""
        with self.local.timed("forward"):
            self.fista.each_band(partial(_make, misses, self.local.pool), misses.needs_volume)

    def finish(self, misses: Misses | None) -> None:
        """Wait for their answers, if they are streamed."""
        if misses and misses.trip and isinstance(exchange := self.planes.exchange, SocketExchange):
            with self.local.timed("planes"):
                exchange.finish(misses.trip)

    def step(
        self,
        done: int,
        shortening: float,
        gradient: Gradient,
        unit: float,
        follower: Follower | None,
        steps: Steps | None = None,
    ) -> Sums:
        """FISTA's step, with boundary rows that are rounded to this `unit`, unless it is 0."""
        if not isinstance(mesh := self.local.team, Mesh):
            return self.fista.step(done, gradient, shortening, None, follower, steps)
        self._halos = self._halos or Halos(mesh, self.couriers, self.fista)
        self._halos.begin(unit)
        sums = self.fista.step(done, gradient, shortening, self._halos, follower, steps)
        self._halos.end()
        return sums


def _make(misses: Misses, pool: Executor | None, band: Band) -> None:
    misses.make(band.rows, lambda _: band.state.lines(slice(None)), pool)


def results_of(local: NodeRows, used: Sequence[Misses], order: list[int]) -> Iterator[Any]:
    """For each band in turn, the sum of the answers that this step adds to it."""
    g, cuts = local.geometry, local.cuts
    stacks = [misses.answers.bands(read=True, write=False, order=order) for misses in used]
    for band, *blocks in zip(order, *stacks, strict=True):
        results = None
        for misses, block in zip(used, blocks, strict=True):
            results = misses.results(cuts[band], block, results)
        if results is None:
            empty = np.empty((0, length(cuts[band]), 2 * piece_width(g.n)), np.uint8)
            results = Codes(
                empty, piece_width(g.n), 8, np.full(g.convolved_planes, -1, "i4")
            ).reader()
        yield results
    for misses in used:
        misses.check()


class Exact:
    """Every plane travels whole.

    If it `follows` its own steps, each makes the next one's planes in place of those that it has
    used. That saves an offloaded solve a reading of its state, but needs the stack to itself.
    """

    def __init__(self, stepper: Stepper, follows: bool) -> None:
        self._stepper, self._follows = stepper, follows
        self._used: list[Misses] = []  # by the coming step
        self._made: Misses | None = None  # by the last

    def convolve(self) -> None:
        stepper = self._stepper
        stepper.await_turn()
        self._used = [self._made or Misses(stepper.local, stepper.planes)]
        if self._made:
            self._made.exchange()
        else:
            stepper.compute(self._used[0], stepper.local.store.budget.stack)

    def step(self, done: int, shortening: float) -> Sums:
        stepper, used, self._used = self._stepper, self._used, []
        gradient = Gradient(partial(results_of, stepper.local, used), stepper.data_term)
        if self._follows:
            self._made = Misses(stepper.local, stepper.planes)
            self._made.begin_stack(stepper.local.store.budget.stack)
        return stepper.step(done, shortening, gradient, 0.0, self if self._follows else None)

    def reader(self, start: int, row: int, slab: int) -> None:
        """It needs no keys."""

    def finished(self, band: Band) -> None:
        assert self._made
        _make(self._made, self._stepper.fista.pool_for(band), band)


class Cached:
    """The planes that miss travel as differences from their entries.

    `room` is the memory for streamed planes, and `stack` for stacked ones. It is also its own
    step's `fista.Follower`.
    """

    def __init__(self, stepper: Stepper, room: int, stack: int, seed: int) -> None:
        self._stack = stack
        self._stepper, self._local, self._planes = stepper, stepper.local, stepper.planes
        self.state, self._room, self._sketch = stepper.fista.state, room, Sketch(seed)
        self.rounds = self._planes.is_streaming
        self.entries = Entries(self._local, self._planes, self.rounds)
        self.crosses_links = self.entries.are_stepped
        self.has_trends = self.entries.trends is not None
        self.key_size = 2 * self._sketch.size
        self.sends_early = self._planes.is_streaming and room > 0
        self._keys: list[np.ndarray] = []  # of the rows of `ahead`, for each slab and z
        self._coming: NearMisses | None = None  # planned early for the coming step
        self._used: list[NearMisses] = []  # by the step between `convolve` and `measure`
        self._whole: Misses | None = None  # in their place, for a step that goes past the entries
        self._has_total = False

    def convolve(self, more: Plan | None) -> None:
        early = self._coming
        self._stepper.await_turn()
        if more and not more.turn:
            self._whole = Misses(self._local, self._planes)
            return self._stepper.compute(self._whole, self._stack)
        if early and not early.has_begun:
            self._stepper.compute(early, self._stack)
        self._used = [early] if early else []
        if more:
            if early and not early.trip:
                self._planes.stacks.release()  # or this stack would take the place of that one
            self._used.insert(0, self._misses(more))
            if self._has_total and not self.sends_early:
                self._used[0].when_busy.append(partial(self.entries.begin_check, self._planes.pool))
            if early or not self._used[0].can_stream(self._room):
                return self._stepper.compute(self._used[0], self._stack)
            self._planes.stacks.release()
            self._used[0].stream()
            self._stepper.make(self._used[0])
            self._stepper.finish(self._used[0])

    def are_sound(self) -> bool:
        return self.entries.are_sound()

    def replace(self, plan: Plan) -> None:
        self._stepper.finish(self._coming)
        self._coming, self._used = None, []
        self._local.team.barrier()  # until then, an owner may be working on the dropped plans
        self._planes.stacks.release()
        self.entries.met_damage = False
        self._used = [self._misses(plan)]
        self._stepper.compute(self._used[0], self._stack)

    def wait(self) -> None:
        self._stepper.finish(self._coming)

    def step(self, done: int, shortening: float, early: Plan | None) -> Sums:
        entries, stepper, used, local = self.entries, self._stepper, self._used, self._local
        if not self.rounds and not used:
            return self._step_past_entries(done, shortening)
        transient = max((misses.transient for misses in used), default=0.0)
        fresh = not self._has_total or any(misses.plan.fresh for misses in used)
        update = entries.gradient.update(fresh=fresh)
        self._has_total = True

        def bands(order: list[int]) -> Iterator[Any]:
            yield from results_of(local, used, order)
            update.check("the total of the planes' results")

        def adder(total: np.ndarray, first_row: int) -> object:
            return update.adder(total, (first_row, 0), transient)

        data_term = stepper.data_term if fresh else None
        gradient = Gradient(bands, data_term, entries.gradient_rows, adder)
        unit = halo_unit([misses.plan for misses in used], local.geometry)
        self._coming = self._misses(early) if early else None
        self._start_following()
        return stepper.step(done, shortening, gradient, unit, self)

    def measure(self) -> Measures:
        answers = np.zeros((4, self._local.geometry.convolved_planes))
        for misses in self._used:
            answers += misses.squares
        self._used = []
        slices = reduce(np.add, self._keys) if self._keys else self._read_keys()
        keys = self._local.z.of_row(slices)
        return Measures(keys.reshape(len(keys), -1), answers)

    def drain(self) -> None:
        self._stepper.finish(self._coming)
        if isinstance(self._planes.exchange, SocketExchange):
            self._planes.exchange.recycler.release()

    def _step_past_entries(self, done: int, shortening: float) -> Sums:
        """An exact step, which only measures the keys."""
        used, stepper = [self._whole] if self._whole else [], self._stepper
        self._whole, self._has_total, self._keys = None, False, []
        gradient = Gradient(partial(results_of, self._local, used), stepper.data_term)
        return stepper.step(done, shortening, gradient, 0.0, self)

    def _start_following(self) -> None:
        if self._coming and self._coming.can_stream(self._room):
            self._planes.stacks.release()  # the memory plan has room for a stack or a stream
            self._coming.stream([each.memory for each in self._used])
        self._keys = []

    def reader(self, start: int, row: int, slab: int) -> object:
        if slab == len(self._keys):
            self._keys.append(np.zeros((self.state.shape[1], self._sketch.size), np.float32))
        return self._sketch.reader(self._local.rows.start + start + row, self._keys[slab])

    def finished(self, band: Band) -> None:
        if self._coming and self._coming.has_begun:
            _make(self._coming, self._stepper.fista.pool_for(band), band)

    def _misses(self, plan: Plan) -> NearMisses:
        return NearMisses(self._local, self._planes, plan, self.entries)

    def _read_keys(self) -> np.ndarray:
        """For a state that no step of this solve has written."""
        local, keys = self._local, np.zeros((self.state.shape[1], self._sketch.size), np.float32)

        def add(band: Band) -> None:
            def of_row(row: int) -> np.ndarray:
                first = local.rows.start + band.rows.start + row
                return self._sketch.of_rows(band.state.ahead[row : row + 1], first)

            for part in in_rounds(of_row, range(length(band.rows)), local.pool):
                keys[...] += part

        self._stepper.fista.each_band(add)
        return keys
