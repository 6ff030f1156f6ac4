"""Recording again the end of a job, which a restored registry has lost."""

from pathlib import Path

from nearhit.cluster.handle import Cluster
from nearhit.recon.job import parts
from nearhit.recon.job.findings import as_solved
from nearhit.recon.job.migration import read_spec, report_of_paths, report_without_figures
from nearhit.recon.job.records import JobRecords
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.queue.attendance import is_attended
from nearhit.recon.queue.capacity import solving_nodes
from nearhit.recon.queue.lost_runs import is_whole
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
    spec = as_solved(cluster.registry, read_spec(job_records.ledger.spec(record)), record)
    if spec.out_on_nodes:
        epoch, report = _from_parts(cluster, spec, record)
    elif all(staging.is_published(volume, record.run) for volume in spec.gathered):
        epoch, report = record.epoch, report_without_figures(job, spec, record)
    else:
        return record
    if not report:
        return record
    report.shifts = list(spec.shifts) if spec.settled else []
    posted = job_records.report(record.without_team(epoch))
    if not posted.peek():
        posted.post(report)
    return job_records.ledger.note_finished(record.run, epoch)


def _may_be_finishing(cluster: Cluster, job_records: JobRecords, record: JobRecord) -> bool:
    """Volumes are named before the end is recorded. Such a job's nodes still make its report."""
    if record.saved:
        return is_whole(cluster, record)
    progress = job_records.progress.peek()
    is_at_its_end = progress and progress.state in ("finishing", "done")
    return bool(is_at_its_end) or is_attended(cluster, job_records.job)


def _from_parts(cluster: Cluster, spec: JobSpec, record: JobRecord) -> tuple[int, RunReport | None]:
    """The last epoch that wrote any, and a report if it named them all."""
    disks = Recall(cluster, job := job_of(record.run), solving_nodes(cluster)).by_node
    epoch = max([record.epoch, *(held.part_runs.get(record.run, 0) for held in disks.values())])
    if not (paths := parts.of_whole_volume(disks, record.run, epoch)):
        return epoch, None
    stems = {bare_name(Path(volume.path)) for volume in spec.volumes}
    doubted = {path for path in paths if bare_name(Path(path)).rpartition("_y")[0] not in stems}
    return epoch, report_of_paths(job, spec, record, paths, doubted)
