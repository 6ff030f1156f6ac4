"""A stack of planes whose rows go to the planes' owners as soon as they are made."""

import threading
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager

import numpy as np
from numpy.typing import DTypeLike

from nearhit.recon.comm.exchange import owned
from nearhit.recon.comm.mesh import Mesh, Tag
from nearhit.recon.partition import length
from nearhit.state.offload.pager import in_memory


class AtOwners:
    """This node's whole planes. Rank `r` makes `batches[r]` of the rows of every plane.

    Making one is collective. Each batch must then be filled, before all nodes `wait`.
    """

    def __init__(
        self,
        mesh: Mesh,
        planes: int,
        batches: Sequence[Sequence[slice]],
        tail: tuple[int, ...],
        dtype: DTypeLike,
    ) -> None:
        self.count, self._mesh, self._call = planes, mesh, mesh.next_call()
        self._owned = [owned(range(planes), rank, mesh.size) for rank in range(mesh.size)]
        rows = sum(length(batch) for each in batches for batch in each)
        self.held = in_memory((len(self._owned[mesh.rank]), rows, *tail), dtype)
        self.planes = dict(zip(self._owned[mesh.rank], self.held, strict=True))
        self._order = sorted(mesh.peers, key=lambda peer: (peer - mesh.rank) % mesh.size)
        self._sending: dict[int, list[Future[None]]] = {}  # by the thread that filled the batch
        self._awaited = [(peer, batch) for peer in self._order for batch in batches[peer]]
        for peer, batch in self._awaited:
            mesh.expect(peer, self._tag(batch), list(self.held[:, batch]))
        mesh.barrier()

    @contextmanager
    def filling(self, batch: slice) -> Iterator[np.ndarray]:
        """Gives these rows of every plane to fill. A thread has one batch under way at a time."""
        mesh, thread = self._mesh, threading.get_ident()
        for send in self._sending.pop(thread, ()):
            send.result()
        rows = np.empty((self.count, length(batch), *self.held.shape[2:]), self.held.dtype)
        yield rows
        self._sending[thread] = [
            mesh.post(peer, self._tag(batch), *(rows[plane] for plane in self._owned[peer]))
            for peer in self._order
        ]
        for plane, whole in self.planes.items():
            whole[batch] = rows[plane]

    def wait(self) -> None:
        for peer, batch in self._awaited:
            self._mesh.receive(peer, self._tag(batch))

    def _tag(self, batch: slice) -> Tag:
        return "rows", self._call, batch.start
