"""The transform along z, between rows of the volume and the same rows of every plane.

    plane[p] = scale[p] * sum over z of volume[z] * exp(-i kv[p] cos(tilt) (z - nz//2))

The geometry spaces the frequencies `kv` so that this is a plain FFT.
"""

import math

import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.realdft import RealDft
from nearhit.lamino.operators.spectra import plane_scales, row_frequencies
from nearhit.once import cached_property


def z_matrix(geometry: Geometry, planes: int) -> np.ndarray:
    """The first `planes` rows of the transform, as float32 `[plane, real or imaginary, z]`."""
    heights = np.arange(geometry.nz) - geometry.nz // 2
    phases = np.outer(row_frequencies(geometry)[:planes] * math.cos(geometry.tilt), heights)
    scale = plane_scales(geometry)[:planes, None, None]
    return (scale * np.stack([np.cos(phases), -np.sin(phases)], 1)).astype(np.float32)


class ZTransform(RealDft):
    """Volume rows are `[r, nz, n]` and plane rows `[planes, r, 2, n]`."""

    def __init__(self, geometry: Geometry) -> None:
        period = geometry.period / math.cos(geometry.tilt)
        super().__init__(geometry.nz, geometry.nz // 2, period, plane_scales(geometry))
        self.geometry = geometry

    def of_row(self, row: np.ndarray) -> np.ndarray:
        """`matrix @ row` for one `row[nz, any width]`, by FFT."""
        planes = np.empty((self.geometry.planes, 1, 2, row.shape[1]), np.float32)
        self.forward(row[None], np.arange(len(planes)), planes)
        return planes[:, 0]

    @cached_property
    def matrix(self) -> np.ndarray:
        """What `forward` applies, as float32 `[plane, real or imaginary, z]`."""
        return z_matrix(self.geometry, self.geometry.planes)
