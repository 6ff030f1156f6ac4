"""What every phase of one worker's epoch works with."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import xxhash
from numpy.typing import DTypeLike

from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cluster.membership.member import Member
from nearhit.engine.budget import Budget
from nearhit.engine.partition import Partition, even_shares
from nearhit.engine.phases import PhaseTimer
from nearhit.lamino.operators.planes import Planes
from nearhit.parallel import PhasedPool, bind_thread
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.solve.binding import own_cores
from nearhit.recon.solve.node_rows import NodeRows
from nearhit.recon.solve.plane_stacks import PlaneStacks
from nearhit.state.offload.pager import Pager
from nearhit.team.exchange import Exchange
from nearhit.team.mesh import Mesh
from nearhit.team.shared_exchange import SharedExchange
from nearhit.team.socket_exchange import SocketExchange


class Workspace:
    """A worker's part of the job, its threads and its operators, for one epoch."""

    def __init__(
        self,
        spec: JobSpec,
        budget: Budget,
        mesh: Mesh,
        team: list[Member],
        scratch: Path,
    ) -> None:
        self.spec, self.budget, self.mesh, self.node = spec, budget, mesh, team[mesh.rank]
        self.geometry = geometry = spec.problem.geometry
        self.seed = xxhash.xxh3_64_intdigest(scratch.name.encode())
        """Of the cache's keys. The folder is named after the job."""
        self.partition = Partition.of(geometry, even_shares(spec.tiles, mesh.size), mesh.rank)
        self.rows = self.partition.rows[mesh.rank]
        self._fewest_cores = min(member.cores for member in team)
        widest = budget.wide or budget
        together = not widest.window and all(member.host == self.node.host for member in team)
        self._allowed, self._own = os.sched_getaffinity(0), list[int]()
        if together:
            shares = [member.cores for member in team]
            self._own = own_cores(shares, mesh.rank, self._allowed, geometry.n**2 * geometry.nz)
        self.pool = PhasedPool(1, "solver", self._own)
        """For frames and whole planes, whose scratch is large. `local.pool` is for rows."""
        self.couriers = ThreadPoolExecutor(2, "halo")
        """They wait for the neighbours' rows."""
        self.pager = Pager(scratch, budget.arrays)
        self.timer = PhaseTimer()
        self.exchange = self._choose_exchange(together)
        self.is_streaming = isinstance(self.exchange, SocketExchange) and mesh.size > 1
        """Whether planes cross links, so that they are best sent as soon as they are made."""
        self.operator = Planes(geometry)
        self.kernels: dict[int, np.ndarray] = {}
        self._has_kernels = self._is_iterating = False
        self.on_widening: Callable[[Budget], None] = lambda budget: None
        """Is given the wide budget before that is spent, to free what it has no room for."""
        self._spend_budget()
        self.z = self.local.z
        self.use_threads(budget.threads.setup)
        bind_thread(self._own or self._allowed)

    def close(self) -> None:
        bind_thread(self._allowed)
        self.pool.shutdown(cancel_futures=True)
        self.local.pool.shutdown(cancel_futures=True)
        self.couriers.shutdown(cancel_futures=True)
        self.exchange.close()
        self.pager.close()

    def use_threads(self, threads: int) -> None:
        """For the work on whole planes, alike on every node."""
        self._is_iterating = False
        self.pool.resize(min(threads, self.node.cores))
        if isinstance(self.exchange, SocketExchange):
            self.exchange.threads = min(threads, self._fewest_cores)

    def begin_iterating(self) -> None:
        """Collective. The set-up's planes and scratch make way for the entries."""
        if not self._is_iterating:
            self.make_kernels()
            if self.spec.problem.tolerance is not None:
                self.stacks.release()
            if self.node.memory or self.budget.arrays is not None:
                self.pool.renew()
            self.use_threads(self.budget.threads.planes)
            self._is_iterating = True

    def new_kernels(self) -> None:
        """Collective. The caller must call `make_kernel` for each plane."""
        owners, shape = self._every_owner, self.operator.kernel_shape
        self.kernels = self.exchange.table("kernels", owners, shape, np.float32)
        self._has_kernels = True

    def make_kernel(self, plane: int) -> None:
        self.mesh.check()
        with self.pager.using([self.kernels[plane]]):
            self.operator.kernel(plane, self.kernels[plane])

    def make_kernels(self) -> None:
        """Collective. Unless they have been made."""
        if not self._has_kernels:
            with self.timer.timed("kernels"):
                self.new_kernels()
                self.exchange.each(self._every_owner, self.make_kernel)

    def widen(self) -> None:
        """Go over to the budget for a wide state. Nothing may be using the bands."""
        if self.budget.wide:
            self.on_widening(self.budget.wide)
            if self.budget.wide.kernels < self.budget.kernels:  # they are made again, for the disk
                self.kernels, self._has_kernels = {}, False
            if self.local.pool is not self.pool:
                self.local.pool.shutdown()
            self.budget, self._is_iterating = self.budget.wide, False
            self._spend_budget()

    @property
    def _every_owner(self) -> np.ndarray:
        return self.partition.owner_of(np.arange(self.geometry.planes))

    def _spend_budget(self) -> None:
        """Where rows and planes may have as many threads, they share them, and planes go first."""
        budget, pool = self.budget, self.pool
        if len(set(budget.threads)) > 1:
            pool = PhasedPool(min(self.node.cores, budget.threads.rows), "rows", self._own)
        self.pager.budget = budget.arrays
        self.local = NodeRows(
            self.geometry, self.partition, budget, self.mesh, pool, self.pager, self.timer
        )
        self.stacks = PlaneStacks(self.exchange, self.local, self.pool, self.pager)
        if isinstance(self.exchange, SocketExchange):
            self.exchange.spare = budget.streams

    def _choose_exchange(self, together: bool) -> Exchange:
        """Shared pages belong to no one node, so nodes that have a limit share none."""
        mesh = self.mesh
        willing = (
            together and self.node.memory is None and not os.environ.get(SOCKETS_ONLY_VARIABLE)
        )
        shared = SharedExchange(mesh, self.pool)
        if mesh.allreduce(np.array([int(willing)]))[0] == mesh.size and shared.start():
            return shared
        return SocketExchange(mesh, self.pool, self._table)

    def _table(self, name: str, shape: tuple[int, ...], dtype: DTypeLike) -> np.ndarray:
        own = {"kernels": self.budget.kernels, "notes": 1 << 62}.get(name)
        return self.pager.array(name, shape, dtype, own)
