"""Whether any command waits for a job."""

from contextlib import suppress

from nearhit.cluster.handle import Cluster
from nearhit.jobs.records import JobRecords
from nearhit.wire.connection import Connection

_ANSWER_SECONDS = 1.5


def is_attended(cluster: Cluster, job: str) -> bool:
    orders = JobRecords(cluster.registry, job).orders.peek()
    for address in orders.relays if orders else ():
        with suppress(OSError), Connection.open(address, cluster.secret, _ANSWER_SECONDS):
            return True
    return False
