"""Where a job's volumes go: whole into files, or in parts onto the nodes' own disks."""

import math
import os
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from nearhit.backends.host.backend import HostBackend
from nearhit.clock import awake
from nearhit.cluster.membership.member import Member
from nearhit.errors import NearhitError
from nearhit.jobs.team import Team
from nearhit.jobs.worker.commands import CommandGone
from nearhit.lamino.solver.levels import Levels
from nearhit.parallel import parallel_map
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.parts import Parts
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.read_frames import labelled_volumes
from nearhit.recon.job.relay import Files
from nearhit.recon.job.relay_messages import Committed
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.job.volume_rows import Rows
from nearhit.recon.worker import kept_parts
from nearhit.recon.worker.misfit import Measured
from nearhit.scans.volumes import staging, writing
from nearhit.scans.volumes.coding import Coding
from nearhit.scans.volumes.spec import VolumeSpec, doubtful_name, is_doubtful_name, tagged
from nearhit.scans.volumes.staging import Draft
from nearhit.scans.volumes.target import Origin, check_replaceable
from nearhit.spans import length
from nearhit.state.errors import DiskFailed
from nearhit.state.ledger import job_of
from nearhit.state.records import JobRecord
from nearhit.team import silence
from nearhit.team.mesh import Mesh

_DOUBTED_BEFORE = "the nodes that wrote it found that it contradicts the scan, and were then lost"
_VERDICT_SECONDS = 5.0
"""On top of the time after which a leader that alone lacks the registry is replaced."""

Measure = Callable[[], list[Measured]]
"""Collective the first time, and remembered. Each volume's misfit and doubt."""
Doubts = dict[str, str]
"""Files, each with its doubt or an empty one."""


class Sink(ABC):
    """One worker's side of it, in one epoch."""

    is_final = True
    """Whether no later epoch would undo what this one has written and named."""

    def __init__(
        self, record: JobRecord, team: Team, mesh: Mesh, backend: HostBackend, files: Files,
        findings: Findings, levels: list[Levels | None], solve: str, labels: dict[str, Any],
    ) -> None:  # fmt: skip
        """`solve` tells these voxels from those of other epochs, as a draft's `Layout` does."""
        self._levels, self._solve, self._labels = levels, solve, labels
        self._record, self._team, self._mesh = record, team, mesh
        self._backend, self._files, self._findings = backend, files, findings
        self._node = team.members[mesh.rank]
        self.codings: list[Coding] = []
        """Those of the volumes that were last written."""

    @abstractmethod
    def write(self, prepared: PreparedJob, measure: Measure) -> Doubts | None:
        """Collective. The files that stay on this node, as `NODE:PATH`.

        None if a command has come or gone, so that all must write again.
        """

    def name(self, prepared: PreparedJob, measured: list[Measured]) -> Doubts:
        """The leader's, once all have written. The files that only now get their names."""
        return {}

    def make_final(self, report: RunReport | None) -> bool:
        """Collective, while the registry takes no writes. Whether it `is_final` by now."""
        return True

    def _drafts(self, prepared: PreparedJob) -> list[Draft]:
        return [Draft(each, self._record.run, self._record.epoch) for each in prepared.spec.volumes]

    def _labelled(self, volumes: Sequence[VolumeSpec], mine: list[Rows]) -> list[VolumeSpec]:
        """Collective. With the scales that their voxels need."""
        self.codings = list(map(Rows.coding, mine, volumes))
        pairs = zip(volumes, self.codings, strict=True)
        labels = self._labels
        return [replace(v, parameters=v.parameters | own.labels | labels) for v, own in pairs]

    def _rows(self, prepared: PreparedJob) -> list[Rows]:
        volumes = zip(self._backend.volumes, self._levels, strict=True)
        kept = prepared.crop, prepared.written_slices
        return [Rows(self._backend, *each, *kept) for each in volumes]


class FileSink(Sink):
    """Each node writes its rows into the files, or sends them to a command that does."""

    _superseded: tuple[VolumeSpec, ...] = ()

    def write(self, prepared: PreparedJob, measure: Measure) -> Doubts | None:
        """Writing waits for disks and measuring for the network, so they overlap if they fit."""
        drafts, mine = self._drafts(prepared), self._rows(prepared)
        wanted = self._labelled(prepared.volumes, mine)
        if (begun := self._begin(prepared, drafts, wanted)) is None:
            return None

        def write() -> Doubts | None:
            volumes = zip(mine, drafts, wanted, begun, strict=True)
            try:
                for rows, draft, volume, committed in volumes:
                    if committed is not None and length(rows.place):
                        first = rows.place.start
                        self._files.write(draft, partial(rows.write, volume, first, committed))
            except CommandGone:
                return None
            except NearhitError:
                is_first = self._superseded != prepared.spec.volumes  # or the job could loop
                if not (is_first and self._files.is_superseded(prepared.spec)):
                    raise
                self._mesh.check()
                self._superseded = prepared.spec.volumes
                return None
            return {}

        steps: list[Callable[[], Any]] = [measure, write]
        is_roomy = self._node.memory is None and self._backend.store.budget.window is None
        _, written = parallel_map(lambda step: step(), steps, 2 if is_roomy else None)
        return written  # type: ignore[no-any-return]

    def _begin(
        self, prepared: PreparedJob, drafts: list[Draft], wanted: list[VolumeSpec]
    ) -> list[Committed] | None:
        """Collective. What is left to write of each draft."""
        files = self._files
        if not files.choose_taker():
            return None
        begun: list[Committed] | None = None
        try:
            if self._mesh.rank == 0:
                begin = partial(files.begin, solve=self._solve)
                due = list(
                    map(begin, drafts, labelled_volumes(wanted, prepared.spec, self._findings))
                )
                begun = None if files.has_other_taker() else due
        except CommandGone:
            pass
        except NearhitError:
            if not (files.is_outdated(prepared.spec) or files.has_other_taker()):
                raise
        return self._mesh.share(begun, list[Committed] | None)  # type: ignore[no-any-return]

    def name(self, prepared: PreparedJob, measured: list[Measured]) -> Doubts:
        """One that replaces `--initial` comes last: without a save, the others need that again."""
        volumes = in_turn = list(zip(self._drafts(prepared), measured, strict=True))
        if (initial := prepared.spec.initial) and len(volumes) > 1:
            start = os.path.realpath(initial.path)
            in_turn = sorted(volumes, key=lambda v: os.path.realpath(v[0].spec.path) == start)
        paths = {
            draft.spec.path: self._files.finish(draft, is_doubtful=bool(each.doubt))
            for draft, each in in_turn
        }
        named = {}
        for draft, each in volumes:
            path = paths[draft.spec.path]
            was_doubted = path != draft.spec.path and is_doubtful_name(path)
            named[path] = each.doubt or (_DOUBTED_BEFORE if was_doubted else "")
        return named


