"""Making stacks of planes, and passing them through the exchange."""

import math
from collections.abc import Sequence
from functools import partial

import numpy as np
from numpy.typing import DTypeLike

from nearhit.parallel import PhasedPool
from nearhit.recon.comm.at_owners import AtOwners
from nearhit.recon.comm.exchange import Exchange, Spread, Work, owned
from nearhit.recon.comm.mesh import Mesh
from nearhit.recon.comm.stacks import Group, InMemory, OnDisk, Stack
from nearhit.recon.job.memory import Budget
from nearhit.recon.partition import batches, length
from nearhit.state.offload.banded import Banded
from nearhit.state.offload.pager import Pager


class PlaneStacks:
    """One node's side of the stacks of a job, in memory or on disk. Every method is collective."""

    def __init__(
        self,
        exchange: Exchange,
        budget: Budget,
        cores: int,
        mesh: Mesh,
        pool: PhasedPool,
        pager: Pager,
    ) -> None:
        self.exchange, self._cores = exchange, cores
        self._budget, self._mesh, self._pool, self._pager = budget, mesh, pool, pager

    def new(
        self,
        name: str,
        planes: int,
        spans: Sequence[slice],
        cuts: Sequence[slice],
        tail: tuple[int, ...],
        dtype: DTypeLike,
    ) -> Stack:
        """A stack for the set-up. This node holds its one of `spans`, and works on it in `cuts`."""
        if not self._budget.window:
            return InMemory(self.exchange.spread(planes, spans, tail, dtype), cuts)
        room = self.room(self._budget.threads.setup, spans, tail, dtype)
        return OnDisk(self.banded(name, planes, cuts, tail, dtype), cuts, room, self._pool)

    def nothing(self, like: InMemory) -> InMemory:
        """A stack with one value a row, for work whose planes need to travel only one way."""
        spread = self.exchange.spread(like.count, like.spread.spans, (1,), np.float32)
        return InMemory(spread, like.cuts)

    def room(
        self, threads: int, spans: Sequence[slice], tail: tuple[int, ...], dtype: DTypeLike
    ) -> Spread:
        """Memory for a group of planes from the disk: one or more for each thread of each node."""
        plane = spans[-1].stop * math.prod(tail) * np.dtype(dtype).itemsize
        each = max((self._budget.window or 0) // 2 // plane // threads, 1) * threads
        return self.exchange.spread(each * self._mesh.size, spans, tail, dtype)

    def banded(
        self,
        name: str,
        planes: int,
        cuts: Sequence[slice],
        tail: tuple[int, ...],
        dtype: DTypeLike,
        busy: bool = True,
    ) -> Banded:
        """A band on disk is as many cuts as fit in a window, since short transfers are slow."""
        cut = (
            planes * max(map(length, cuts), default=1) * math.prod(tail) * np.dtype(dtype).itemsize
        )
        joined = batches(len(cuts), (self._budget.window or 0) // cut)
        bands = [slice(cuts[some.start].start, cuts[some.stop - 1].stop) for some in joined]
        shape = (planes, cuts[-1].stop if cuts else 0, *tail)
        return self._pager.banded(name, shape, dtype, bands, busy)

    def each_plane(
        self,
        source: Stack | AtOwners,
        work: Work,
        target: Stack,
        chosen: Sequence[int] | None = None,
        table: dict[int, np.ndarray] | None = None,
        threads: int | None = None,
    ) -> None:
        """Run the exchange, reading ahead what `work` needs of `table`.

        Work with a table is an iteration's. Other work by default has the set-up's threads.
        """
        planned = self._budget.threads.setup if table is None else self._budget.threads.planes
        self._pool.resize(min(threads or planned, self._cores))
        chosen = range(source.count) if chosen is None else chosen
        if isinstance(source, AtOwners):
            assert isinstance(target, InMemory)
            work = partial(_from, source.planes, work)
            source = self.nothing(target)
        if isinstance(source, InMemory) and isinstance(target, InMemory):
            self.exchange.run(chosen, source.spread, work, target.spread)
            return
        assert isinstance(source, OnDisk) and isinstance(target, OnDisk)
        groups, rows = self._groups(chosen, min(source.most, target.most)), table or {}
        passes = [source.groups(groups, read=True, write=target is source)]
        if target is not source:
            passes.append(target.groups(groups, read=False, write=True))
        streamed = self._pager.stream(groups, lambda group: [rows[p] for p in group if p in rows])
        for group, *spreads in zip(streamed, *passes, strict=True):
            planes = {place: plane for plane, place in group.items()}
            self.exchange.run(sorted(planes), spreads[0], partial(_at, planes, work), spreads[-1])

    def _groups(self, chosen: Sequence[int], most: int) -> list[Group]:
        """Each has as many planes for every node, in places that keep their owners."""
        size = self._mesh.size
        each, groups = most // size, list[Group]()
        for rank in range(size):
            for index, plane in enumerate(owned(chosen, rank, size)):
                if index // each == len(groups):
                    groups.append({})
                groups[index // each][plane] = index % each * size + rank
        return [dict(sorted(group.items())) for group in groups]


def _from(
    sources: dict[int, np.ndarray], work: Work, plane: int, _: np.ndarray, target: np.ndarray
) -> None:
    work(plane, sources[plane], target)


def _at(
    planes: dict[int, int], work: Work, place: int, source: np.ndarray, target: np.ndarray
) -> None:
    work(planes[place], source, target)
