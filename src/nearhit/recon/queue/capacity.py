"""What a reconstruction needs of its nodes, and refusing one that they could never hold."""

import math
import os
import shutil
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.checks.geometry.roll import can_fill_corners, corners_to_fill
from nearhit.cluster.handle import Cluster, Member
from nearhit.cluster.resources import machine_identity, size_text
from nearhit.engine.budget import Budget
from nearhit.engine.form import Form
from nearhit.engine.payoff import choose_form
from nearhit.errors import NearhitError
from nearhit.jobs.queue import team_choice
from nearhit.jobs.queue.admission import Queue
from nearhit.jobs.queue.room import (
    OUTPUT_DISK,
    DiskUse,
    Holding,
    OutputDisk,
    disk_use,
    memory_left,
    reserve,
    solving_nodes,
)
from nearhit.lamino.geometry import Geometry
from nearhit.recon.job.memory import Instrument, MemoryNeeds, form_on_one_machine
from nearhit.recon.job.prepared import PreparedJob
from nearhit.recon.job.region_memory import needs_with_zoom
from nearhit.recon.job.spec import FORMAT, JobSpec
from nearhit.scans.prepare.preparer import rows_beside
from nearhit.scans.volumes.target import target_of
from nearhit.state.records import LEAST_COPIES
from nearhit.team.mesh import Mesh

_LEEWAY = 64 << 20
"""What releases have added to the least memory: the cipher, the checks and a wide state's slack."""
_MOST_UNSEEN = 4
"""A slab may be this many times as thick as all that the detector can see."""
_GROWTH_BY_SPEED = 1.2
"""What a job reserves for a machine that turns out faster than its cores say. It may take that
much again from the slack in the reservation."""
_GROWTHS_TRIED = 32


def needs_of(
    prepared: PreparedJob, team: list[Member], any_roll: bool = False, form: Form | None = None
) -> MemoryNeeds:
    """In the `form` that an epoch has chosen, or else in the one that it would choose on CPUs."""
    needs = _needs_on(prepared, team, form or form_of(prepared, team), any_roll)
    return replace(needs, growth=useful_growth(prepared, team))


def form_of(prepared: PreparedJob, team: list[Member], device: str = "cpu") -> Form:
    """The job's kind of solve on this team. With no `team`, it is the kind that needs most."""
    problem, fastest = prepared.problem, Form.LEDGERS
    if team and problem.cache_must_pay and not has_slow_links(team):
        limit, node = memory_left(team, team)
        fastest = form_on_one_machine(partial(_needs_on, prepared, team), limit, bool(node.memory))
    spec = prepared.spec
    return choose_form(problem, spec.survey, fastest, device, bool(spec.request.region))


def has_slow_links(team: list[Member]) -> bool:
    """Whether its nodes are on several machines, or are to act as if they were."""
    is_apart = len({node.host for node in team}) > 1
    return is_apart or (len(team) > 1 and bool(os.environ.get(SOCKETS_ONLY_VARIABLE)))


def useful_growth(prepared: PreparedJob, team: list[Member]) -> float:
    """How many times an even share the fastest node may deserve. A region's shares stay even."""
    cores, is_apart = [node.cores for node in team], len({node.host for node in team}) > 1
    by_cores = max(cores) * len(team) / sum(cores)
    return 1.0 if prepared.zoom else by_cores * (_GROWTH_BY_SPEED if is_apart else 1)


def with_disks(needs: MemoryNeeds, disks: int) -> MemoryNeeds:
    """A team of one saves too, if another node lends its disk. One GPU usually solves so."""
    saves = needs.saves or (disks > 1 and needs.solver > 0)
    return replace(needs, saves=saves)


def _needs_on(
    prepared: PreparedJob, team: list[Member], form: Form, any_roll: bool = False
) -> MemoryNeeds:
    needs = _needs(prepared, len(team), max(node.cores for node in team), form, any_roll)
    return needs.with_encryption() if any(node.encrypts for node in team) else needs


class JobSizing(NamedTuple):
    """A reconstruction's `Sizing`."""

    prepared: PreparedJob
    growth: float = 1.0
    form: Form | None = None
    """Both as in `MemoryNeeds`, once the team is known."""

    @property
    def leeway(self) -> int:
        return _LEEWAY * _is_earlier(self.prepared.spec)

    def needs(self, nodes: int, cores: int, encrypts: bool, disks: int) -> MemoryNeeds:
        form = self.form or form_of(self.prepared, [])
        needs = replace(_needs(self.prepared, nodes, cores, form), growth=self.growth)
        return with_disks(needs.with_encryption() if encrypts else needs, disks)

    def disk(self, team: list[Member], disks: int, memory: int, copies: int) -> int:
        needs = with_disks(needs_of(prepared := self.prepared, team, form=self.form), disks)
        budget = budget_within(prepared, needs, memory, team[0])
        is_apart = len({node.host for node in team}) > 1
        parts = prepared.spec.out_on_nodes * _output_bytes(prepared.spec) // len(team)
        return saves_disk(needs, copies) + scratch_disk(needs, budget, is_apart) + parts


