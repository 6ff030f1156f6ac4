"""Declared arrays: what a job says of each large array, before there is a team to hold it.

Allocation, offloading, saves and the memory plan all follow from the declaration.
See journal/decisions/code/declared-arrays.md.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from enum import Enum
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import DTypeLike

from nearhit.parallel import split
from nearhit.spans import length

Shape = tuple[int, ...]
Region = tuple[slice, ...]
"""Some of an array: a slice with a start and a stop for each axis."""


class Shares(NamedTuple):
    """What the nodes of a team hold in place of even shares."""

    spans: Sequence[slice]
    """Of the arrays that are in `Rows`."""
    owners: np.ndarray
    """Of those that are `Dealt`: the rank that holds each index."""


class Layout(Protocol):
    """How a team shares an array, so that each node holds one box of it."""

    def region(self, shape: Shape, nodes: int, rank: int) -> Region:
        """What one node holds."""

    def largest(self, shape: Shape, nodes: int) -> Shape:
        """The shape of the largest region."""

    def grid(self, shape: Shape) -> Shape:
        """Into how many even *tiles* each axis is cut. Every region is whole tiles, on any team."""


@dataclass(frozen=True)
class Rows:
    """Each node holds a range along one `axis`, and a tile is one index of that.

    The ranges follow the team's `Shares`, if it has any, unless the layout `is_even`.
    """

    axis: int = 0
    is_even: bool = False

    def region(self, shape: Shape, nodes: int, rank: int) -> Region:
        return self.around(shape, split(shape[self.axis], nodes)[rank])

    def around(self, shape: Shape, mine: slice) -> Region:
        return tuple(mine if n == self.axis else slice(0, size) for n, size in enumerate(shape))

    def largest(self, shape: Shape, nodes: int) -> Shape:
        return tuple(-(-size // nodes) if n == self.axis else size for n, size in enumerate(shape))

    def grid(self, shape: Shape) -> Shape:
        return tuple(size if n == self.axis else 1 for n, size in enumerate(shape))


@dataclass(frozen=True)
class Dealt:
    """The indices of the first axis are dealt out in rounds. Such an array can't be saved."""

    @staticmethod
    def owners(indices: np.ndarray, nodes: int) -> np.ndarray:
        """Every node gets even and odd ones in turn. A round goes to pairs of neighbours, in the
        order of their reversed bits, so that any part of it is spread evenly over the machines."""
        order = sorted(range(nodes), key=lambda rank: f"{rank // 2:032b}"[::-1])
        return np.array(order)[(indices + indices // nodes * (nodes % 2 == 0)) % nodes]

    def indices(
        self, shape: Shape, nodes: int, rank: int, shares: Shares | None = None
    ) -> list[int]:
        """Those that one node holds, in their order."""
        every = np.arange(shape[0])
        owners = shares.owners[every] if shares else self.owners(every, nodes)
        return list(np.flatnonzero(owners == rank).tolist())

    def largest(self, shape: Shape, nodes: int) -> Shape:
        return Rows().largest(shape, nodes)


class Saves(Enum):
    """How often an array is saved."""

    NEVER = "never"
    ONCE = "once"
    """It doesn't change, so later saves carry its tiles over."""
    ALWAYS = "always"


@dataclass(frozen=True)
class Array:
    """One array of a whole team. Its `name` must not change, since saves know it by that."""

    name: str
    shape: Shape
    dtype: DTypeLike
    layout: Layout | Dealt = Rows()
    saves: Saves = Saves.NEVER
    is_cold: bool = False
    """Whether iterations leave it alone. On disk, the others' rows are padded for pipelines."""
    is_mirrored: bool = False
    """Whether it lies twice on a disk, so that it outlives damage there."""

    def __post_init__(self) -> None:
        if self.saves is not Saves.NEVER and isinstance(self.layout, Dealt):
            raise ValueError(f"{self.name} is dealt out, so it can't be saved")

    @property
    def grid(self) -> Shape:
        assert not isinstance(self.layout, Dealt)
        return self.layout.grid(self.shape)

    def region(self, nodes: int, rank: int, shares: Shares | None = None) -> Region:
        assert not isinstance(self.layout, Dealt)
        if shares and isinstance(self.layout, Rows) and not self.layout.is_even:
            assert shares.spans[-1].stop == self.shape[self.layout.axis], self.name
            return self.layout.around(self.shape, shares.spans[rank])
        return self.layout.region(self.shape, nodes, rank)

    def part_shape(self, nodes: int, rank: int, shares: Shares | None = None) -> Shape:
        if isinstance(self.layout, Dealt):
            return len(self.layout.indices(self.shape, nodes, rank, shares)), *self.shape[1:]
        return shape_of(self.region(nodes, rank, shares))

    def most_bytes(self, nodes: int) -> int:
        """On the node that holds the most of it, if the shares are even."""
        return math.prod(self.layout.largest(self.shape, nodes)) * np.dtype(self.dtype).itemsize


def most_bytes(arrays: Iterable[Array], nodes: int) -> int:
    return sum(array.most_bytes(nodes) for array in arrays)


def shape_of(region: Region) -> Shape:
    return tuple(map(length, region))
