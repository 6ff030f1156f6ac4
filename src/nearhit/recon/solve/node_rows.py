"""Passes over one node's rows."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager
from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.parallel import PhasedPool, parallel_map
from nearhit.recon.comm.mesh import Mesh
from nearhit.recon.comm.stacks import OnDisk, Stack
from nearhit.recon.job.memory import WINDOWS_AHEAD, Budget, row_bytes
from nearhit.recon.partition import Partition, batches, length, split
from nearhit.recon.solve.phases import PhaseTimer
from nearhit.state.offload.constant import ConstantRows
from nearhit.state.offload.pager import Pager


class NodeRows:
    """One node's rows of a job, as a `fista.Domain`. Their arrays may be partly on disk."""

    def __init__(
        self,
        geometry: Geometry,
        partition: Partition,
        budget: Budget,
        mesh: Mesh,
        plane_pool: PhasedPool,
        cores: int,
        pager: Pager,
        timer: PhaseTimer,
        own_cores: Sequence[int],
    ) -> None:
        self.geometry, self.z, self.rows = geometry, ZTransform(geometry), partition.rows[mesh.rank]
        self._plane_pool, self._timer = plane_pool, timer
        self._cores = min(cores, budget.threads.rows)
        self.pool = PhasedPool(self._cores, "rows", own_cores)
        self._partition, self._budget, self._mesh, self._pager = partition, budget, mesh, pager
        self.cuts = self.windows(length(self.rows), row_bytes(geometry))
        """The ranges of its rows that this node has in memory at a time."""

    def windows(self, count: int, each: int) -> list[slice]:
        """Ranges of `count` things of `each` bytes, to be worked on one range at a time."""
        window = self._budget.window
        return batches(count, window // each if window else count)

    def array(self, name: str, shape: tuple[int, ...], dtype: DTypeLike) -> np.ndarray:
        return self._pager.array(name, shape, dtype)

    def each_window(self, arrays: list[np.ndarray]) -> Iterator[slice]:
        """The cuts in turn, each with its rows of the arrays in memory."""
        yield from self._stream(self.cuts, lambda cut: [array[cut] for array in arrays])

    def each_band(
        self, planes: Stack, arrays: Sequence[np.ndarray | ConstantRows]
    ) -> Iterator[tuple[slice, np.ndarray]]:
        def paged(array: np.ndarray | ConstantRows, cut: slice) -> np.ndarray:
            if isinstance(array, ConstantRows):
                return array.paged(cut)
            return array[max(cut.start - 1, 0) : cut.stop]

        turns = [array.turns() for array in arrays if isinstance(array, ConstantRows)]
        cuts = self._stream(self.cuts, lambda cut: [paged(array, cut) for array in arrays])
        for cut, band, *_ in zip(cuts, planes.bands(read=True, write=False), *turns, strict=True):
            self._mesh.check()
            yield cut, band

    def holding(self, views: list[np.ndarray]) -> AbstractContextManager[None]:
        return self._pager.using(views)

    def allreduce(self, values: np.ndarray) -> np.ndarray:
        return self._mesh.allreduce(values)

    def each_tile(
        self,
        task: Callable[..., Any],
        planes: Stack | None,
        volumes: list[np.ndarray],
        *,
        write: bool = False,
        only: list[int] | None = None,
    ) -> list:
        """The results of `task` on each few rows of the planes, if any, and of the volumes.

        It either reads the planes, or with `write` fills those that the exchange is to work on.
        With `only`, it uses no other planes.
        """

        def run(parts: list[np.ndarray]) -> Any:
            self._mesh.check()
            return task(*parts)

        results, cuts = [], self.cuts
        if write and isinstance(planes, OnDisk) and self._budget.window:
            row = 4 * self.geometry.nz * self.geometry.n * max(len(volumes), 1)
            cuts = planes.longer_cuts(self._budget.window // row)
            bands = [planes.fill(cuts, only)]
        else:
            bands = [planes.bands(read=not write, write=write, only=only)] if planes else []
        windows = self._stream(cuts, lambda cut: [volume[cut] for volume in volumes])
        for cut, *band in zip(windows, *bands, strict=True):
            count = length(cut)
            tiles = (
                split(count, min(count, self._cores))
                if self._budget.window
                else self._partition.tiles.values()
            )
            parts = [[*(b[:, t] for b in band), *(v[cut][t] for v in volumes)] for t in tiles]
            results += parallel_map(run, parts, self.pool)
        return results

    def timed(self, phase: str) -> AbstractContextManager[None]:
        return self._timer.timed(phase)

    def _stream(
        self, cuts: list[slice], views_of: Callable[[slice], list[np.ndarray]]
    ) -> Iterator[slice]:
        if self._budget.window:
            self._plane_pool.renew()  # windows take the memory that its scratch had
        return self._pager.stream(cuts, views_of, WINDOWS_AHEAD)
