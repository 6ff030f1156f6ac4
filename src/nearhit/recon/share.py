"""One worker's share of an epoch: its rows and planes, and the tools that every phase uses."""

import os
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from nearhit.cache.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cluster.member import Member
from nearhit.lamino.device import make_planes
from nearhit.lamino.ztransform import ZTransform
from nearhit.recon.exchange import Exchange, Spread
from nearhit.recon.mesh import Mesh
from nearhit.recon.needs import array_budget
from nearhit.recon.partition import Partition, length
from nearhit.recon.shared_exchange import SharedExchange
from nearhit.recon.socket_exchange import SocketExchange
from nearhit.recon.spec import JobSpec
from nearhit.recon.threads import run_all
from nearhit.state.offload import Pager


class Share:
    def __init__(
        self, spec: JobSpec, mesh: Mesh, team: list[Member], scratch: Path, device: str
    ) -> None:
        node = team[mesh.rank]
        self.spec, self.mesh, self.node = spec, mesh, node
        self.geometry = geometry = spec.problem.geometry
        self.partition = Partition.of(geometry, spec.tiles, mesh.rank, mesh.size)
        self.rows = self.partition.rows[mesh.rank]
        self.pool = ThreadPoolExecutor(node.cores, "solver")
        self.pager = Pager(scratch, array_budget(spec.problem, node))
        self.exchange = self._choose_exchange(team)
        self.operator = make_planes(geometry, device)
        self.z = ZTransform(geometry)
        self.planes = self.new_planes()
        self.seconds: defaultdict[str, float] = defaultdict(float)

    def close(self) -> None:
        self.pool.shutdown(cancel_futures=True)
        self.exchange.close()
        self.pager.close()

    def new_planes(self) -> Spread:
        """Collective."""
        planes, n = self.geometry.planes, self.geometry.n
        return self.exchange.spread("planes", planes, self.partition.rows, (2, n), np.float32)

    def volume(self, name: str) -> np.ndarray:
        """A zeroed array for this node's rows."""
        shape = (length(self.rows), self.geometry.nz, self.geometry.n)
        return self.pager.array(name, shape, np.float32)

    def each_tile(
        self, task: Callable[..., None], read: list[np.ndarray], written: list[np.ndarray]
    ) -> None:
        """Call `task` with each tile's rows of the arrays. Rows are their first axis."""

        def run(rows: slice) -> None:
            self.mesh.check()
            changed = [array[rows] for array in written]
            views = [array[rows] for array in read] + changed
            with self.pager.using(views, written=changed):
                task(*views)

        run_all(self.pool, run, self.partition.tiles.values())

    @contextmanager
    def timed(self, phase: str) -> Iterator[None]:
        """Count the block's time, less that of the phases inside it."""
        began, counted = time.perf_counter(), sum(self.seconds.values())
        yield
        inner = sum(self.seconds.values()) - counted
        self.seconds[phase] += time.perf_counter() - began - inner

    def _choose_exchange(self, team: list[Member]) -> Exchange:
        """Shared pages belong to no one node, so they aren't used under a memory limit."""
        mesh = self.mesh
        willing = self.node.memory is None and not os.environ.get(SOCKETS_ONLY_VARIABLE)
        together = willing and all(member.host == self.node.host for member in team)
        shared = SharedExchange(mesh, self.pool)
        if mesh.allreduce(np.array([int(together)]))[0] == mesh.size and shared.is_possible():
            return shared
        threads = min(member.cores for member in team)
        return SocketExchange(mesh, self.pool, threads, self.pager.array)
