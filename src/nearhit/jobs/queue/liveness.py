"""Telling the jobs that are running from those that only have not ended."""

import time
from contextlib import suppress

import msgspec

from nearhit.cluster import jobs
from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership import control
from nearhit.jobs.queue.admission import Queue
from nearhit.jobs.queue.attendance import is_attended
from nearhit.jobs.queue.room import solving_nodes
from nearhit.jobs.records import OWN_PROGRAM, JobRecords
from nearhit.state.ledger import list_jobs

_FOR_A_BEAT = 1.0


def statuses(cluster: Cluster) -> dict[str, str]:
    """Each job's status in the ledger, or else `queued`, `solved` or `interrupted`."""
    found: dict[str, str] = {job: each.status for job, each in list_jobs(cluster.registry).items()}
    unended = {job for job, status in found.items() if status == "running"}
    queued = unended.intersection(Queue(cluster).waiting())
    idle = unended - _alive(cluster, unended.intersection(jobs.active(cluster)))
    idle -= {job for job in idle - queued if _has_a_program(cluster, job)}
    found |= dict.fromkeys(idle, "interrupted") | dict.fromkeys(queued, "queued")
    return found | dict.fromkeys(unended & Queue(cluster).parked(), "solved")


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
