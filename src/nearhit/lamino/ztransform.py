"""The transform along z, between rows of the volume and the same rows of every plane.

plane[p] = sqrt(share[p] / Hp) * sum over z of volume[z] * exp(-i kv[p] cos(tilt) (z - middle))
"""

import math

import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.spectra import plane_shares, row_frequencies


def z_matrix(geometry: Geometry, planes: int) -> np.ndarray:
    """The first `planes` rows of the transform, as float32 `[plane, real or imaginary, z]`."""
    heights = np.arange(geometry.nz) - (geometry.nz - 1) / 2
    phases = np.outer(row_frequencies(geometry)[:planes] * math.cos(geometry.tilt), heights)
    scale = np.sqrt(plane_shares(geometry)[:planes] / geometry.padded_height)[:, None, None]
    return (scale * np.stack([np.cos(phases), -np.sin(phases)], 1)).astype(np.float32)


class ZTransform:
    """Volume rows are `[r, nz, n]` and plane rows `[planes, r, 2, n]`. Thread-safe."""

    def __init__(self, geometry: Geometry) -> None:
        self.matrix = z_matrix(geometry, geometry.planes)

    def forward(self, rows: np.ndarray, planes: np.ndarray, out: np.ndarray) -> None:
        """Write `out[planes]`, and leave the other planes alone."""
        matrix = self.matrix[planes].reshape(-1, self.matrix.shape[2])
        for y, row in enumerate(rows):
            out[planes, y] = (matrix @ row).reshape(len(planes), 2, row.shape[1])

    def adjoint(self, planes: np.ndarray, out: np.ndarray) -> None:
        """Write the transpose of `forward`, over all planes, to `out`."""
        matrix = self.matrix.reshape(-1, self.matrix.shape[2]).T
        for y, row in enumerate(out):
            np.matmul(matrix, planes[:, y].reshape(-1, row.shape[1]), out=row)

    def descend(
        self, planes: np.ndarray, data_term: np.ndarray, rows: np.ndarray, step: float
    ) -> None:
        """The gradient step: `rows -= step * (adjoint(planes) - data_term)`."""
        gradient = np.empty_like(rows[:1])
        for y, row in enumerate(rows):
            self.adjoint(planes[:, y : y + 1], gradient)
            row -= np.float32(step) * (gradient[0] - data_term[y])
