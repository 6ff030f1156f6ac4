"""Holding a job's needs against its nodes, and against what other jobs have reserved on them."""

import math
import os
import shutil
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

import msgspec

from nearhit.checks.geometry.roll import can_fill_corners, corners_to_fill
from nearhit.cluster.handle import Cluster, Member
from nearhit.cluster.resources import machine_identity, machine_memory, size_text
from nearhit.engine.budget import Budget
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import Geometry
from nearhit.recon.job.memory import Instrument, MemoryNeeds
from nearhit.recon.job.region_memory import needs_with_zoom
from nearhit.recon.job.spec import FORMAT, JobSpec
from nearhit.scans.prepare.preparer import rows_beside
from nearhit.scans.volumes.target import target_of
from nearhit.state.records import LEAST_COPIES
from nearhit.state.saves.upkeep import free_space

_OF_THE_MACHINE = 0.9
"""The share of a machine's memory that the jobs on its nodes may have between them."""
_SPARE_WORKER = 64 << 20
"""A job also has a waiting worker on each node that is not in its team."""
_LEEWAY = 64 << 20
"""What releases have added to the least memory: the cipher, the checks and a wide state's slack."""
_OUTPUT_DISK = "the disk of --out"
_MOST_UNSEEN = 4
"""A slab may be this many times as thick as all that the detector can see."""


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

    @classmethod
    def of(cls, spec: JobSpec) -> "OutputDisk | None":
        if not spec.gathered:
            return None
        folder = target_of(spec.gathered[0]).parent
        free = shutil.disk_usage(folder).free
        return cls(machine_identity(), os.stat(folder).st_dev, free, _output_bytes(spec))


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


def needs_of(spec: JobSpec, team: list[Member], any_roll: bool = False) -> MemoryNeeds:
    return _on(team, _needs(spec, len(team), max(node.cores for node in team), any_roll))


def with_disks(needs: MemoryNeeds, disks: int) -> MemoryNeeds:
    """A team of one saves too, if another node lends its disk. One GPU usually solves so."""
    saves = needs.saves or (disks > 1 and needs.solver > 0)
    return replace(needs, saves=saves)


def _on(nodes: list[Member], needs: MemoryNeeds) -> MemoryNeeds:
    return needs.with_encryption() if any(node.encrypts for node in nodes) else needs


def fits(spec: JobSpec, team: list[Member]) -> bool:
    needs = needs_of(spec, team)
    return needs.least_memory <= _with_leeway(spec, needs, memory_left(team, team)[0])


def _with_leeway(spec: JobSpec, needs: MemoryNeeds, limit: int) -> int:
    """An earlier release's job goes on a little over its limit. Beyond that, it is refused."""
    is_near = limit < needs.least_memory <= limit + _LEEWAY
    return needs.least_memory if is_near and _is_earlier(spec) else limit


def _lean_if_earlier(spec: JobSpec, needs: MemoryNeeds) -> MemoryNeeds:
    """Earlier releases planned less for a tall job, which can go on without its spare buffers."""
    lean = replace(needs, is_lean=True)
    return lean if lean.least_memory < needs.least_memory and _is_earlier(spec) else needs


def _is_earlier(spec: JobSpec) -> bool:
    return spec.is_converted or spec.format < FORMAT


def team_for(spec: JobSpec, nodes: list[Member], most: int) -> list[Member]:
    """The largest team of at most `most` that has the memory, preferring earlier `nodes`.

    If none has, it is simply the first `most`. Each node needs more as the team shrinks, and as its
    largest node has more cores.
    """
    if not (first := nodes[:most]) or fits(spec, first):
        return first
    for size in range(len(first), 0, -1):
        for cores in sorted({node.cores for node in nodes}, reverse=True):
            if len(able := [node for node in nodes if node.cores <= cores]) >= size:
                least = _on(able, _needs(spec, size, cores)).least_memory
                team = _with_room(able, least)[:size]
                if len(team) == size and fits(spec, team):
                    return team
    return first


def _with_room(nodes: list[Member], least: int) -> list[Member]:
    """Those that have `least` bytes, beside the earlier ones on their machine."""
    hosts: dict[str, list[Member]] = {}
    for node in nodes:
        sharing = [*hosts.get(node.host, []), node]
        if memory_left(sharing, sharing)[0] >= least:
            hosts[node.host] = sharing
    names = {node.name for sharing in hosts.values() for node in sharing}
    return [node for node in nodes if node.name in names]


