"""The all-to-all exchange between nodes that hold rows and nodes that work on whole planes.

A `Spread` array has planes on its first axis, and its second axis split over the nodes. Workers on
one machine share its memory, so nothing moves. Otherwise the pieces go over sockets.
"""

from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass
from typing import Protocol

import numpy as np
from numpy.typing import DTypeLike

from nearhit.parallel import parallel_map
from nearhit.recon.comm.mesh import Mesh

Work = Callable[[int, np.ndarray, np.ndarray], None]
"""Takes a plane's number, its source and its target, which may be the same array."""
Allocate = Callable[[str, tuple[int, ...], DTypeLike], np.ndarray]


@dataclass(frozen=True, eq=False)
class Spread:
    """An array of planes, of each of which every node holds a range of rows."""

    local: np.ndarray
    """This node's piece of every plane. Each piece is contiguous."""
    spans: Sequence[slice]
    whole: np.ndarray | None = None
    """All of it, if the nodes share it."""


class Exchange(Protocol):
    """Brings the pieces of each plane together on one node. Every method is collective."""

    def spread(
        self, planes: int, spans: Sequence[slice], tail: tuple[int, ...], dtype: DTypeLike
    ) -> Spread:
        """A zeroed array whose planes have the shape `(spans[-1].stop, *tail)`."""

    def table(
        self,
        name: str,
        planes: int,
        shape: tuple[int, ...],
        fill: Callable[[int, np.ndarray], None],
    ) -> dict[int, np.ndarray]:
        """A float32 array for each plane that `run` can give to this node. `fill` makes one."""

    def run(self, planes: Sequence[int], source: Spread, work: Work, target: Spread) -> None:
        """Call `work` once for each of `planes`, on some node."""

    def close(self) -> None: ...


def owned(planes: Sequence[int], rank: int, size: int) -> list[int]:
    """A node's planes, where each has a fixed owner."""
    return [plane for plane in planes if plane % size == rank]


def owned_table(
    mesh: Mesh,
    pool: Executor,
    allocate: Allocate,
    name: str,
    planes: int,
    shape: tuple[int, ...],
    fill: Callable[[int, np.ndarray], None],
) -> dict[int, np.ndarray]:
    mine = owned(range(planes), mesh.rank, mesh.size)
    table = dict(zip(mine, allocate(name, (len(mine), *shape), np.float32), strict=True))
    parallel_map(lambda plane: fill(plane, table[plane]), mine, pool)
    return table
