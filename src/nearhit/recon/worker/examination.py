"""A job's first stage: the nodes make a small copy of the scan, and examine it.

Each node bins the sampled frames among those that it will read anyway. The first few nodes get the
whole copy and share the measurements, while the leader only chooses which to make next. The job
either stops with what is wrong, or goes on with the axis and roll that were settled. Under
`--align`, the views' shifts are found first, and the aligned scan is examined.
"""

from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from typing import Any, cast

import msgspec
import numpy as np
from msgspec.structs import replace

from nearhit.alignment.plan import Plan, Window
from nearhit.checks.geometry.examiner import Examiner, Task
from nearhit.checks.geometry.sampling import Sampling, binned_by
from nearhit.cluster.handle import Cluster, Member
from nearhit.libc import trim_heaps
from nearhit.parallel import parallel_map, split
from nearhit.questions import OpenQuestions
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.memory import ENCRYPTION, examining_threads
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.spec import JobSpec, Settled
from nearhit.recon.start.examined_geometry import settle
from nearhit.recon.start.inputs import Inputs
from nearhit.recon.worker import settling
from nearhit.scans.corrections import ShiftTable
from nearhit.scans.prepare.preparer import chain_for
from nearhit.stages.chain import Chain
from nearhit.team.collecting import collect_at
from nearhit.team.mesh import Mesh, Tag

