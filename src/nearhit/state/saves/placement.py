"""The one policy for where the copies of a pack go: how many, and how far apart.

The disks form a ring, in order of rack, host and name, so disks that are likely to fail together
are neighbours. A pack's copies are spaced evenly round that ring, starting at the node that made
it. A disk so shares packs with few others, and few sets of losses take every copy of anything.
See journal/decisions/saving/copies-across-failure-domains.md.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import combinations
from typing import NamedTuple

from nearhit.cluster.membership.member import Member
from nearhit.cluster.membership.roster import natural_order
from nearhit.state.disks.protocol import Disk
from nearhit.state.records import LEAST_COPIES

MOST_LOPSIDED = 8
"""A rack with over so many times the disks of all others counts as none: it would swamp them."""


def disk_of(member: Member) -> Disk:
    return Disk(member.name, member.disk, member.host, member.agent, member.rack, member.draining)


def live_disks(members: Iterable[Member]) -> list[Disk]:
    return [disk_of(member) for member in members if member.up and not member.cache_only]


def disk_states(members: Iterable[Member]) -> set[tuple[str, str, bool]]:
    """Changes whenever a node drains, ends, starts or returns, or its disk is replaced."""
    return {(m.life, m.disk, m.draining) for m in members if m.up and not m.cache_only}


class _Spread(NamedTuple):
    """How many different things some copies are on. A draining node is not one that stays."""

    disks: int
    hosts: int
    disks_that_stay: int
    hosts_that_stay: int
    racks: int
    rows: int
    """1 if N/2 - 1 of the N hosts in a row have them all, and otherwise 2."""


class Placement:
    """Places `copies` of each pack on the `disks` that are up, or one on each if they are fewer.

    A pack `counts` once it is on two disks, of two hosts if there are several. It has `enough`
    copies once they are on as many disks and hosts as can be, not counting nodes that are about to
    leave. It is `apart` once they are in different racks too, or far apart if none is known.
    That is always tried, but full or silent disks don't stop a save whose packs count.
    The disks of `avoided` nodes are used only where no other will do as well.
    """

    def __init__(
        self, disks: Iterable[Disk], copies: int = LEAST_COPIES, avoided: Collection[str] = ()
    ) -> None:
        self.disks = sorted({disk.id: disk for disk in disks}.values(), key=_ring_order)
        self._places = {disk.id: place for place, disk in enumerate(self.disks)}
        hosts = dict.fromkeys(disk.host for disk in self.disks)
        self._hosts = {host: place for place, host in enumerate(hosts)}
        self._avoided = {*avoided, *(disk.node for disk in self.disks if disk.draining)}
        sizes, total = Counter(disk.rack for disk in self.disks if disk.rack), len(self.disks)
        self._racks = {
            rack for rack, size in sizes.items() if size <= MOST_LOPSIDED * (total - size)
        }
        self._wanted = _Spread(*(min(count, copies) for count in self._spread(self.disks)))

    @property
    def copies(self) -> int:
        """How many disks each pack gets."""
        return self._wanted.disks

    @property
    def spans_hosts(self) -> bool:
        return self._wanted.hosts > 1

    def with_copies(self, copies: int) -> "Placement":
        return Placement(self.disks, copies, self._avoided)

    def counts(self, holders: Collection[Disk]) -> bool:
        held = self._spread(holders)
        return held.disks >= LEAST_COPIES and held.hosts >= min(self._wanted.hosts, LEAST_COPIES)

    def enough(self, holders: Collection[Disk]) -> bool:
        return self._lacking(holders) == 0

    def apart(self, holders: Collection[Disk]) -> bool:
        return self._lacking(holders, apart=True) == 0

    def outlasts_draining(self, holders: Collection[Disk]) -> bool:
        """Whether the nodes that stay hold as many copies as they can."""
        held, wanted = self._spread(holders), self._wanted
        return (
            held.disks_that_stay >= wanted.disks_that_stay
            and held.hosts_that_stay >= wanted.hosts_that_stay
        )

    def choose(
        self,
        origin: Disk,
        holders: Sequence[Disk],
        unusable: Collection[str] = (),
        failures: Mapping[str, int] = {},
        number: int = 0,
    ) -> list[Disk]:
        """The disks to add to the `holders` of a pack that `origin` made, as far as any help.

        `unusable` nodes are passed by, and those with most `failures` come last. The packs of one
        save have rising `number`s.
        """
        planned, places = list(holders), self._ideal_places(origin, number)
        while not self.apart(planned) and (disk := self._next(planned, places, unusable, failures)):
            planned.append(disk)
        return planned[len(holders) :]

    def shortfall(self, problems: dict[str, str]) -> str:
        if not problems:
            return "no second node with a disk is up"
        listed = [f"{node}: {problem}" for node, problem in problems.items()]
        more = f"; and {len(listed) - 3} more" if len(listed) > 3 else ""
        return "; ".join(listed[:3]) + more

    def _ideal_places(self, origin: Disk, number: int) -> list[int]:
        """With two copies, every other pack goes to a neighbour of the first's, to use two links.

        That disk's own packs come back the same way, so it adds as few fatal pairs as can be.
        """
        start, size = self._places.get(origin.id, 0), len(self.disks)
        places = [(start + copy * size // self.copies) % size for copy in range(self.copies)]
        if self.copies == 2 and number % 2:
            if size % 2:
                places[1] = (places[1] + 1) % size
            elif (within := places[1] % (size // 2)) ^ 1 < size // 2:
                places[1] += (within ^ 1) - within
        return places

    def _next(
        self,
        planned: list[Disk],
        places: list[int],
        unusable: Collection[str],
        failures: Mapping[str, int],
    ) -> Disk | None:
        """Of the disks that help most, the one for the ideal place that is furthest from a copy."""
        has_enough, size = self.enough(planned), len(self.disks)
        lacking = self._lacking(planned, apart=has_enough)

        def is_usable(disk: Disk) -> bool:
            return disk.node not in unusable and not (has_enough and failures.get(disk.node))

        def helps(disk: Disk) -> bool:
            return is_usable(disk) and self._lacking([*planned, disk], apart=has_enough) < lacking

        def stands_in(disk: Disk) -> bool:
            """If none brings `enough` nearer, a disk that drains or shares a host adds a copy."""
            if has_enough or not is_usable(disk):
                return False
            now, then, wanted = self._spread(planned), self._spread([*planned, disk]), self._wanted
            adds_a_disk = now.disks < min(then.disks, wanted.disks)
            return adds_a_disk or now.hosts < min(then.hosts, wanted.hosts)

        def drawbacks(disk: Disk) -> tuple[int, int, bool]:
            left = self._lacking([*planned, disk], apart=True)
            return failures.get(disk.node, 0), left, disk.node in self._avoided

        taken = [self._places[disk.id] for disk in planned if disk.id in self._places]
        place = max(places, key=lambda at: min((_distance(at, t, size) for t in taken), default=0))
        ideal, none = self.disks[place], (0, self._lacking(planned, apart=True) - 1, False)
        if helps(ideal) and drawbacks(ideal) == none:  # as nearly always, so no search is needed
            return ideal
        found = [*filter(helps, self.disks)] or filter(stands_in, self.disks)
        if not (helpful := {disk: drawbacks(disk) for disk in found}):
            return None
        least = min(helpful.values())
        best = [disk for disk in helpful if helpful[disk] == least]
        if ideal not in best and self._rack(ideal) in map(self._rack, planned):
            return best[places[0] % len(best)]  # or a large rack would load one disk
        return min(best, key=lambda disk: _distance(self._places[disk.id], place, size))

    def _lacking(self, holders: Collection[Disk], apart: bool = False) -> int:
        """The fewest copies that must be added."""
        held, wanted = self._spread(holders), self._wanted if apart else self._wanted[:-2]
        short = (want - has for want, has in zip(wanted, held, strict=False))
        return max(0, LEAST_COPIES - held.disks, *short)

    def _spread(self, disks: Collection[Disk]) -> _Spread:
        staying = [disk for disk in disks if not disk.draining]
        return _Spread(
            _independent(disks),
            len({disk.host for disk in disks}),
            _independent(staying),
            len({disk.host for disk in staying}),
            len({self._rack(disk) for disk in staying}),
            0 if self._racks else self._rows(staying),
        )

    def _rows(self, disks: list[Disk]) -> int:
        """Copies can be close if the cluster has grown, or an earlier release made them."""
        hosts = len(self._hosts)
        pairs = combinations({self._hosts.get(disk.host, 0) for disk in disks}, 2)
        return bool(disks) + any(_distance(*pair, hosts) >= hosts // 2 - 1 for pair in pairs)

    def _rack(self, disk: Disk) -> tuple[str, str]:
        """A host that is in no rack counts as a rack of its own."""
        return (disk.rack, "") if disk.rack in self._racks else ("", disk.host)


def _independent(disks: Collection[Disk]) -> int:
    """A copied folder has its original's id, and a node whose folder is wiped gets a second id."""
    return min(len({disk.id for disk in disks}), len({disk.node for disk in disks}))


def _distance(one: int, other: int, size: int) -> int:
    """Between two places of a ring."""
    return min(abs(one - other), size - abs(one - other))


def _ring_order(disk: Disk) -> list[str]:
    """A host's name ends with an id of its boot, which says nothing of where it stands."""
    return [natural_order(name) for name in (disk.rack, disk.host.partition("/")[0], disk.node)]
