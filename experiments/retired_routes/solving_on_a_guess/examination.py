"""A job's first stage: the nodes make a small copy of the scan, and the leader examines it.

The job either stops with what is wrong, or goes on with the axis, roll and slab that were settled.
If the slab was given, the nodes meanwhile set up and solve on a guess, and begin again if it proves
wrong. Nothing is stored from a guess.

It runs at a86eac3, in `nearhit.recon.worker`.
"""

import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import msgspec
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
from nearhit.recon.start.guess import Known, WrongGuess
from nearhit.recon.worker import settling

_COPY: Tag = ("small copy", 0, 0)
_REVISED = "revised"
_LOOK = 0.1


class _Answer(msgspec.Struct, frozen=True):
    """The leader's best geometry so far. `revision` counts its changes."""

    settled: Settled
    known: Known
    revision: int = 0


class Examination:
    """One worker's side of the examination, and its `Guess`. Only one epoch of a run examines.

    `spec` is the job as it is to be solved now, and `pending` says that this may still change.
    """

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
        self.spec, self.pending = spec, False
        g, given = spec.problem.geometry, spec.request
        self._answer = _Answer(
            Settled(g.axis, (given and given.roll) or 0.0, (g.nz, g.z_offset)),
            Known.AXIS if given and given.axis is not None else Known.NOTHING,
        )
        self._answered = threading.Condition()
        self._revision = self._latest_revision = 0
        self._actions: list[Callable[[], object]] = []
        self._node = node = team[mesh.rank]
        self._threads = examining_threads(g, node.cores, node.memory)
        self._pool = ThreadPoolExecutor(self._threads, "examine")
        self._examiner: threading.Thread | None = None
        self._closed = False

    def begin(self, files: Files, fail: Callable[[BaseException], None]) -> None:
        """Collective. Returns once there is a geometry to work with. `fail` must end the mesh."""
        asked, mesh = self._asked, self._mesh
        if asked.request is None:
            return
        stored = self._findings.settled.get() if mesh.rank == 0 else None
        request = asked.request
        is_moot = not request.checks and None not in (request.axis, request.roll, request.slab)
        if mesh.rank == 0 and is_moot and not stored:
            stored = self._findings.settled.keep(self._answer.settled)
        if settled := mesh.share(stored, Settled | None):
            self.spec = asked.settle(settled)
            return
        self.spec, self.pending = asked.settle(self._answer.settled), True
        mesh.on(_REVISED, self._hear)
        g = asked.problem.geometry
        sampling = Sampling(np.array(g.angles), g.height, g.width)

        def examine(copy: np.ndarray) -> None:
            try:
                self._examine(sampling, copy)
            except BaseException as error:
                if not self._closed:  # else it is only the pool's refusal to go on
                    fail(error)

        if mesh.rank:
            mesh.post(0, _COPY, self._shrink(sampling, files).reshape(-1))
        else:
            copy = np.empty((len(sampling.views), sampling.size), np.float32)
            copy[:: mesh.size] = self._shrink(sampling, files)
            self._examiner = threading.Thread(None, examine, "examine", [copy], daemon=True)
            del copy
            self._examiner.start()
        # A limit on memory leaves no room for the examination beside the solve.
        if asked.slab_is_open or any(member.memory for member in self._team):
            with suppress(WrongGuess):
                self.check(Known.EVERYTHING)
        if self._node.memory and not self.pending:
            self.close()
            trim_heaps()

    def close(self) -> None:
        """Stop examining. The answer must be in, or the mesh have ended."""
        self._closed = True
        self._pool.shutdown(cancel_futures=True)
        if self._examiner and self._node.memory:  # or the next epoch would examine beside it
            self._examiner.join()

    @property
    def is_wrong(self) -> bool:
        return self._latest_revision > self._revision

    def check(self, wait_for: Known) -> None:
        """Only the leader's `wait_for` counts."""
        if not self.pending:
            return
        with self._answered:
            while self._mesh.rank == 0 and self._answer.known < wait_for:
                self._mesh.check()
                self._answered.wait(_LOOK)
        answer = self._mesh.share(self._answer, _Answer)
        self.pending = answer.known < Known.EVERYTHING
        if answer.revision > self._revision:
            self.spec, self._revision = self._asked.settle(answer.settled), answer.revision
            self._actions.clear()
            raise WrongGuess
        while self._actions and not self.pending:
            self._actions.pop()()

    def once_confirmed(self, action: Callable[[], object]) -> None:
        if self.pending:
            self._actions.append(action)
        else:
            action()

    def _hear(self, _: int, tag: Tag) -> None:
        self._latest_revision = tag[1]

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

    def _examine(self, sampling: Sampling, copy: np.ndarray) -> None:
        """The leader's, beside its other work. `copy` has only its own rows so far."""
        asked, mesh = self._asked, self._mesh
        for rank in range(1, mesh.size):
            rows = mesh.receive(rank, _COPY).view(np.float32)
            copy[rank :: mesh.size] = rows.reshape(-1, sampling.size)
            del rows

        def on_axis(axis: float, roll: float) -> None:
            better = Settled(axis, roll, self._answer.settled.slab)
            if asked.settle(better).problem.geometry.n <= asked.problem.geometry.n:  # it has room
                self._tell(better, Known.AXIS)

        with self._pool as pool:
            settled = settling.settle(asked, sampling, copy, pool, on_axis)
        settling.check_room(self._cluster, self._job, asked, asked.settle(settled), self._team)
        self._tell(self._findings.settled.keep(settled), Known.EVERYTHING)

    def _tell(self, settled: Settled, known: Known) -> None:
        changed = settled != self._answer.settled
        with self._answered:
            self._answer = _Answer(settled, known, self._answer.revision + changed)
            self._answered.notify_all()
        if changed:  # only now, so that the next `check` of a node that has heard is sure to raise
            self._latest_revision = self._answer.revision
            for peer in self._mesh.peers:
                self._mesh.post(peer, (_REVISED, self._answer.revision, 0))
