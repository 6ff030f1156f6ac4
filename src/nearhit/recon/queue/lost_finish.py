"""Recording again the end of a job, which a restored registry has lost."""

from nearhit.cluster.handle import Cluster
from nearhit.recon.job.migration import read_spec, report_without_figures
from nearhit.recon.job.records import JobRecords
from nearhit.recon.queue.capacity import solving_nodes
from nearhit.scans.volumes import staging
from nearhit.state.ledger import job_of
from nearhit.state.records import JobRecord
from nearhit.state.saves.upkeep import available


def note_if_finished(cluster: Cluster, record: JobRecord) -> JobRecord:
    """It is done if its save has gone, and all its volumes bear the mark of this very run."""
    if not (record.needs_state and record.saved):
        return record
    job_records = JobRecords(cluster.registry, job := job_of(record.run))
    spec = read_spec(job_records.ledger.spec())
    if not (spec.gathered and all(staging.is_published(v, record.run) for v in spec.gathered)):
        return record
    if not available(cluster, job, record, solving_nodes(cluster)):
        return record  # the nodes can still make its report
    job_records.report(record).post(report_without_figures(job, spec, record))
    return job_records.ledger.set_status(None, "done", run=record.run)
