"""Passes over one node's rows."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager
from typing import Any

import numpy as np

from nearhit.engine.partition import Partition
from nearhit.engine.phases import PhaseTimer
from nearhit.engine.store import BandStore, Item
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.parallel import PhasedPool, parallel_map, split, threads_of
from nearhit.spans import length
from nearhit.state.arrays import Array, Rows
from nearhit.state.node_arrays import NodeArrays
from nearhit.team.base import Team
from nearhit.team.mesh import Mesh
from nearhit.team.moving import move_rows
from nearhit.team.stacks import Stack

_TASKS_PER_THREAD = 4


class NodeRows:
    """One node's rows of a job, as a `fista.Domain`. Their arrays may be partly on disk."""

    def __init__(
        self,
        geometry: Geometry,
        partition: Partition,
        team: Team,
        store: BandStore,
        pool: PhasedPool,
        timer: PhaseTimer,
    ) -> None:
        self.geometry = geometry
        self.z, self.detector_z = ZTransform(geometry, convolved=True), ZTransform(geometry)
        self.team, self.store, self._timer = team, store, timer
        self.pool = pool
        self.arrays = NodeArrays(store.pager, team.size, team.rank, partition.shares)
        self._follow(partition)

    def reshare(self, partition: Partition) -> None:
        """Collective. Move the rows of the saved arrays. No other array of rows may be left."""
        mesh, using = self.team, self.store.pager.using
        spans = self.partition.rows, partition.rows
        assert isinstance(mesh, Mesh)
        self.arrays.reshare(
            partition.shares, lambda old, new: move_rows(mesh, spans, old, new, using, self.pool)
        )
        self._follow(partition)

    def _follow(self, partition: Partition) -> None:
        self.partition, rank = partition, self.team.rank
        self.rows, self.angles = partition.rows[rank], partition.angles[rank]
        self.cuts = self.store.bands(length(self.rows))

    def allocate(self, array: Array, room: int | None = None) -> np.ndarray:
        """This node's part, zeroed. Without a `room` of its own, it shares the state's."""
        if room is not None:
            return self.arrays.allocate(array, room)
        if array.is_cold:  # it gets no memory while the state lacks some
            return self.arrays.allocate(array, 0 if self.store.is_on_disk else None)
        is_stepped = array.layout == Rows()
        return self.arrays.allocate(array, rows=self.store.budget.rows_kept if is_stepped else None)

    def stream(
        self, items: Sequence[Item], views_of: Callable[[Item], list[np.ndarray]]
    ) -> Iterator[Item]:
        for item in self.store.stream(items, views_of):
            self.team.check()
            yield item

    def check(self) -> None:
        self.team.check()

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
