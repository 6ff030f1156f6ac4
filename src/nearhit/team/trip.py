"""One trip of some layers to their owners and back, over sockets.

Each node sends its rows whenever it has made some. An owner starts work once it has every row, and
answers each layer as soon as it is done. Nothing is asked for, and nothing waits for a barrier.
"""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Executor, Future
from functools import partial
from typing import Any

import numpy as np

from nearhit.parallel import threads_of
from nearhit.spans import length, shifted
from nearhit.team.exchange import Work
from nearhit.team.mesh import Mesh
from nearhit.team.packing import Packing, head_of, unpack_into, unpacked
from nearhit.team.relayed_route import RelayedRoute
from nearhit.team.routes import ANSWER, ROWS, Arrivals, Block, DirectRoute, Itinerary, Layout, Route

__all__ = ["Layout", "Trip", "Waves"]

_LOOK = 0.05
_LONG = 32 << 10
"""The bytes of a packed message that are worth another thread's while."""
_answering = threading.local()


class Trip:
    """Layer `i` goes to `owners[i]`, which works on its layers in order.

    This node's piece of its result lands in `answers[i]`. Without a `target` layout, results take
    the place of their sources. If `paced`, a thread sends one result at a time. The `packings` are
    those of the rows and of the answers. `empty` makes the array for the rows that arrive.
    If `packs_in_pool`, trips may overtake one another.
    """

    def __init__(
        self,
        mesh: Mesh,
        pool: Executor,
        owners: np.ndarray,
        source: Layout,
        work: Work,
        target: Layout | None,
        answers: Sequence[np.ndarray],
        paced: bool = False,
        packings: tuple[Packing | None, Packing | None] = (None, None),
        empty: Callable[..., np.ndarray] = np.empty,
        packs_in_pool: bool = False,
    ) -> None:
        self.call = mesh.next_call()
        self.arrived = np.zeros(len(owners), bool)
        self._mesh, self._pool, self._paced = mesh, pool, paced
        self._source, self._target, self._answers = source, target, answers
        packers = pool if packs_in_pool and threads_of(pool) > 1 else None
        self._plan = plan = Itinerary(self.call, {}, source, target or source, *packings, packers)
        for layer, owner in enumerate(owners.tolist()):
            plan.layers.setdefault(owner, []).append(layer)
        self._own = plan.layers.get(mesh.rank, [])
        self._sources = empty((len(self._own), *source.shape), source.dtype)
        """Of this node's own layers, until all their rows have arrived."""
        # Each is let go once it has begun. It may refer to this trip, which would never be freed.
        self._tasks = [partial(work, layer) for layer in self._own]
        self._awaited_rows, self._unworked = source.shape[0], len(self._own)
        relayed = mesh.groups.should_relay(max(source.nbytes, plan.answered.nbytes) // mesh.size)
        self._is_direct = not relayed
        self._route: Route = (RelayedRoute if relayed else DirectRoute)(mesh, plan)
        self._changed = threading.Condition()
        self._error: BaseException | None = None
        self._packed: list[Callable[[], None]] | None = []
        """Unpacking that waits until this node has sent rows, for which all others wait."""

    @property
    def is_over(self) -> bool:
        """A node that has every answer has also passed on all that it relays."""
        return not self._unworked and bool(self.arrived.all())

    def send(self, blocks: Sequence[tuple[slice, Any]]) -> list[Future[None]]:
        """Send some of this node's rows: each block has `block[layer]` for one range of them."""
        sent, arrivals = self.post(blocks)
        self.keep(arrivals)
        self.unpack()
        return sent

    def post(self, blocks: Sequence[Block]) -> tuple[list[Future[None]], Arrivals]:
        """The first half of `send`. The second is to `keep` the arrivals, and to `unpack`."""
        first = self._source.spans[self._mesh.rank].start
        placed = [(shifted(rows, first), block) for rows, block in blocks if length(rows)]
        return self._route.send_rows(placed) if placed else ([], Arrivals())

    def take(self, peer: int, kind: str, number: int, message: np.ndarray) -> None:
        """Takes in a peer's message. It doesn't block."""
        plan = self._plan
        packing = {ROWS: plan.rows_packing, ANSWER: plan.answers_packing}.get(kind)

        def keep() -> None:
            if packing and kind == ROWS:
                ranges = [slice(*ends) for ends in head_of(message).view("q").reshape(-1, 2)]
                places = [whole[rows] for rows in ranges for whole in self._sources]
                unpack_into(packing, message, places)
                self._note_rows(ranges)
            elif packing and self._is_direct:
                unpack_into(packing, message, [self._answers[number]])
                self._note_answers([number])
            else:
                self.keep(self._route.take(peer, kind, number, unpacked(packing, message)))

        if packing and plan.packers and len(message) >= _LONG:
            with self._changed:
                if self._packed is not None:
                    return self._packed.append(keep)
            plan.packers.submit(self._attempt, keep)
        else:
            keep()

    def unpack(self) -> None:
        """From now on, long messages are unpacked as they come."""
        with self._changed:
            packed, self._packed = self._packed, None
        for keep in packed or ():
            self._pool.submit(self._attempt, keep)

    def wait(self) -> None:
        """For every answer, and so for this node's own work too."""
        self.unpack()
        with self._changed:
            while not (self._error or self.arrived.all()):
                self._mesh.check()
                self._changed.wait(_LOOK)
        if self._error:
            raise self._error

    def keep(self, arrivals: Arrivals) -> None:
        for rows, block in arrivals.rows:
            if isinstance(block, np.ndarray):
                _fill(self._sources[:, rows], block)
            else:
                for whole, piece in zip(self._sources, block, strict=True):
                    whole[rows] = piece
        for layer, piece in arrivals.answers:
            _fill(self._answers[layer], piece)
        if arrivals.rows:
            self._note_rows([rows for rows, _ in arrivals.rows])
        if arrivals.answers:
            self._note_answers([layer for layer, _ in arrivals.answers])

    def _note_answers(self, layers: list[int]) -> None:
        with self._changed:
            for layer in layers:
                self.arrived[layer] = True
            if self.arrived.all():
                self._changed.notify_all()

    def _note_rows(self, ranges: list[slice]) -> None:
        with self._changed:
            self._awaited_rows -= sum(map(length, ranges))
            if self._awaited_rows:
                return
        tasks, self._tasks = self._tasks, []
        sources, self._sources = self._sources, np.empty(0)  # so that they go with the last task
        for task, whole, layer in zip(tasks, sources, self._own, strict=True):
            self._pool.submit(self._attempt, partial(self._answer, task, layer, whole))

    def _attempt(self, task: Callable[[], None]) -> None:
        try:
            self._mesh.check()
            task()
        except BaseException as error:
            self._error = error
            self._mesh.fail(error)

    def _answer(self, task: Callable[..., None], layer: int, source: np.ndarray) -> None:
        layout = self._target or self._source
        result = np.empty(layout.shape, layout.dtype) if self._target else source
        task(source, result)
        for sending in vars(_answering).pop("sent", ()):
            sending.result()
        sent, arrivals = self._route.send_answer(layer, result)
        _answering.sent = sent if self._paced else ()
        with self._changed:
            self._unworked -= 1
        self.keep(arrivals)


class Waves:
    """Trips that share out some layers, so that owners work on one's while the next one's travel.

    Each comes with the numbers of its layers.
    """

    def __init__(self, trips: Sequence[tuple[Trip, np.ndarray]]) -> None:
        self.trips, self._layers = zip(*trips, strict=True)

    def send(self, blocks: Sequence[tuple[slice, Any]]) -> list[Future[None]]:
        """As `Trip.send`. All the others' rows are on their way before this node's work begins."""
        posted = [
            trip.post([(rows, [block[i] for i in layers]) for rows, block in blocks])
            for trip, layers in zip(self.trips, self._layers, strict=True)
        ]
        for trip, (_, arrivals) in zip(self.trips, posted, strict=True):
            trip.unpack()
            trip.keep(arrivals)
        return [message for sent, _ in posted for message in sent]


def _fill(target: np.ndarray, content: np.ndarray) -> None:
    """The `content` may be plain bytes."""
    target[...] = content.view(target.dtype).reshape(target.shape)
