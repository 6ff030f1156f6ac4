"""The transform along z, between rows of the volume and the same rows of every plane.

    plane[p] = scale[p] * sum over z of volume[z] * exp(-i kv[p] cos(tilt) (z - nz//2))

The geometry spaces the frequencies `kv` so that this is a plain FFT. The planes that a solve
convolves may have a shorter period than the detector's, and are scaled alike.
"""

import math

import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.realdft import RealDft
from nearhit.lamino.operators.spectra import plane_scales
from nearhit.once import cached_property


def convolved_scales(geometry: Geometry) -> np.ndarray:
    """`plane_scales` for the planes that a solve convolves."""
    if not geometry.is_repacked:
        return plane_scales(geometry)
    period = geometry.convolved_period
    mirrored = 2 * np.arange(geometry.convolved_planes) % period != 0
    return np.sqrt((1 + mirrored) / (period * math.cos(geometry.tilt)))


def z_matrix(geometry: Geometry, planes: int) -> np.ndarray:
    """The first `planes` rows of the transform, as float32 `[plane, real or imaginary, z]`."""
    period = geometry.period / math.cos(geometry.tilt)
    return _matrix(geometry.nz, period, plane_scales(geometry)[:planes])


def _matrix(nz: int, period: float, scales: np.ndarray) -> np.ndarray:
    phases = 2 * np.pi / period * np.outer(np.arange(len(scales)), np.arange(nz) - nz // 2)
    waves = np.stack([np.cos(phases), -np.sin(phases)], 1)
    return (scales[:, None, None] * waves).astype(np.float32)


class ZTransform(RealDft):
    """Volume rows are `[r, nz, n]` and plane rows `[planes, r, 2, n]`."""

    def __init__(self, geometry: Geometry, convolved: bool = False) -> None:
        """It makes the detector's planes, or else those that are `convolved` in a solve."""
        g = geometry
        period = g.convolved_period if convolved else g.period / math.cos(g.tilt)
        scales = convolved_scales(g) if convolved else plane_scales(g)
        super().__init__(g.nz, g.nz // 2, period, scales)
        self.geometry, self._period, self._scales = geometry, period, scales

    def of_row(self, row: np.ndarray) -> np.ndarray:
        """The `[plane, real or imaginary, x]` of one `row[nz, any width]`."""
        planes = np.empty((len(self._scales), 1, 2, row.shape[1]), np.float32)
        self.forward(row[None], np.arange(len(planes)), planes)
        return planes[:, 0]

    @cached_property
    def matrix(self) -> np.ndarray:
        """What `forward` applies, as float32 `[plane, real or imaginary, z]`."""
        return _matrix(self.geometry.nz, self._period, self._scales)
