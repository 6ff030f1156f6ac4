"""One trip of some layers to their owners and back, over sockets.

Each node sends its rows whenever it has made some. An owner starts work once it has every row, and
answers each layer as soon as it is done. Nothing is asked for, and nothing waits for a barrier.
"""

import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Executor, Future
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import DTypeLike

from nearhit.team.exchange import Work
from nearhit.team.lateness import Lateness, Round
from nearhit.team.mesh import Mesh

ROWS, ANSWER = "rows", "answer"
_LOOK = 0.05
_answering = threading.local()


class Layout(NamedTuple):
    """The shape of a layer, and the range of its rows that each node holds."""

    spans: Sequence[slice]
    tail: tuple[int, ...]
    dtype: DTypeLike

    @property
    def shape(self) -> tuple[int, ...]:
        return self.spans[-1].stop, *self.tail


class Trip:
    """Layer `i` goes to `owners[i]`, which works on its layers in order.

    This node's piece of its result lands in `answers[i]`. Without a `target` layout, results take
    the place of their sources. If `paced`, a thread sends one result at a time.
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
    ) -> None:
        self.call = mesh.next_call()
        self.arrived = np.zeros(len(owners), bool)
        self._mesh, self._pool, self._paced = mesh, pool, paced
        self._source, self._target, self._answers = source, target, answers
        self._layers: dict[int, list[int]] = {}
        for layer, owner in enumerate(owners.tolist()):
            self._layers.setdefault(owner, []).append(layer)
        self.own = self._layers.get(mesh.rank, [])
        self.sources = np.empty((len(self.own), *source.shape), source.dtype)
        """Of this node's `own` layers."""
        # Each is let go once it has begun. It may refer to this trip, which would never be freed.
        self._tasks = [partial(work, layer) for layer in self.own]
        # Each node starts with its own neighbour, so that they don't all send to one node first.
        self._order = sorted(mesh.peers, key=lambda peer: (peer - mesh.rank) % mesh.size)
        self._awaited_rows, self._unworked = source.shape[0], len(self.own)
        self._lateness, self._owners = lateness, owners
        self._rows_due = Round({rank: s.stop - s.start for rank, s in enumerate(source.spans)})
        self._answers_due = Round({rank: len(own) for rank, own in self._layers.items()})
        lateness.open(self._rows_due if self.own else self._answers_due)
        self._changed = threading.Condition()
        self._error: BaseException | None = None

    @property
    def is_over(self) -> bool:
        return not self._unworked and bool(self.arrived.all())

    def send(self, blocks: Sequence[tuple[slice, Any]]) -> list[Future[None]]:
        """Send some of this node's rows: each block has `block[layer]` for one range of them."""
        first = self._source.spans[self._mesh.rank].start
        ranges = [first + end for rows, _ in blocks for end in (rows.start, rows.stop)]
        header, tag = np.array(ranges, np.int64), (ROWS, self.call, len(blocks))
        sent = [
            self._mesh.post(peer, tag, header, *(block[i] for _, block in blocks for i in layers))
            for peer in self._order
            if (layers := self._layers.get(peer))
        ]
        for rows, block in blocks:
            for whole, layer in zip(self.sources, self.own, strict=True):
                whole[first + rows.start : first + rows.stop] = block[layer]
            self._count_rows(self._mesh.rank, rows.stop - rows.start)
        return sent

    def take(self, peer: int, kind: str, number: int, message: np.ndarray) -> None:
        """Takes in a peer's message. It doesn't block."""
        if kind == ANSWER:
            self._take_answer(number, message)
            return
        ranges, message = message[: 16 * number].view(np.int64), message[16 * number :]
        for start, stop in ranges.reshape(-1, 2).tolist():
            rows = self.sources[:, start:stop]
            rows[...] = message[: rows.nbytes].view(rows.dtype).reshape(rows.shape)
            message = message[rows.nbytes :]
            self._count_rows(peer, stop - start)

    def wait(self, enough: Callable[[np.ndarray], Any] = np.all) -> None:
        """Until `enough` have `arrived`."""
        self._wait_until(lambda: enough(self.arrived))

    def wait_for_own_work(self) -> None:
        self._wait_until(lambda: not self._unworked)

    def _wait_until(self, condition: Callable[[], Any]) -> None:
        with self._changed:
            while not (self._error or condition()):
                self._mesh.check()
                self._changed.wait(_LOOK)
        if self._error:
            raise self._error

    def _count_rows(self, rank: int, count: int) -> None:
        if not (count and self.own):
            return
        self._lateness.note(self._rows_due, rank, count)
        with self._changed:
            self._awaited_rows -= count
            if self._awaited_rows:
                return
        self._lateness.open(self._answers_due)  # the other owners now have their rows too
        tasks, self._tasks = self._tasks, []
        for task, whole, layer in zip(tasks, self.sources, self.own, strict=True):
            self._pool.submit(self._answer, task, layer, whole)

    def _answer(self, task: Callable[..., None], layer: int, source: np.ndarray) -> None:
        mesh, layout = self._mesh, self._target or self._source
        try:
            mesh.check()
            result = np.empty(layout.shape, layout.dtype) if self._target else source
            task(source, result)
            for sending in vars(_answering).pop("sent", ()):
                sending.result()
            tag = ANSWER, self.call, layer
            sent = [mesh.post(peer, tag, result[layout.spans[peer]]) for peer in self._order]
            _answering.sent = sent if self._paced else ()
        except BaseException as error:
            self._error = error
            mesh.fail(error)
            return
        with self._changed:
            self._unworked -= 1
        self._take_answer(layer, result[layout.spans[mesh.rank]])

    def _take_answer(self, layer: int, message: np.ndarray) -> None:
        piece = self._answers[layer]
        piece[...] = message.view(piece.dtype).reshape(piece.shape)
        self._lateness.note(self._answers_due, int(self._owners[layer]), 1)
        with self._changed:
            self.arrived[layer] = True
            self._changed.notify_all()
