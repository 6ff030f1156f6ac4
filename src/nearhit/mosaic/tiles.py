"""A solved tile, and its voxels on the mosaic's grid."""

from typing import NamedTuple

import numpy as np

from nearhit.scans.volumes.reading import Volume

Box = tuple[slice, slice, slice]

RELATIVE = ("relative_densities", "mean_density_estimated")
"""The labels by which a volume says that its level is not measured."""


class Tile(NamedTuple):
    name: str
    volume: Volume
    plane: tuple[float, ...] = (0.0, 0.0, 0.0)
    """How much of each of the `plane_terms` is added to its voxels."""

    @property
    def is_relative(self) -> bool:
        return any(name in self.volume.parameters for name in RELATIVE)

    @property
    def shape(self) -> np.ndarray:
        return np.array(self.volume.shape)

    @property
    def radius(self) -> float:
        """Of the cylinder that is in view at every angle."""
        return min(self.volume.shape[1:]) / 2

    def mean_density(self) -> float:
        """Roughly, from some of its slices."""
        slices = range(0, depth := self.volume.shape[0], max(depth // 16, 1))
        return float(np.mean([abs(self.volume[at : at + 1].mean()) for at in slices]))

    def read(self, box: Box, edge: bool = False) -> np.ndarray:
        """The box may reach beyond the tile. There lie zeros, or to the sides the tile's `edge`."""
        starts, stops = np.array([(part.start, part.stop) for part in box]).T
        first, last = starts.clip(0, self.shape), stops.clip(0, self.shape)
        if (first >= last).any():
            return np.zeros(stops - starts, np.float32)
        values = self.volume[tuple(map(slice, first.tolist(), last.tolist()))]
        if any(self.plane):
            terms = self.plane_terms(*np.mgrid[first[1] : last[1], first[2] : last[2]])
            values = values + np.tensordot(self.plane, terms, 1).astype(np.float32)
        depth, *sides = zip(first - starts, stops - last, strict=True)
        if np.any(sides):
            values = np.pad(values, [(0, 0), *sides], "edge" if edge else "constant")
        return np.pad(values, [depth, (0, 0), (0, 0)]) if any(depth) else values

    def plane_terms(self, y: np.ndarray, x: np.ndarray) -> np.ndarray:
        """At these places: 1, and how many radii they lie from the middle along y and along x."""
        _, height, width = self.volume.shape
        return np.array(
            [np.ones(y.shape), *(at / self.radius for at in (y - height / 2, x - width / 2))]
        )

    def inside(self, y: np.ndarray, x: np.ndarray) -> np.ndarray:
        """`[y, x]`: how far within that cylinder these places of the tile lie."""
        _, height, width = self.volume.shape
        return np.asarray(self.radius - np.hypot(y[:, None] - height / 2, x - width / 2))


def box_of(start: np.ndarray, size: np.ndarray) -> Box:
    z, y, x = map(slice, start.tolist(), (start + size).tolist())
    return z, y, x
