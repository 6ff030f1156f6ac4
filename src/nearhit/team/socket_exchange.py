"""The exchange over sockets, in which each plane keeps its owner. It is made of `Trip`s."""

import threading
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor
from contextlib import contextmanager
from functools import partial

import numpy as np
from numpy.typing import DTypeLike

from nearhit.parallel import parallel_map
from nearhit.spans import length
from nearhit.state.arrays import Array, Dealt, Shares
from nearhit.state.offload.pager import in_memory
from nearhit.team.busy import Busy
from nearhit.team.exchange import Allocate, Spread, Work, in_even_groups
from nearhit.team.mesh import Mesh, Tag
from nearhit.team.packing import Packing
from nearhit.team.recycling import LEAST_RECYCLED, Recycler
from nearhit.team.relayed_route import ANSWER_TO_RELAY, ROWS_TO_RELAY
from nearhit.team.routes import ANSWER, ROWS
from nearhit.team.trip import Layout, Trip, Waves

LEAST_LANES, _MOST_LANES = 2, 4
"""The trips that `run` has under way at a time, so that transfers overlap work."""
_GROUP_BYTES = 24 << 20
_MESSAGE_BYTES = 128 << 10
_MOST_WAVES = 5
_WAVE_MESSAGE_BYTES = 1 << 20
"""The least for each peer, with the slack that packing takes out."""


