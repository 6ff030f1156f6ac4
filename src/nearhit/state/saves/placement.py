"""Which disks may hold the two copies of a pack, and which to try first."""

from collections import Counter
from collections.abc import Collection, Iterable
from itertools import chain

from nearhit.cluster.membership.member import Member
from nearhit.state.disks.protocol import Disk

MOST_PARTNERS = 4


def disk_of(member: Member) -> Disk:
    return Disk(member.name, member.disk, member.host, member.agent)


def live_disks(members: Iterable[Member]) -> list[Disk]:
    return [disk_of(member) for member in members if member.up and not member.cache_only]


class Placement:
    """The disks that are up, in a ring that alternates between hosts.

    A disk's partner is the next one round the ring that is on another host, so that every disk
    takes about as many second copies as it sends. The disks of `avoided` nodes come last.
    """

    def __init__(self, disks: Iterable[Disk], avoided: Collection[str] = ()) -> None:
        self._avoided = avoided
        unique = {disk.id: disk for disk in disks}.values()
        on_host: Counter[str] = Counter()
        places = {}
        for disk in sorted(unique, key=lambda disk: disk.node):
            places[disk] = (on_host[disk.host], disk.host)
            on_host[disk.host] += 1
        self.disks = sorted(places, key=places.__getitem__)
        self._several_hosts = len(on_host) > 1

    def independent(self, one: Disk, other: Disk) -> bool:
        return one.id != other.id and (one.host != other.host or not self._several_hosts)

    def enough(self, holders: Collection[Disk]) -> bool:
        return any(self.independent(one, other) for one in holders for other in holders)

    def helps(self, disk: Disk, holders: Collection[Disk]) -> bool:
        """Whether a copy on `disk` would bring `holders` nearer to being enough."""
        return not holders or any(self.independent(disk, holder) for holder in holders)

    def ring_from(self, first: Disk) -> list[Disk]:
        start = next((n for n, disk in enumerate(self.disks) if disk.id == first.id), 0)
        return sorted(
            self.disks[start:] + self.disks[:start], key=lambda d: d.node in self._avoided
        )

    def partners(self, own: Disk) -> list[Disk]:
        """The disks on other hosts over which a large save is spread.

        They are the same from both sides, so that few pairs of disks hold both copies of anything.
        In a long ring they don't include the next disk each way, whose links carry the halos.
        """
        others = [disk for disk in self.ring_from(own) if disk.host != own.host]
        others = [disk for disk in others if disk.node not in self._avoided]
        if len(others) >= MOST_PARTNERS + 2:
            others = others[1:-1]
        both_ways = chain.from_iterable(zip(others, reversed(others), strict=True))
        return list(dict.fromkeys(both_ways))[:MOST_PARTNERS]

    def shortfall(self, problems: dict[str, str]) -> str:
        if not problems:
            return "no second node with a disk is up"
        listed = [f"{node}: {problem}" for node, problem in problems.items()]
        more = f"; and {len(listed) - 3} more" if len(listed) > 3 else ""
        return "; ".join(listed[:3]) + more
