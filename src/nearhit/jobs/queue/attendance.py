"""The commands that wait for a job."""

from collections.abc import Iterable
from contextlib import suppress

from nearhit.cluster.handle import Cluster
from nearhit.jobs.messages import ping
from nearhit.jobs.records import JobRecords
from nearhit.parallel import parallel_map
from nearhit.wire import Address
from nearhit.wire.connection import Connection

_ANSWER_SECONDS = 1.5
_WAKING_SECONDS = 0.5
_AT_ONCE = 64


def is_attended(cluster: Cluster, job: str) -> bool:
    for address in _commands(cluster, job):
        with suppress(OSError), Connection.open(address, cluster.secret, _ANSWER_SECONDS):
            return True
    return False


def wake(cluster: Cluster, jobs: Iterable[str]) -> None:
    """A command whose job is far back in the queue seldom looks at it. Failures only cost time."""
    if commands := [(address, job) for job in jobs for address in _commands(cluster, job)]:
        parallel_map(
            lambda c: ping(c[0], cluster.secret, c[1], _WAKING_SECONDS), commands, _AT_ONCE
        )


def _commands(cluster: Cluster, job: str) -> tuple[Address, ...]:
    orders = JobRecords(cluster.registry, job).orders.peek()
    return orders.relays if orders else ()