class SocketExchange:
    """The `Exchange` for workers that share no memory."""

    def __init__(self, mesh: Mesh, pool: Executor, allocate: Allocate) -> None:
        self._mesh, self._pool, self._allocate = mesh, pool, allocate
        self.threads, self.spare = 1, 0
        """An owner's threads, and its bytes for more lanes. Set them alike on every node."""
        self.shares: Shares | None = None
        """Those that its tables follow."""
        self.is_roomy = False
        """Whether nothing that its work needs is on a disk, so layers may come in any order."""
        self.busy = Busy()
        self.recycler = Recycler()
        """For the arrays of streamed trips. A large `spread` takes their place."""
        self._packings: tuple[Packing | None, Packing | None] = None, None
        self._trips: dict[int, Trip] = {}
        self._early: dict[int, list[tuple[int, str, int, np.ndarray]]] = {}
        self._lock = threading.Lock()
        for kind in ROWS, ANSWER, ROWS_TO_RELAY, ANSWER_TO_RELAY:
            mesh.on_message(kind, self._take)
        if mesh.bulk.is_two_way:
            for peer in mesh.groups.partners:
                mesh.bulk.open_outbox(peer, dial=peer > mesh.rank)

    def spread(
        self, layers: int, spans: Sequence[slice], tail: tuple[int, ...], dtype: DTypeLike
    ) -> Spread:
        shape = (layers, length(spans[self._mesh.rank]), *tail)
        if (local := in_memory(shape, dtype)).nbytes >= LEAST_RECYCLED:
            self.recycler.release()
        return Spread(local, spans)

    def table(self, array: Array, room: int | None = None) -> dict[int, np.ndarray]:
        mine = Dealt().indices(array.shape, self._mesh.size, self._mesh.rank, self.shares)
        return dict(zip(mine, self._allocate(array, room), strict=True))

    def each(self, owners: np.ndarray, task: Callable[[int], None]) -> None:
        parallel_map(task, self._own(owners), self._pool)

    @contextmanager
    def packed(self, rows: Packing | None, answers: Packing | None) -> Iterator[None]:
        """Collective. The trips that start within the block are packed until they end."""
        before, self._packings = self._packings, (rows, answers)
        try:
            yield
        finally:
            self._packings = before

    def start(
        self,
        owners: np.ndarray,
        source: Layout,
        work: Work,
        target: Layout | None,
        answers: Sequence[np.ndarray],
        paced: bool = False,
        empty: Callable[..., np.ndarray] = np.empty,
        is_pool_busy: bool = False,
    ) -> Trip:
        """Collective, but it doesn't wait. The caller sends the trip's rows.

        If the pool is busy for long, messages are unpacked as they arrive, lest they pile up.
        """
        work = partial(self.busy.during, work)
        trip = Trip(
            self._mesh, self._pool, owners, source, work, target, answers, paced,
            self._packings, empty, self.is_roomy and not is_pool_busy,
        )  # fmt: skip
        with self._lock:
            self._trips = {call: each for call, each in self._trips.items() if not each.is_over}
            self._trips[trip.call] = trip
            early = self._early.pop(trip.call, [])
        for message in early:
            trip.take(*message)
        return trip

    def start_waves(
        self,
        owners: np.ndarray,
        source: Layout,
        work: Work,
        target: Layout | None,
        answers: Sequence[np.ndarray],
        paced: bool,
        empty: Callable[..., np.ndarray],
    ) -> Waves:
        """The same in several trips, as far as their messages are still long."""
        most, nodes = int(np.bincount(owners).max(initial=1)), self._mesh.size
        groups = self._mesh.groups
        senders = len(groups.all) if groups.should_relay(source.nbytes // nodes) else nodes
        each = max(-(-most // _MOST_WAVES), -(-_WAVE_MESSAGE_BYTES * senders // source.nbytes))
        waves = in_even_groups(owners, each) if self.is_roomy else []
        trips = []
        for layers in waves or [np.arange(len(owners))]:
            task, places = partial(at, layers, work), [answers[layer] for layer in layers]
            trip = self.start(owners[layers], source, task, target, places, paced, empty)
            trips.append((trip, layers))
        return Waves(trips)

    def finish(self, trips: Trip | Waves) -> None:
        """Wait for all of them, and let go of their memory."""
        for trip in trips.trips if isinstance(trips, Waves) else [trips]:
            trip.wait()
            with self._lock:
                self._trips.pop(trip.call, None)

    def run(self, owners: np.ndarray, source: Spread, work: Work, target: Spread) -> None:
        """A node sends a group only once an earlier one is answered, so owners hold only a few."""
        size = max(_layout(each).nbytes for each in (source, target))
        wanted = min(_MESSAGE_BYTES * self._mesh.size, _GROUP_BYTES)
        each = max(wanted // size // self.threads, 1) * self.threads
        lanes = min(LEAST_LANES + self.spare // (2 * each * size), _MOST_LANES)
        under_way = deque[Trip]()
        for layers in in_even_groups(owners, each):
            if len(under_way) == lanes:
                self.finish(under_way.popleft())
            under_way.append(self._send(layers, owners, source, work, target))
        while under_way:
            self.finish(under_way.popleft())

    def begin(
        self, owners: np.ndarray, source: Spread, work: Work, target: Spread
    ) -> Callable[[], object]:
        trip = self._send(np.arange(len(owners)), owners, source, work, target)
        return partial(self.finish, trip)

    def close(self) -> None:
        self._trips.clear()
        self._early.clear()
        self.recycler.release()

    def _send(
        self, layers: np.ndarray, owners: np.ndarray, source: Spread, work: Work, target: Spread
    ) -> Trip:
        into = None if target is source else _layout(target)
        answers = [target.local[layer] for layer in layers]
        trip = self.start(owners[layers], _layout(source), partial(at, layers, work), into, answers)
        trip.send([(slice(0, source.local.shape[1]), [source.local[layer] for layer in layers])])
        return trip

    def _own(self, owners: np.ndarray) -> list[int]:
        return list(np.flatnonzero(owners == self._mesh.rank).tolist())

    def _take(self, peer: int, tag: Tag, message: np.ndarray) -> None:
        kind, call, number = tag
        with self._lock:
            if not (trip := self._trips.get(call)):
                self._early.setdefault(call, []).append((peer, kind, number, message))
                return
        trip.take(peer, kind, number, message)


def _layout(spread: Spread) -> Layout:
    return Layout(spread.spans, spread.local.shape[2:], spread.local.dtype)


def at(numbers: np.ndarray, work: Work, layer: int, source: np.ndarray, target: np.ndarray) -> None:
    """`work` for layers that stand for these `numbers`."""
    work(int(numbers[layer]), source, target)