def fits(prepared: PreparedJob, team: list[Member]) -> bool:
    return team_choice.fits(JobSizing(prepared), team)


def team_for(prepared: PreparedJob, nodes: list[Member], most: int) -> list[Member]:
    return team_choice.team_for(JobSizing(prepared), nodes, most)


def output_disk(spec: JobSpec) -> OutputDisk | None:
    if not spec.gathered:
        return None
    folder = target_of(spec.gathered[0]).parent
    free = shutil.disk_usage(folder).free
    return OutputDisk(machine_identity(), os.stat(folder).st_dev, free, _output_bytes(spec))


class Room(NamedTuple):
    """What each node of a team has for a job. It is the same on all."""

    needs: MemoryNeeds
    budget_at: Callable[[float], Budget]
    """For a team whose largest share is so many times an even one."""
    growth: float
    """The most that there is memory and disk for, at full speed."""


def agree_on_room(
    cluster: Cluster,
    job: str,
    prepared: PreparedJob,
    team: list[Member],
    mesh: Mesh,
    copies: int,
    saves_often: bool,
    form: Form,
) -> Room:
    """Collective. The job's reservation sets it, or else the node with the least memory."""
    needs = needs_of(prepared, team, form=form)
    sizing = JobSizing(prepared, needs.growth, needs.form)
    mine = Queue(cluster).renew(job, sizing, team) if mesh.rank == 0 else 0
    limit, (_, tightest) = mesh.share(mine, int), memory_left(team, team)
    if mesh.size == 1:
        needs = with_disks(needs, len(solving_nodes(cluster)))

    def budget_at(growth: float) -> Budget:
        return budget_within(prepared, needs.grown(growth, saves_often), limit, tightest)

    if needs.growth == 1:
        return Room(needs, budget_at, 1.0)
    memory, disk = min(limit, needs.useful_memory), sizing.disk(team, len(team), limit, copies)
    free = min(mesh.gather(_free_disk(team, team[mesh.rank]), int), default=0)
    fitting = (
        growth
        for growth in np.linspace(_GROWTH_BY_SPEED * needs.growth, 1, _GROWTHS_TRIED).tolist()
        if growth * disk <= free and needs.grown(growth, saves_often).streaming_memory <= memory
    )
    return Room(needs, budget_at, mesh.share(next(fitting, 1.0), float))


def _free_disk(team: list[Member], node: Member) -> int:
    """The nodes of one machine may share a disk."""
    with suppress(OSError):
        return shutil.disk_usage(node.data_dir).free // sum(n.host == node.host for n in team)
    return 0


def _with_leeway(prepared: PreparedJob, needs: MemoryNeeds, limit: int) -> int:
    """An earlier release's job goes on a little over its limit. Beyond that, it is refused."""
    is_near = limit < needs.least_memory <= limit + _LEEWAY
    return needs.least_memory if is_near and _is_earlier(prepared.spec) else limit


def _lean_if_earlier(prepared: PreparedJob, needs: MemoryNeeds) -> MemoryNeeds:
    """Earlier releases planned less for a tall job, which can go on without its spare buffers."""
    lean = replace(needs, is_lean=True)
    return lean if lean.least_memory < needs.least_memory and _is_earlier(prepared.spec) else needs


def _is_earlier(spec: JobSpec) -> bool:
    return spec.is_converted or spec.format < FORMAT


def corner_share(geometry: Geometry, any_roll: bool = False) -> float:
    """How much of a frame is filled for its roll, or at most for one that the nodes may find."""
    if any_roll:
        return float(can_fill_corners(geometry))
    corners = corners_to_fill(geometry)
    return 0.0 if corners is None else float(corners.mean())


def _needs(
    prepared: PreparedJob, nodes: int, cores: int, form: Form, any_roll: bool = False
) -> MemoryNeeds:
    asked, problem, zoom = prepared.spec.request, prepared.problem, prepared.zoom
    moves = bool(asked.aligns or prepared.shifts or zoom)

    def needs_of(geometry: Geometry, solves: int) -> MemoryNeeds:
        needs = MemoryNeeds.of(
            geometry,
            nodes,
            cores,
            solves,
            form,
            prepared.spec.source.remove_stripe_method != "none",
            prepared.spec.gaps + corner_share(prepared.geometry, any_roll),
            prepared.spec.source.bin_factor,
            prepared.spec.decoding,
            Instrument(
                prepared.chain,
                moves,
                asked.aligns,
                asked.weighs_rays,
                rows_beside(prepared.spec.source),
            ),
        )
        return _lean_if_earlier(prepared, needs)

    solves = 0 if problem.direct else len(problem.tv_weights)
    needs = needs_with_zoom(needs_of, prepared.geometry, solves, zoom, nodes)
    return replace(needs, is_warm=bool(prepared.spec.initial))


