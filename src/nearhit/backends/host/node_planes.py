"""One node's work on whole planes."""

import numpy as np

from nearhit.backends.host.arrays import SolveArrays
from nearhit.backends.host.hardware import Hardware
from nearhit.backends.host.node_rows import NodeRows
from nearhit.backends.host.plane_stacks import PlaneStacks
from nearhit.lamino.operators.planes import Planes
from nearhit.parallel import PhasedPool
from nearhit.team.choice import open_exchange
from nearhit.team.socket_exchange import SocketExchange


class NodePlanes:
    """The planes' operator and kernels, their threads, and the exchange that brings them here.

    Making it is collective.
    """

    def __init__(
        self, local: NodeRows, pool: PhasedPool, hardware: Hardware, may_share: bool, by_owner: bool
    ) -> None:
        """With `by_owner`, even workers that share memory work only on their own planes."""
        self._local, self._cores, self.pool = local, hardware.cores, pool
        self.exchange = open_exchange(local.team, pool, local.allocate, may_share, by_owner)
        self.is_streaming = isinstance(self.exchange, SocketExchange) and local.team.size > 1
        """Whether planes cross links, so that they are best sent as soon as they are made."""
        self.stacks = PlaneStacks(self.exchange, local)
        self.operator = Planes(local.geometry)
        self.owners = local.partition.owner_of(np.arange(local.geometry.planes))
        self.kernels: dict[int, np.ndarray] = {}
        self._has_kernels = False
        if isinstance(self.exchange, SocketExchange):
            self.exchange.spare = local.store.budget.streams

    def use_threads(self, threads: int) -> None:
        """Give the same number on every node."""
        self.pool.resize(min(threads, self._cores[self._local.team.rank]))
        if isinstance(self.exchange, SocketExchange):
            self.exchange.threads = min(threads, *self._cores)

    def make_way_for_bands(self) -> None:
        """Free the threads' scratch, if the state is offloaded."""
        if self._local.store.is_on_disk:
            self.pool.renew()

    def await_turn(self, follows_another: bool) -> None:
        """Other nodes may still be reading the last solve's planes, in memory that all share."""
        if follows_another and not self.is_streaming:
            self._local.team.barrier()

    def new_kernels(self) -> None:
        """Collective. The caller must call `make_kernel` for each plane."""
        array = SolveArrays(self._local.geometry).kernels(self.operator)
        self.kernels = self.exchange.table(array, self._local.store.budget.kernels)
        self._has_kernels = True

    def make_kernel(self, plane: int) -> None:
        self._local.team.check()
        with self._local.store.pager.using([kernel := self.kernels[plane]]):
            self.operator.kernel(plane, kernel)

    def make_kernels(self) -> None:
        """Collective. Unless they have been made."""
        if not self._has_kernels:
            with self._local.timed("kernels"):
                self.new_kernels()
                self.exchange.each(self.owners, self.make_kernel)
