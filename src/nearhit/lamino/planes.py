"""The 2-D operator of each plane, and its normal operator as one convolution."""

import math
from functools import cached_property

import finufft
import numpy as np
import scipy.fft

from nearhit.lamino.geometry import Geometry, fast_length
from nearhit.lamino.lipschitz import lipschitz
from nearhit.lamino.spectra import column_frequencies, misfit_weights, row_frequencies


class Planes:
    """A plane is float32 `[y, 2, x]`: real and imaginary parts, row by row. Thread-safe."""

    def __init__(self, geometry: Geometry) -> None:
        self.geometry = geometry
        self._size = fast_length(2 * geometry.n)
        self.kernel_shape = (self._size, self._size)
        self._weights = misfit_weights(geometry)
        self._real = np.float32 if geometry.n <= 512 else np.float64
        self._complex = np.result_type(self._real, np.complex64)

    @cached_property
    def lipschitz(self) -> float:
        """The norm of the whole normal operator."""
        return lipschitz(self.geometry)

    @property
    def norm(self) -> float:
        """The same bound in the units of planes."""
        return self.lipschitz * math.cos(self.geometry.tilt)

    def kernel(self, p: int, out: np.ndarray) -> None:
        """Write the spectrum of plane `p`'s convolution kernel to `out`."""
        ky, kx = self._points(p)
        weights = np.tile(self._weights / len(self._weights), len(self.geometry.angles))
        spread = finufft.nufft2d1(
            ky,
            kx,
            weights.astype(self._complex),
            self.kernel_shape,
            eps=1e-4,
            nthreads=1,
            modeord=1,
        )
        out[:] = scipy.fft.fft2(spread, overwrite_x=True).real

    def apply(self, kernel: np.ndarray, plane: np.ndarray) -> None:
        """Replace `plane` by `backproject(project(plane))`."""
        n, size = self.geometry.n, self._size
        work = scipy.fft.fft(plane[:, 0] + 1j * plane[:, 1], size, axis=0)
        work = scipy.fft.fft(work, size, axis=1)
        work *= kernel
        work = scipy.fft.ifft(work, axis=1, overwrite_x=True)[:, :n]
        work = scipy.fft.ifft(work, axis=0, overwrite_x=True)[:n]
        plane[:, 0], plane[:, 1] = work.real, work.imag

    def backproject(self, p: int, spectrum: np.ndarray, out: np.ndarray) -> None:
        """Weight plane `p`'s `[angle, column]` spectrum and apply the adjoint of `project`."""
        ky, kx = self._points(p)
        values = (spectrum * (self._weights / math.sqrt(len(self._weights)))).ravel()
        values = (values * np.exp(1j * ky)).astype(self._complex)
        plane = finufft.nufft2d1(ky, kx, values, (self.geometry.n,) * 2, eps=1e-4, nthreads=1)
        out[:, 0], out[:, 1] = plane.real, plane.imag

    def project(self, p: int, plane: np.ndarray) -> np.ndarray:
        """Plane `p`'s `[angle, column]` spectrum, unweighted."""
        ky, kx = self._points(p)
        modes = (plane[:, 0] + 1j * plane[:, 1]).astype(self._complex)
        values = finufft.nufft2d2(ky, kx, modes, eps=1e-4, nthreads=1) * np.exp(-1j * ky)
        width = len(self._weights)
        return (values / math.sqrt(width)).astype(np.complex64).reshape(-1, width)

    def _points(self, p: int) -> tuple[np.ndarray, np.ndarray]:
        angles = np.array(self.geometry.angles)[:, None]
        ku = column_frequencies(self.geometry)
        offset = row_frequencies(self.geometry)[p] * math.sin(self.geometry.tilt)
        ky = -(ku * np.sin(angles) + offset * np.cos(angles))
        kx = ku * np.cos(angles) - offset * np.sin(angles)
        return ky.astype(self._real).ravel(), kx.astype(self._real).ravel()
