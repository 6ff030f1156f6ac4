"""Which jobs the nodes keep workers running for."""

from collections.abc import Iterable

import msgspec

from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership import control, roster
from nearhit.cluster.membership.member import Member
from nearhit.cluster.membership.roster import Copy
from nearhit.wire import Address


class Assignment(msgspec.Struct, frozen=True, tag=True):
    """The line of JSON that a worker reads from its standard input."""

    cluster: str
    node: Member
    job: str
    host: str  # to listen on; peers reach the worker at `node.agent[0]`
    roster: Copy = Copy()


class Invitation(msgspec.Struct, frozen=True, tag=True):
    """A line that may come before that: a command has work that prepares its job."""

    cluster: str
    node: Member
    command: Address


def activate(cluster: Cluster, job: str) -> None:
    """Have every node with a disk run a worker for the job, now and whenever it joins."""
    switch(cluster, on=[job])


def deactivate(cluster: Cluster, job: str) -> None:
    """Kill the job's workers. Its saved state stays."""
    switch(cluster, off={job}.intersection(active(cluster)))


def active(cluster: Cluster) -> list[str]:
    return sorted(cluster.roster.refresh().jobs)


def switch(cluster: Cluster, *, on: Iterable[str] = (), off: Iterable[str] = ()) -> None:
    """Activate some jobs and deactivate others in one write."""
    rows: roster.Rows = {}
    for job, state in (dict.fromkeys(on, True) | dict.fromkeys(off, False)).items():
        rows |= roster.job_state(job, active=state)
    if rows:
        cluster.registry.publish(rows)
        control.wake([m for m in cluster.members() if m.up and not m.cache_only], cluster.secret)


def forget(cluster: Cluster, job: str) -> None:
    """Remove the roster's row of a job that ended long ago."""
    deactivate(cluster, job)
    for row in roster.job_state(job, active=False):
        cluster.registry.withdraw(row)
