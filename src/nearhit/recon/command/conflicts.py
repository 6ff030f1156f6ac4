"""Unfinished jobs that have one of a command's outputs."""

import shlex
from collections.abc import Set
from contextlib import suppress

from nearhit.cluster import data_folder, jobs
from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError
from nearhit.jobs.messages import ping
from nearhit.jobs.queue import endings
from nearhit.jobs.queue.admission import Queue
from nearhit.jobs.records import JobRecords
from nearhit.recon.command.same_request import OTHER, Asked
from nearhit.recon.job.identity import outputs
from nearhit.recon.job.options import Options
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.upgrade import formats
from nearhit.recon.upgrade.formats import read_spec
from nearhit.scans.volumes.spec import VolumeSpec
from nearhit.scans.volumes.target import target_of
from nearhit.state.errors import UnknownJob
from nearhit.state.ledger import Ledger, list_jobs
from nearhit.state.records import JobRecord


def check_conflicts(
    cluster: Cluster, asked: Asked, spec: JobSpec, own: str, restart: bool
) -> list[str]:
    """A notice for each such job that has stopped, or that could never finish and is ended here.

    One that is still running is an error: it would later replace this job's volume.
    """
    orders = JobRecords(cluster.registry, own).orders.peek()
    if orders and not orders.has_scan and has_a_command(cluster, own):
        raise NearhitError(f"`nearhit jobs collect` is waiting for job {own}; end that first")
    notices = []
    for job, record in jobs_that_may_write(cluster, _places(spec)).items():
        if job != own and record.needs_state:
            with suppress(UnknownJob):
                notices.append(_check_job(cluster, asked, spec, job, record, restart))
    return [notice for notice in notices if notice]


def _check_job(
    cluster: Cluster, asked: Asked, spec: JobSpec, job: str, record: JobRecord, restart: bool
) -> str:
    ledger = Ledger(cluster.registry, job)
    theirs = read_spec(ledger.spec())
    if not (path := min(_places(spec) & _places(theirs), default="")):
        return ""
    difference = asked.difference(job, record)
    if not difference:  # an earlier release made it from this very command
        if restart:
            endings.cancel(cluster, job, record.run)
            return ""
        if endings.cancel_if_unsaved(cluster, job, record.run):
            return ""
    elif (
        asked.is_for_rewritten_files(job, record)
        and not has_a_command(cluster, job)
        and endings.cancel_if_unsaved(cluster, job, record.run)
    ):
        return f"cancelled job {job}, whose scan changed before it had been read"
    if formats.hold(cluster.registry, job):
        Queue(cluster).advance(ended=job)
        jobs.deactivate(cluster, job)
    if record.status == "running" and job in jobs.active(cluster):
        if theirs.gathered and spec.gathered:
            raise output_taken(cluster, job, path, difference)
    elif job not in Queue(cluster).waiting():
        return (
            f"{_described(job, difference)} left {path} unfinished. This run does not use its "
            f"state, which stays on disk until `{_cancel_command(cluster, job)}`"
        )
    return ""


def jobs_making(cluster: Cluster, options: Options) -> dict[str, str]:
    """For each unfinished job that has one of these outputs, its path."""
    ours, found = places_of(options), {}
    for job, record in jobs_that_may_write(cluster, ours).items():
        with suppress(UnknownJob):
            if record.needs_state:
                spec = read_spec(Ledger(cluster.registry, job).spec())
                found[job] = ours & _places(spec) if spec.gathered else set()
    return {job: min(paths) for job, paths in found.items() if paths}


def jobs_that_may_write(cluster: Cluster, places: Set[str], own: str = "") -> dict[str, JobRecord]:
    """All but those whose tickets name other outputs, so that a long queue need not be read."""
    tickets = Queue(cluster).tickets()
    others = {t.job for t in tickets if t.outputs and places.isdisjoint(t.outputs)} - {own}
    return {job: r for job, r in list_jobs(cluster.registry).items() if job not in others}


def places_of(options: Options) -> set[str]:
    return {str(target_of(VolumeSpec(path, kind, (0, 0, 0)))) for path, kind in outputs(options)}


def check_none_will_replace(cluster: Cluster, options: Options, but: str) -> None:
    """Raise if a job that goes on without a further command has one of these outputs."""
    if options.cluster or (cluster.folder and data_folder.in_use(cluster.folder)):
        for job, path in jobs_making(cluster, options).items():
            record = Ledger(cluster.registry, job).read()
            is_running = job != but and record and record.status == "running"
            if is_running and (job in jobs.active(cluster) or job in Queue(cluster).waiting()):
                raise output_taken(cluster, job, path, None)


def output_taken(cluster: Cluster, job: str, path: str, difference: str | None) -> NearhitError:
    return NearhitError(
        f"{_described(job, difference)} is still making {path}; "
        f"choose another --out, or end it with `{_cancel_command(cluster, job)}`"
    )


def _places(spec: JobSpec) -> set[str]:
    return {str(target_of(volume)) for volume in spec.volumes}


def has_a_command(cluster: Cluster, job: str) -> bool:
    """Such a command may see other files under the same names. It judges them itself."""
    orders = JobRecords(cluster.registry, job).orders.peek()
    return any(ping(at, cluster.secret, job) for at in (orders.relays if orders else ()))


def _described(job: str, difference: str | None) -> str:
    return f"job {job}, with {difference or OTHER},"


def _cancel_command(cluster: Cluster, job: str) -> str:
    return shlex.join(["nearhit", "jobs", "cancel", cluster.spec, job])
