"""Which nodes a job should solve on, of those that could hold it."""

from collections import Counter
from collections.abc import Sequence

from nearhit.cluster.handle import Member
from nearhit.jobs.kinds import Sizing
from nearhit.jobs.queue.room import Holding, memory_left, needs_on


def fits(job: Sizing, team: list[Member]) -> bool:
    return needs_on(job, team).least_memory <= memory_left(team, team)[0] + job.leeway


def team_for(job: Sizing, nodes: list[Member], most: int) -> list[Member]:
    """The largest team of at most `most` that has the memory, preferring earlier `nodes`.

    If none has, it is simply the first `most`. Each node needs more as the team shrinks, and as its
    largest node has more cores.
    """
    if not (first := nodes[:most]) or fits(job, first):
        return first
    for size in range(len(first), 0, -1):
        for cores in sorted({node.cores for node in nodes}, reverse=True):
            if len(able := [node for node in nodes if node.cores <= cores]) >= size:
                least = job.needs(size, cores, any(n.encrypts for n in able), 1).least_memory
                team = _with_room(able, least)[:size]
                if len(team) == size and fits(job, team):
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


def best_team(job: Sizing, nodes: list[Member], most: int) -> list[Member]:
    """The largest that fits, but without small nodes that would make it offload its state.

    All get the smallest one's budget, and offloading more than doubles an iteration. So up to
    half of the team is given up to stay in memory.
    """

    def is_in_memory(team: list[Member]) -> bool:
        return needs_on(job, team).iterating_memory <= memory_left(team, team)[0]

    if not (largest := team_for(job, nodes, most)) or is_in_memory(largest):
        return largest
    own = {node.name: memory_left([node], [node])[0] for node in nodes}
    for least in sorted(set(own.values()))[1:]:
        team = [node for node in nodes if own[node.name] >= least][:most]
        if 2 * len(team) >= len(largest) and is_in_memory(team) and fits(job, team):
            return team
    return largest


def least_busy_first(nodes: list[Member], others: Sequence[Holding]) -> list[Member]:
    jobs = Counter(name for other in others for name in other.reservation.team)
    return sorted(nodes, key=lambda node: jobs[node.name])
