"""FISTA on `|A x - d|² / 2 + weight TV(x)`: its state and its step, for any range of rows.

    v = v - size (AᴴA v - Aᴴd)        the gradient step
    x = prox(v)                       TV and non-negativity, in `tv`
    v = x + momentum (x - x_old)

A step passes over the state once, a band of rows at a time. TV follows one row behind the gradient
step, since it needs the next row's. With several bands, TV on one runs beside the gradient step on
the next.

A `Domain` says where the rows live. `serial` has one for a single process, and `recon` one for a
node of a job.
"""

import math
from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from contextlib import AbstractContextManager
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import DTypeLike

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.lamino.solver import tv
from nearhit.parallel import Trailer, parallel_map

BEFORE, AFTER = -1, 1
"""The two sides of a domain."""

_GOLDEN = 0.6180339887498949
_TASKS_PER_THREAD = 8
_LEAST_VOXELS = 1 << 17  # in a task, so that handing it to a thread is a small part of its time
_WORTH_SHARING = 1 << 22  # voxels of a band; on less, threads spend longer waking than working


def momentum(iteration: int) -> float:
    """The momentum applied at the end of `iteration`, counted from 0, for which it is 0."""
    previous, current = 1.0, 1.0
    for _ in range(iteration + 1):
        previous, current = current, (1 + math.sqrt(1 + 4 * current**2)) / 2
    return (previous - 1) / current


class Domain(Protocol):
    """A range of the volume's rows, and the means of working on them."""

    geometry: Geometry
    z: ZTransform
    rows: slice

    @property
    def pool(self) -> Executor | None: ...

    def array(self, name: str, shape: tuple[int, ...], dtype: DTypeLike) -> np.ndarray:
        """A zeroed array whose first axis is these rows."""

    def each_tile(self, task: Callable[..., Any], planes: Any, volumes: list[np.ndarray]) -> list:
        """The results of `task` on each few rows of `planes`, unless None, and of the volumes."""

    def each_band(
        self, planes: Any, arrays: list[np.ndarray]
    ) -> Iterator[tuple[slice, np.ndarray]]:
        """Consecutive ranges of rows, each with those rows of `planes`.

        During a range's turn, its rows of the arrays are in memory, and so is the row before them.
        """

    def holding(self, views: list[np.ndarray]) -> AbstractContextManager[None]:
        """Keeps a few rows of the arrays in memory."""

    def allreduce(self, values: np.ndarray, /) -> np.ndarray:
        """The sum over all domains of the volume."""

    def timed(self, phase: str) -> AbstractContextManager[None]: ...


class Sums(NamedTuple):
    """What one step measured on a domain. They add up over domains."""

    change: float
    """The squared norm of the step."""
    size: float
    """The squared norm of the volume."""
    along_last: float
    """On a sample of voxels: the inner product of this step and the last."""
    last: float
    """On the same sample: the squared norm of the last step."""


class Halos(Protocol):
    """One step's swap of boundary rows of TV's trial volume with the neighbouring domains."""

    sides: list[int]
    """Those that have a neighbour."""

    def send(self, side: int, row: np.ndarray) -> np.ndarray:
        """Returns the row as the neighbour will have it, without waiting. For any thread."""

    def is_late(self, side: int) -> bool:
        """Whether `receive` would have to wait."""

    def receive(self, side: int) -> np.ndarray:
        """The neighbour's row, or if rows are rounded the seam (see `tv`)."""


class Watcher(Protocol):
    """Is shown each new row of `ahead` once, in blocks. `start` is a block's first row."""

    def reader(self, start: int) -> object:
        """A native reader for a block's lines, as `tv.prox_step` takes."""

    def finished(self, rows: np.ndarray, start: int) -> None:
        """Ends a block, while it is still in memory."""


@dataclass
class _Block:
    """Rows that await their TV step, and what is known of the rows beside them."""

    start: int
    stop: int
    dual_before: np.ndarray | None
    trial_before: np.ndarray | None = None
    trial_after: np.ndarray | None = None


