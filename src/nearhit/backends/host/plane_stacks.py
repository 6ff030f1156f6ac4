"""Making stacks of planes, and passing them through the exchange."""

import math
from collections import deque
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np
from numpy.typing import DTypeLike

from nearhit.backends.host.arrays import SolveArrays
from nearhit.backends.host.node_rows import NodeRows
from nearhit.engine.budget import ANY_ROOM
from nearhit.parallel import split
from nearhit.spans import length
from nearhit.state.arrays import Array, Rows
from nearhit.state.packs import whole_pages
from nearhit.team.exchange import Exchange, Spread, Work, in_groups
from nearhit.team.groups import MOST_UNGROUPED
from nearhit.team.routes import Layout
from nearhit.team.socket_exchange import SocketExchange, at
from nearhit.team.stacks import InMemory, OnDisk, Stack

_GROUP_BYTES = 16 << 20
"""A larger group gains nothing, unless it has less than a plane for each thread."""
_MOST_UNDER_A_PLANE = 1.02
"""Times its bytes. That memory is kept, and the plan has so much to spare."""

AtOwners = dict[int, np.ndarray]
"""This node's whole planes, which have come to their owners already."""


class PlaneStacks:
    """One node's side of a solve's stacks, in memory or on disk. Every method is collective."""

    def __init__(self, exchange: Exchange, local: NodeRows) -> None:
        self.exchange, self._local = exchange, local
        self._pager, self._team = local.store.pager, local.team
        self._last: tuple[tuple, Stack] | None = None
        self._memory: Spread | None = None

    def new(self, array: Array, cuts: Sequence[slice]) -> Stack:
        """A stack for the set-up, shared along its second axis. This node works on it in `cuts`."""
        assert array.layout == Rows(1, is_even=True)
        name, layers, tail, dtype = array.name, array.shape[0], array.shape[2:], array.dtype
        spans = split(array.shape[1], self._team.size)
        if not self._local.store.is_on_disk:
            return InMemory(self.exchange.spread(layers, spans, tail, dtype), cuts)
        return self._on_disk(name, layers, spans, cuts, tail, dtype, 0, 0)

    def under_planes(self, array: Array, cuts: Sequence[slice]) -> Stack:
        """`new`, but if it can be, each layer is in the memory of that of the next `planes`.

        Nothing may ask for another stack of rows meanwhile.
        """
        g, size = self._local.geometry, math.prod(array.shape[1:]) * np.dtype(array.dtype).itemsize
        is_apart = isinstance(self.exchange, SocketExchange) or self._local.store.is_on_disk
        if is_apart or size > _MOST_UNDER_A_PLANE * 8 * g.n**2:
            return self.new(array, cuts)
        self._last, row = None, max(8 * g.n, 8 * math.ceil(size / 8 / g.n))
        memory = self._in_memory(g.planes, row, (row,), np.uint8)
        flat = (memory.local if memory.whole is None else memory.whole).reshape(g.planes, -1)
        whole = flat[:, :size].view(array.dtype).reshape(array.shape)
        spans = split(array.shape[1], self._team.size)
        return InMemory(Spread(whole[:, spans[self._team.rank]], spans, whole), cuts)

    def planes(self) -> Stack:
        """`of_rows` for every plane, whole."""
        array = SolveArrays(self._local.geometry).planes
        return self.of_rows(array.shape[0], array.shape[2:], array.dtype)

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
        block = (budget.window or 0) if room is None else budget.stack_block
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
                stack = self._on_disk("planes", layers, spans, cuts, tail, dtype, kept, block)
                self._last = form, stack
        return self._last[1]

    def rolling(self, layers: int, tail: tuple[int, ...], dtype: DTypeLike, room: int) -> OnDisk:
        """The same for an offloaded cached solve, whose step reads one stack and fills the next.

        Memory is taken only as it is filled, so the next can have what the last frees in `retire`.
        """
        self.release()
        spans, cuts = self._local.partition.rows, self._local.cuts
        block = self._local.store.budget.stack_block
        return self._on_disk("planes", layers, spans, cuts, tail, dtype, room, block)

    def release(self) -> None:
        """Give back the memory of `of_rows`."""
        self._last = self._memory = None

    def nothing(self, like: Stack) -> Stack:
        """A stack with one value a row, for work whose planes need to travel only one way."""
        spans = self._local.partition.rows
        if isinstance(like, OnDisk):
            shape = like.count, spans, like.cuts, (1,), np.float32
            return self._on_disk("nothing", *shape, resident=ANY_ROOM, block=ANY_ROOM)
        return InMemory(self.exchange.spread(like.count, spans, (1,), np.float32), like.cuts)

    def each_plane(
        self,
        source: Stack | AtOwners,
        work: Work,
        target: Stack,
        planes: np.ndarray | None = None,
        room: int | None = None,
    ) -> None:
        """Run the exchange on stacks of these `planes`, by default the first.

        Stacks on disk pass through `room` bytes: by default, what the budget has for the misfit.
        """
        planes = np.arange(target.count) if planes is None else planes
        owners, work = self._local.partition.owner_of(planes), partial(at, planes, work)
        if isinstance(source, dict):
            work, source = partial(_from, source, work), self.nothing(target)
        if isinstance(source, InMemory) and isinstance(target, InMemory):
            self.exchange.run(owners, source.spread, work, target.spread)
            return
        assert isinstance(source, OnDisk) and isinstance(target, OnDisk)
        room = self._local.store.budget.exchanges.misfit if room is None else room
        self._in_groups(owners, source, work, target, room)

    def _in_groups(
        self, owners: np.ndarray, source: OnDisk, work: Work, target: OnDisk, room: int
    ) -> None:
        """Each group is copied to a *lane*, an array that the exchange works on, and back.

        There are several, so that reading, sending, working and writing all overlap.
        """
        each, count = self._lanes_within(room, source, target)
        groups, lanes = in_groups(owners, each), []
        for _ in groups[:count]:
            stacks = [source] if target is source else [source, target]
            lanes.append([self.exchange.spread(len(groups[0]), *s.layout) for s in stacks])
        under_way = deque[tuple[int, Callable[[], object]]]()

        def end_first() -> None:
            number, wait = under_way.popleft()
            wait()
            write(number, lanes[number % count][-1].local)

        with source.layers(groups, write=False) as read, target.layers(groups, write=True) as write:
            for number, group in enumerate(groups):
                if len(under_way) == count:
                    end_first()
                lane, task = lanes[number % count], partial(at, group, work)
                read(number, lane[0].local)
                wait = self.exchange.begin(owners[group], lane[0], task, lane[-1])
                under_way.append((number, wait))
            while under_way:
                end_first()

    def _lanes_within(self, room: int, source: OnDisk, target: OnDisk) -> tuple[int, int]:
        """How many layers of a group each owner gets, and how many groups are under way.

        Large groups make long transfers, but one should travel while others occupy every thread.
        """
        sent, answered, nodes = source.layout.nbytes, target.layout.nbytes, self._team.size
        both, threads = sent + answered * (target is not source), self._threads
        lane = both + sent * isinstance(self.exchange, SocketExchange)  # at the owner
        lane += max(sent, answered) * (nodes > MOST_UNGROUPED)  # at a relay
        moving = int(both * (nodes > 1) + sent * source.share + max(sent, answered) * target.share)
        for each in range(max(threads, min(_GROUP_BYTES // both, source.count)), 0, -1):
            count = (room // each - moving) // lane
            if (count - 1) * each >= threads:
                break
        return each, max(min(count, 1 + -(-2 * threads // each)), 1)

    @property
    def _threads(self) -> int:
        """Alike on every node."""
        return getattr(self.exchange, "threads", self._local.store.budget.threads.planes)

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
    ) -> OnDisk:
        shape, layout = (layers, cuts[-1].stop if cuts else 0, *tail), Layout(spans, tail, dtype)
        share = max(1 - resident * len(spans) / max(layers * layout.nbytes, 1), 0)
        if cuts is self._local.cuts:
            share *= self._padding(layers, math.prod(tail) * np.dtype(dtype).itemsize, block)
        overlaps = self._local.store.budget.overlaps
        array = self._pager.banded(name, shape, dtype, cuts, resident, block, overlaps)
        return OnDisk(array, layout, share)

    def _padding(self, layers: int, row: int, block: int) -> float:
        """How many times larger whole pages make a stack of rows. It is alike on every node."""
        band = max(self._local.store.budget.band_rows, 1)
        size = max(block // max(layers * row * band, 1), 1) * band * row
        return whole_pages(size) / size


def _from(sources: AtOwners, work: Work, plane: int, _: np.ndarray, target: np.ndarray) -> None:
    work(plane, sources[plane], target)
