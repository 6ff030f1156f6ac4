"""Who holds what."""

from dataclasses import dataclass

import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.parallel import split
from nearhit.state.arrays import Dealt

LEAST_ROWS = 2
"""Of a node: the TV step of a row depends on so many before it."""


def most_nodes(geometry: Geometry) -> int:
    """It holds even if the axis that is found narrows the grid to the detector's width."""
    return max(min(geometry.n, geometry.width) // LEAST_ROWS, 1)


@dataclass(frozen=True)
class Partition:
    """The nodes' shares of a job, which differ by at most one row, projection or plane."""

    rows: list[slice]
    """The y rows of every node."""
    angles: list[slice]
    """The projections that every node reads."""

    def owner_of(self, planes: np.ndarray) -> np.ndarray:
        """Planes are dealt out in rounds, since the low ones miss most often.

        Every node gets even and odd ones in turn, since either kind rests as a whole.
        """
        return Dealt.owners(planes, len(self.rows))

    @classmethod
    def of(cls, geometry: Geometry, nodes: int) -> "Partition":
        return cls(split(geometry.n, nodes), split(len(geometry.angles), nodes))
