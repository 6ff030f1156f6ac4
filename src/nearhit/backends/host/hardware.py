"""What the CPU backend is told about the machines that it runs on."""

from collections.abc import Sequence
from typing import NamedTuple


class Hardware(NamedTuple):
    """As one node of a team sees it."""

    cores: Sequence[int]
    """Of every node, by rank."""
    one_host: bool = True
    """Whether all of the nodes are on one machine."""
    is_limited: bool = False
    """Whether this node has a memory limit."""
    may_map_team: bool = False
    """Whether that limit has room for the whole team's planes, which shared memory maps."""
    sockets_only: bool = False
    """Whether to use sockets even where memory could be shared."""
    has_fast_links: bool = False
    """Whether bytes between the nodes cost less than the work of making them few."""
    growth: float = 1.0
    """How many times an even share of the work a node with more cores may take."""
