"""The end of a job on one worker: write the volume, and on the leader report that it is done."""

import math
import resource
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import cache, partial

import msgspec

from nearhit.backends.host.backend import HostBackend
from nearhit.backends.host.levelling import fit_levels
from nearhit.cluster.handle import Cluster
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.engine.density import high_density
from nearhit.engine.tally import Tally
from nearhit.errors import NearhitError
from nearhit.jobs.records import JobRecords
from nearhit.jobs.team import Team
from nearhit.jobs.worker.commands import CommandGone
from nearhit.jobs.worker.saving import Saving
from nearhit.lamino.solver.levels import Levels
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.relay import Files
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.worker import device_errors
from nearhit.recon.worker.misfit import Measured, measure_volumes
from nearhit.recon.worker.sinks import Doubts, FileSink, Measure, PartsSink, Sink
from nearhit.scans.packing import rounding_step
from nearhit.scans.volumes.spec import STEERED
from nearhit.state.records import JobRecord
from nearhit.team.mesh import Mesh

_RETRY_SECONDS = 0.5
_UNSETTLED = "--iterations auto made its most, and the volume was still changing"
_INITIAL_DROPPED = (
    "the solve began from zeros, which fit the scan better than --initial: that volume is of "
    "another sample, geometry, filter or unit. If you lowered --iterations, solve again with all 80"
)
_Usage = tuple[int, int, dict[str, str] | None]
"""A worker's peak memory, the bytes that it sent, and the files that it keeps with their doubts."""

_ROUNDED_FROM_BYTES = 256 << 20
"""So large a volume of a cached job travels rounded. A smaller one would gain under a second."""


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
    _levels: list[Levels | None] = field(default_factory=list)
    _density: float = 0.0

    def run(self, prepared: PreparedJob, tally: Tally) -> None:
        """Only the last step needs the registry, and the command need not wait for that."""
        mesh, files, doubt = self.mesh, self.files, prepared.spec.doubt
        prepared = replace(prepared, length=tally.length)
        # A zoom's data lacks the shadow of an exterior that was solved with the floor.
        fits = prepared.spec.fits_levels and not prepared.zoom
        self._levels = [
            fit_levels(self.backend, prepared.problem, volume) if fits else None
            for volume in self.backend.volumes
        ]
        is_large = 4 * math.prod((first := prepared.spec.volumes[0]).shape) >= _ROUNDED_FROM_BYTES
        is_rounded = is_large and tally.plans_errors
        if is_rounded or (first.dtype == "uint16" and not prepared.problem.direct):
            self._density = high_density(self.backend, mesh, self.backend.geometry)
        files.step = is_rounded * rounding_step(self._density)
        kind = PartsSink if prepared.spec.out_on_nodes else FileSink
        sink = kind(
            self.record, self.team, mesh, self.backend, files, self.findings, self._levels,
            self._solve(prepared, tally), self._steering_label(prepared),
        )  # fmt: skip

        @cache
        def measure() -> list[Measured]:
            found = measure_volumes(self.backend, prepared, self.findings)
            if files.is_relayed:  # the nodes now only wait for the command, so a save costs nothing
                self.saving.stop_standing_by()
            return [each._replace(doubt=each.doubt or doubt) for each in found]

        while True:
            prepared = replace(prepared, spec=files.latest_spec())
            report = self._deliver(sink, prepared, tally, measure)
            if mesh.share(report is not None, bool):
                break
            self.park_if_unattended()
            mesh.ended.wait(_RETRY_SECONDS)
        make_final = partial(sink.make_final, report)
        files.conclude(self.record, report, self.post, sink.is_final, make_final)

    def _steering_label(self, prepared: PreparedJob) -> dict[str, bool]:
        """Under `--iterations auto`, the number alone doesn't show who ended the solve."""
        with suppress(RegistryUnavailable):
            asked = JobRecords(self.cluster.registry, self.job).length(self.record)
            if prepared.problem.settles and self.mesh.rank == 0 and asked.peek():
                return {STEERED: True}
        return {}

    def _solve(self, prepared: PreparedJob, tally: Tally) -> str:
        """Every team has the same exact volume. A cached one is that of the epoch that ended it."""
        saved, last = self.record.saved, prepared.problem.iterations + tally.discarded
        if prepared.problem.tolerance is None:
            return f"exact {last}"
        return f"epoch {saved.epoch if saved and saved.iteration == last else self.record.epoch}"

    def _deliver(
        self, sink: Sink, prepared: PreparedJob, tally: Tally, measure: Measure
    ) -> RunReport | None:
        """Collective. The leader gets the report, unless the volumes must be written again."""
        with self.backend.timer.timed("write"):
            parts = sink.write(prepared, measure)
            peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << 10
            usage = self.mesh.gather((peak, self.mesh.bytes_sent, parts), _Usage)
        if self.mesh.rank == 0 and all(kept is not None for _, _, kept in usage):
            with suppress(CommandGone):
                named = self._name_once_saved(sink, prepared, measure())
                named |= {path: doubt for _, _, kept in usage for path, doubt in kept.items()}
                report = self._report(prepared, tally, usage, measure(), named)
                report.parameters |= sink.codings[0].labels
                report.notices += filter(None, [sink.codings[0].notice(self._density)])
                return report
        return None

    def _name_once_saved(
        self, sink: Sink, prepared: PreparedJob, measured: list[Measured]
    ) -> Doubts:
        with self.backend.timer.timed("last save"):
            if self.saving.owes_a_save():
                self.saving.wait()
        with self.backend.timer.timed("write"):
            with suppress(RegistryUnavailable):
                self.post("finishing")
            try:
                return sink.name(prepared, measured)
            except NearhitError:
                if self.files.has_other_taker():
                    raise CommandGone("a collect has come in the command's place") from None
                if self.files.is_outdated(prepared.spec):
                    self.mesh.end("a later command asked for other volumes")
                    self.mesh.check()
                self.saving.wait()  # the job now needs that save after all
                raise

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
        of_levels = (each.notice(prepared.spec.survey.shades) for each in self._levels if each)
        notices += [
            next(filter(None, of_levels), ""),
            *prepared.geometry_notices,
            prepared.region_notice,
            prepared.initial_notice,
            _INITIAL_DROPPED * tally.initial_dropped,
            _UNSETTLED * (prepared.problem.settles and not tally.length),
        ]
        if not self.backend.steps_on_host:
            notices.append(device_errors.notice(self.findings, self.record))
        by_weight = zip(prepared.problem.tv_weights, measured, strict=True)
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
            misfits=[(w, each.misfit) for w, each in by_weight if each.misfit is not None],
            noise_misfit=measured[0].noise_misfit,
            residuals=list(measured[0].residuals),
            parameters=dict(prepared.volumes[0].parameters),
            phases=dict(self.backend.timer.seconds),
            peak_memory=max(peak for peak, _, _ in usage),
            bytes_sent=sum(sent for _, sent, _ in usage),
            notices=[*filter(None, notices)],
        )
