"""A job's first stage: the nodes make a small copy of the scan, and the leader examines it.

The job either stops with what is wrong, or goes on with the axis, roll and slab that were settled.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

from nearhit.cluster.handle import Cluster, Member
from nearhit.lamino.checks.sampling import Sampling
from nearhit.libc import trim_heaps
from nearhit.parallel import parallel_map
from nearhit.recon.comm.mesh import Mesh, Tag
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.memory import examining_threads
from nearhit.recon.job.relay import Files
from nearhit.recon.job.spec import JobSpec, Settled
from nearhit.recon.worker import settling

_COPY: Tag = ("small copy", 0, 0)


class Examination:
    """One worker's side of the examination. Only one epoch of a run examines."""

    def __init__(
        self,
        cluster: Cluster,
        job: str,
        spec: JobSpec,
        findings: Findings,
        team: list[Member],
        mesh: Mesh,
    ) -> None:
        self._cluster, self._job, self._asked = cluster, job, spec
        self._findings, self._team, self._mesh = findings, team, mesh
        self._node = node = team[mesh.rank]
        self._threads = examining_threads(spec.problem.geometry, node.cores, node.memory)

    def run(self, files: Files) -> JobSpec:
        """Collective. The job as it is to be solved."""
        asked, mesh, g = self._asked, self._mesh, self._asked.problem.geometry
        if (request := asked.request) is None:
            return asked
        settled = self._findings.settled.get() if mesh.rank == 0 else None
        is_moot = not request.checks and None not in (request.axis, request.roll, request.slab)
        if mesh.rank == 0 and is_moot and not settled:
            given = Settled(g.axis, request.roll or 0.0, (g.nz, g.z_offset))
            settled = self._findings.settled.keep(given)
        if settled := mesh.share(settled, Settled | None):
            return asked.settle(settled)
        asked.check_thickness_is_known()
        sampling = Sampling(np.array(g.angles), g.height, g.width)
        if mesh.rank:
            mesh.post(0, _COPY, self._shrink(sampling, files).reshape(-1))
        else:
            settled = self._examine(sampling, files)
        if self._node.memory:
            trim_heaps()
        return asked.settle(mesh.share(settled, Settled))

    def _shrink(self, sampling: Sampling, files: Files) -> np.ndarray:
        """This node's rows of the small copy. The views are dealt out in turn."""
        mesh = self._mesh
        views = sampling.views[mesh.rank :: mesh.size].tolist()
        rows = np.empty((len(views), sampling.size), np.float32)
        preparer = files.preparer()
        with files.frames() as frames:

            def shrink(row: int) -> None:
                mesh.check()
                raw = frames.read_raw(views[row], views[row] + 1)
                rows[row] = sampling.shrink(preparer.prepare(raw, views[row])[0][0])

            parallel_map(shrink, range(len(views)), self._threads)
        return rows

    def _examine(self, sampling: Sampling, files: Files) -> Settled:
        asked, mesh = self._asked, self._mesh
        copy = np.empty((len(sampling.views), sampling.size), np.float32)
        copy[:: mesh.size] = self._shrink(sampling, files)
        for rank in range(1, mesh.size):
            rows = mesh.receive(rank, _COPY).view(np.float32)
            copy[rank :: mesh.size] = rows.reshape(-1, sampling.size)
            del rows
        with ThreadPoolExecutor(self._threads, "examine") as pool:
            settled = settling.settle(asked, sampling, copy, pool)
        settling.check_room(self._cluster, self._job, asked, asked.settle(settled), self._team)
        return self._findings.settled.keep(settled)
