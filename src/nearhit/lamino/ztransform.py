"""The transform along z, between rows of the volume and the same rows of every plane.

plane[p] = sqrt(share[p] / Hp) * sum over z of volume[z] * exp(-i kv[p] cos(tilt) (z - middle))

It is computed as a chirp-z transform, so a voxel costs nearly the same at any depth.
"""

import math
from functools import cached_property

import numpy as np

from nearhit.lamino import native
from nearhit.lamino.fft import Fft
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.scratch import scratch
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
        self.geometry = geometry
        self._native = native.operators()
        fft = Fft.cheapest(geometry.nz + 2 * geometry.planes - 2)
        self._work_size = (native.Z_COLUMNS * 5 // 4 * (fft.length + native.PANEL_GAP),)

        # With z counted from the middle, p z = (p² + z² - (p - z)²) / 2.
        def chirp(distance: np.ndarray) -> np.ndarray:
            return np.exp(
                -1j * np.pi * math.cos(geometry.tilt) / geometry.padded_height * distance**2
            )

        middle, last = (geometry.nz - 1) / 2, geometry.planes - 1
        signed = np.arange(-last, last + 1)
        scale = np.sqrt(plane_shares(geometry)[abs(signed)] / geometry.padded_height) / 2
        ends = chirp(np.arange(geometry.nz) - middle), scale * chirp(signed)
        lags = np.arange(1 - geometry.nz, len(signed))
        response = np.zeros(fft.length, complex)
        response[lags] = chirp(lags - last + middle).conj()
        gains = np.empty(fft.length, np.complex64)
        gains[fft.order] = np.fft.fft(response, norm="forward")
        chirps = [end.astype(np.complex64) for end in ends]
        self._forward = (fft.radices, fft.roots, gains, *chirps)
        self._adjoint = (fft.radices, fft.roots, gains.conj(), *chirps)

    @cached_property
    def matrix(self) -> np.ndarray:
        """What `forward` applies, as float32 `[plane, real or imaginary, z]`."""
        return z_matrix(self.geometry, self.geometry.planes)

    def forward(self, rows: np.ndarray, planes: np.ndarray, out: np.ndarray) -> None:
        """Write `out[planes]`, and leave the other planes alone."""
        wanted = np.ascontiguousarray(planes, np.int32)
        self._native.z_forward(self._forward, scratch("work", self._work_size), rows, out, wanted)

    def adjoint(self, planes: np.ndarray, out: np.ndarray) -> None:
        """Write the transpose of `forward`, over all planes, to `out`."""
        self._native.z_adjoint(self._adjoint, scratch("work", self._work_size), out, planes)

    def descend(
        self, planes: np.ndarray, data_term: np.ndarray, rows: np.ndarray, step: float
    ) -> None:
        """The gradient step: `rows -= step * (adjoint(planes) - data_term)`."""
        work = scratch("work", self._work_size)
        self._native.z_adjoint(self._adjoint, work, rows, planes, data_term, step)
