"""Passes over one node's rows."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager
from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from nearhit.engine.budget import WINDOWS_AHEAD, Budget
from nearhit.engine.partition import Partition
from nearhit.engine.phases import PhaseTimer
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.lamino.solver.fista import Item
from nearhit.parallel import PhasedPool, parallel_map, split, threads_of
from nearhit.spans import batches, length, shifted
from nearhit.state.offload.pager import Pager
from nearhit.team.mesh import Mesh
from nearhit.team.stacks import Stack

_TASKS_PER_THREAD = 4


class NodeRows:
    """One node's rows of a job, as a `fista.Domain`. Their arrays may be partly on disk."""

    def __init__(
        self,
        geometry: Geometry,
        partition: Partition,
        budget: Budget,
        mesh: Mesh,
        pool: PhasedPool,
        pager: Pager,
        timer: PhaseTimer,
    ) -> None:
        self.geometry, self.z, self.rows = geometry, ZTransform(geometry), partition.rows[mesh.rank]
        self.partition, self.budget, self.mesh, self.pool = partition, budget, mesh, pool
        self._pager, self._timer = pager, timer
        self.cuts = self._cuts()

    def windows(self, count: int, each: int) -> list[slice]:
        """Ranges of `count` things of `each` bytes, to be worked on one range at a time."""
        window = self.budget.window
        return batches(count, window // each if window else count)

    def array(self, name: str, shape: tuple[int, ...], dtype: DTypeLike) -> np.ndarray:
        return self._pager.array(name, shape, dtype)

    def stream(
        self, items: Sequence[Item], views_of: Callable[[Item], list[np.ndarray]]
    ) -> Iterator[Item]:
        for item in self._pager.stream(items, views_of, WINDOWS_AHEAD):
            self.mesh.check()
            yield item

    def holding(self, views: list[np.ndarray]) -> AbstractContextManager[None]:
        return self._pager.using(views, beside=True)

    def allreduce(self, values: np.ndarray) -> np.ndarray:
        return self.mesh.allreduce(values)

    def each_tile(
        self,
        task: Callable[..., Any],
        planes: Stack | None,
        volumes: list[np.ndarray],
        *,
        write: bool = False,
    ) -> list:
        """The results of `task` on each few rows of the planes, if any, and of the volumes.

        It either reads the planes, or with `write` fills those that the exchange is to work on.
        """
        results = []
        bands = [planes.bands(read=not write, write=write)] if planes else []
        windows = self.stream(self.cuts, lambda cut: [volume[cut] for volume in volumes])
        for cut, *band in zip(windows, *bands, strict=True):
            tiles = split(length(cut), min(length(cut), _TASKS_PER_THREAD * threads_of(self.pool)))
            parts = [[*(b[:, t] for b in band), *(v[cut][t] for v in volumes)] for t in tiles]
            results += parallel_map(lambda part: task(*part), parts, self.pool)
        return results

    def timed(self, phase: str) -> AbstractContextManager[None]:
        return self._timer.timed(phase)

    def _cuts(self) -> list[slice]:
        """In memory, bands cost more than their overlap gains. See journal/bands.md."""
        count, mesh = length(self.rows), self.mesh
        first, stop = int(mesh.rank > 0), count - (mesh.rank < mesh.size - 1)
        inner = batches(stop - first, self.budget.band_rows) if self.budget.window else []
        if not inner:
            return [slice(0, count)]
        cuts = [slice(0, first), *(shifted(band, first) for band in inner), slice(stop, count)]
        return [cut for cut in cuts if length(cut)]
