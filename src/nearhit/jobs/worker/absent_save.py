"""Whether a job waits or stops while every copy of some part of its last save is out of reach.

It never gives the save up: nothing here can tell a lost disk from a late one.
"""

from nearhit.cluster.handle import Cluster
from nearhit.cluster.membership.member import Member
from nearhit.jobs.queue.admission import Queue
from nearhit.jobs.queue.attendance import is_attended
from nearhit.jobs.worker.election_steps import LastResort


def last_resort(cluster: Cluster, job: str, team: list[Member]) -> LastResort:
    """`team` is that of the job's last epoch."""
    if not Queue(cluster).ticket(job):
        return LastResort.STOP  # a private cluster gets no nodes back
    nodes = [node for node in cluster.members() if not node.cache_only]
    if not all(node.up for node in nodes):
        return LastResort.WAIT
    has_survivors = not {node.life for node in nodes}.isdisjoint(node.life for node in team)
    # A cluster that is starting may yet get nodes that its roster lacks.
    return LastResort.STOP if has_survivors or is_attended(cluster, job) else LastResort.WAIT
