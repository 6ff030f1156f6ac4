"""FISTA on `|A x - d|² / 2 + weight TV(x)`: one step, for any range of rows.

    v = ahead - size (AᴴA ahead - Aᴴd)    the gradient step
    x = prox(v)                           TV and non-negativity, in `tv`
    ahead = x + momentum (x - x_old)

A step is the gradient step, TV and then a `Follower`'s work. The two boundary rows take their
gradient step first, so that the neighbours' rows arrive while the others take theirs.

A state on disk is passed over once, a band of rows at a time. The bands go through a chain of
stages, each with a thread of its own: the gradient step, TV and the follower. TV is one band behind
the gradient step, since it needs the next row's.

A step whose planes are small may *postpone* its writes: it leaves the rows on disk as they were,
and keeps its planes. The next pass then *replays* it, in two more stages, with the same bits. The
rows in memory and those beside a neighbour are always up to date, so a replay needs no other node.
"""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from itertools import chain
from typing import NamedTuple, Protocol

import numpy as np

from nearhit.backends.cpu.sweep import Band, Gradient, Recipe, Sweep, float_row, with_next
from nearhit.backends.cpu.tv import Front
from nearhit.backends.host.state import State
from nearhit.engine.backend import Sums
from nearhit.engine.budget import FRESH_SLOTS, LEAST_SLOTS, MOST_KEPT
from nearhit.engine.step_size import sampled_heights
from nearhit.engine.store import BandStore
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.lamino.solver.momentum import momentum
from nearhit.parallel import Stages, threads_of
from nearhit.spans import batches, length

BEFORE, AFTER = -1, 1
"""The two sides of a domain."""

_SAMPLE_BATCH = 1 << 15  # values; larger temporaries would be fresh memory in every step
_FEW_THREADS, _THICK_BAND = 4, 1 << 21
"""Sharing a band among so few threads pays only if it has so many voxels."""

Stage = Callable[[Iterator[Band]], Iterator[Band]]


class Domain(Protocol):
    """What a step needs of `NodeRows`: a range of the volume's rows, and how to work on them."""

    z: ZTransform
    rows: slice
    cuts: list[slice]
    """The bands. If there are several, the last has two rows or more."""
    store: BandStore

    @property
    def pool(self) -> Executor | None: ...

    def check(self) -> None:
        """Raises if the solve is to end."""

    def timed(self, phase: str) -> AbstractContextManager[None]: ...


class Halos(Protocol):
    """One step's swap of boundary rows of TV's trial volume with the neighbouring domains."""

    sides: list[int]
    """Those that have a neighbour."""

    def send(self, side: int, row: np.ndarray) -> None:
        """Also changes the row to what the neighbour will have. For any thread."""

    def receive(self, side: int) -> np.ndarray: ...


class Follower(Protocol):
    """Works on each band of the new `ahead` while it is still in memory."""

    def reader(self, start: int, row: int, slab: int) -> object:
        """As `tv.Readers`, for the band that begins with row `start`."""

    def finished(self, band: Band) -> None:
        """Is given each band in turn. It runs beside the work on later ones."""


class Steps(NamedTuple):
    """Where TV leaves each band's change of `ahead`, times the `scale`, if it descends itself."""

    room_for: Callable[[Band], np.ndarray | None]
    scale: float
    use: Callable[[Band, np.ndarray | None], None] = lambda *_: None
    """Is then given the band and that room, in TV's own thread."""


class _Postponed(NamedTuple):
    """A step that some `bands` have yet to take on disk, and its fronts before and after them."""

    recipe: Recipe
    bands: range
    fronts: dict[int, Front]


