"""Who holds what. See journal/decisions/iteration/shares-by-speed.md."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from itertools import accumulate, pairwise

import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.parallel import split
from nearhit.spans import length
from nearhit.state.arrays import Dealt, Shares

LEAST_ROWS = 2
"""Of a node: the TV step of a row depends on so many before it."""


def most_nodes(geometry: Geometry) -> int:
    """It holds even if the axis that is found narrows the grid to the detector's width."""
    return max(min(geometry.n, geometry.width) // LEAST_ROWS, 1)


@dataclass(frozen=True, eq=False)
class Partition:
    """The nodes' shares of a job."""

    rows: list[slice]
    """The y rows of every node."""
    angles: list[slice]
    """The projections that every node reads. They differ by at most one."""
    owners: np.ndarray
    """The rank that works on each plane."""
    convolved: int
    """How many of the first planes an iteration has."""

    @classmethod
    def of(
        cls, geometry: Geometry, nodes: int, speeds: Sequence[float] = (), growth: float = 1.0
    ) -> "Partition":
        """Even shares, unless the `speeds` differ. None is over `growth` times an even one.

        Planes are dealt out in rounds, since the low ones miss most often. Every node gets even and
        odd ones in turn, since either kind rests as a whole.
        """
        g = geometry
        owners = Dealt.owners(np.arange(g.planes), nodes)
        even = cls(split(g.n, nodes), split(len(g.angles), nodes), owners, g.convolved_planes)
        if len(set(speeds)) < 2 or growth == 1:
            return even
        weights, others = np.array(speeds, float), owners[g.convolved_planes :]
        held = np.bincount(others, minlength=nodes)
        _redeal(others, _apportion(held, weights, 0, _most(held, growth)))
        return even.with_counts(even.rows_for(weights, growth), even.planes_for(weights, growth))

    @property
    def shares(self) -> Shares:
        return Shares(self.rows, self.owners)

    @property
    def row_counts(self) -> np.ndarray:
        return np.array([*map(length, self.rows)])

    @property
    def plane_counts(self) -> np.ndarray:
        """Of an iteration's planes."""
        return np.bincount(self.owners[: self.convolved], minlength=len(self.rows))

    @property
    def growth(self) -> float:
        """How many times the largest even share the largest one is, of rows or of planes."""
        return float(max(c.max() / _even(c) for c in (self.row_counts, self.plane_counts)))

    def owner_of(self, planes: np.ndarray) -> np.ndarray:
        """A stack of other layers may have more than there are planes."""
        return np.asarray(self.owners.take(planes, mode="wrap"))

    def rows_for(self, speeds: np.ndarray, growth: float, together: int = 0) -> np.ndarray:
        """The counts that suit these speeds. Rows may move only among so many ranks `together`."""
        held, nodes = self.row_counts, len(self.rows)
        least, most = min(LEAST_ROWS, held.min()), _most(held, growth)
        groups = split(nodes, -(-nodes // (together or nodes)))
        return np.concatenate(
            [_apportion(held[each], speeds[each], least, most) for each in groups]
        )

    def planes_for(self, speeds: np.ndarray, growth: float) -> np.ndarray:
        held = self.plane_counts
        return _apportion(held, speeds, 0, _most(held, growth))

    def with_counts(self, rows: np.ndarray, planes: np.ndarray) -> "Partition":
        """Only the planes that must change their owners do."""
        ends = pairwise(accumulate(rows.tolist(), initial=0))
        owners = self.owners.copy()
        _redeal(owners[: self.convolved], planes)
        return replace(self, rows=[slice(*each) for each in ends], owners=owners)


def _even(counts: np.ndarray) -> int:
    """The largest of even shares."""
    return -(-int(counts.sum()) // len(counts))


def _most(counts: np.ndarray, growth: float) -> int:
    return int(round(growth * _even(counts), 6))


def _apportion(held: np.ndarray, speeds: np.ndarray, least: int, most: int) -> np.ndarray:
    """New counts of the things `held`, with which the last node ends soonest. Ties move nothing."""
    counts = np.arange(least + 1, max(most, _even(held)) + 1)
    ends, is_new = counts / speeds[:, None], counts > held[:, None]
    soonest = np.lexsort((is_new.ravel(), ends.ravel()))[: held.sum() - least * len(held)]
    return least + np.bincount(soonest // max(len(counts), 1), minlength=len(held))


def _redeal(owners: np.ndarray, counts: np.ndarray) -> None:
    """Hand planes on until the nodes have these `counts`, each of both kinds and of all heights."""
    surplus = np.bincount(owners, minlength=len(counts)) - counts
    kinds = 1 - 2 * (np.arange(len(owners)) % 2)
    while surplus.any():
        giver, taker = surplus.argmax(), surplus.argmin()
        offered, has = np.flatnonzero(owners == giver), np.flatnonzero(owners == taker)
        leaning = np.sign(kinds[offered].sum() - kinds[has].sum())
        gaps = np.abs(offered[:, None] - has).min(1, initial=len(owners))
        owners[offered[np.lexsort((gaps, leaning * kinds[offered]))[-1]]] = taker
        surplus[[giver, taker]] += -1, 1
