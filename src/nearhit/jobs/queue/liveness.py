"""Telling the jobs that are running from those that only have not ended."""

import time
from contextlib import suppress
from typing import NamedTuple

import msgspec

from nearhit.cluster import jobs
from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership import control
from nearhit.jobs.queue import line
from nearhit.jobs.queue.admission import Queue, Ticket
from nearhit.jobs.queue.attendance import is_attended
from nearhit.jobs.queue.room import solving_nodes
from nearhit.jobs.records import OWN_PROGRAM, JobRecords
from nearhit.state.ledger import list_jobs
from nearhit.state.records import JobRecord

_FOR_A_BEAT = 1.0


class Standing(NamedTuple):
    """What is known of a job without reading its specification."""

    record: JobRecord
    status: str
    """That in the ledger, or else `queued`, `suspended`, `solved` or `interrupted`."""
    ticket: Ticket | None
    place: int | None
    """Among the jobs that wait for room, from 1."""


def standings(cluster: Cluster) -> dict[str, Standing]:
    """The running jobs come first, then the queue in its order, and then the rest."""
    records = list_jobs(cluster.registry)
    unended = {job for job, record in records.items() if record.status == "running"}
    tickets = {t.job: t for t in Queue(cluster).tickets() if t.job in unended}
    places = {t.job: place for place, t in enumerate(line.waiting([*tickets.values()]), 1)}
    alive = _alive(cluster, unended.intersection(jobs.active(cluster)))

    def status(job: str) -> str:
        if (ticket := tickets.get(job)) and not ticket.reservation:
            return (
                "solved" if ticket.is_parked else "suspended" if ticket.gives_way_to else "queued"
            )
        is_idle = job in unended - alive and not _has_a_program(cluster, job)
        return "interrupted" if is_idle else records[job].status

    order = sorted(records, key=lambda job: (job not in tickets, places.get(job, 0)))
    return {j: Standing(records[j], status(j), tickets.get(j), places.get(j)) for j in order}


def statuses(cluster: Cluster) -> dict[str, str]:
    return {job: standing.status for job, standing in standings(cluster).items()}


def _has_a_program(cluster: Cluster, job: str) -> bool:
    progress = None
    with suppress(msgspec.DecodeError):  # such as another release's
        progress = JobRecords(cluster.registry, job).progress.peek()
    return bool(progress and progress.state == OWN_PROGRAM and is_attended(cluster, job))


def _alive(cluster: Cluster, active: set[str]) -> set[str]:
    """Agents keep workers for every active job. If none is in reach, the leader's beat shows."""
    if not active:
        return active
    posts = {job: JobRecords(cluster.registry, job).progress for job in active}
    before = {job: post.peek() for job, post in posts.items()}
    nodes = solving_nodes(cluster)
    if any(control.for_each(nodes, lambda node: control.probe(node, cluster.secret))):
        return active
    time.sleep(_FOR_A_BEAT)
    return {job for job, post in posts.items() if post.peek() != before[job]}