_COPY, _TASKS, _RESULTS = "small copy", "examine", "examined"
_SETTLED = "settled"
_MOST_EXAMINERS = 8
_CUT: Any = tuple[Window, list[int]] | None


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
            spec.problem.geometry,
            node.cores,
            node.memory and node.memory - ENCRYPTION * node.encrypts,
            spec.source.bin_factor,
            spec.decoding,
            spec.request.aligns,
        )
        self._examiners = range(min(mesh.size, _MOST_EXAMINERS))
        self._rounds, self._copies = count(), count()

    def run(self, inputs: Inputs, on_tagged: Callable[[], object] = bool) -> PreparedJob:
        """Collective. The job as it is to be solved.

        Once it has called `on_tagged`, on every node or on none, it sends only tagged messages, so
        that other threads may use the team.
        """
        self._on_tagged = on_tagged
        asked, mesh, g = self._asked, self._mesh, self._asked.problem.geometry
        if asked.settled:
            return PreparedJob.of(asked, asked.settled)
        request = asked.request
        settled = self._findings.settled.get() if mesh.rank == 0 else None
        is_moot = not (request.checks or request.aligns or None in (request.axis, request.roll))
        if mesh.rank == 0 and is_moot and not settled:
            given = Settled(g.axis, request.roll or 0.0, (g.nz - 2 * g.rim, g.z_offset))
            settled = self._keep(given)
        if settled := mesh.share(settled, Settled | None):
            return PreparedJob.of(asked, settled)
        asked.check_thickness_is_known()
        try:
            settled = self._settle(asked, inputs)
        except OpenQuestions as stop:
            self._findings.questions.renew(list(stop.questions))
            raise
        if settled:
            settling.check_room(
                self._cluster, self._job, PreparedJob.of(asked, settled), self._team
            )
            settled = self._keep(settled)
        return PreparedJob.of(asked, mesh.share(settled, Settled, (_SETTLED, 0, 0)))

    def _keep(self, settled: Settled) -> Settled:
        """With its grid, so that no later release chooses another."""
        return self._findings.settled.keep(PreparedJob.of(self._asked, settled).settled)

    def _settle(self, spec: JobSpec, inputs: Inputs) -> Settled | None:
        """Collective. Only the leader gets the result."""
        g = spec.problem.geometry
        sampling = Sampling(np.array(g.angles), g.height, g.width)
        shifts = self._align(spec, inputs) if spec.request.aligns else ()
        if sampling.is_enough:
            settled = self._examine(spec, sampling, inputs, chain_for(spec.source, shifts))
        else:
            settled = None if self._mesh.rank else settle(spec, sampling, lambda _: [])
        self._give_back_memory()
        return settled and replace(settled, shifts=shifts)

    def _give_back_memory(self) -> None:
        """The heaps keep what small arrays have freed, which later large ones can't use."""
        if self._node.memory:
            trim_heaps()

    def _align(self, spec: JobSpec, inputs: Inputs) -> ShiftTable:
        """Collective. Every view's shift, which the leader finds from copies of a few at a time."""
        g, chain, shifts = spec.problem.geometry, chain_for(spec.source), None
        plan = Plan(np.array(g.angles), g.height, g.width)

        def copies() -> Iterator[np.ndarray]:
            for views in plan.batches():
                mine = self._shrink(views, plan.factor, inputs, chain)
                self._mesh.barrier()  # until the leader has room for them
                yield self._collect(views, mine, range(1))

        def cut_together(asked: tuple[Window, list[int]] | None) -> np.ndarray | None:
            if not (asked := self._mesh.share(asked, _CUT)):
                return None
            window, views = asked[0], np.array(asked[1])
            mine = self._read(views, window.shape, window.of, inputs, chain)
            return self._collect(views, mine, range(1))

        def cut(window: Window, views: np.ndarray) -> np.ndarray:
            return cast(np.ndarray, cut_together((window, views.tolist())))

        if self._mesh.rank:
            deque(copies(), maxlen=0)
        else:
            with ThreadPoolExecutor(self._threads, "examine") as pool:
                shifts = settling.align(spec, plan, copies(), cut, pool, self._mesh.check)
        while cut_together(None) is not None:  # until the leader asks for no more
            pass
        return cast(ShiftTable, self._mesh.share(shifts, ShiftTable))

    def _examine(
        self, spec: JobSpec, sampling: Sampling, inputs: Inputs, chain: Chain
    ) -> Settled | None:
        self._on_tagged()
        views = sampling.views
        copy = self._collect(
            views, self._shrink(views, sampling.factor, inputs, chain), self._examiners
        )
        if self._mesh.rank not in self._examiners:
            return None
        with ThreadPoolExecutor(self._threads, "examine") as pool:
            examiner = Examiner(sampling, copy.reshape(len(views), -1), pool)
            if self._mesh.rank:
                self._help(examiner)
                return None
            settled = settle(spec, sampling, lambda each: self._deal(examiner, each))
        self._dismiss()
        return settled

    def _dismiss(self) -> None:
        dismissal = (_TASKS, next(self._rounds), 0)
        for rank in self._examiners[1:]:
            self._send(rank, dismissal, None)

    def _shares(self, views: np.ndarray) -> list[slice]:
        """Which of these sorted views each node reads."""
        spans = split(len(self._asked.problem.geometry.angles), self._mesh.size)
        return [slice(*np.searchsorted(views, [at.start, at.stop])) for at in spans]

    def _shrink(self, views: np.ndarray, factor: int, inputs: Inputs, chain: Chain) -> np.ndarray:
        """Collective. This node's share of these views, binned."""
        g = self._asked.problem.geometry
        shape = g.height // factor, g.width // factor
        return self._read(views, shape, lambda frame: binned_by(frame, factor), inputs, chain)

    def _read(
        self, views: np.ndarray, shape: tuple[int, int], keep: Callable[[np.ndarray], np.ndarray],
        inputs: Inputs, chain: Chain,
    ) -> np.ndarray:  # fmt: skip
        """Collective. What to `keep` of each view in this node's share."""
        preparer = inputs.preparer()
        mine = views[self._shares(views)[self._mesh.rank]].tolist()
        small = np.empty((len(mine), *shape), np.float32)
        if not mine:
            return small
        with inputs.frames() as frames:

            def shrink(at: int) -> None:
                self._mesh.check()
                small[at] = keep(preparer.view(frames, mine[at], chain))

            parallel_map(shrink, range(len(mine)), self._threads)
        return small

    def _collect(self, views: np.ndarray, mine: np.ndarray, ranks: range) -> np.ndarray:
        """Collective. Every node's share of these views at `ranks`, and no view elsewhere."""
        mesh, tag = self._mesh, (_COPY, next(self._copies), 0)
        return collect_at(mesh, tag, mine, self._shares(views), ranks)

    def _deal(self, examiner: Examiner, tasks: list[Task]) -> list[list[float]]:
        """The leader's side of one round."""
        turn, step = next(self._rounds), len(self._examiners)
        for rank in self._examiners[1:]:
            self._send(rank, (_TASKS, turn, 0), tasks[rank::step])
        results: list[list[float]] = [[] for _ in tasks]
        self._give_back_memory()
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
                self._give_back_memory()
                self._send(0, (_RESULTS, turn, 0), examiner.do(tasks))

    def _send(self, rank: int, tag: Tag, value: object) -> None:
        self._mesh.post(rank, tag, np.frombuffer(msgspec.msgpack.encode(value), np.uint8))
