"""Recording again the end of a job, which a restored registry has lost."""

from dataclasses import replace
from pathlib import Path

from nearhit.cluster.handle import Cluster
from nearhit.jobs.queue.attendance import is_attended
from nearhit.jobs.queue.room import solving_nodes
from nearhit.jobs.records import JobRecords
from nearhit.recon.job import parts
from nearhit.recon.job.findings import prepared_job
from nearhit.recon.job.lost_report import report_of_paths, report_without_figures
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.queue.lost_runs import is_whole
from nearhit.recon.upgrade.formats import read_spec
from nearhit.scans.volumes import staging
from nearhit.scans.volumes.spec import bare_name
from nearhit.state.ledger import job_of
from nearhit.state.records import JobRecord
from nearhit.state.saves.recall import Recall


def note_if_finished(cluster: Cluster, record: JobRecord) -> JobRecord:
    """It is done if this very run has made all its volumes, or all their parts."""
    job_records = JobRecords(cluster.registry, job := job_of(record.run))
    if not record.needs_state or _may_be_finishing(cluster, job_records, record):
        return record
    spec = read_spec(job_records.ledger.spec(record))
    prepared = prepared_job(cluster.registry, spec, record)
    if spec.out_on_nodes:
        disks = Recall(cluster, job, solving_nodes(cluster))
        epoch = max(record.epoch, _last_to_write(disks, record.run))
        report = _from_parts(prepared, record, disks, epoch)
    elif all(staging.is_published(volume, record.run) for volume in spec.gathered):
        epoch, report = record.epoch, report_without_figures(job, prepared, record)
    else:
        return record
    return _note(job_records, prepared, record, epoch, report) if report else record


def was_finished_before(spec: JobSpec, record: JobRecord, disks: Recall) -> bool:
    """Whether a registry has seen the run end, and all those parts are still on these disks."""
    epoch, size = _last_to_write(disks, record.run), spec.volumes[0].pixel_size
    were_done = parts.were_done(disks.by_node, record.run, epoch, size)
    return were_done and bool(parts.of_whole_volume(disks.by_node, record.run, epoch))


def note_if_finished_before(cluster: Cluster, record: JobRecord, disks: Recall) -> JobRecord:
    """The `disks` must be of nodes that have left `record`'s epoch, which could replace parts."""
    if not (epoch := _last_to_write(disks, record.run)):
        return record
    job_records = JobRecords(cluster.registry, job_of(record.run))
    spec = read_spec(job_records.ledger.spec(record))
    prepared = prepared_job(cluster.registry, spec, record)
    report = was_finished_before(spec, record, disks) and _from_parts(
        prepared, record, disks, epoch
    )
    return _note(job_records, prepared, record, epoch, report) if report else record


def _note(
    job_records: JobRecords, prepared: PreparedJob, record: JobRecord, epoch: int, report: RunReport
) -> JobRecord:
    report.shifts = list(prepared.shifts) if prepared.is_examined else []
    posted = job_records.report(record.without_team(epoch), RunReport)
    if not posted.peek():
        posted.post(report)
    return job_records.ledger.note_finished(record.run, epoch, max(epoch, record.epoch))


def _may_be_finishing(cluster: Cluster, job_records: JobRecords, record: JobRecord) -> bool:
    """Volumes are named before the end is recorded. Such a job's nodes still make its report."""
    if record.saved:
        return is_whole(cluster, record)
    progress = job_records.progress.peek()
    is_at_its_end = progress and progress.state in ("finishing", "done")
    return bool(is_at_its_end) or is_attended(cluster, job_records.job)


def _last_to_write(disks: Recall, run: str) -> int:
    """The last epoch that has begun any of the run's parts, or 0."""
    return max((held.part_runs.get(run, 0) for held in disks.by_node.values()), default=0)


def _from_parts(
    prepared: PreparedJob, record: JobRecord, disks: Recall, epoch: int
) -> RunReport | None:
    """If that epoch has named them all."""
    if not (paths := parts.of_whole_volume(disks.by_node, record.run, epoch)):
        return None
    stems = {bare_name(Path(volume.path)) for volume in prepared.spec.volumes}
    doubted = {path for path in paths if bare_name(Path(path)).rpartition("_y")[0] not in stems}
    prepared = replace(prepared, length=parts.iterations_of(disks.by_node, record.run, epoch))
    return report_of_paths(job_of(record.run), prepared, record, paths, doubted)