def share_of(needs: MemoryNeeds, team: list[Member], node: Member) -> tuple[int, int]:
    """The most memory that a job takes on one `node` of its team, and what that node has."""
    whole = node.memory or memory_left([n for n in team if n.host == node.host], team)[0]
    return min(needs.useful_memory, memory_left(team, team)[0]), whole


def budget_within(prepared: PreparedJob, needs: MemoryNeeds, limit: int, node: Member) -> Budget:
    whose = "--memory" if node.memory else f"the share of its machine that {node.name} has"
    return needs.budget(_with_leeway(prepared, needs, limit), whose)


def saves_disk(needs: MemoryNeeds, copies: int) -> int:
    return needs.saves_disk * copies // LEAST_COPIES if copies > 1 else needs.one_copy_disk


def scratch_disk(needs: MemoryNeeds, budget: Budget, is_apart: bool) -> int:
    """Separate machines need the room to take over a lost one's offloaded state."""
    size = needs.scratch_disk(budget)
    return size + (size // (needs.nodes - 1) if is_apart and needs.nodes > 1 else 0)


def check_nodes(
    cluster: Cluster,
    prepared: PreparedJob,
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
    team = team_for(
        prepared, [*team, *(node for node in nodes if node.name not in names)], len(team)
    )
    needs = with_disks(needs_of(prepared, team), len(nodes))
    limit, tightest = memory_left(team, nodes)
    try:
        budget_within(prepared, needs, limit, tightest)
    except NearhitError as refusal:
        is_open = prepared.spec.request.roll is None and not prepared.is_examined
        least = needs_of(prepared, team, any_roll=is_open).least_memory
        more = f" If the nodes find a roll, it may need {size_text(least)}."
        more *= least > needs.least_memory
        raise NearhitError(f"{refusal}{more}{prepared.region_advice}") from None
    if not resumes:  # or else its own files take up the space
        _check_disks(cluster, prepared, team, limit, copies, others)
    notice = (
        f"this job from nearhit {prepared.spec.release} may now take "
        f"{size_text(needs.least_memory)} on each node,"
        f" which is {size_text(needs.least_memory - limit)} over its limit"
    )
    return [notice] * (needs.least_memory > limit)


def check_any_team_fits(prepared: PreparedJob, memory: int, nodes: int | None) -> None:
    """Before the nodes are known. The most of them, with a core each, need the least."""
    _needs(prepared, nodes or prepared.spec.most_nodes, 1, form_of(prepared, [])).budget(
        memory, "--memory"
    )


def must_share_files(
    prepared: PreparedJob, team: list[Member], budget: Budget, copies: int, is_saved: bool
) -> bool:
    """For the leader, before its team has used the disk: whether a team on one device lacks the
    room for saves of separate `copies`. If the job `is_saved`, one of them has its room already."""
    if len({node.host for node in team}) > 1:
        return False
    needs, folder = needs_of(prepared, team, form=budget.form), team[0].data_dir
    needed = len(team) * (copies * needs.one_copy_disk + needs.scratch_disk(budget))
    needed -= len(team) * is_saved * needs.saved
    try:
        free, device = shutil.disk_usage(folder).free, os.stat(folder).st_dev
        if any(os.stat(node.data_dir).st_dev != device for node in team):
            return False
    except OSError:
        return False
    with suppress(OSError):  # the nodes may not see the volume's folder
        output = output_disk(prepared.spec)
        needed += _output_bytes(prepared.spec) * (not output or output.device == device)
    return needs.saves and needed > free


def _check_disks(
    cluster: Cluster,
    prepared: PreparedJob,
    team: list[Member],
    limit: int,
    copies: int,
    others: Sequence[Holding],
) -> None:
    """Refuse a job that some disk has no room for, and say what would fit."""
    nodes, output, needs = (
        solving_nodes(cluster),
        output_disk(prepared.spec),
        needs_of(prepared, team),
    )

    def use(team: list[Member], limit: int, output: OutputDisk | None) -> list[DiskUse]:
        mine = Holding(reserve(JobSizing(prepared), team, 1, limit, copies), output)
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
    if disk.name != OUTPUT_DISK:
        ways.append("give the nodes a larger one (--work-dir, or a standing node's --data-dir)")
    if team[0].memory and not full(use(team, needs.useful_memory, output)):
        ways.append(f"allow --memory {size_text(needs.useful_memory)}")
    alone = team[:1], memory_left(team[:1], nodes)[0]
    if is_one_disk and needs.saves and fits(prepared, team[:1]) and not full(use(*alone, output)):
        ways.append("pass --nodes 1, which saves nothing")
    elif not is_one_disk and disk.name != OUTPUT_DISK:
        ways.append("use more machines")
    raise NearhitError(
        f"this job needs {size_text(disk.needed)} on {disk.name}, which has {size_text(disk.free)} "
        f"free. {', '.join(ways)}, or raise --binning by 1, which needs about an eighth."
        + prepared.region_advice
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
    return sum(volume.disk_bytes for volume in spec.volumes)