_Settings = tuple[float, float, bool]
"""TV's weight, the momentum, and whether values are kept from being negative."""


class Fista:
    """One solve's state on a domain. `threshold` is TV's weight for a step of `size`."""

    def __init__(
        self,
        domain: Domain,
        size: float,
        threshold: float,
        nonnegative: bool,
        name: str = "",
    ) -> None:
        self.domain = domain
        self._size, self._threshold, self._nonnegative = size, threshold, nonnegative
        self._name, self._trailer = name, Trailer("tv")
        rows, nz, n = shape = (
            domain.rows.stop - domain.rows.start,
            domain.geometry.nz,
            domain.geometry.n,
        )
        self.ahead = domain.array(f"ahead{name}", shape, np.float32)
        """The extrapolated volume, at which the gradient is taken."""
        self.volume = domain.array(f"volume{name}", shape, np.float32)
        self.dual = domain.array(f"dual{name}", tv.dual_shape(rows, nz, n), tv.DUAL_DTYPE)
        self.dual_before: np.ndarray | None = None
        """A copy of the dual's row before this domain. Once it is set, steps keep it up to date."""
        self.has_stepped = False
        """Since it was made or reset."""
        # The sample is one line of each row, at heights that are spread evenly.
        heights = np.arange(domain.rows.start, domain.rows.stop) * _GOLDEN % 1 * nz
        self._heights = heights.astype(int)
        self._last_step = np.zeros((rows, n), np.float32)
        self._sent: dict[
            int, np.ndarray
        ] = {}  # this step's trial rows, as the neighbours have them

    def arrays(self) -> dict[str, np.ndarray]:
        """The whole state, by name."""
        named = {"ahead": self.ahead, "volume": self.volume, "dual": self.dual}
        return {f"{name}{self._name}": array for name, array in named.items()}

    def reset(self) -> None:
        """Go back to before the first step."""

        def clear(*parts: np.ndarray) -> None:
            for part in parts:
                part[...] = 0

        self.domain.each_tile(clear, None, list(self.arrays().values()))
        self._last_step[...] = 0
        self.dual_before, self.has_stepped = None, False

    def step(
        self,
        iteration: int,
        planes: Any,
        data_term: np.ndarray,
        shortening: float = 1.0,
        halos: Halos | None = None,
        watcher: Watcher | None = None,
    ) -> Sums:
        """Take step `iteration`, counted from 0, given the planes of `AᴴA ahead`."""
        domain, count, size = self.domain, len(self.ahead), shortening * self._size
        settings = shortening * self._threshold, momentum(iteration), self._nonnegative
        rest, sums = _Block(0, count, self.dual_before), np.zeros(4)
        late = []  # boundary rows, which wait for the neighbours' until the others are done

        def finish(block: _Block, later: bool = False) -> None:
            rows, beside = slice(block.start, block.stop), self._beside(block, halos)

            def prox() -> None:
                sums[:] += self._prox(rows, *beside, settings, watcher, pool)

            trailer.run(prox, domain.holding(self._rows(rows)), later)

        with domain.timed("tv"), self._trailer as trailer:
            for rows, band in domain.each_band(planes, [data_term, *self.arrays().values()]):
                streams = rows != slice(0, count) and domain.pool is not None
                small = streams and self.ahead[rows].size < _WORTH_SHARING
                pool = None if small else domain.pool
                with domain.timed("descend"):
                    self._descend(rows, band, data_term, size, settings, halos, pool)
                if halos and rest.start == 0 and rows.stop > 1 and halos.is_late(BEFORE):
                    late.append(self._cut_off(rest, 1, settings, pool))
                if rows.stop == count and not (halos and halos.is_late(AFTER)):
                    finish(rest)
                    continue
                if rest.start < rows.stop - 1:
                    finish(self._cut_off(rest, rows.stop - 1, settings, pool), later=streams)
                if rows.stop == count:
                    late.append(rest)
            for block in late:
                finish(block)
        self._sent.clear()
        self.has_stepped = True
        return Sums(*sums.tolist())

    def _descend(
        self,
        rows: slice,
        planes: np.ndarray,
        data_term: np.ndarray,
        size: float,
        settings: _Settings,
        halos: Halos | None,
        pool: Executor | None,
    ) -> None:
        """The gradient step. Boundary rows go first, so that they travel during the others'."""
        domain, whole = self.domain, _Block(0, len(self.ahead), self.dual_before)
        ends = {BEFORE: 0, AFTER: whole.stop - 1}
        sides = [s for s in (halos.sides if halos else []) if rows.start <= ends[s] < rows.stop]

        def descend(start: int, stop: int) -> None:
            part = planes[:, start - rows.start : stop - rows.start]
            domain.z.descend(part, data_term[start:stop], self.ahead[start:stop], size)
            for side in sides:
                if halos and ends[side] == start:
                    self._sent[start] = halos.send(side, self._trial(whole, start, settings))

        first, stop = rows.start + (BEFORE in sides), rows.stop - (AFTER in sides)
        tasks = _TASKS_PER_THREAD * getattr(pool, "_max_workers", 1)
        each = max((stop - first) // tasks, _LEAST_VOXELS // self.ahead[0].size, 1)
        spans = [(row, row + 1) for row in {ends[side] for side in sides}]
        spans += [(row, min(row + each, stop)) for row in range(first, stop, each)]
        parallel_map(lambda span: descend(*span), spans, pool)

    def _trial(self, block: _Block, row: int, settings: _Settings) -> np.ndarray:
        if row in self._sent:
            return self._sent[row]
        ahead, volume, dual = self._rows(slice(row, row + 1))
        before = block.dual_before if row == block.start else self.dual[row - 1 : row]
        return tv.trial_row(ahead, volume, dual, before, *settings)

    def _cut_off(
        self, block: _Block, row: int, settings: _Settings, pool: Executor | None
    ) -> _Block:
        """Take the rows before `row` out of a block. The two parts can then step in any order."""
        trial = partial(self._trial, block, settings=settings)
        before, after = parallel_map(trial, [row - 1, row], pool)
        first = replace(block, stop=row, trial_after=after)
        block.start, block.trial_before = row, before
        block.dual_before = self.dual[row - 1 : row].copy()
        return first

    def _beside(
        self, block: _Block, halos: Halos | None
    ) -> tuple[tv.Before | None, np.ndarray | None]:
        before, after = None, block.trial_after
        with self.domain.timed("halo"):
            if halos and AFTER in halos.sides and after is None:
                after = halos.receive(AFTER)
            if block.dual_before is not None and block.trial_before is not None:
                before = tv.Before(block.trial_before, block.dual_before)
            elif block.dual_before is not None and halos:
                self.dual_before = np.empty_like(block.dual_before)
                before = tv.Before(halos.receive(BEFORE), block.dual_before, self.dual_before)
        return before, after

    def _prox(
        self,
        rows: slice,
        before: tv.Before | None,
        after: np.ndarray | None,
        settings: _Settings,
        watcher: Watcher | None,
        pool: Executor | None,
    ) -> Sums:
        ahead, volume, dual = self._rows(rows)
        sample = np.arange(len(volume)), self._heights[rows]
        old, readers = volume[sample], partial(watcher.reader, rows.start) if watcher else None
        change, size = tv.prox_step(ahead, volume, dual, before, after, *settings, pool, readers)
        if watcher:
            watcher.finished(ahead, rows.start)
        step, last = volume[sample] - old, self._last_step[rows].astype(np.float64)
        self._last_step[rows] = step
        return Sums(change, size, float((step * last).sum()), float((last * last).sum()))

    def _rows(self, rows: slice) -> list[np.ndarray]:
        return [array[rows] for array in self.arrays().values()]
