"""When a working team stops at a save to change its nodes.

See journal/decisions/failures/nodes-that-come-and-go.md.

It only decides, and reads no clock.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec

from nearhit.cluster.membership.member import Member
from nearhit.team.ending import Ending

_SECONDS, _SAVES, _ITERATIONS = 2.0, 3, 5
"""What a change of team costs: an election; a save, a load and its check; a cold start."""
_MOST_NAMED = 3


class Regrouping(NamedTuple):
    """An end of the epoch that is to follow a save."""

    ending: Ending
    avoided: tuple[str, ...] = ()
    """The lives of nodes that should hold none of that save."""
    rate: float = math.inf
    """Bytes a second at which the slowest node can send its part."""


class Offer(msgspec.Struct, frozen=True, tag=True):
    """A spare tells the leader of an `epoch` that these `nodes` could join it."""

    epoch: int
    nodes: tuple[str, ...]
    gain: float
    """The share of each iteration's time that they would save."""


class Changes:
    """What the leader of one epoch has heard. Any thread may tell it."""

    def __init__(self) -> None:
        self.offer: Offer | None = None
        self.drain: Regrouping | None = None
        self.suspension: Regrouping | None = None
        self._surplus: Regrouping | None = None

    def note_roster(self, team: Sequence[Member], roster: Mapping[str, Member]) -> None:
        offered = (roster.get(name) for name in (self.offer.nodes if self.offer else ()))
        if any(node and (node.draining or not node.up) for node in offered):
            self.offer = None
        listed = (roster.get(node.name, node) for node in team)
        if leaving := {node.name: node.life for node in listed if node.draining}:
            names = tuple(leaving)
            ending = Ending(f"the job let {named(names)} go, to be stopped", planned=names)
            self.drain = Regrouping(ending, tuple(leaving.values()))

    def note_wanted(self, team: Sequence[Member], wanted: int | None) -> None:
        """The latest command's `--nodes`."""
        names = tuple(node.name for node in team[wanted or len(team) :])
        ending = Ending(f"a command asked for --nodes {wanted}", planned=names)
        self._surplus = Regrouping(ending) if names else None

    def due(self, left: int, pace: float | None, save: float) -> Regrouping | None:
        """With `left` iterations to go, each of `pace` seconds, and saves of `save` seconds."""
        leaving = self.drain or self.suspension or self._surplus
        if leaving or pace is None or not (offer := self.offer):
            return leaving
        if left * pace * offer.gain <= _SECONDS + _SAVES * save + _ITERATIONS * pace:
            return None  # it stands, since the next comes only after a save
        self.offer = None
        return Regrouping(Ending(f"the job took on {named(offer.nodes)}", planned=offer.nodes))


def gain(before: Sequence[Member], after: Sequence[Member], rows: int) -> float:
    """The share of an iteration's time that the second team saves.

    About half of the work is planes, which are dealt evenly, and half is so many `rows`, which stay
    whole. All nodes get the same, so the one with the fewest cores sets the pace.
    """

    def load(team: Sequence[Member]) -> float:
        return (rows / len(team) + math.ceil(rows / len(team))) / min(n.cores for n in team)

    return 1 - load(after) / load(before)


def named(nodes: Sequence[str]) -> str:
    if len(nodes) > _MOST_NAMED:
        return f"{len(nodes)} nodes"
    return f"node{'s' * (len(nodes) > 1)} {', '.join(nodes)}"
