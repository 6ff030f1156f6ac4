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

from nearhit.spans import length, shifted
from nearhit.team.exchange import Work
from nearhit.team.lateness import Lateness
from nearhit.team.mesh import Mesh
from nearhit.team.packing import Packing, unpacked
from nearhit.team.relayed_route import ROWS_TO_RELAY, RelayedRoute
from nearhit.team.routes import ROWS, Arrivals, Block, DirectRoute, Itinerary, Layout, Route

__all__ = ["Layout", "Trip"]

_LOOK = 0.05
_answering = threading.local()


class Trip:
    """Layer `i` goes to `owners[i]`, which works on its layers in order.

    This node's piece of its result lands in `answers[i]`. Without a `target` layout, results take
    the place of their sources. If `paced`, a thread sends one result at a time. The `packings` are
    those of the rows and of the answers. `empty` makes the array for the rows that arrive.
    """

    def __init__(
        self,
        mesh: Mesh,
        pool: Executor,
        lateness: Lateness,
        owners: np.ndarray,
        source: Layout,
        work: Work,
        target: Layout | None,
        answers: Sequence[np.ndarray],
        paced: bool = False,
        packings: tuple[Packing | None, Packing | None] = (None, None),
        empty: Callable[..., np.ndarray] = np.empty,
    ) -> None:
        self.call = mesh.next_call()
        self.arrived = np.zeros(len(owners), bool)
        self._mesh, self._pool, self._paced = mesh, pool, paced
        self._source, self._target, self._answers = source, target, answers
        self._plan = plan = Itinerary(self.call, {}, source, target or source, *packings)
        for layer, owner in enumerate(owners.tolist()):
            plan.layers.setdefault(owner, []).append(layer)
        self.own = plan.layers.get(mesh.rank, [])
        self.sources = empty((len(self.own), *source.shape), source.dtype)
        """Of this node's `own` layers, until all their rows have arrived."""
        # Each is let go once it has begun. It may refer to this trip, which would never be freed.
        self._tasks = [partial(work, layer) for layer in self.own]
        self._awaited_rows, self._unworked = source.shape[0], len(self.own)
        relayed = mesh.groups.should_relay(max(source.nbytes, plan.answered.nbytes) // mesh.size)
        self._route: Route = (RelayedRoute if relayed else DirectRoute)(mesh, lateness, plan)
        self._changed = threading.Condition()
        self._error: BaseException | None = None

    @property
    def is_over(self) -> bool:
        """A node that has every answer has also passed on all that it relays."""
        return not self._unworked and bool(self.arrived.all())

    def send(self, blocks: Sequence[tuple[slice, Any]]) -> list[Future[None]]:
        """Send some of this node's rows: each block has `block[layer]` for one range of them."""
        first = self._source.spans[self._mesh.rank].start
        placed = [(shifted(rows, first), block) for rows, block in blocks if length(rows)]
        if not placed:
            return []
        sent, arrivals = self._route.send_rows(placed)
        self._keep(arrivals)
        return sent

    def take(self, peer: int, kind: str, number: int, message: np.ndarray) -> None:
        """Takes in a peer's message. It doesn't block."""
        plan = self._plan
        packing = plan.rows_packing if kind in (ROWS, ROWS_TO_RELAY) else plan.answers_packing
        self._keep(self._route.take(peer, kind, number, unpacked(packing, message)))

    def wait(self) -> None:
        """For every answer, and so for this node's own work too."""
        with self._changed:
            while not (self._error or self.arrived.all()):
                self._mesh.check()
                self._changed.wait(_LOOK)
        if self._error:
            raise self._error

    def _keep(self, arrivals: Arrivals) -> None:
        if arrivals.rows:
            self._keep_rows(arrivals.rows)
        if arrivals.answers:
            for layer, piece in arrivals.answers:
                _fill(self._answers[layer], piece)
            with self._changed:
                for layer, _ in arrivals.answers:
                    self.arrived[layer] = True
                self._changed.notify_all()

    def _keep_rows(self, blocks: Sequence[Block]) -> None:
        for rows, block in blocks:
            if isinstance(block, np.ndarray):
                _fill(self.sources[:, rows], block)
            else:
                for whole, piece in zip(self.sources, block, strict=True):
                    whole[rows] = piece
        with self._changed:
            self._awaited_rows -= sum(length(rows) for rows, _ in blocks)
            if self._awaited_rows:
                return
        tasks, self._tasks = self._tasks, []
        sources, self.sources = self.sources, np.empty(0)  # so that they go with the last task
        for task, whole, layer in zip(tasks, sources, self.own, strict=True):
            self._pool.submit(self._answer, task, layer, whole)

    def _answer(self, task: Callable[..., None], layer: int, source: np.ndarray) -> None:
        mesh, layout = self._mesh, self._target or self._source
        try:
            mesh.check()
            result = np.empty(layout.shape, layout.dtype) if self._target else source
            task(source, result)
            for sending in vars(_answering).pop("sent", ()):
                sending.result()
            sent, arrivals = self._route.send_answer(layer, result)
            _answering.sent = sent if self._paced else ()
        except BaseException as error:
            self._error = error
            mesh.fail(error)
            return
        with self._changed:
            self._unworked -= 1
            self._keep(arrivals)
            self._changed.notify_all()


def _fill(target: np.ndarray, content: np.ndarray) -> None:
    """The `content` may be plain bytes."""
    target[...] = content.view(target.dtype).reshape(target.shape)
