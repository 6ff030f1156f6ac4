"""The all-to-all exchange between nodes that hold rows and nodes that own planes.

A `Spread` array has planes on its first axis, and its second axis split over the nodes. The owner
of a plane pulls every node's piece of it, works on it and sends the pieces back, one plane to a
thread. So a node holds only a few whole planes at a time, transfers overlap other planes' work, and
nothing is sent that the receiver has no room for.
"""

from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from queue import Empty, SimpleQueue

import numpy as np

from nearhit.recon.mesh import Mesh, Tag
from nearhit.recon.threads import run_all
from nearhit.state.offload import Pager

Work = Callable[[int, np.ndarray], np.ndarray]
"""Takes a plane's number and content, and returns its result, which may be the same array."""


@dataclass
class Spread:
    local: np.ndarray
    spans: Sequence[slice]
    _spare: SimpleQueue[np.ndarray] = field(default_factory=SimpleQueue)

    def borrow_plane(self) -> np.ndarray:
        try:
            return self._spare.get_nowait()
        except Empty:
            return np.empty((self.spans[-1].stop, *self.local.shape[2:]), self.local.dtype)

    def return_plane(self, plane: np.ndarray) -> None:
        self._spare.put(plane)


class Exchange:
    def __init__(self, mesh: Mesh, pager: Pager, threads: int) -> None:
        self._mesh, self._pager = mesh, pager
        # More threads than cores, since each waits for its pieces.
        self._owners = ThreadPoolExecutor(2 * threads, "owner")
        self._senders = ThreadPoolExecutor(2 * threads, "sender")
        self._collector = ThreadPoolExecutor(1, "collector")
        self._source: Spread | None = None
        # Each node starts with its own neighbour, so that they don't all ask one node first.
        self._order = sorted(mesh.peers, key=lambda peer: (peer - mesh.rank) % mesh.size)
        mesh.on("want", self._answer)

    def close(self) -> None:
        for pool in (self._owners, self._senders, self._collector):
            pool.shutdown(cancel_futures=True)

    def owner(self, plane: int) -> int:
        return plane % self._mesh.size

    def owned(self, planes: Iterable[int]) -> list[int]:
        return [plane for plane in planes if self.owner(plane) == self._mesh.rank]

    def run(self, planes: Sequence[int], source: Spread, work: Work, target: Spread) -> None:
        """Collective: `target[p] = work(p, source[p])` for each of `planes`."""
        mesh = self._mesh
        call = mesh.next_call()
        self._source = source
        awaited = [plane for plane in planes if self.owner(plane) != mesh.rank]
        for plane in awaited:
            mesh.expect(self.owner(plane), ("result", call, plane), target.local[plane])
        mesh.barrier()

        def process(plane: int) -> None:
            whole = source.borrow_plane()
            self._pull(call, plane, source, whole)
            self._push(call, plane, target, work(plane, whole))
            source.return_plane(whole)

        def collect() -> None:
            for plane in awaited:
                piece = [target.local[plane]]
                with self._pager.using(piece, written=piece):
                    mesh.receive(self.owner(plane), ("result", call, plane))

        collecting = self._collector.submit(collect)
        run_all(self._owners, process, self.owned(planes))
        collecting.result()
        self._source = None

    def _pull(self, call: int, plane: int, source: Spread, whole: np.ndarray) -> None:
        mesh = self._mesh
        for peer in self._order:
            mesh.expect(peer, ("piece", call, plane), whole[source.spans[peer]])
            mesh.send(peer, ("want", call, plane))
        with self._pager.using([source.local[plane]]):
            whole[source.spans[mesh.rank]] = source.local[plane]
        for peer in self._order:
            mesh.receive(peer, ("piece", call, plane))

    def _push(self, call: int, plane: int, target: Spread, result: np.ndarray) -> None:
        mesh = self._mesh
        for peer in self._order:
            mesh.send(peer, ("result", call, plane), result[target.spans[peer]])
        piece = [target.local[plane]]
        with self._pager.using(piece, written=piece):
            piece[0][...] = result[target.spans[mesh.rank]]

    def _answer(self, peer: int, tag: Tag) -> None:
        _, call, plane = tag
        assert self._source is not None
        piece = self._source.local[plane]

        def send() -> None:
            with self._pager.using([piece]):
                self._mesh.send(peer, ("piece", call, plane), piece)

        if not self._mesh.ended.is_set():
            self._senders.submit(send)
