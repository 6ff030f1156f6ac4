"""What a job may do while every copy of some part of its last save is out of reach.

Starting again from the scan gives up saved work, so one failure must never lead there: not a cut
that leaves this worker among a minority, nor a stop of all nodes after which few are back yet.
"""

from collections.abc import Callable, Sequence

from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership import control
from nearhit.cluster.membership.member import Member
from nearhit.recon.job.records import JobRecords
from nearhit.recon.queue.admission import Queue
from nearhit.recon.worker.election_steps import LastResort
from nearhit.recon.worker.listener import PROBE_SECONDS
from nearhit.wire import Address, NotListening
from nearhit.wire.connection import Connection


def last_resort(cluster: Cluster, job: str, team: list[Member]) -> LastResort:
    """`team` is that of the job's last epoch."""
    nodes = [node for node in cluster.members() if not node.cache_only]
    up = [node for node in nodes if node.up]
    is_standing = Queue(cluster).holds(job)
    has_survivors = not {node.life for node in up}.isdisjoint(node.life for node in team)
    if is_standing and not (has_survivors or _has_a_command(cluster, job)):
        return LastResort.WAIT  # its nodes return in their own time, and nobody is waiting
    if len(up) == len(nodes) and {node.disk for node in up} >= {node.disk for node in team}:
        return LastResort.STOP  # no disk is away, so the copies are damaged
    if not _has_its_scan(cluster, job):
        return LastResort.WAIT if is_standing else LastResort.STOP
    if has_survivors:
        names = {node.name for node in team}
        asked = [node for node in nodes if node.name in names]
        if _most(asked, lambda node: _answers(cluster, node.control, or_refuses=True)):
            return LastResort.START_AGAIN
    elif is_standing and _most(nodes, lambda node: node.up and _answers(cluster, node.control)):
        return LastResort.START_AGAIN
    # A private cluster gets no nodes back, and its next launch may be on the right machines.
    return LastResort.WAIT if is_standing else LastResort.STOP


def _most(nodes: Sequence[Member], test: Callable[[Member], bool]) -> bool:
    return 2 * sum(control.for_each(nodes, test)) > len(nodes)


def _has_its_scan(cluster: Cluster, job: str) -> bool:
    orders = JobRecords(cluster.registry, job).orders.peek()
    return not orders or orders.has_scan


def _has_a_command(cluster: Cluster, job: str) -> bool:
    orders = JobRecords(cluster.registry, job).orders.peek()
    return any(_answers(cluster, address) for address in (orders.relays if orders else ()))


def _answers(cluster: Cluster, address: Address, or_refuses: bool = False) -> bool:
    """A machine that refuses the connection has lost its node, but is not cut off from here."""
    try:
        with Connection.open(address, cluster.secret, PROBE_SECONDS):
            return True
    except OSError as error:
        return or_refuses and isinstance(error, NotListening)