def corner_share(geometry: Geometry, any_roll: bool = False) -> float:
    """How much of a frame is filled for its roll, or at most for one that the nodes may find."""
    if any_roll:
        return float(can_fill_corners(geometry))
    corners = corners_to_fill(geometry)
    return 0.0 if corners is None else float(corners.mean())


def _needs(spec: JobSpec, nodes: int, cores: int, any_roll: bool = False) -> MemoryNeeds:
    asked, problem, zoom = spec.request, spec.problem, spec.zoom
    moves = bool(asked.aligns or spec.shifts or zoom)

    def needs_of(geometry: Geometry, solves: int) -> MemoryNeeds:
        needs = MemoryNeeds.of(
            geometry,
            nodes,
            cores,
            solves,
            problem.tolerance is not None,
            spec.source.remove_stripe_method != "none",
            spec.gaps + corner_share(problem.geometry, any_roll),
            spec.source.bin_factor,
            spec.decoding,
            Instrument(
                spec.chain, moves, asked.aligns, asked.weighs_rays, rows_beside(spec.source)
            ),
        )
        return _lean_if_earlier(spec, needs)

    solves = 0 if problem.direct else len(problem.tv_weights)
    needs = needs_with_zoom(needs_of, problem.geometry, solves, zoom, nodes)
    return replace(needs, is_warm=bool(spec.initial))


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


def share_of(spec: JobSpec, team: list[Member], node: Member) -> tuple[int, int]:
    """The most memory that a job takes on one `node` of its team, and what that node has."""
    whole = node.memory or memory_left([n for n in team if n.host == node.host], team)[0]
    return min(needs_of(spec, team).useful_memory, memory_left(team, team)[0]), whole


def budget_within(spec: JobSpec, needs: MemoryNeeds, limit: int, node: Member) -> Budget:
    whose = "--memory" if node.memory else f"the share of its machine that {node.name} has"
    return needs.budget(_with_leeway(spec, needs, limit), whose)


def saves_disk(needs: MemoryNeeds, copies: int) -> int:
    return needs.saves_disk * copies // LEAST_COPIES


def check_copies(copies: int, nodes: int) -> None:
    """By default, one node may solve without saves."""
    if copies > max(nodes, LEAST_COPIES):
        raise NearhitError(
            f"--copies {copies} needs as many nodes with a disk, not {nodes}; "
            "start more nodes, or lower --copies"
        )


def reserve(
    spec: JobSpec, needs: MemoryNeeds, team: list[Member], limit: int, copies: int
) -> Reservation:
    """As much of `limit` as the job has a use for, and the disk that it then needs."""
    memory = max(min(needs.useful_memory, limit), needs.least_memory)
    budget = budget_within(spec, needs, memory, team[0])
    disk = saves_disk(needs, copies) + needs.scratch_disk(budget)
    disk += spec.out_on_nodes * _output_bytes(spec) // len(team)
    return Reservation(tuple(node.name for node in team), memory, disk)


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
        disks.setdefault((output.host, output.device), (_OUTPUT_DISK, output.free))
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


def check_nodes(
    cluster: Cluster,
    spec: JobSpec,
    team: list[Member],
    others: Sequence[Holding],
    resumes: bool,
    copies: int,
) -> list[str]:
    """Refuse now a job that no team of this size or less could hold, even after the `others`.

    Returns notices for the user.
    """
    nodes = solving_nodes(cluster)
    names = {node.name for node in team}
    team = team_for(spec, [*team, *(node for node in nodes if node.name not in names)], len(team))
    needs = with_disks(needs_of(spec, team), len(nodes))
    limit, tightest = memory_left(team, nodes)
    try:
        budget_within(spec, needs, limit, tightest)
    except NearhitError as refusal:
        is_open = spec.request.roll is None and not spec.settled
        least = needs_of(spec, team, any_roll=is_open).least_memory
        more = f" If the nodes find a roll, it may need {size_text(least)}."
        more *= least > needs.least_memory
        raise NearhitError(f"{refusal}{more}{spec.region_advice}") from None
    if not resumes:  # or else its own files take up the space
        _check_disks(cluster, spec, team, limit, copies, others)
    notice = (
        f"this job from nearhit {spec.release} may now take {size_text(needs.least_memory)} on "
        f"each node, which is {size_text(needs.least_memory - limit)} over its limit"
    )
    return [notice] * (needs.least_memory > limit)


