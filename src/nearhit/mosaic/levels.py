"""Levelling tiles of relative density on one another: each lacks its own offset and even slope.

See journal/decisions/instruments/what-an-overlap-measures.md.
"""

from collections.abc import Iterable, Sequence

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import spsolve

from nearhit.mosaic.matching import shared_voxels
from nearhit.mosaic.tiles import Tile

_PULL_TO_ZERO = 1e-9, 0.01, 0.01
"""On a tile's offset and slopes. A narrow overlap shows a slope across itself only poorly."""


def levelled(
    tiles: Sequence[Tile], corners: np.ndarray, pairs: Iterable[tuple[int, int]]
) -> list[Tile]:
    """The relative ones get the planes with which all these overlaps agree best."""
    is_free = np.repeat([tile.is_relative for tile in tiles], 3)
    if not is_free.any():
        return list(tiles)
    normal, wanted = sparse.diags(_PULL_TO_ZERO * len(tiles)).tolil(), np.zeros(len(is_free))
    for a, b in pairs:
        offset = np.rint(corners[b] - corners[a]).astype(int)
        places, first, second = shared_voxels(tiles[a], tiles[b], offset)
        if first.size:
            terms = np.r_[
                tiles[a].plane_terms(*places), tiles[b].plane_terms(*places - offset[1:, None])
            ]
            terms *= np.repeat([1, -1], 3)[:, None]
            both, area = np.r_[3 * a : 3 * a + 3, 3 * b : 3 * b + 3], tiles[a].radius ** 2
            normal[np.ix_(both, both)] += terms @ terms.T / area
            wanted[both] += terms @ (second - first).mean(axis=0) / area
    planes = np.zeros(len(is_free))
    planes[is_free] = spsolve(normal.tocsc()[is_free][:, is_free], wanted[is_free])
    return [
        tile._replace(plane=tuple(plane))
        for tile, plane in zip(tiles, planes.reshape(-1, 3).tolist(), strict=True)
    ]