class PartsSink(Sink):
    """Each node keeps its rows, as a volume of their own."""

    is_final = False
    _deadline = math.inf
    """From then on the registry counts as lost."""

    def write(self, prepared: PreparedJob, measure: Measure) -> Doubts | None:
        """The misfit comes first, since it decides the parts' names."""
        node, mesh = self._node, self._mesh
        doubts = mesh.share([each.doubt for each in measure()], list[str])
        mine = self._rows(prepared)
        volumes = [
            replace(volume, path=doubtful_name(Path(volume.path))) if doubt else volume
            for volume, doubt in zip(self._labelled(prepared.volumes, mine), doubts, strict=True)
        ]
        self._parts = _write_parts(node, volumes, mine, self._drafts(prepared)[0])
        mesh.barrier()  # no part replaces an earlier one until all are whole
        may_ask = mesh.rank == 0 and not self._files.registry_is_down
        if mesh.share(may_ask and self._files.is_outdated(prepared.spec), bool):
            return None
        _name_parts(node, self._parts, volumes[0].shape[1])
        names = [f"{node.name}:{part.spec.path}" for part in self._parts]
        return dict(zip(names, doubts, strict=False))

    def make_final(self, report: RunReport | None) -> bool:
        self._deadline = min(self._deadline, awake() + silence.LONGEST_WITNESSED + _VERDICT_SECONDS)
        is_lost = self._files.registry_is_down and awake() > self._deadline
        if is_lost := self._mesh.share(is_lost, bool):
            kept_parts.keep(self._mesh, self._record, self._team, report, bool(self._parts))
        return bool(is_lost)


def _write_parts(
    node: Member, volumes: list[VolumeSpec], mine: list[Rows], like: Draft
) -> list[Draft]:
    """Whole drafts, which have no names yet. `like` gives the run and the epoch."""
    here, place, drafts = Parts(node.data_dir), mine[0].place, []
    if not length(place):
        return []
    with _on_own_disk(), staging.explained(volumes[0]):
        here.declare(like.run, like.epoch)
    for volume, rows in zip(volumes, mine, strict=True):
        part = _part(volume, place, here.folder(job_of(like.run)), like.run)
        if os.path.lexists(part.path):  # if that is refused, another team would be no remedy
            with staging.explained(part):
                check_replaceable(part)
        with _on_own_disk():
            staging.prepare(part, like.run)
            staging.check(part)
            staging.begin(draft := Draft(part, like.run, like.epoch), part, anew=True)
            rows.write(part, 0, [], writer := writing.Writer(draft))
            with staging.explained(part):
                writer.complete()
        drafts.append(draft)
    return drafts


@contextmanager
def _on_own_disk() -> Iterator[None]:
    """If this node can't hold its part, the others may hold the whole volume."""
    try:
        yield
    except NearhitError as error:
        if type(error) in (NearhitError, staging.WriteForbidden):
            raise DiskFailed(str(error)) from None
        raise


def _name_parts(node: Member, drafts: list[Draft], all_rows: int) -> None:
    if drafts:
        first, names = drafts[0], [Path(draft.spec.path).name for draft in drafts]
        rows = first.spec.shape[1], all_rows
        here, size, labels = Parts(node.data_dir), first.spec.pixel_size, first.spec.parameters
        naming = here.naming(first.run, first.epoch, names, rows, size, labels.get("iterations", 0))
        with staging.explained(first.spec), naming:
            for draft in drafts:
                staging.publish(draft)


def _part(volume: VolumeSpec, rows: slice, folder: Path, run: str) -> VolumeSpec:
    name, first = Path(volume.path), volume.parameters.get("first_y", 0)
    part = replace(
        volume,
        path=str(folder / tagged(name, f"_y{rows.start:05d}").name),
        shape=(volume.shape[0], length(rows), volume.shape[2]),
        parameters=volume.parameters | {"first_y": first + rows.start},
    )
    is_own = Origin.at(part.path).run == run  # from an epoch that ended just afterwards
    return replace(part, overwrite=volume.overwrite or is_own)
