"""A job's first stage: the nodes make a small copy of the scan, and examine it.

Each node bins the sampled frames among those that it will read anyway. The first few nodes get the
whole copy and share the measurements, while the leader only chooses which to make next. The job
either stops with what is wrong, or goes on with the axis and roll that were settled.
"""

from concurrent.futures import ThreadPoolExecutor
from itertools import count

import msgspec
import numpy as np

from nearhit.cluster.handle import Cluster, Member
from nearhit.lamino.checks.examiner import Examiner, Task
from nearhit.lamino.checks.sampling import Sampling
from nearhit.libc import trim_heaps
from nearhit.parallel import parallel_map, split
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.memory import examining_threads
from nearhit.recon.job.relay import Files
from nearhit.recon.job.spec import JobSpec, Settled
from nearhit.recon.worker import settling
from nearhit.team.mesh import Mesh, Tag

_COPY: Tag = ("small copy", 0, 0)
_TASKS, _RESULTS = "examine", "examined"
_MOST_EXAMINERS = 8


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
        self._threads = examining_threads(
            spec.problem.geometry, node.cores, node.memory, spec.source.bin_factor, spec.decoding
        )
        self._examiners = range(min(mesh.size, _MOST_EXAMINERS))
        self._rounds = count()

    def run(self, files: Files) -> JobSpec:
        """Collective. The job as it is to be solved."""
        asked, mesh, g = self._asked, self._mesh, self._asked.problem.geometry
        if asked.settled:
            return asked
        request = asked.request
        settled = self._findings.settled.get() if mesh.rank == 0 else None
        is_moot = not request.checks and None not in (request.axis, request.roll)
        if mesh.rank == 0 and is_moot and not settled:
            given = Settled(g.axis, request.roll or 0.0, (g.nz, g.z_offset))
            settled = self._keep(given)
        if settled := mesh.share(settled, Settled | None):
            return asked.settle(settled)
        asked.check_thickness_is_known()
        if settled := self._settle(asked, files):
            settling.check_room(self._cluster, self._job, asked, asked.settle(settled), self._team)
            settled = self._keep(settled)
        return asked.settle(mesh.share(settled, Settled))

    def _keep(self, settled: Settled) -> Settled:
        """With its grid, so that no later release chooses another."""
        return self._findings.settled.keep(self._asked.settle(settled).settled or settled)

    def _settle(self, spec: JobSpec, files: Files) -> Settled | None:
        """Collective. Only the leader gets the result."""
        g = spec.problem.geometry
        sampling = Sampling(np.array(g.angles), g.height, g.width)
        if not sampling.is_enough:
            return None if self._mesh.rank else settling.settle(spec, sampling, lambda _: [])
        settled = self._examine(spec, sampling, files)
        if self._node.memory:
            trim_heaps()
        return settled

    def _examine(self, spec: JobSpec, sampling: Sampling, files: Files) -> Settled | None:
        if (copy := self._small_copy(sampling, files)) is None:
            return None
        with ThreadPoolExecutor(self._threads, "examine") as pool:
            examiner = Examiner(sampling, copy, pool)
            if self._mesh.rank:
                self._help(examiner)
                return None
            settled = settling.settle(spec, sampling, lambda each: self._deal(examiner, each))
        dismissal = (_TASKS, next(self._rounds), 0)
        for rank in self._examiners[1:]:
            self._send(rank, dismissal, None)
        return settled

    def _small_copy(self, sampling: Sampling, files: Files) -> np.ndarray | None:
        """Collective. Only the examiners get it."""
        mesh, spans = self._mesh, split(len(sampling.scan_angles), self._mesh.size)
        shares = [slice(*np.searchsorted(sampling.views, [at.start, at.stop])) for at in spans]
        mine = self._shrink(sampling, sampling.views[shares[mesh.rank]].tolist(), files)
        for rank in self._examiners:
            if rank != mesh.rank and len(mine):
                mesh.post(rank, _COPY, mine.reshape(-1))
        if mesh.rank not in self._examiners:
            return None
        copy = np.empty((len(sampling.views), sampling.size), np.float32)
        for rank, share in enumerate(shares):
            if share.start < share.stop:
                rows = mine if rank == mesh.rank else mesh.receive(rank, _COPY).view(np.float32)
                copy[share] = rows.reshape(-1, sampling.size)
        return copy

    def _shrink(self, sampling: Sampling, views: list[int], files: Files) -> np.ndarray:
        """Collective. These views, as rows of the small copy."""
        rows, preparer = np.empty((len(views), sampling.size), np.float32), files.preparer()
        if not views:
            return rows
        with files.frames() as frames:

            def shrink(row: int) -> None:
                self._mesh.check()
                raw = frames.read_raw(views[row], views[row] + 1)
                rows[row] = sampling.shrink(preparer.prepare(raw, views[row])[0][0])

            parallel_map(shrink, range(len(views)), self._threads)
        return rows

    def _deal(self, examiner: Examiner, tasks: list[Task]) -> list[list[float]]:
        """The leader's side of one round."""
        turn, step = next(self._rounds), len(self._examiners)
        for rank in self._examiners[1:]:
            self._send(rank, (_TASKS, turn, 0), tasks[rank::step])
        results: list[list[float]] = [[] for _ in tasks]
        results[::step] = examiner.do(tasks[::step])
        for rank in self._examiners[1 : len(tasks)]:
            answer = self._mesh.receive(rank, (_RESULTS, turn, 0))
            results[rank::step] = msgspec.msgpack.decode(answer.data)
        return results

    def _help(self, examiner: Examiner) -> None:
        for turn in self._rounds:
            message = self._mesh.receive(0, (_TASKS, turn, 0))
            if (tasks := msgspec.msgpack.decode(message.data, type=list[Task] | None)) is None:
                return
            if tasks:
                self._send(0, (_RESULTS, turn, 0), examiner.do(tasks))

    def _send(self, rank: int, tag: Tag, value: object) -> None:
        self._mesh.post(rank, tag, np.frombuffer(msgspec.msgpack.encode(value), np.uint8))
