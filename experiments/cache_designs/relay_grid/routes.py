"""Routes through a large cluster, so that nobody's connections grow faster than log N.

The nodes, in order of name, fill a grid with at most `WIDTH` nodes along each axis. A node talks
only to those that differ from it along one axis, and a request crosses one axis at each hop.
"""

import math
from collections.abc import Mapping, Sequence

from nearhit.wire import Address

WIDTH = 16
"""In a cluster of up to this many nodes, clients reach every node directly."""


class Grid:
    """`names` includes nodes that are down, so that a failure moves no other node's place."""

    def __init__(self, names: Sequence[str], live: Mapping[str, Address]) -> None:
        self.axes = 1
        while WIDTH**self.axes < len(names):
            self.axes += 1
        self._side = math.ceil(len(names) ** (1 / self.axes) - 1e-9)
        self._places = {name: place for place, name in enumerate(sorted(names))}
        self._live = {self._places[name]: address for name, address in live.items()}

    def route(self, start: str, end: str, attempt: int = 0) -> list[Address]:
        """The hops after `start`, up to `end`. Each attempt takes the axes in another order."""
        here, goal, hops = self._places[start], self._places[end], []
        strides = [self._side ** ((axis + attempt) % self.axes) for axis in range(self.axes)]
        while here != goal:
            steps = (
                here + (goal // stride % self._side - here // stride % self._side) * stride
                for stride in strides
            )
            # Where every way round is down, the last hop leaves the grid.
            here = next((step for step in steps if step != here and step in self._live), goal)
            hops.append(self._live[here])
        return hops
