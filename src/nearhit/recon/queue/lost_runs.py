"""Runs of a job that only the disks know, since the registry was lost or restored."""

from collections.abc import Callable
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from nearhit.cluster import last_user
from nearhit.cluster.handle import Cluster
from nearhit.errors import NearhitError
from nearhit.jobs.queue.room import solving_nodes
from nearhit.jobs.records import JobRecords
from nearhit.recon.job.findings import Alias, prepared_job
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.queue import capacity
from nearhit.recon.queue.drafts import abandon_drafts
from nearhit.recon.upgrade.formats import read_spec
from nearhit.scans.volumes import staging
from nearhit.state.ledger import ALIAS, Ledger, job_of
from nearhit.state.records import JobRecord
from nearhit.state.saves.recall import Recall
from nearhit.state.saves.upkeep import available

Review = Callable[[Recall, JobRecord], JobSpec | None]
"""Gives the specification with which a lost run goes on, or None if it must not."""


def alias_in(disks: Recall, run: str) -> Alias | None:
    stored = disks.finding(run, ALIAS)
    return msgspec.msgpack.decode(stored, type=Alias) if stored else None


def saved_spec(disks: Recall, run: str) -> JobSpec | None:
    """That of one of the disks' `later_runs`, as its receipts have it: without the angles."""
    return read_spec(alias.spec) if (alias := alias_in(disks, run)) else None


def with_angles(spec: JobSpec, angles: tuple[float, ...]) -> JobSpec:
    geometry = replace(spec.problem.geometry, angles=angles)
    return replace(spec, problem=replace(spec.problem, geometry=geometry))


def is_whole(cluster: Cluster, run: JobRecord) -> bool:
    """Whether all of its save is in reach."""
    return not available(cluster, job_of(run.run), run, solving_nodes(cluster))


def prepare_drafts(cluster: Cluster, spec: JobSpec, run: str) -> None:
    for volume in spec.gathered:
        staging.prepare(volume, run)
        last_user.note(staging.folder_of(volume, run), cluster.folder)


def go_over(cluster: Cluster, job: str, review: Review) -> None:
    """Have a running job take the furthest whole save that is ahead of it and passes `review`.

    One swap of the record changes the run, its save and its specification.
    """
    ledger, disks = Ledger(cluster.registry, job), Recall(cluster, job, solving_nodes(cluster))
    if not ((record := ledger.read()) and record.status == "running"):
        return
    record = disks.catch_up(record)
    for lost in sorted(disks.later_runs(record), key=lambda each: -disks.furthest(each.run)):
        spec = review(disks, lost) if _is_ahead(cluster, disks, lost) else None
        if spec:  # or the crash of a lone holder would stop the job
            disks.restore_copies(lost)
        if not (spec and _is_ahead(cluster, disks, lost)):  # both can take long
            continue
        if not _fits(cluster, prepared_job(cluster.registry, spec, record), record):
            continue
        volumes = read_spec(ledger.spec(record)).gathered
        ledger.store_spec(msgspec.json.encode(spec), lost)
        if all(staging.is_prepared(volume, record.run) for volume in volumes):
            with suppress(NearhitError):  # each command tries again, on its own machine
                prepare_drafts(cluster, spec, lost.run)
        now = disks.adopt(lost.run, record, goes_on=True)
        # The team may not have heard yet, and must not publish.
        for run, drafts in (record.run, volumes), (lost.run, spec.gathered):
            if not (run == now.run and now.needs_state):
                abandon_drafts(cluster, drafts, run)
        return


def _is_ahead(cluster: Cluster, disks: Recall, lost: JobRecord) -> bool:
    """Whether its save is whole, and further than the job has got in a run that hasn't ended."""
    job_records = JobRecords(cluster.registry, job_of(lost.run))
    record, progress = job_records.ledger.read(), job_records.progress.peek()
    if not (record and lost.saved and is_whole(cluster, lost)):
        return False
    saved = record.saved.iteration if record.saved and is_whole(cluster, record) else -1
    reached = max(saved, progress.iteration if progress else 0)
    if lost.saved.iteration <= reached and not disks.is_followed(record.run):
        return False
    volumes = read_spec(job_records.ledger.spec(record)).gathered
    return not any(staging.is_published(volume, record.run) for volume in volumes)


def _fits(cluster: Cluster, prepared: PreparedJob, record: JobRecord) -> bool:
    """A cached run needs more memory than an exact one."""
    orders = JobRecords(cluster.registry, job_of(record.run)).orders.peek()
    most = min(
        (orders.settings.nodes if orders else None) or prepared.spec.most_nodes,
        prepared.spec.most_nodes,
    )
    team = capacity.team_for(prepared, solving_nodes(cluster), most)
    return bool(team) and capacity.fits(prepared, team)


def review_without_scan(spec: JobSpec, disks: Recall, lost: JobRecord) -> JobSpec | None:
    """A worker's `Review`. It passes only what `spec` solves, with or without the cache."""

    def solved(each: JobSpec) -> tuple[object, ...]:
        problem = replace(with_angles(each, ()).problem, tolerance=None)
        files = each.identity, each.identity.files and each.change_times, each.source.corrections
        origin = each.format, each.release, each.iterates_again, each.doubt
        return origin, problem, files, each.survey, each.request, each.settled

    if not ((saved := saved_spec(disks, lost.run)) and solved(saved) == solved(spec)):
        return None
    return replace(spec, problem=replace(spec.problem, tolerance=saved.problem.tolerance))
