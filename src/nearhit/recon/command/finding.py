"""What the registry and the nodes' disks hold of the job that a command asks for."""

from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError
from nearhit.jobs.queue.room import solving_nodes
from nearhit.jobs.records import JobRecords
from nearhit.recon.command import aliases, conflicts, decisions
from nearhit.recon.command.decisions import Step
from nearhit.recon.command.new_job import NewJob
from nearhit.recon.command.same_request import Asked
from nearhit.recon.job.findings import prepared_job
from nearhit.recon.job.lost_report import report_without_figures
from nearhit.recon.job.options import Options
from nearhit.recon.job.run_report import RunReport
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.queue.lost_finish import note_if_finished
from nearhit.recon.queue.lost_runs import saved_spec
from nearhit.recon.upgrade import formats
from nearhit.scans.volumes import staging
from nearhit.scans.volumes.spec import STORAGE, VolumeSpec
from nearhit.scans.volumes.target import is_whole as is_whole_volume
from nearhit.state.errors import UnknownJob
from nearhit.state.ledger import Ledger, list_jobs
from nearhit.state.records import JobRecord
from nearhit.state.saves.recall import Recall
from nearhit.state.saves.run_choice import choose_run


class Found(NamedTuple):
    """One reading of a job. A command goes by it until it submits, though the job may end."""

    job: str
    spec: JobSpec
    disks: Recall
    record: JobRecord | None
    step: Step
    superseded: list[VolumeSpec]
    """An earlier command's volumes, whose drafts this one has no use for."""
    report: RunReport | None = None
    """If the step is to report."""
    stranded: Sequence[str] = ()
    """Runs without a record, which `--restart` gives up."""

    @property
    def resumed(self) -> JobRecord | None:
        return self.record if self.step is Step.RESUME else None


def find_run(cluster: Cluster, asked: Asked, new: NewJob, options: Options) -> Found:
    job, record, disks = _read(cluster, asked, options)
    lost = () if record else _unrecorded(cluster, disks)
    stranded = aliases.stranded(cluster, options, lost)
    job_records, earlier, stored = JobRecords(cluster.registry, job), list[VolumeSpec](), None
    is_collected = bool(record and record.status == "done" and job_records.collected(record).peek())
    step = decisions.next_step(record, options.restart, is_collected)
    if record:
        with suppress(UnknownJob):  # another command may have forgotten it by now
            earlier += formats.read_spec(job_records.ledger.spec(record)).volumes
            stored = None if step is Step.BEGIN else asked.resuming(job, record)
    if stored and stored.is_converted and step is Step.REPORT and options.overwrite:
        stored = None  # the user may be solving it again because of that release's faults
    if stored:
        found = Found(
            job, stored, disks, record, step, decisions.superseded(earlier, stored.volumes)
        )
        if step is Step.RESUME:
            return found
        if report := _report_of(found, job_records):
            return found._replace(report=report)
    spec = asked.placed(new.spec_for(solving_nodes(cluster)), job)
    step = Step.BEGIN if step is Step.REPORT else step
    superseded = decisions.superseded(earlier, spec.volumes)
    return Found(job, spec, disks, record, step, superseded, stranded=stranded)


def _read(cluster: Cluster, asked: Asked, options: Options) -> tuple[str, JobRecord | None, Recall]:
    """The job's record is brought up to the save that the disks hold, if the registry lost that."""
    places = conflicts.places_of(options)
    job = asked.find(records := conflicts.jobs_that_may_write(cluster, places, asked.job))
    disks = Recall(cluster, job, solving_nodes(cluster))
    is_unknown = job not in records and not disks.later_runs(None)
    if is_unknown and aliases.restore(cluster, asked, _unrecorded(cluster, disks)):
        job = asked.find(records := list_jobs(cluster.registry))
        disks = Recall(cluster, job, solving_nodes(cluster))
    lost, record = choose_run(disks, records.get(job), is_sound=partial(is_known_sound, disks))
    # Adopting stops a job. One that has a command goes over as it runs, once this has joined it.
    is_running = record and record.status == "running" and not options.restart
    if lost and not (is_running and conflicts.has_a_command(cluster, job)):
        aliases.restore_spec(cluster, asked, disks, lost)
        record = disks.adopt(lost.run, record)
    return job, record and note_if_finished(cluster, record), disks


def _unrecorded(cluster: Cluster, disks: Recall) -> set[str]:
    return {job for job in disks.other_jobs if not Ledger(cluster.registry, job).read()}


def is_known_sound(disks: Recall, lost: JobRecord) -> bool:
    """An earlier release's run may have a fault, so `LateDisks` reviews it."""
    return bool((spec := saved_spec(disks, lost.run)) and spec.is_known_sound)


def _report_of(found: Found, job_records: JobRecords) -> RunReport | None:
    """That of a finished run, if its volumes are still as this command wants them."""
    record, spec = found.record, found.spec
    assert record
    paths = (staging.published_path(volume, record.run) for volume in spec.gathered)
    if found.superseded or not all(path and is_whole_volume(path) for path in paths):
        return None
    report = job_records.report(record, RunReport).peek()
    if not spec.out_on_nodes:
        prepared = prepared_job(job_records.registry, spec, record)
        return report or report_without_figures(found.job, prepared, record)
    if report:
        report.volumes = list(map(found.disks.locate, report.volumes))
        report.doubts = {found.disks.locate(part): why for part, why in report.doubts.items()}
        if found.disks.missing_parts(report.volumes) or not are_stored_as_asked(report, spec):
            return None
        if not spec.volumes[0].overwrite:
            check_parts_in_reach(found.job, found.disks, report)
        elif _out_of_reach(found.disks, report):
            return None
    return report


def are_stored_as_asked(report: RunReport, spec: JobSpec) -> bool:
    """A command may have asked for another type or pixel size just as the parts were named."""
    made, asked = report.parameters, spec.volumes[0].parameters
    return all(made.get(name) == asked.get(name) for name in ("pixel_size", *STORAGE))


def check_parts_in_reach(job: str, disks: Recall, report: RunReport) -> None:
    """A node that has been retired has taken its part with it."""
    if away := _out_of_reach(disks, report):
        raise NearhitError(
            f"job {job} has finished, but the node that holds its part {away[0]} doesn't answer. "
            "Start that node and run the command again, or add --overwrite to make the volume anew"
        )


def _out_of_reach(disks: Recall, report: RunReport) -> list[str]:
    return [part for part in report.volumes if part.partition(":")[0] not in disks.by_node]