class Fista:
    """One solve on a domain. `threshold` is TV's weight for a step of `size`.

    Call `catch_up` before reading its `state` in any other way than by `each_band`.
    """

    def __init__(
        self, domain: Domain, state: State, size: float, threshold: float, nonnegative: bool
    ) -> None:
        self.domain, self.state = domain, state
        self._size, self._threshold, self._nonnegative = size, threshold, nonnegative
        self._stages = Stages("step")
        self._postponed: list[_Postponed] = []
        self.before: State | None = None
        """A copy of the dual's row before this domain. Once it is set, steps keep it up to date."""
        self._heights = sampled_heights(domain.rows, state.shape[1])
        self._last_step = np.zeros(state.shape[::2], np.float32)

    def step(
        self,
        iteration: int,
        gradient: Gradient,
        shortening: float = 1.0,
        halos: Halos | None = None,
        follower: Follower | None = None,
        steps: Steps | None = None,
    ) -> Sums:
        """Take step `iteration`, counted from 0."""
        domain, sides = self.domain, halos.sides if halos else []
        sums = np.zeros(len(Sums._fields))
        size, weight = shortening * self._size, shortening * self._threshold
        recipe = Recipe(gradient, size, weight, momentum(iteration), self._nonnegative)
        this = _Postponed(recipe, self._bands_to_postpone(gradient, sides), {})
        if gradient.retire:
            gradient.retire(this.bands)
        numbers, slots = range(len(domain.cuts)), self._slots(gradient.total, gradient.data_term)
        order = [numbers[-1], *numbers[:-1]] if AFTER in sides else [*numbers]
        sweep = Sweep(recipe, order, domain.z, self.pool_for)
        with self._pass(order, gradient.total, gradient.data_term) as (take, give):
            with domain.timed("descend"):
                edges = {side: take(0 if side == BEFORE else numbers[-1]) for side in sides}
                self._descend_edges(sweep, edges, halos)
                if len(numbers) == 1:
                    sweep.descend(take(0))
            stages = [*self._replays(), sweep.descended]
            stages.append(partial(self._stepped, sweep, this, follower, steps, sums))
            with domain.timed("tv"):
                self._receive_edges(sweep, edges, halos)
                most = slots - 1 if len(numbers) > 1 else 1  # the last band may be taken first
                bands = (self._joined([*map(take, run)], gradient) for run in self._runs(gradient))
                with self._stages.chain(bands, stages, most) as stepped:
                    for band in chain.from_iterable(each.parts or [each] for each in stepped):
                        if follower:
                            with domain.timed("forward"):
                                follower.finished(band)
                        give(band, band.number not in this.bands)
        self._postponed = [*self._postponed, this] if this.bands else []
        return Sums(*sums.tolist())

    def each_band(self, read: Callable[[Band], None], with_volume: bool = False) -> None:
        """Show `read` each band in turn, as the last step left it.

        It may use only `ahead`, unless the bands are to come `with_volume`.
        """
        self._replay(range(len(self.domain.cuts)), read, write=False, needed=1 + with_volume)

    def catch_up(self) -> None:
        """Write the steps that were postponed. Not collective."""
        if self._postponed:
            self._replay(self._postponed[0].bands, lambda _: None, write=True)
            self._postponed = []

    def pool_for(self, band: Band) -> Executor | None:
        """For the work within a band, unless the stages' own threads are about as many."""
        cuts, (_, nz, n) = self.domain.cuts, self.state.shape
        few = len(cuts) > 1 and threads_of(self.domain.pool) <= _FEW_THREADS
        return None if few and length(band.rows) * nz * n < _THICK_BAND else self.domain.pool

    @contextmanager
    def _pass(
        self,
        order: Sequence[int],
        total: np.ndarray | None,
        data_term: np.ndarray | None,
        needed: int | None = None,
    ) -> Iterator[tuple[Callable[[int], Band], Callable[[Band, bool], None]]]:
        """Functions that take the band of this number, and give it back, changed or not.

        Of the state's arrays, only so many may be `needed`.
        """
        domain, state = self.domain, self.state
        changing = [*state.arrays.values(), *([] if total is None else [total])]
        arrays = changing + ([] if data_term is None else [data_term])
        arrays = arrays[:needed]
        steps = [[array[domain.cuts[number]] for array in arrays] for number in order]
        step_of = {number: step for step, number in enumerate(order)}
        taken: dict[int, Band] = {}

        def take(number: int) -> Band:
            if number not in taken:
                domain.check()
                rows, parts = domain.cuts[number], iter(pipeline.take(step_of[number]))
                parts = chain(parts, state.views(rows)[len(arrays) :])  # in case they were left out
                own = State((length(rows), *state.shape[1:]), lambda *_: next(parts))
                kept, data = (None if each is None else next(parts) for each in (total, data_term))
                taken[number] = Band(number, rows, own, kept, data)
            return taken[number]

        def give(band: Band, changed: bool) -> None:
            del taken[band.number]
            pipeline.give(step_of[band.number], [changed] * len(changing) + [False])

        with domain.store.pipeline(steps, self._slots(total, data_term)) as pipeline:
            yield take, give

    def _runs(self, gradient: Gradient) -> list[list[int]]:
        """The bands that TV takes together. Thin ones cost it more, and need not in memory."""
        cuts, store = self.domain.cuts, self.domain.store
        arrays = [*self.state.arrays.values(), gradient.total, gradient.data_term]
        resident = min(store.pager.rows_in_memory(each) for each in arrays if each is not None)
        runs = [[0]]
        for number, cut in enumerate(cuts[1:], 1):
            if cut.stop > min(resident, cuts[runs[-1][0]].start + store.budget.joined_rows):
                runs.append([])
            runs[-1].append(number)
        return runs

    def _joined(self, bands: list[Band], gradient: Gradient) -> Band:
        if len(bands) == 1:
            return bands[0]
        rows, state = slice(bands[0].rows.start, bands[-1].rows.stop), self.state
        parts, total = iter(state.views(rows)), gradient.total
        own = State((length(rows), *state.shape[1:]), lambda *_: next(parts))
        total = None if total is None else total[rows]
        return Band(bands[0].number, rows, own, total, None, tuple(bands))

    def _slots(self, total: np.ndarray | None, data_term: np.ndarray | None) -> int:
        """How many bands a pass holds. A cached step's are larger if it reads the data term."""
        slots = self.domain.store.budget.slots
        if total is not None and data_term is not None:
            slots = int(FRESH_SLOTS * slots)
        return max(slots, len(self._postponed) + LEAST_SLOTS)  # each TV waits for a later band

    def _bands_to_postpone(self, gradient: Gradient, sides: list[int]) -> range:
        """None, if this step is to write every band."""
        store, cuts, total = self.domain.store, self.domain.cuts, gradient.total
        if total is None or gradient.kept_bytes is None or gradient.data_term is not None:
            return range(0)
        arrays = [*self.state.arrays.values(), total]
        kept = sum(each.recipe.gradient.kept_bytes or 0 for each in self._postponed)
        is_large = kept + gradient.kept_bytes > MOST_KEPT * sum(a.nbytes for a in arrays)
        if is_large or len(self._postponed) >= store.budget.postponed:
            return range(0)
        first_row = max(int(BEFORE in sides), *map(store.pager.rows_in_memory, arrays))
        return range(sum(cut.start < first_row for cut in cuts), len(cuts) - (AFTER in sides))

    def _replay(
        self, numbers: range, read: Callable[[Band], None], write: bool, needed: int | None = None
    ) -> None:
        total = self._postponed[0].recipe.gradient.total if self._postponed else None
        most = self._slots(total, None)
        with (
            self._pass(numbers, total, None, None if self._postponed else needed) as (take, give),
            self._stages.chain(map(take, numbers), [*self._replays()], most) as bands,
        ):
            for band in bands:
                read(band)
                give(band, write)

    def _replays(self) -> Iterator[Stage]:
        """The stages that bring the bands from the disk up to date."""

        def stepped(sweep: Sweep, behind: range, bands: Iterator[Band]) -> Iterator[Band]:
            for band, later in with_next(bands):
                if band.number in behind:
                    sweep.step(band, later if band.number + 1 in behind else None)
                yield band

        for recipe, behind, fronts in self._postponed:
            sweep = Sweep(recipe, [*behind], self.domain.z, self.pool_for)
            sweep.front = fronts.get(behind.start)
            if behind.stop in fronts:
                sweep.known[self.domain.cuts[behind.stop].start] = fronts[behind.stop].trial
            yield sweep.descended
            yield partial(stepped, sweep, behind)

    def _descend_edges(self, sweep: Sweep, edges: dict[int, Band], halos: Halos | None) -> None:
        """The gradient step of the bands beside neighbours, whose trial rows go to those."""
        if not (halos and edges):
            return
        rest = None
        if len(self.domain.cuts) > 1:
            for side in sorted(edges, reverse=True):
                sweep.descend(edges[side])
        else:  # the boundary rows go first, and are sent while the rest follow
            descend, count = sweep.descent(next(iter(edges.values()))), self.state.shape[0]
            first = int(BEFORE in edges)
            stop = max(count - (AFTER in edges), first)
            for rows in filter(length, (slice(0, first), slice(stop, count))):
                descend(rows)
            rest = partial(descend, slice(first, stop)) if first < stop else None
        for side, band in edges.items():
            row, out = self._edge_row(side), float_row(band.state, f"edge{side}")
            sweep.known[row] = sweep.prox(band).trial(row - band.rows.start, self.before, out)
        with self._stages.beside(rest):
            for side in edges:
                halos.send(side, sweep.known[self._edge_row(side)])

    def _receive_edges(self, sweep: Sweep, edges: dict[int, Band], halos: Halos | None) -> None:
        for side, band in edges.items():
            assert halos
            with self.domain.timed("halo"):
                row = halos.receive(side)
            if side == AFTER:
                sweep.known[band.rows.stop] = row
            else:
                out = float_row(band.state, "first dual")
                sweep.front = sweep.prox(band).front(row, sweep.known[0], out, self.before)

    def _edge_row(self, side: int) -> int:
        return 0 if side == BEFORE else self.state.shape[0] - 1

    def _stepped(
        self,
        sweep: Sweep,
        this: _Postponed,
        follower: Follower | None,
        steps: Steps | None,
        sums: np.ndarray,
        bands: Iterator[Band],
    ) -> Iterator[Band]:
        """The stage of this step's TV. It adds to the `sums`, and keeps the fronts for a replay."""
        beta = sweep.recipe.momentum
        for band, later in with_next(bands):
            if this.bands and sweep.front and band.number in (this.bands.start, this.bands.stop):
                this.fronts[band.number] = Front(*map(np.copy, sweep.front))
            start = None if beta else band.state.volume[self._sample(band)]
            readers = partial(follower.reader, band.rows.start) if follower else None
            room, scale = (steps.room_for(band), steps.scale) if steps else (None, 1.0)
            sums[:2] += sweep.step(band, later, readers, room, scale)
            sums[2:4] += self._compare_steps(band, beta, start)
            if steps:
                steps.use(band, room)
            yield band

    def _sample(self, band: Band) -> tuple[np.ndarray, np.ndarray]:
        return np.arange(length(band.rows)), self._heights[band.rows]

    def _compare_steps(
        self, band: Band, beta: float, start: np.ndarray | None
    ) -> tuple[float, float]:
        """The step is read from the momentum.

        The first step has none, and is measured from the sample of its `start`.
        """
        state, (rows, heights), sums = band.state, self._sample(band), np.zeros(2)
        for part in batches(len(rows), _SAMPLE_BATCH // state.shape[2]):
            sample, kept = (rows[part], heights[part]), self._last_step[band.rows][part]
            last = kept.copy()
            if start is None:
                np.divide(state.ahead[sample] - state.volume[sample], beta, out=kept)
            else:
                np.subtract(state.volume[sample], start[part], out=kept)
            sums += [np.vecdot(each, last).sum(dtype=np.float64) for each in (kept, last)]
        return float(sums[0]), float(sums[1])
