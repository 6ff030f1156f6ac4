"""How much memory and disk a job needs on each node."""

from nearhit.cluster.member import Member
from nearhit.errors import NearhitError
from nearhit.recon.spec import Problem

_PROCESSES = 200 << 20
"""The agent, the cache process and a worker that holds no arrays."""
_PLANES_PER_CORE = 12


def array_budget(problem: Problem, node: Member) -> int | None:
    """The bytes that a worker may keep in its large arrays. The rest goes to disk."""
    if node.memory is None:
        return None
    plane = 8 * problem.geometry.n**2
    fixed = _PROCESSES + node.cores * _PLANES_PER_CORE * plane
    if problem.tolerance is not None:
        fixed += node.cache_memory
    if fixed > node.memory:
        raise NearhitError(
            f"node {node.name} needs at least {fixed >> 20} MiB for this job, "
            f"but --memory is {node.memory >> 20} MiB"
        )
    return node.memory - fixed


def check_nodes(problem: Problem, nodes: list[Member]) -> None:
    """Refuse now a job that these nodes cannot hold."""
    for node in nodes:
        array_budget(problem, node)
