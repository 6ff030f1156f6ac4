"""Making stacks of planes, and passing them through the exchange."""

import math
from collections.abc import Sequence
from concurrent.futures import Executor
from functools import partial

import numpy as np
from numpy.typing import DTypeLike

from nearhit.recon.comm.exchange import Exchange, Work
from nearhit.recon.comm.mesh import Mesh
from nearhit.recon.comm.stacks import InMemory, OnDisk, Stack
from nearhit.recon.job.memory import Budget
from nearhit.recon.partition import length
from nearhit.state.offload.pager import Pager


class PlaneStacks:
    """One node's side of the stacks of a job, in memory or on disk. Every method is collective."""

    def __init__(
        self, exchange: Exchange, budget: Budget, mesh: Mesh, pool: Executor, pager: Pager
    ) -> None:
        self.exchange = exchange
        self._budget, self._mesh, self._pool, self._pager = budget, mesh, pool, pager

    def new(
        self,
        name: str,
        planes: int,
        spans: Sequence[slice],
        cuts: Sequence[slice],
        tail: tuple[int, ...],
        dtype: DTypeLike,
        offload: bool = True,
    ) -> Stack:
        """This node holds its one of `spans`, and works on it in `cuts`."""
        mesh, window = self._mesh, self._budget.window
        if not (window and offload):
            return InMemory(self.exchange.spread(planes, spans, tail, dtype), cuts)
        plane = spans[-1].stop * math.prod(tail) * np.dtype(dtype).itemsize
        each = max(window // 2 // plane // self._budget.cores, 1) * self._budget.cores
        room = self.exchange.spread(each * mesh.size, spans, tail, dtype)
        shape = (planes, length(spans[mesh.rank]), *tail)
        return OnDisk(self._pager.banded(name, shape, dtype, cuts), room, self._pool)

    def each_plane(
        self,
        source: Stack,
        work: Work,
        target: Stack,
        chosen: Sequence[int] | None = None,
        table: dict[int, np.ndarray] | None = None,
    ) -> None:
        """Run the exchange, reading ahead what `work` needs of `table`."""
        chosen = range(source.count) if chosen is None else chosen
        if isinstance(source, InMemory) and isinstance(target, InMemory):
            self.exchange.run(chosen, source.spread, work, target.spread)
            return
        # Groups start at multiples of the team's size, so planes keep their owners.
        most, count, rows = min(source.most, target.most), source.count, table or {}
        groups = [range(first, min(first + most, count)) for first in range(0, count, most)]
        passes = [source.groups(groups, read=True, write=target is source)]
        if target is not source:
            passes.append(target.groups(groups, read=False, write=True))
        streamed = self._pager.stream(groups, lambda group: [rows[p] for p in group if p in rows])
        for group, *spreads in zip(streamed, *passes, strict=True):
            within = [index for index, plane in enumerate(group) if plane in chosen]
            self.exchange.run(within, spreads[0], partial(_from, group.start, work), spreads[-1])


def _from(first: int, work: Work, index: int, source: np.ndarray, target: np.ndarray) -> None:
    work(first + index, source, target)
