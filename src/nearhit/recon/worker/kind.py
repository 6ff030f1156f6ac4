"""A reconstruction, as the runtime of jobs sees it."""

from functools import partial
from typing import Self

from nearhit.backends.errors import DeviceFailed
from nearhit.backends.host.arrays import DATA_TERM, START
from nearhit.cluster.handle import Cluster
from nearhit.cluster.registry.base import Registry
from nearhit.engine.error_limits import CLOSING_ITERATIONS
from nearhit.jobs.kinds import Job, Seat, Sizing
from nearhit.recon.job.findings import prepared_job
from nearhit.recon.job.options import MOST_ITERATIONS
from nearhit.recon.job.spec import FORMAT, JobSpec
from nearhit.recon.queue import drafts, lost_finish, lost_runs
from nearhit.recon.queue.capacity import JobSizing
from nearhit.recon.upgrade import formats
from nearhit.recon.upgrade.faults import has_hasty_surroundings
from nearhit.state.records import JobRecord
from nearhit.state.saves.recall import Recall


class Reconstruction(Job):
    def __init__(self, spec: JobSpec) -> None:
        self.spec, self.iterations, self.most_nodes = spec, spec.problem.iterations, spec.most_nodes
        self.outputs, self.home = tuple(volume.path for volume in spec.volumes), spec.home
        most = self.iterations if has_hasty_surroundings(spec) else MOST_ITERATIONS
        self.most_iterations = 0 if spec.problem.direct else most
        self.closing_iterations = 1 if spec.problem.tolerance is None else CLOSING_ITERATIONS
        self.remade = () if spec.request.region and spec.request.may_zoom else (DATA_TERM, START)

    @classmethod
    def load(cls, stored: bytes) -> Self:
        return cls(formats.read_spec(stored))

    def sizing(self, registry: Registry, record: JobRecord | None) -> Sizing:
        return JobSizing(prepared_job(registry, self.spec, record))

    def run_epoch(self, seat: Seat) -> None:
        from nearhit.recon.worker.epoch import Epoch  # commands and agents have no use for it

        Epoch(seat, self.spec).run()

    def hold(self, registry: Registry, job: str) -> bool:
        if is_outdated := self.spec.format != FORMAT:
            formats.hold(registry, job)
        return is_outdated

    def spoilt_process(self) -> str:
        return DeviceFailed.first

    def abandon(self, cluster: Cluster, run: str) -> None:
        volumes = [*self.spec.gathered, *drafts.moved_along(cluster, self.spec)]
        drafts.abandon_drafts(cluster, volumes, run)

    def note_if_finished(
        self, cluster: Cluster, record: JobRecord, disks: Recall | None = None
    ) -> JobRecord:
        if disks:
            return lost_finish.note_if_finished_before(cluster, record, disks)
        return lost_finish.note_if_finished(cluster, record)

    def has_finished_on(self, disks: Recall, record: JobRecord) -> bool:
        return lost_finish.was_finished_before(self.spec, record, disks)

    def adopt_lost_run(self, cluster: Cluster, job: str) -> None:
        lost_runs.go_over(cluster, job, partial(lost_runs.review_without_scan, self.spec))
