"""What every phase of one worker's epoch works with."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cluster.membership.member import Member
from nearhit.lamino.operators.planes import Planes
from nearhit.parallel import PhasedPool, bind_thread
from nearhit.recon.comm.exchange import Exchange
from nearhit.recon.comm.mesh import Mesh
from nearhit.recon.comm.shared_exchange import SharedExchange
from nearhit.recon.comm.socket_exchange import SocketExchange
from nearhit.recon.comm.stacks import InMemory, OnDisk, Stack
from nearhit.recon.job.memory import Budget
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.partition import Partition, even_shares, shares_by_speed
from nearhit.recon.solve.binding import own_cores
from nearhit.recon.solve.node_rows import NodeRows
from nearhit.recon.solve.node_speeds import node_speeds
from nearhit.recon.solve.phases import PhaseTimer
from nearhit.recon.solve.plane_stacks import PlaneStacks
from nearhit.state.offload.pager import Pager


class Workspace:
    """A worker's part of the job, its threads and operators, and its planes, for one epoch."""

    def __init__(
        self, spec: JobSpec, budget: Budget, mesh: Mesh, team: list[Member], scratch: Path
    ) -> None:
        self.budget = budget
        node = team[mesh.rank]
        self.spec, self.mesh, self.node = spec, mesh, node
        self.geometry = geometry = spec.problem.geometry
        counts = even_shares(spec.tiles, mesh.size)
        if budget.extra_tiles and not spec.problem.direct:
            speeds = node_speeds(mesh, node.cores, geometry.n**2 * geometry.nz)
            counts = shares_by_speed(spec.tiles, speeds, budget.extra_tiles)
        self.partition = Partition.of(geometry, counts, mesh.rank)
        self.rows = self.partition.rows[mesh.rank]
        self._allowed, own = os.sched_getaffinity(0), []
        if not budget.window and all(member.host == node.host for member in team):
            shares = [member.cores for member in team]
            own = own_cores(shares, mesh.rank, self._allowed, geometry.n**2 * geometry.nz)
        self.pool = PhasedPool(min(node.cores, budget.threads.setup), "solver", own)
        """For frames and whole planes, whose scratch is large. `local.pool` is for rows."""
        self.couriers = ThreadPoolExecutor(6, "halo")
        """Two wait for the neighbours' rows, and the others relay rows for other nodes."""
        self.pager = Pager(scratch, self.budget.arrays)
        self.timer = PhaseTimer()
        self.local = NodeRows(
            geometry,
            self.partition,
            budget,
            mesh,
            self.pool,
            node.cores,
            self.pager,
            self.timer,
            own,
        )
        self.exchange = self._choose_exchange(team)
        self.operator = Planes(geometry)
        self.z = self.local.z
        self.stacks = PlaneStacks(self.exchange, budget, node.cores, mesh, self.pool, self.pager)
        self.planes = self.new_planes()
        self.kernels: dict[int, np.ndarray] = {}
        """If the set-up has made them already."""
        bind_thread(own or self._allowed)

    @property
    def has_room_beside_spectra(self) -> bool:
        """Whether the state and kernels may be held early, as no save needs its memory yet."""
        g, stripes = self.geometry, self.spec.source.remove_stripe_method != "none"
        view = 8 * g.planes * g.padded_width + stripes * 4 * g.height * g.width
        held = view * len(g.angles) / self.mesh.size
        return self.node.memory is None and self.budget.snapshot >= held

    def close(self) -> None:
        bind_thread(self._allowed)
        self.pool.shutdown(cancel_futures=True)
        self.local.pool.shutdown(cancel_futures=True)
        self.couriers.shutdown(cancel_futures=True)
        self.exchange.close()
        self.pager.close()

    def new_kernels(self, fill: Callable[[int, np.ndarray], None]) -> dict[int, np.ndarray]:
        """Collective."""
        shape = self.operator.kernel_shape
        return self.exchange.table("kernels", self.geometry.planes, shape, fill)

    def new_planes(self) -> Stack:
        """Collective."""
        g, rows, cuts = self.geometry, self.partition.rows, self.local.cuts
        if not self.budget.window:
            return InMemory(self.exchange.spread(g.planes, rows, (2, g.n), np.float32), cuts)
        busy = self.spec.problem.tolerance is None  # or iterations use the cache's entries instead
        array = self.stacks.banded("planes", g.planes, cuts, (2, g.n), np.float32, busy)
        room = self.stacks.room(self.budget.threads.planes, rows, (2, g.n), np.float32)
        return OnDisk(array, cuts, room, self.pool)

    def _choose_exchange(self, team: list[Member]) -> Exchange:
        """Shared pages belong to no one node, so under a limit only a few planes are shared."""
        mesh, few = self.mesh, self.budget.window is not None
        willing = (few or self.node.memory is None) and not os.environ.get(SOCKETS_ONLY_VARIABLE)
        together = willing and all(member.host == self.node.host for member in team)
        shared = SharedExchange(mesh, self.pool, self.pager.array if few else None)
        if mesh.allreduce(np.array([int(together)]))[0] == mesh.size and shared.start():
            return shared
        threads = min(self.budget.threads.planes, *(member.cores for member in team))
        return SocketExchange(mesh, self.pool, threads, self.pager.array, self.budget.spare // 8)
