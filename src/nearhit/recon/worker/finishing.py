"""The end of a job on one worker: write the volume, and on the leader report that it is done."""

import os
import resource
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import cache

import msgspec

from nearhit.backends.host.backend import HostBackend
from nearhit.clock import awake
from nearhit.cluster.handle import Cluster
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.engine.tally import Tally
from nearhit.errors import NearhitError
from nearhit.jobs.team import Team
from nearhit.jobs.worker.commands import CommandGone
from nearhit.jobs.worker.saving import Saving
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.relay import Files
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.job.spec import Initial
from nearhit.recon.worker import device_errors, unrecorded
from nearhit.recon.worker.misfit import Measured, measure_volumes
from nearhit.recon.worker.output import begin, write_and_measure
from nearhit.scans.volumes.staging import Draft
from nearhit.scans.volumes.target import is_doubtful_name
from nearhit.state.records import JobRecord
from nearhit.team import silence
from nearhit.team.mesh import Mesh

_RETRY_SECONDS = 0.5
_VERDICT_SECONDS = 5.0
"""On top of the time after which a leader that alone lacks the registry is replaced."""
_INITIAL_DROPPED = (
    "the solve began from zeros, which fit the scan better than --initial: that volume is of "
    "another sample, geometry, filter or unit. If you lowered --iterations, solve again with all 80"
)
_DOUBTED_BEFORE = "the nodes that wrote it found that it contradicts the scan, and were then lost"
_Usage = tuple[int, int, dict[str, str] | None]
"""A worker's peak memory, the bytes that it sent, and the files that it keeps with their doubts."""


