"""A cluster's jobs, as `jobs list` shows them. A waiting job's ticket spares reading the job."""

import os
from contextlib import suppress

import msgspec

from nearhit.cluster.handle import Cluster
from nearhit.jobs.kinds import DEFAULT_KIND, UnknownKind, kind_of, parse_job
from nearhit.jobs.queue.line import Priority
from nearhit.jobs.queue.liveness import Standing, standings
from nearhit.jobs.records import JobRecords, Progress
from nearhit.state.errors import UnknownJob


class ListedJob(msgspec.Struct):
    """One row of `jobs list`. A job that has left the queue has no priority, owner or place."""

    id: str
    status: str
    iteration: int = 0
    iterations: int = 0
    saved_iteration: int | None = None
    place: int | None = None
    """Among the jobs that wait for room, from 1."""
    priority: Priority | None = None
    owner: str = ""
    outputs: tuple[str, ...] = ()
    notice: str = ""
    """Why the job's length and outputs are unknown."""


def list_jobs(cluster: str | os.PathLike[str]) -> list[ListedJob]:
    """The running jobs of a cluster or a work folder, the queue in order, and then the rest."""
    handle, listed = Cluster.open(cluster), []
    for job, standing in standings(handle).items():
        with suppress(UnknownJob):  # it has been forgotten meanwhile
            listed.append(_listed(JobRecords(handle.registry, job), standing))
    return listed


def _listed(job_records: JobRecords, standing: Standing) -> ListedJob:
    record, status, ticket, place = standing
    saved = record.saved_iteration
    row = ListedJob(job_records.job, status, saved or 0, saved_iteration=saved, place=place)
    if ticket:
        row.priority, row.owner = ticket.priority or "normal", ticket.owner
        row.iterations, row.outputs = ticket.iterations, ticket.outputs
    if not (row.outputs and row.owner):  # an earlier release left both owner and length out
        try:
            _add_specification(row, job_records, standing)
        except UnknownKind as error:
            row.notice = str(error)
            return row
    if not place and (progress := _progress(job_records)):
        row.iteration = max(row.iteration, progress.iteration)
        asked = None if status == "running" and progress.beat else job_records.length(record).peek()
        row.iterations = asked or progress.iterations or row.iterations
    return row


def _progress(job_records: JobRecords) -> Progress | None:
    with suppress(msgspec.DecodeError):
        return job_records.progress.peek()
    return None


def _add_specification(row: ListedJob, job_records: JobRecords, standing: Standing) -> None:
    job = parse_job(stored := job_records.ledger.spec(standing.record))
    row.iterations, row.outputs = job.iterations, job.outputs
    if row.status == "done" and kind_of(stored) == DEFAULT_KIND:
        from nearhit.recon.job.run_report import RunReport  # these import NumPy
        from nearhit.recon.upgrade.formats import read_spec

        report = job_records.report(standing.record, RunReport).peek() or RunReport()
        row.status = "doubtful" if report.doubts else row.status
        if report.volumes and read_spec(stored).gathered:
            row.outputs = tuple(report.volumes)
