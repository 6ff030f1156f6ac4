"""FISTA on `|A x - d|² / 2 + weight TV(x)`: one step, for any range of rows.

    v = ahead - size (AᴴA ahead - Aᴴd)    the gradient step
    x = prox(v)                           TV and non-negativity, in `tv`
    ahead = x + momentum (x - x_old)

A step is the gradient step, TV and then a `Follower`'s work. The two boundary rows take their
gradient step first, so that the neighbours' rows arrive while the others take theirs.

A state on disk is passed over once, a band of rows at a time. TV then follows one band behind the
gradient step, since it needs the next row's, and comes to the boundary rows last. The three run
side by side, so that threads find work while one of them ends a band.
"""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor
from contextlib import AbstractContextManager, nullcontext
from functools import partial
from typing import Any, NamedTuple, Protocol, TypeVar

import numpy as np

from nearhit.backends.cpu.tv import Front, Prox
from nearhit.backends.host.state import State
from nearhit.engine.backend import Sums
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.lamino.scratch import scratch
from nearhit.lamino.solver.momentum import momentum
from nearhit.parallel import Trailer, parallel_map

BEFORE, AFTER = -1, 1
"""The two sides of a domain."""

_GOLDEN = 0.6180339887498949
Item = TypeVar("Item")


class Domain(Protocol):
    """What a step needs of `NodeRows`: a range of the volume's rows, and how to work on them."""

    z: ZTransform
    rows: slice
    cuts: list[slice]
    """The bands. If there are several, a row beside a neighbour is a band by itself."""

    @property
    def pool(self) -> Executor | None: ...

    def stream(
        self, items: Sequence[Item], views_of: Callable[[Item], list[np.ndarray]]
    ) -> Iterator[Item]:
        """Each item in turn, with its views of the arrays in memory."""

    def holding(self, views: list[np.ndarray]) -> AbstractContextManager[None]:
        """Keeps a few rows of the arrays in memory."""

    def timed(self, phase: str) -> AbstractContextManager[None]: ...


class Gradient(NamedTuple):
    """Where a step's gradient comes from. See `RealDft.descend`."""

    bands: Callable[[list[int]], Iterator[tuple[Any, object]]]
    """For each of these bands in turn, its rows of the planes, and the port that totals them."""
    data_term: np.ndarray | None
    total: np.ndarray | None = None
    """The array in which those ports keep the gradient."""
    narrow: tuple[np.ndarray, np.ndarray] | None = None
    """For a narrow state, the same as `Prox` takes it."""


class Halos(Protocol):
    """One step's swap of boundary rows of TV's trial volume with the neighbouring domains."""

    sides: list[int]
    """Those that have a neighbour."""

    def send(self, side: int, row: np.ndarray) -> None:
        """Also changes the row to what the neighbour will have. For any thread."""

    def receive(self, side: int) -> np.ndarray: ...


class Follower(Protocol):
    """Works on each band of the new `ahead` while it is still in memory."""

    def start(self, order: list[int]) -> None:
        """The bands will be finished in this order."""

    def reader(self, start: int) -> object:
        """A native reader for the lines of the band that begins with this row, or None."""

    def finished(self, band: int) -> None:
        """It may run beside the work on later bands."""


class _Turn(NamedTuple):
    """The bands that take their gradient step, and then the one that takes its TV step."""

    descending: list[int]
    stepping: int | None


def _turns(bands: int, sides: list[int]) -> list[_Turn]:
    if bands == 1:
        return [_Turn([0], 0)]
    edges = [band for side, band in ((AFTER, bands - 1), (BEFORE, 0)) if side in sides]
    inner = [band for band in range(bands) if band not in edges]
    turns = [_Turn(edges, None), _Turn(inner[:1], None)]
    turns += [_Turn(inner[n + 1 : n + 2], band) for n, band in enumerate(inner)]
    return turns + [_Turn([], band) for band in edges]


