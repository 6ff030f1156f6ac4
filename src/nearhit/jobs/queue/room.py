"""What jobs reserve of the nodes' memory and disks, and what is left."""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from nearhit.cluster.handle import Cluster, Member
from nearhit.cluster.resources import machine_memory
from nearhit.errors import NearhitError
from nearhit.jobs.kinds import Needs, Sizing
from nearhit.state.records import LEAST_COPIES
from nearhit.state.saves.upkeep import free_space

_OF_THE_MACHINE = 0.9
"""The share of a machine's memory that the jobs on its nodes may have between them."""
_SPARE_WORKER = 64 << 20
"""A job also has a waiting worker on each node that is not in its team."""
OUTPUT_DISK = "the disk of --out"


class Reservation(msgspec.Struct, frozen=True):
    """The bytes that a job may use on each node of its team."""

    team: tuple[str, ...]
    memory: int
    disk: int


class OutputDisk(msgspec.Struct, frozen=True):
    """The disk that is to hold a job's volumes, as its command saw it."""

    host: str
    device: int
    free: int
    size: int
    """Of the volumes."""


class Holding(NamedTuple):
    """All that one job takes of a cluster."""

    reservation: Reservation
    output: OutputDisk | None


class DiskUse(NamedTuple):
    """One disk: what a job needs of it, what it has free, and what others have reserved on it."""

    name: str
    needed: int
    free: int
    reserved: int


def solving_nodes(cluster: Cluster) -> list[Member]:
    return [node for node in cluster.members() if node.up and not node.cache_only]


def memory_left(
    team: list[Member], nodes: list[Member], others: Sequence[Reservation] = ()
) -> tuple[int, Member]:
    """What each node of `team` can have beside the `others`, and the node that sets this limit."""
    on_node: Counter[str] = Counter()
    on_host: Counter[str] = Counter()
    for other in others:
        names = set(other.team)
        for node in nodes:
            used = other.memory if node.name in names else _SPARE_WORKER
            on_node[node.name] += used
            on_host[node.host] += used
    neighbours = Counter(node.host for node in team)

    def left(node: Member) -> int:
        machine = _OF_THE_MACHINE * (node.machine_memory or machine_memory())
        share = int(machine - on_host[node.host]) // neighbours[node.host]
        if node.memory is None:
            return share
        return min(node.memory - on_node[node.name], share) if others else node.memory

    tightest = min(team, key=left)
    return left(tightest), tightest


def check_copies(copies: int, nodes: int) -> None:
    """By default, one node may solve without saves."""
    if copies > max(nodes, LEAST_COPIES):
        raise NearhitError(
            f"--copies {copies} needs as many nodes with a disk, not {nodes}; "
            "start more nodes, or lower --copies"
        )


def disk_use(
    cluster: Cluster, nodes: list[Member], mine: Holding, others: Sequence[Holding]
) -> list[DiskUse]:
    """Each disk that `mine` needs. Nodes that don't answer are left out."""
    holdings = [mine, *others]
    wanted = {name for holding in holdings for name in holding.reservation.team}
    disk_of: dict[str, tuple[str, int]] = {}
    disks: dict[tuple[str, int], tuple[str, int]] = {}
    for node, space in free_space(cluster, [node for node in nodes if node.name in wanted]):
        disk_of[node.name] = node.host, space.device
        name = f"the disk of {node.data_dir} ({node.name})"
        disks.setdefault(disk_of[node.name], (name, space.free))
    if output := mine.output:
        disks.setdefault((output.host, output.device), (OUTPUT_DISK, output.free))
    needed, reserved = Counter[tuple[str, int]](), Counter[tuple[str, int]]()
    for holding in holdings:
        total = needed if holding is mine else reserved
        for name in disk_of.keys() & holding.reservation.team:
            total[disk_of[name]] += holding.reservation.disk
        if output := holding.output:
            total[output.host, output.device] += output.size
    return [
        DiskUse(name, needed[disk], free, reserved[disk])
        for disk, (name, free) in disks.items()
        if needed[disk]
    ]


def needs_on(job: Sizing, team: list[Member], disks: int = 1) -> Needs:
    cores, encrypts = max(node.cores for node in team), any(node.encrypts for node in team)
    return job.needs(len(team), cores, encrypts, disks)


def reserve(job: Sizing, team: list[Member], disks: int, limit: int, copies: int) -> Reservation:
    """As much of `limit` as the job has a use for, and the disk that it then needs."""
    needs = needs_on(job, team, disks)
    memory = max(min(needs.useful_memory, limit), needs.least_memory)
    disk = job.disk(team, disks, memory, copies)
    return Reservation(tuple(node.name for node in team), memory, disk)
