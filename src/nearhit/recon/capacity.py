"""Holding a job's needs against the nodes that are to run it."""

import ctypes
from collections import Counter

import numpy as np

from nearhit.cluster import jobs
from nearhit.cluster.handle import Cluster, Member
from nearhit.cluster.resources import machine_memory
from nearhit.errors import NearhitError
from nearhit.recon.mesh import Mesh
from nearhit.recon.needs import Budget, Needs, size_text
from nearhit.recon.spec import JobSpec
from nearhit.state.ledger import Ledger
from nearhit.state.saves import free_space

_OF_THE_MACHINE = 0.9
"""Without `--memory`, the nodes on a machine divide this much of its memory between them."""
_M_MMAP_THRESHOLD = -3


def needs_of(spec: JobSpec, team: list[Member]) -> Needs:
    return Needs.of(
        spec.problem.geometry,
        len(team),
        max(node.cores for node in team),
        len(spec.problem.tv_weights),
        spec.problem.tolerance is not None,
        spec.source.remove_stripe_method != "none",
    )


def agree_on_budget(spec: JobSpec, team: list[Member], mesh: Mesh) -> Budget:
    """Collective. The node with the least memory sets it."""
    me = team[mesh.rank]
    neighbours = sum(node.host == me.host for node in team)
    limits = np.zeros(mesh.size, np.int64)
    limits[mesh.rank] = me.memory or _OF_THE_MACHINE * machine_memory() / neighbours
    limits = mesh.allreduce(limits)
    if me.memory:
        # Or each thread's heap would keep tens of megabytes of the arrays that it has freed.
        ctypes.CDLL(None).mallopt(_M_MMAP_THRESHOLD, 1 << 20)
    return _budget(needs_of(spec, team), team[limits.argmin()], int(limits.min()))


def check_nodes(cluster: Cluster, job: str, spec: JobSpec, team: list[Member]) -> None:
    """Refuse now a job that these nodes cannot hold."""
    team = team[: spec.tiles]
    needs = needs_of(spec, team)
    disk = needs.saves_disk
    if limited := [(node.memory, node) for node in team if node.memory]:
        limit, node = min(limited, key=lambda pair: pair[0])
        disk += needs.scratch_disk(_budget(needs, node, limit))
        for other in set(jobs.active(cluster)) - {job}:
            if (record := Ledger(cluster.registry, other).read()) and record.status == "running":
                raise NearhitError(
                    f"job {other} is using the --memory of {node.name}, and nodes with a limit "
                    "run one job at a time. Wait for it, or cancel it with `nearhit jobs cancel`."
                )
    record = Ledger(cluster.registry, job).read()
    if not (record and record.needs_state):  # or else its own files take up the space
        _check_disks(cluster, team, disk)


def _budget(needs: Needs, node: Member, limit: int) -> Budget:
    whose = "--memory" if node.memory else f"the share of its machine that {node.name} has"
    return needs.budget(limit, whose)


def _check_disks(cluster: Cluster, team: list[Member], each: int) -> None:
    found = free_space(cluster, team)
    sharing = Counter((node.host, space.device) for node, space in found)
    for node, space in found:
        needed = each * sharing[node.host, space.device]
        if needed > space.free:
            raise NearhitError(
                f"saved and offloaded state needs {size_text(needed)} on the disk of "
                f"{node.data_dir} ({node.name}), which has {size_text(space.free)} free"
            )