class Fista:
    """One solve on a domain. `threshold` is TV's weight for a step of `size`."""

    def __init__(
        self, domain: Domain, state: State, size: float, threshold: float, nonnegative: bool
    ) -> None:
        self.domain, self.state = domain, state
        self._size, self._threshold, self._nonnegative = size, threshold, nonnegative
        self._trailer = Trailer("follower")
        self._leader = Trailer("descent")
        self.before: State | None = None
        """A copy of the dual's row before this domain. Once it is set, steps keep it up to date."""
        # The sample is one line of each row, at heights that are spread evenly.
        heights = np.arange(domain.rows.start, domain.rows.stop) * _GOLDEN % 1 * state.shape[1]
        self._heights = heights.astype(int)
        self._last_step = np.zeros(state.shape[::2], np.float32)

    def step(
        self,
        iteration: int,
        gradient: Gradient,
        shortening: float = 1.0,
        halos: Halos | None = None,
        follower: Follower | None = None,
    ) -> Sums:
        """Take step `iteration`, counted from 0."""
        domain, state, cuts = self.domain, self.state, self.domain.cuts
        size, beta, sums = shortening * self._size, momentum(iteration), np.zeros(4)
        slope = gradient.narrow and (*gradient.narrow, size)
        weight, dither = shortening * self._threshold, 0.998 * (iteration * _GOLDEN % 1 - 0.5)
        prox = Prox(state, weight, beta, self._nonnegative, slope, domain.pool, dither)
        wave = _Wave(self, prox, halos)
        turns = _turns(len(cuts), wave.sides)
        planes = gradient.bands([band for turn in turns for band in turn.descending])
        arrays = [*state.arrays.values(), *([] if gradient.total is None else [gradient.total])]

        def views(turn: _Turn) -> list[np.ndarray]:
            spans = [cuts[band] for band in turn.descending]
            data = [] if gradient.data_term is None else [gradient.data_term[s] for s in spans]
            spans += [] if turn.stepping is None else [cuts[turn.stepping]]
            return data + [a[max(s.start - 1, 0) : s.stop + 1] for a in arrays for s in spans]

        if follower:
            follower.start([turn.stepping for turn in turns if turn.stepping is not None])

        def descent(rows: slice) -> Callable[..., None]:
            part, total = next(planes)
            data = None if gradient.data_term is None else gradient.data_term[rows]
            return partial(
                domain.z.descend, part, data, state.lines(rows), size, total, domain.pool
            )

        def descend(bands: list[int]) -> None:
            for band in bands:
                descent(cuts[band])()

        with self._trailer as trailer, self._leader as leader:
            for number, (descending, stepping) in enumerate(domain.stream(turns, views)):
                with domain.timed("descend"):
                    if len(cuts) == 1:
                        self._descend_whole(descent(cuts[0]), wave)
                    elif not number:
                        descend(descending)
                        wave.send_edges(wave.edges(), domain.pool)
                    following = turns[number + 1] if number + 1 < len(turns) else _Turn([], None)
                    task, held = partial(descend, following.descending), views(following)
                    leader.run(task, domain.holding(held), later=bool(following.descending))
                with domain.timed("tv"):
                    if stepping is None:
                        continue
                    rows = cuts[stepping]
                    start = None if beta else state.volume.floats(self._sample(rows))
                    sums[:2] += wave.step(rows, follower and follower.reader(rows.start))
                    sums[2:] += self._compare_steps(rows, beta, start)
                if follower:
                    with domain.timed("forward"):
                        task, last = partial(follower.finished, stepping), number == len(turns) - 1
                        trailer.run(task, domain.holding(state.views(rows)), later=not last)
        next(planes, None)  # lets it finish
        return Sums(*sums.tolist())

    def _descend_whole(self, descend: Callable[..., None], wave: "_Wave") -> None:
        """The only band. Its boundary rows go first, and are swapped while the rest follow."""
        count = self.state.shape[0]
        first = int(BEFORE in wave.sides)
        stop = max(count - (AFTER in wave.sides), first)
        for rows in slice(0, first), slice(stop, count):
            if rows.start < rows.stop:
                descend(rows)
        edges = wave.edges()
        with self._leader as leader:
            if first < stop:
                leader.run(partial(descend, slice(first, stop)), nullcontext(), later=bool(edges))
            wave.send_edges(edges, None)

    def _sample(self, rows: slice) -> tuple[np.ndarray, np.ndarray]:
        return np.arange(rows.start, rows.stop), self._heights[rows]

    def _compare_steps(
        self, rows: slice, beta: float, start: np.ndarray | None
    ) -> tuple[float, float]:
        """The step is read from the momentum, which a narrow volume's rounding doesn't reach.

        The first step has none, and is measured from the sample of its `start`.
        """
        state, sample = self.state, self._sample(rows)
        if start is None:
            step = state.momentum(sample) / beta
        else:
            step = state.volume.floats(sample) - start
        last = self._last_step[rows].astype(np.float64)
        self._last_step[rows] = step
        return float((step * last).sum()), float((last * last).sum())


class _Wave:
    """One step's TV, band after band, and the trial rows and fronts that join the bands."""

    def __init__(self, solve: Fista, prox: Prox, halos: Halos | None) -> None:
        self._solve, self._prox, self._halos = solve, prox, halos
        self.sides = halos.sides if halos else []
        self._count = solve.state.shape[0]
        self._known: dict[int, np.ndarray] = {}
        self._front: Front | None = None
        self._stepped = 0

    def edges(self) -> dict[int, np.ndarray]:
        """The trial row for each neighbour. Those rows must have taken their gradient step."""
        rows = {side: 0 if side == BEFORE else self._count - 1 for side in self.sides}
        for side, row in rows.items():
            self._known[row] = self._prox.trial(row, self._solve.before, self._row(f"edge{side}"))
        return {side: self._known[row] for side, row in rows.items()}

    def send_edges(self, edges: dict[int, np.ndarray], pool: Executor | None) -> None:
        if halos := self._halos:
            parallel_map(lambda side: halos.send(side, edges[side]), edges, pool)

    def step(self, rows: slice, reader: object) -> tuple[float, float]:
        prox, known, first = self._prox, self._known, self._front
        spare, self._stepped = self._stepped % 2, self._stepped + 1
        if rows.stop == self._count and AFTER in self.sides:
            known[self._count] = self._receive(AFTER)
        if BEFORE in self.sides and rows.start == 1:
            if 1 not in known:
                known[1] = prox.trial(1, None, self._row("second"))
            first = prox.front(known[0], known[1], self._row(f"dual{1 - spare}"), None)
        elif BEFORE in self.sides and rows.start == 0:
            out = self._row(f"dual{1 - spare}")
            first = prox.front(self._receive(BEFORE), known[0], out, self._solve.before)
        self._front = None
        if rows.stop < self._count and (rows.start or BEFORE not in self.sides):
            self._front = Front(self._row(f"trial{spare}"), self._row(f"dual{spare}"))
        return prox.step(rows, first, known, self._front, reader)

    def _receive(self, side: int) -> np.ndarray:
        assert self._halos
        with self._solve.domain.timed("halo"):
            return self._halos.receive(side)

    def _row(self, name: str) -> np.ndarray:
        return scratch(f"tv {name}", (1, *self._solve.state.shape[1:]))
