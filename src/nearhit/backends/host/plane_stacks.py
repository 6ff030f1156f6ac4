"""Making stacks of planes, and passing them through the exchange."""

import math
from collections.abc import Sequence
from functools import partial

import numpy as np
from numpy.typing import DTypeLike

from nearhit.backends.host.node_rows import NodeRows
from nearhit.parallel import PhasedPool
from nearhit.spans import length
from nearhit.team.exchange import Exchange, Spread, Work, in_groups
from nearhit.team.socket_exchange import at
from nearhit.team.stacks import InMemory, OnDisk, Stack

AtOwners = dict[int, np.ndarray]
"""This node's whole planes, which have come to their owners already."""


class PlaneStacks:
    """One node's side of a solve's stacks, in memory or on disk. Every method is collective."""

    def __init__(self, exchange: Exchange, local: NodeRows, pool: PhasedPool) -> None:
        self.exchange, self._local = exchange, local
        self._pool, self._pager, self._team = pool, local.store.pager, local.team
        self._last: tuple[tuple, Stack] | None = None
        self._memory: Spread | None = None

    def new(
        self,
        name: str,
        layers: int,
        spans: Sequence[slice],
        cuts: Sequence[slice],
        tail: tuple[int, ...],
        dtype: DTypeLike,
    ) -> Stack:
        """A stack for the set-up. This node holds its one of `spans`, and works on it in `cuts`."""
        if not self._local.store.is_on_disk:
            return InMemory(self.exchange.spread(layers, spans, tail, dtype), cuts)
        return self._on_disk(name, layers, spans, cuts, tail, dtype, 0, 0)

    def planes(self) -> Stack:
        """`of_rows` for every plane, whole."""
        g = self._local.geometry
        return self.of_rows(g.planes, (2, g.n), np.float32)

    def of_rows(
        self, layers: int, tail: tuple[int, ...], dtype: DTypeLike, room: int | None = None
    ) -> Stack:
        """A stack in the volume's rows and bands, of which `room` bytes may be in memory.

        By default that is all, unless the state is offloaded. It takes the place of the last such
        stack, whose memory it may use.
        """
        spans, cuts = self._local.partition.rows, self._local.cuts
        row = math.prod(tail) * np.dtype(dtype).itemsize
        size = layers * max(map(length, spans)) * row
        budget = self._local.store.budget
        sizes = (budget.window or 0,) if room is None else (budget.stack_block, budget.group)
        room = size * (not self._local.store.is_on_disk) if room is None else room
        fits = size <= room
        form = layers, tail, dtype, fits
        if not self._last or self._last[0] != form:
            self._last = None
            if fits:
                self._last = form, InMemory(self._in_memory(layers, row, tail, dtype), cuts)
            else:
                self._memory = None
                kept = room * self._local.store.is_on_disk  # else its wide bands fill the room
                stack = self._on_disk("planes", layers, spans, cuts, tail, dtype, kept, *sizes)
                self._last = form, stack
        return self._last[1]

    def release(self) -> None:
        """Give back the memory of `of_rows`."""
        self._last = self._memory = None

    def nothing(self, like: Stack) -> InMemory:
        """A stack with one value a row, for work whose planes need to travel only one way."""
        spans = self._local.partition.rows
        return InMemory(self.exchange.spread(like.count, spans, (1,), np.float32), like.cuts)

    def each_plane(
        self,
        source: Stack | AtOwners,
        work: Work,
        target: Stack,
        planes: np.ndarray | None = None,
    ) -> None:
        """Run the exchange on stacks of these `planes`, by default the first."""
        planes = np.arange(target.count) if planes is None else planes
        owners, work = self._local.partition.owner_of(planes), partial(at, planes, work)
        if isinstance(source, dict):
            work, source = partial(_from, source, work), self.nothing(target)
        if isinstance(source, InMemory) and isinstance(target, InMemory):
            self.exchange.run(owners, source.spread, work, target.spread)
            return
        assert isinstance(source, OnDisk) and isinstance(target, OnDisk)
        groups = in_groups(
            owners, min(len(s.room.local) for s in (source, target)) // self._team.size
        )
        passes = [source.groups(groups, read=True, write=target is source)]
        if target is not source:
            passes.append(target.groups(groups, read=False, write=True))
        for group, *rooms in zip(groups, *passes, strict=True):
            self.exchange.run(owners[group], rooms[0], partial(at, group, work), rooms[-1])
        for stack in source, target:  # which may be kept for several iterations
            self._pager.discard(stack.room.local)

    def _in_memory(self, layers: int, row: int, tail: tuple[int, ...], dtype: DTypeLike) -> Spread:
        """Fresh memory is slow to touch, so each layer lies at the start of one that was before."""
        spans, memory = self._local.partition.rows, self._memory
        if memory is None or layers > len(memory.local) or row > memory.local.shape[2]:
            memory = self._memory = None
            memory = self._memory = self.exchange.spread(layers, spans, (row,), np.uint8)
        held = memory.local if memory.whole is None else memory.whole
        flat = held.reshape(len(held), -1)[:layers, : held.shape[1] * row]
        array = flat.view(dtype).reshape(layers, held.shape[1], *tail)
        if memory.whole is None:
            return Spread(array, spans)
        return Spread(array[:, spans[self._team.rank]], spans, array)

    def _on_disk(
        self,
        name: str,
        layers: int,
        spans: Sequence[slice],
        cuts: Sequence[slice],
        tail: tuple[int, ...],
        dtype: DTypeLike,
        resident: int,
        block: int,
        group: int = 0,
    ) -> OnDisk:
        """Its room has one layer or more for each thread of each node."""
        layer = spans[-1].stop * math.prod(tail) * np.dtype(dtype).itemsize
        threads = getattr(self.exchange, "threads", 1)
        group = max(group, (self._local.store.budget.window or 0) // 2)
        each = max(group // layer // threads, 1) * threads
        room = self.exchange.spread(each * self._team.size, spans, tail, dtype)
        shape = layers, cuts[-1].stop if cuts else 0, *tail
        array = self._pager.banded(name, shape, dtype, cuts, resident, block)
        return OnDisk(array, room, self._pool)


def _from(sources: AtOwners, work: Work, plane: int, _: np.ndarray, target: np.ndarray) -> None:
    work(plane, sources[plane], target)
