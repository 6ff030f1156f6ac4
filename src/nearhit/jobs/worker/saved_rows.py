"""How a node's arrays lie in a save: a tile for each row, so that any team can share them evenly.

Earlier releases saved several rows in a tile. The number of a save's tiles shows how many.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np

from nearhit.parallel import split
from nearhit.spans import length, shifted
from nearhit.state.offload.pager import Pager
from nearhit.state.records import Manifest

CONSTANT = "data"
"""The prefix of tiles that are saved once."""
START = f"{CONSTANT}.start"
"""A warm start's volume, on the solver's grid."""

Tiles = Mapping[str, np.ndarray]


class SavedRows(NamedTuple):
    """`arrays` by name, which hold these `rows` out of a `total`."""

    arrays: Mapping[str, np.ndarray]
    rows: slice
    total: int
    pager: Pager

    def tiles(self) -> Tiles:
        return {
            f"{name}-{self.rows.start + row}": array[row : row + 1]
            for name, array in self.arrays.items()
            for row in range(length(self.rows))
        }

    def has_same_tiles(self, manifest: Manifest) -> bool:
        return _tile_count(manifest) == self.total

    def fill(self, manifest: Manifest, load: Callable[[Tiles], None]) -> None:
        """`load` reads some of that save's tiles into arrays."""
        first, inside = self.rows.start, {}
        for number, tile in enumerate(split(self.total, _tile_count(manifest))):
            mine = slice(max(tile.start, first), min(tile.stop, self.rows.stop))
            for name, array in self.arrays.items() if mine.start < mine.stop else ():
                target = array[shifted(mine, -first)]
                if mine == tile:
                    inside[f"{name}-{number}"] = target
                    continue
                whole = np.empty((length(tile), *array.shape[1:]), array.dtype)
                load({f"{name}-{number}": whole})
                with self.pager.using([target]):
                    target[...] = whole[shifted(mine, -tile.start)]
        load(inside)


def has_start(manifest: Manifest) -> bool:
    """Earlier releases saved none."""
    return any(tile.name.startswith(START) for tile in manifest.tiles)


def _tile_count(manifest: Manifest) -> int:
    """Of each array."""
    return sum(tile.name.startswith(f"{CONSTANT}-") for tile in manifest.tiles)
