"""Who holds what. Tiles depend on the volume alone; only their owners depend on the nodes."""

from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate, pairwise

import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.parallel import split
from nearhit.spans import length, shifted

_HALO = 2
"""How many rows before it the TV step of a row depends on."""
_TILES = 128
_TILE_BYTES = 16 << 20


def tile_count(geometry: Geometry) -> int:
    """Enough tiles to share out evenly, each thick enough to supply a neighbour's halo."""
    rows = min(geometry.n // _TILES, _TILE_BYTES // (4 * geometry.n * geometry.nz))
    return max(geometry.n // max(rows, _HALO), 1)


def even_shares(tiles: int, nodes: int) -> list[int]:
    """How many tiles each of equal nodes holds."""
    return [length(share) for share in split(tiles, nodes)]


@dataclass(frozen=True)
class Partition:
    """One node's share of the job."""

    rows: list[slice]
    """The y rows of every node."""
    angles: list[slice]
    """The projections that every node reads."""
    tiles: dict[int, slice]
    """This node's tiles by number, as rows counted from its first row."""

    def owner_of(self, planes: np.ndarray) -> np.ndarray:
        """Planes are dealt out in turn, since the low ones miss most often."""
        return planes % len(self.rows)

    @classmethod
    def of(cls, geometry: Geometry, counts: Sequence[int], rank: int) -> "Partition":
        """Node `rank`'s, where the nodes hold these `counts` of tiles."""
        bounds = split(geometry.n, sum(counts))
        shares = [slice(a, b) for a, b in pairwise(accumulate(counts, initial=0))]
        rows = [slice(bounds[s.start].start, bounds[s.stop - 1].stop) for s in shares]
        mine = range(shares[rank].start, shares[rank].stop)
        return cls(
            rows,
            split(len(geometry.angles), len(counts)),
            {number: shifted(bounds[number], -rows[rank].start) for number in mine},
        )