@dataclass
class Finishing:
    """What an epoch hands over once its last iteration is done."""

    cluster: Cluster
    job: str
    record: JobRecord
    team: Team
    mesh: Mesh
    backend: HostBackend
    findings: Findings
    saving: Saving
    files: Files
    post: Callable[[str], None]
    """Announces the job's new state at once."""
    park_if_unattended: Callable[[], None]

    def run(self, prepared: PreparedJob, tally: Tally) -> None:
        """Only the last step needs the registry, and the command need not wait for that."""
        mesh, files, doubt = self.mesh, self.files, prepared.spec.doubt

        @cache
        def measure() -> list[Measured]:
            found = measure_volumes(self.backend, prepared, self.findings)
            return [each._replace(doubt=each.doubt or doubt) for each in found]

        while True:
            prepared = PreparedJob(files.latest_spec(), prepared.settled)
            if delivered := self._deliver(prepared, tally, measure):
                break
            self.park_if_unattended()
            mesh.ended.wait(_RETRY_SECONDS)
        report, has_parts = delivered
        patience = awake() + silence.LONGEST_WITNESSED + _VERDICT_SECONDS

        def keep_parts() -> bool:
            """Of parts on the nodes a command is told only once they are kept."""
            if is_lost := mesh.share(files.registry_is_down and awake() > patience, bool):
                unrecorded.keep(mesh, self.record, self.team, report, has_parts)
            return bool(is_lost)

        files.conclude(self.record, report, self.post, not prepared.spec.out_on_nodes, keep_parts)

    def _deliver(
        self, prepared: PreparedJob, tally: Tally, measure: Callable[[], list[Measured]]
    ) -> tuple[RunReport | None, bool] | None:
        """Collective. The leader's report, and whether this node keeps parts.

        None if a command has come or gone, so that the volumes must be written again.
        """
        backend, mesh, files = self.backend, self.mesh, self.files
        with backend.timer.timed("write"):
            drafts = [
                Draft(volume, self.record.run, self.record.epoch)
                for volume in prepared.spec.volumes
            ]
            if (begun := begin(mesh, prepared, files, self.findings, drafts)) is None:
                return None
            node = self.team.members[mesh.rank]
            parts = write_and_measure(backend, mesh, node, prepared, files, measure, drafts, begun)
            peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << 10
            usage = mesh.gather((peak, mesh.bytes_sent, parts), _Usage)
        report = None
        if mesh.rank == 0 and all(kept is not None for _, _, kept in usage):
            with suppress(CommandGone):
                named = self._name_once_saved(prepared, drafts, measure())
                named |= {path: doubt for _, _, kept in usage for path, doubt in kept.items()}
                report = self._report(prepared, tally, usage, measure(), named)
        return (report, bool(parts)) if mesh.share(report is not None, bool) else None

    def _name_once_saved(
        self, prepared: PreparedJob, drafts: list[Draft], measured: list[Measured]
    ) -> dict[str, str]:
        with self.backend.timer.timed("last save"):
            if self.saving.owes_a_save():
                self.saving.wait()
        with self.backend.timer.timed("write"):
            with suppress(RegistryUnavailable):
                self.post("finishing")
            try:
                return (
                    self._name(drafts, measured, prepared.spec.initial)
                    if prepared.spec.gathered
                    else {}
                )
            except NearhitError:
                if self.files.is_outdated(prepared.spec) or self.files.has_other_taker():
                    self.mesh.end("a later command asked for other volumes")
                    self.mesh.check()
                self.saving.wait()  # the job now needs that save after all
                raise

    def _name(
        self, drafts: list[Draft], measured: list[Measured], initial: Initial | None
    ) -> dict[str, str]:
        """Give the volumes their names. Returns each one's path and its doubt, if any.

        One that replaces `initial` comes last: without a save, the others need that volume again.
        """
        volumes = in_turn = list(zip(drafts, measured, strict=True))
        if initial and len(volumes) > 1:
            start = os.path.realpath(initial.path)
            in_turn = sorted(volumes, key=lambda v: os.path.realpath(v[0].spec.path) == start)
        paths = {
            draft.spec.path: self.files.finish(draft, is_doubtful=bool(each.doubt))
            for draft, each in in_turn
        }
        named = {}
        for draft, each in volumes:
            path = paths[draft.spec.path]
            was_doubted = path != draft.spec.path and is_doubtful_name(path)
            named[path] = each.doubt or (_DOUBTED_BEFORE if was_doubted else "")
        return named

    def _report(
        self,
        prepared: PreparedJob,
        tally: Tally,
        usage: list[_Usage],
        measured: list[Measured],
        named: dict[str, str],
    ) -> RunReport:
        saving, notice = self.saving, next((each.notice for each in measured if each.notice), "")
        beam = None
        with suppress(RegistryUnavailable):
            beam = self.findings.beam.get() if prepared.known_beam else None
        notices = [saving.notice, prepared.density_notice, beam, notice, self.backend.notice]
        notices += [
            *prepared.geometry_notices,
            prepared.region_notice,
            prepared.initial_notice,
            _INITIAL_DROPPED * tally.initial_dropped,
        ]
        if not self.backend.steps_on_host:
            notices.append(device_errors.notice(self.findings, self.record))
        return RunReport(
            **msgspec.structs.asdict(tally),
            job=self.job,
            scan=prepared.spec.source.path,
            volumes=list(named),
            doubts={path: doubt for path, doubt in named.items() if doubt},
            iterations=prepared.problem.iterations,
            saved=saving.confirmed,
            resumed_from=[recovery.iteration for recovery in self.team.recoveries],
            recoveries=self.team.recoveries,
            save_seconds=saving.seconds,
            nodes=self.mesh.size,
            device="cpu" if self.backend.steps_on_host else "cuda",
            cache=prepared.problem.tolerance is not None,
            shifts=list(prepared.shifts),
            misfit=measured[0].misfit,
            noise_misfit=measured[0].noise_misfit,
            residuals=list(measured[0].residuals),
            parameters=dict(prepared.volumes[0].parameters),
            phases=dict(self.backend.timer.seconds),
            peak_memory=max(peak for peak, _, _ in usage),
            bytes_sent=sum(sent for _, sent, _ in usage),
            notices=[*filter(None, notices)],
        )
