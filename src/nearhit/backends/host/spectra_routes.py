"""How the projections' spectra reach their planes' owners, who backproject them.

Both classes are collective. The caller goes through `bands`, fills each batch of its projections
inside `filling`, and then calls `backproject`, which gives this node's rows of the planes.
"""

import threading
from collections.abc import Iterator
from concurrent.futures import Future
from contextlib import AbstractContextManager, contextmanager, nullcontext

import numpy as np

from nearhit.backends.host.backend import HostBackend
from nearhit.backends.host.plane_stacks import AtOwners
from nearhit.spans import length
from nearhit.state.offload.pager import in_memory
from nearhit.team.exchange import Work
from nearhit.team.rounded import rounded_to
from nearhit.team.socket_exchange import SocketExchange
from nearhit.team.stacks import InMemory, Stack
from nearhit.team.trip import Layout


class StackedSpectra:
    """They are all made first, in memory or on disk."""

    def __init__(self, backend: HostBackend, work: Work, cuts: list[slice], in_place: bool) -> None:
        """`in_place`, a plane may overwrite its spectrum, which spares touching fresh memory."""
        self._backend, self._work, stacks = backend, work, backend.planes.stacks
        new = stacks.under_planes if in_place else stacks.new
        self.spectra = new(backend.declared.spectra, cuts)

    def bands(self) -> Iterator[np.ndarray]:
        return self.spectra.bands(read=False, write=True)

    def filling(self, batch: slice, part: np.ndarray) -> AbstractContextManager[np.ndarray]:
        return nullcontext(part)

    def backproject(self) -> Stack:
        stacks, budget = self._backend.planes.stacks, self._backend.store.budget
        planes = stacks.planes()
        stacks.each_plane(self.spectra, self._work, planes, room=budget.exchanges.setup)
        return planes


class StreamedSpectra:
    """Between machines, they travel while later frames are read."""

    def __init__(self, backend: HostBackend, work: Work, steps: tuple[float, float]) -> None:
        """The spectra and the planes travel rounded to these `steps`, unless those are 0."""
        g = backend.geometry
        self._planes, self._exchange = planes, exchange = (
            backend.planes.stacks.planes(),
            backend.planes.exchange,
        )
        assert isinstance(planes, InMemory) and isinstance(exchange, SocketExchange)
        source = Layout(backend.local.partition.angles, (g.padded_width,), np.complex64)
        target = Layout(backend.local.partition.rows, (2, g.n), np.float32)
        owners, answers = (
            backend.local.partition.owner_of(np.arange(g.planes)),
            list(planes.spread.local),
        )
        own = np.flatnonzero(owners == backend.team.rank).tolist()
        spectra = in_memory((len(own), *source.shape), source.dtype)
        self.spectra: AtOwners = dict(zip(own, spectra, strict=True))
        with exchange.packed(*map(rounded_to, steps)):
            self._trip = exchange.start(
                owners,
                source,
                work,
                target,
                answers,
                paced=True,
                empty=lambda *_: spectra,
                is_pool_busy=True,
            )
        self._shape = g.planes, length(backend.local.angles), g.padded_width
        self._sending: dict[int, list[Future[None]]] = {}  # by the thread that filled the batch

    def bands(self) -> Iterator[np.ndarray]:
        """One band, which holds nothing."""
        return iter([np.empty((*self._shape[:2], 0))] * bool(self._shape[1]))

    @contextmanager
    def filling(self, batch: slice, _: np.ndarray) -> Iterator[np.ndarray]:
        """A thread has one batch under way at a time."""
        for sending in self._sending.pop(threading.get_ident(), ()):
            sending.result()
        block = np.empty((self._shape[0], length(batch), self._shape[2]), np.complex64)
        yield block
        self._sending[threading.get_ident()] = self._trip.send([(batch, block)])

    def backproject(self) -> Stack:
        assert isinstance(self._exchange, SocketExchange)
        self._exchange.finish(self._trip)
        return self._planes