def check_any_team_fits(spec: JobSpec, memory: int, nodes: int | None) -> None:
    """Before the nodes are known. The most of them, with a core each, need the least."""
    _needs(spec, nodes or spec.most_nodes, 1).budget(memory, "--memory")


def must_share_files(
    spec: JobSpec, team: list[Member], budget: Budget, copies: int, is_saved: bool
) -> bool:
    """For the leader, before its team has used the disk: whether a team on one device lacks the
    room for saves of separate `copies`. If the job `is_saved`, one of them has its room already."""
    if len({node.host for node in team}) > 1:
        return False
    needs, folder = needs_of(spec, team), team[0].data_dir
    needed = len(team) * (saves_disk(needs, copies) + needs.scratch_disk(budget))
    needed -= len(team) * is_saved * needs.saved
    try:
        free, device = shutil.disk_usage(folder).free, os.stat(folder).st_dev
        if any(os.stat(node.data_dir).st_dev != device for node in team):
            return False
    except OSError:
        return False
    with suppress(OSError):  # the nodes may not see the volume's folder
        output = OutputDisk.of(spec)
        needed += _output_bytes(spec) * (not output or output.device == device)
    return needs.saves and needed > free


def _check_disks(
    cluster: Cluster,
    spec: JobSpec,
    team: list[Member],
    limit: int,
    copies: int,
    others: Sequence[Holding],
) -> None:
    """Refuse a job that some disk has no room for, and say what would fit."""
    nodes, output, needs = solving_nodes(cluster), OutputDisk.of(spec), needs_of(spec, team)

    def use(team: list[Member], limit: int, output: OutputDisk | None) -> list[DiskUse]:
        mine = Holding(reserve(spec, needs_of(spec, team), team, limit, copies), output)
        return disk_use(cluster, nodes, mine, others)

    def full(disks: list[DiskUse]) -> DiskUse | None:
        return next((disk for disk in disks if disk.needed > disk.free + disk.reserved), None)

    if not full(use(team, limit, output)):
        return
    is_one_disk = len({node.host for node in team}) == 1 == len(use(team, limit, None))
    copies = 1 if is_one_disk else copies  # see `must_share_files`
    if not (disk := full(use(team, limit, output))):
        return
    ways = [f"Free {size_text(disk.needed - disk.free - disk.reserved)} there"]
    if not full(use(team, limit, None)):
        ways.append("put --out on another disk")
    if disk.name != _OUTPUT_DISK:
        ways.append("give the nodes a larger one (--work-dir, or a standing node's --data-dir)")
    if team[0].memory and not full(use(team, needs.useful_memory, output)):
        ways.append(f"allow --memory {size_text(needs.useful_memory)}")
    alone = team[:1], memory_left(team[:1], nodes)[0]
    if is_one_disk and needs.saves and fits(spec, team[:1]) and not full(use(*alone, output)):
        ways.append("pass --nodes 1, which saves nothing")
    elif not is_one_disk and disk.name != _OUTPUT_DISK:
        ways.append("use more machines")
    raise NearhitError(
        f"this job needs {size_text(disk.needed)} on {disk.name}, which has {size_text(disk.free)} "
        f"free. {', '.join(ways)}, or raise --binning by 1, which needs about an eighth."
        + spec.region_advice
    )


def check_thickness(geometry: Geometry) -> None:
    """Refuse a slab that is nearly all out of the detector's sight, which is a slip of the pen."""
    g = geometry
    seen = math.ceil(g.height / math.cos(g.tilt) + g.n * abs(math.tan(g.tilt)))
    if g.nz > _MOST_UNSEEN * max(seen, 64):
        raise NearhitError(
            f"--slices {g.nz} is far more than the {seen} slices that the detector can see"
        )


def _output_bytes(spec: JobSpec) -> int:
    return sum(4 * math.prod(volume.shape) for volume in spec.volumes)
