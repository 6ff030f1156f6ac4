"""The all-to-all exchange between nodes that hold rows and nodes that work on whole planes.

A `Spread` array has *layers* on its first axis, such as some of the planes, and its second axis
split over the nodes. Workers on one machine share its memory, so nothing moves. Otherwise the
pieces go over sockets.
"""

import math
import mmap
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Protocol

import numpy as np
from numpy.typing import DTypeLike

from nearhit.state.arrays import Array

Work = Callable[[int, np.ndarray, np.ndarray], None]
"""Takes a layer's number, its source and its target, which may be the same array."""
Allocate = Callable[[Array, int | None], np.ndarray]
"""Makes this node's part of an array, with so many bytes of memory if it has its own."""

_SKEW = 5 * 64
"""Bytes between planes, so that one pixel of each falls in a different set of the CPU cache."""


@dataclass(frozen=True, eq=False)
class Spread:
    """An array of layers, of each of which every node holds a range of rows."""

    local: np.ndarray
    """This node's piece of every layer. Each piece is contiguous."""
    spans: Sequence[slice]
    whole: np.ndarray | None = None
    """All of it, if the nodes share it."""


class Exchange(Protocol):
    """Brings the pieces of each layer together on one node. Every method is collective."""

    def spread(
        self, layers: int, spans: Sequence[slice], tail: tuple[int, ...], dtype: DTypeLike
    ) -> Spread:
        """A zeroed array whose layers have the shape `(spans[-1].stop, *tail)`."""

    def table(self, array: Array, room: int | None = None) -> dict[int, np.ndarray]:
        """Of an array that is `Dealt`, each layer that can be given to this node, zeroed."""

    def each(self, owners: np.ndarray, task: Callable[[int], None]) -> None:
        """Call `task` once for each layer, on some node."""

    def run(self, owners: np.ndarray, source: Spread, work: Work, target: Spread) -> None:
        """Call `work` once for each layer, on its owner unless the nodes share their tables."""

    def begin(
        self, owners: np.ndarray, source: Spread, work: Work, target: Spread
    ) -> Callable[[], object]:
        """`run` for a few layers, which the function that it returns waits for."""

    def close(self) -> None: ...


def skewed(
    layers: int, shape: tuple[int, ...], dtype: DTypeLike, allocate: Callable[[int], np.ndarray]
) -> np.ndarray:
    """An array of layers that lie a little apart, in the bytes that `allocate` gives."""
    size = math.prod(shape) * np.dtype(dtype).itemsize
    stride = size + -size % mmap.PAGESIZE + _SKEW
    rows = allocate(layers * stride).reshape(layers, stride)[:, :size]
    return rows.view(dtype).reshape(layers, *shape)


def turns_of(owners: np.ndarray) -> np.ndarray:
    """For each layer, how many earlier ones have the same owner."""
    order = np.argsort(owners, kind="stable")
    turns = np.empty_like(order)
    turns[order] = np.arange(len(order)) - np.searchsorted(owners[order], owners[order])
    return turns


def in_groups(owners: np.ndarray, each: int) -> list[np.ndarray]:
    """The layers, in groups that give no owner more than `each`."""
    groups = turns_of(owners) // each
    return [np.flatnonzero(groups == group) for group in range(groups.max(initial=-1) + 1)]


def in_even_groups(owners: np.ndarray, each: int) -> list[np.ndarray]:
    """The same, but an owner of few layers has them spread over the groups, as it may be slow."""
    counts = np.bincount(owners)
    groups = turns_of(owners) * counts.max(initial=0) // counts[owners] // each
    return [np.flatnonzero(groups == group) for group in range(groups.max(initial=-1) + 1)]
