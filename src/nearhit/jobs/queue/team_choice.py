"""Which nodes a job should solve on, of those that could hold it."""

from collections import Counter
from collections.abc import Sequence

from nearhit.cluster.handle import Member
from nearhit.jobs.queue.room import Holding, memory_left
from nearhit.recon.job.spec import JobSpec
from nearhit.recon.queue.capacity import fits, needs_of, team_for


def best_team(spec: JobSpec, nodes: list[Member], most: int) -> list[Member]:
    """The largest that fits, but without small nodes that would make it offload its state.

    All get the smallest one's budget, and offloading more than doubles an iteration. So up to
    half of the team is given up to stay in memory.
    """

    def is_in_memory(team: list[Member]) -> bool:
        return needs_of(spec, team).iterating_memory <= memory_left(team, team)[0]

    if not (largest := team_for(spec, nodes, most)) or is_in_memory(largest):
        return largest
    own = {node.name: memory_left([node], [node])[0] for node in nodes}
    for least in sorted(set(own.values()))[1:]:
        team = [node for node in nodes if own[node.name] >= least][:most]
        if 2 * len(team) >= len(largest) and is_in_memory(team) and fits(spec, team):
            return team
    return largest


def least_busy_first(nodes: list[Member], others: Sequence[Holding]) -> list[Member]:
    jobs = Counter(name for other in others for name in other.reservation.team)
    return sorted(nodes, key=lambda node: jobs[node.name])
