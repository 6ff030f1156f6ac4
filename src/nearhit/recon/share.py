"""One worker's share of an epoch: its rows and planes, and the tools that every phase uses."""

import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from nearhit.cluster.member import Member
from nearhit.lamino.planes import Planes
from nearhit.lamino.ztransform import ZTransform
from nearhit.recon.exchange import Exchange, Spread
from nearhit.recon.mesh import Mesh
from nearhit.recon.needs import array_budget
from nearhit.recon.partition import Partition, length
from nearhit.recon.spec import JobSpec
from nearhit.recon.threads import run_all
from nearhit.state.offload import Pager


class Share:
    def __init__(self, spec: JobSpec, mesh: Mesh, node: Member, scratch: Path) -> None:
        self.spec, self.mesh, self.node = spec, mesh, node
        self.geometry = geometry = spec.problem.geometry
        self.partition = Partition.of(geometry, spec.tiles, mesh.rank, mesh.size)
        self.rows = self.partition.rows[mesh.rank]
        self.pool = ThreadPoolExecutor(node.cores, "solver")
        self.pager = Pager(scratch, array_budget(spec.problem, node))
        self.exchange = Exchange(mesh, self.pager, node.cores)
        self.operator = Planes(geometry)
        self.z = ZTransform(geometry)
        shape = (geometry.planes, length(self.rows), 2, geometry.n)
        self.planes = Spread(self.pager.array("planes", shape, np.float32), self.partition.rows)
        self.seconds: defaultdict[str, float] = defaultdict(float)

    def close(self) -> None:
        self.pool.shutdown(cancel_futures=True)
        self.exchange.close()
        self.pager.close()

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

    @property
    def plane_rows(self) -> np.ndarray:
        """The planes with rows first, for `each_tile`."""
        return self.planes.local.swapaxes(0, 1)

    @contextmanager
    def timed(self, phase: str) -> Iterator[None]:
        began = time.perf_counter()
        try:
            yield
        finally:
            self.seconds[phase] += time.perf_counter() - began
