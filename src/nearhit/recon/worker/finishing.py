"""The end of a job on one worker: write the volume, and on the leader report that it is done."""

import resource
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from nearhit.cluster.handle import Cluster
from nearhit.recon.job.findings import Findings
from nearhit.recon.job.records import JobRecords
from nearhit.recon.job.relay import Files
from nearhit.recon.job.run_report import RunReport, Tally
from nearhit.recon.job.spec import JobSpec, read_spec
from nearhit.recon.solve.output import write_and_measure
from nearhit.recon.solve.solver import Solver
from nearhit.recon.solve.workspace import Workspace
from nearhit.recon.worker.saving import Saving
from nearhit.recon.worker.team import Team
from nearhit.state.ledger import Ledger

_Usage = tuple[int, int, list[str]]
"""A worker's peak memory, the bytes that it sent, and the files that it keeps."""


@dataclass
class Finishing:
    """What an epoch hands over once its last iteration is done."""

    cluster: Cluster
    job: str
    epoch: int
    team: Team
    workspace: Workspace
    findings: Findings
    saving: Saving
    use_files: Callable[[Files], None]
    """Tells the epoch through which files to announce its progress from now on."""
    post: Callable[[str], None]
    """Announces the job's new state at once."""

    def run(self, spec: JobSpec, solver: Solver, tally: Tally) -> None:
        workspace, mesh = self.workspace, self.workspace.mesh
        ledger = Ledger(self.cluster.registry, self.job)
        with workspace.timer.timed("write"):
            # A command that has attached since may have asked for the volumes in another way.
            latest = read_spec(ledger.spec()) if mesh.rank == 0 else None
            spec = mesh.share(latest, JobSpec).settle(spec.settled)
            records = JobRecords(self.cluster.registry, self.job)
            files = Files(spec, records, self.cluster.secret, mesh)
            self.use_files(files)
            parts, misfit = write_and_measure(workspace, spec, files, self.findings, solver.volumes)
            peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss << 10
            usage = mesh.gather((peak, mesh.bytes_sent, parts), _Usage)
        if mesh.rank == 0:
            with workspace.timer.timed("last save"):
                if self.saving.owes_a_save():
                    self.saving.wait()
            with workspace.timer.timed("write"):
                self.post("finishing")
                for number in range(len(spec.gathered)):
                    files.finish(number)
            files.announce(self._report(spec, tally, usage, misfit))
            self.post("done")
            ledger.set_status(self.epoch, "done")
        mesh.barrier()

    def _report(
        self, spec: JobSpec, tally: Tally, usage: list[_Usage], misfit: float | None
    ) -> RunReport:
        saving = self.saving
        return RunReport(
            **msgspec.structs.asdict(tally),
            job=self.job,
            scan=spec.source.path,
            volumes=[volume.path for volume in spec.gathered]
            + [part for _, _, parts in usage for part in parts],
            iterations=spec.problem.iterations,
            saved=saving.saved,
            resumed_from=[recovery.iteration for recovery in self.team.recoveries],
            recoveries=self.team.recoveries,
            save_seconds=saving.seconds,
            nodes=self.workspace.mesh.size,
            cache=spec.problem.tolerance is not None,
            misfit=misfit,
            parameters=dict(spec.solved_volumes[0].parameters),
            phases=dict(self.workspace.timer.seconds),
            peak_memory=max(peak for peak, _, _ in usage),
            bytes_sent=sum(sent for _, sent, _ in usage),
            notices=[saving.notice] if saving.notice else [],
        )
