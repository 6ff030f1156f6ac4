"""Which jobs the nodes keep workers running for."""

import msgspec

from nearhit.cluster import control, roster
from nearhit.cluster.handle import Cluster
from nearhit.cluster.member import Member


class Assignment(msgspec.Struct, frozen=True):
    """The line of JSON that a worker reads from its standard input."""

    cluster: str
    node: Member
    job: str
    host: str  # to listen on; peers reach the worker at `node.agent[0]`


def activate(cluster: Cluster, job: str) -> None:
    """Have every node with a disk run a worker for the job, now and whenever it joins."""
    _announce(cluster, job, active=True)


def deactivate(cluster: Cluster, job: str) -> None:
    """Kill the job's workers. Its saved state stays."""
    _announce(cluster, job, active=False)


def active(cluster: Cluster) -> list[str]:
    return sorted(cluster.roster.refresh().jobs)


def _announce(cluster: Cluster, job: str, *, active: bool) -> None:
    cluster.registry.publish(roster.job_state(job, active=active))
    control.wake([m for m in cluster.members() if m.up and not m.cache_only], cluster.secret)
