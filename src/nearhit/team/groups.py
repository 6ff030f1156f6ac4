"""The groups in which a large team exchanges its planes.

See journal/decisions/cluster/two-level-exchange.md.

A group is a range of ranks, so it holds a range of rows. In each group one node is the *relay* for
an owner: it collects the group's rows for that owner, and hands out the owner's answers. With about
√N groups, a node talks to about 2√N others.
"""

import math
import os
from collections.abc import Sequence
from itertools import pairwise

from nearhit.errors import NearhitError
from nearhit.parallel import split

GROUPS_VARIABLE = "NEARHIT_EXCHANGE_GROUPS"
MOST_UNGROUPED = 64
_MOST_DIRECT = 256
"""A larger team relays everything, so that no node needs a connection to every other."""
_LEAST_DIRECT_BYTES = 16 << 10
"""A smaller message costs more than sending its bytes a second time does. Any does, if that second
time is within a machine."""


def group_count(nodes: int, machines: int = 1) -> int:
    """For a team of this size, unless the environment asks for another number.

    If each group is one machine, only the hop between a relay and an owner needs a link.
    """
    if asked := os.environ.get(GROUPS_VARIABLE):
        if not (asked.isdecimal() and int(asked)):
            raise NearhitError(f"{GROUPS_VARIABLE} must be a whole number from 1, not {asked!r}")
        return min(int(asked), nodes)
    if nodes <= MOST_UNGROUPED:
        return 1
    has_few_partners = machines + nodes / machines <= _MOST_DIRECT
    return machines if 1 < machines <= nodes / 2 and has_few_partners else math.isqrt(nodes)


def _starts(hosts: Sequence[str]) -> list[int]:
    """Where the machine changes. Under half a machine's nodes would have too much to relay."""
    least, starts = math.ceil(len(hosts) / len(set(hosts)) / 2), [0]
    for rank in range(1, len(hosts) - least + 1):
        if hosts[rank] != hosts[rank - 1] and rank - starts[-1] >= least:
            starts.append(rank)
    return starts


class Groups:
    """One node's view of a team of `size` in `count` groups.

    If there are as many `hosts`, which are given for each rank, the groups follow those.
    """

    def __init__(self, rank: int, size: int, count: int, hosts: Sequence[str] = ()) -> None:
        is_by_machine = len(set(hosts)) == count
        starts = _starts(hosts) if is_by_machine else [part.start for part in split(size, count)]
        self.all = [range(*ends) for ends in pairwise([*starts, size])]
        self._may_go_direct = MOST_UNGROUPED < size <= _MOST_DIRECT and not is_by_machine
        self._numbers = [number for number, group in enumerate(self.all) for _ in group]
        self.own = self.all[self._numbers[rank]]
        self.relay_for = [self._relay(owner, self.own) for owner in range(size)]
        """Each owner's relay in this node's group."""
        self.relays = [self._relay(rank, group) for group in self.all]
        """This node's relay in each group. In its own it is itself."""
        served = (owner for owner, relay in enumerate(self.relay_for) if relay == rank)
        self.partners = sorted({*self.own, *self.relays, *served} - {rank})

    def should_relay(self, piece_bytes: int) -> bool:
        """Whether layers of which each node holds so many bytes go through the relays."""
        is_direct = self._may_go_direct and piece_bytes >= _LEAST_DIRECT_BYTES
        return len(self.all) > 1 and not is_direct

    def _relay(self, owner: int, group: range) -> int:
        """The node in the same place. A shorter group shares out the place that it lacks."""
        number = self._numbers[owner]
        place = owner - self.all[number].start
        return group[place if place < len(group) else number % len(group)]
