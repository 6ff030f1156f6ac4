"""One node's parts of a team's declared arrays."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from nearhit.state.arrays import Array, Region, Saves, Shares
from nearhit.state.offload.pager import Pager


class Part(NamedTuple):
    """The `values` that one node holds of an `array`, which are that `region` of it."""

    array: Array
    region: Region
    values: np.ndarray


class NodeArrays:
    """Allocates the parts of one `rank` among so many `nodes`, and knows which are saved.

    A part lies in memory as far as its `room` in bytes reaches, and beyond that on the `pager`'s
    disk. Without a room of its own it draws on the pager's budget, in the order of asking.
    """

    def __init__(self, pager: Pager, nodes: int, rank: int, shares: Shares | None = None) -> None:
        self.pager, self._nodes, self._rank, self._shares = pager, nodes, rank, shares
        self._saved: dict[str, Part] = {}

    def region(self, array: Array) -> Region:
        return array.region(self._nodes, self._rank, self._shares)

    def allocate(
        self, array: Array, room: int | None = None, rows: int | None = None
    ) -> np.ndarray:
        """This node's part, zeroed. At most so many of its first `rows` stay in memory."""
        shape = array.part_shape(self._nodes, self._rank, self._shares)
        rows = None if array.is_cold else shape[0] if rows is None else rows
        values = self.pager.array(
            array.name, shape, array.dtype, room, rows=rows, mirrored=array.is_mirrored
        )
        if array.saves is not Saves.NEVER:
            self._saved[array.name] = Part(array, self.region(array), values)
        return values

    def saved(self, *kinds: Saves) -> list[Part]:
        """The parts of the arrays that are saved so often."""
        return [part for part in self._saved.values() if part.array.saves in kinds]

    def values(self, array: Array) -> np.ndarray:
        """This node's part of a saved array."""
        return self._saved[array.name].values

    def reshare(self, shares: Shares, move: Callable[[np.ndarray, np.ndarray], None]) -> None:
        """Give each saved array a new part, which `move` fills from the old one.

        One follows another, so little more memory is needed if nothing else keeps the old parts.
        """
        self._shares = shares
        for name in list(self._saved):
            array, _, old = self._saved[name]
            move(old, self.allocate(array, 0 if self.pager.is_offloaded(old) else None))

    def stop_saving(self, name: str) -> None:
        del self._saved[name]
