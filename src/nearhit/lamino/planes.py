"""The 2-D operator of each plane, and its normal operator as one convolution.

Plane `p` has the detector-row frequency `kv`. At angle `t` and column frequency `ku`, its spectrum
is the plane's Fourier transform at

    kX = ku cos t - kv sin(tilt) sin t        kY = ku sin t + kv sin(tilt) cos t

so each angle samples one straight line. `backproject(project(.))` depends only on the difference
`d` between two pixels' positions: it is a convolution with

    T(d) = sum over t and ku of weight(ku) exp(i k.d) / Wp

Since T(-d) is the conjugate of T(d), two quadrants of `d` give all of T, and its spectrum is real.
If the angles are symmetric in both axes, as an even number of equal steps from 0 are, T is real and
even in both: one quadrant and half the angles make it, and a quarter of its spectrum is stored.
"""

import math
from functools import cached_property

import numpy as np

from nearhit.lamino import native
from nearhit.lamino.fft import Fft
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.gridding import Gridding, plane_tables, plane_work
from nearhit.lamino.lipschitz import lipschitz
from nearhit.lamino.scratch import release, scratch
from nearhit.lamino.spectra import column_frequencies, misfit_weights, row_frequencies

_SYMMETRY_PIXELS = 2e-3  # how far a point n pixels from the axis may be from its mirror image


class Planes:
    """A plane is float32 `[y, 2, x]`: real and imaginary parts, row by row. Thread-safe."""

    def __init__(self, geometry: Geometry) -> None:
        self.geometry = geometry
        self._native = native.operators()
        n, width = geometry.n, geometry.padded_width
        self._fft = fft = Fft.cheapest(n, dimensions=2)
        self._gridding = Gridding(n, width, fft)
        self._angles = np.array(geometry.angles)
        self._offsets = row_frequencies(geometry) * math.sin(geometry.tilt)
        self._weights = (misfit_weights(geometry) / math.sqrt(width)).astype(np.float32)
        # Untilted, opposite angles sample the same line, so half a turn is as good as a whole one.
        turn = self._angles if geometry.tilt else np.r_[self._angles, self._angles + np.pi]
        self._half_turn = _symmetric_half(turn, _SYMMETRY_PIXELS / n)
        self._convolution = plane_tables(fft, np.ones(n), origin=0)
        # Each quadrant has half of the axes. The factor 2 adds the opposite quadrant.
        shares = np.r_[0.5, np.ones(n - 1)] * math.sqrt(2) / (2 * fft.length)
        self._quadrant = plane_tables(fft, shares, origin=0)

        size, lanes = 2 * fft.length, self._native.lanes()
        positions = self._convolution[2]
        self._opposite = np.empty(size, np.int32)  # the position of each position's negative
        self._opposite[positions] = positions[-np.arange(size)]
        self._columns = np.arange(size, dtype=np.int32)
        self.kernel_shape = (size // lanes, size, lanes)
        if self._half_turn is not None:
            first = np.minimum(self._columns, self._opposite)
            self._columns = (np.cumsum(first == self._columns, dtype=np.int32) - 1)[first]
            self.kernel_shape = (fft.length // lanes + 1, fft.length + 1, lanes)

    @cached_property
    def lipschitz(self) -> float:
        """The norm of the whole normal operator."""
        return lipschitz(self.geometry)

    @property
    def norm(self) -> float:
        """The same bound in the units of planes."""
        return self.lipschitz * math.cos(self.geometry.tilt)

    def kernel(self, p: int, out: np.ndarray) -> None:
        """Write what `apply` needs for plane `p` to `out`, a float32 array of `kernel_shape`.

        The layout suits this processor's vectors, so a kernel must not move between machines.
        """
        if self.geometry.tilt:
            self._make_kernel(p, out)
        else:
            out[:] = self._untilted_kernel

    def kernel_layout(self) -> np.ndarray:
        """For each `[y, x]` frequency of a plain FFT, the flat index of its gain in a kernel."""
        stored, columns, lanes = self.kernel_shape
        size = len(self._columns)
        blocks, frequency = size // lanes, -np.arange(size, dtype=np.int32) % size  # y runs down
        frequency = np.where(frequency % blocks < stored, frequency, size - frequency)
        rows = frequency % blocks * columns * lanes + frequency // blocks
        return rows[:, None] + lanes * self._columns[self._convolution[2]]

    def apply(self, kernel: np.ndarray, plane: np.ndarray) -> None:
        """Replace `plane` by `backproject(project(plane))`."""
        release("grid", "quadrant")  # set-up is over, and they are five times a plane's size
        work = plane_work(self.geometry.n, self._fft)
        self._native.convolve(self._convolution, plane[::-1], work, kernel, self._columns)

    def backproject(self, p: int, spectrum: np.ndarray, out: np.ndarray) -> None:
        """Weight plane `p`'s `[angle, column]` spectrum and apply the adjoint of `project`."""
        self._gridding.from_lines(
            self._angles, self._offsets[p], spectrum, self._weights, out[::-1]
        )

    def project(self, p: int, plane: np.ndarray) -> np.ndarray:
        """Plane `p`'s `[angle, column]` spectrum, unweighted."""
        weights = np.full_like(self._weights, 1 / math.sqrt(len(self._weights)))
        return self._gridding.to_lines(self._angles, self._offsets[p], weights, plane[::-1])

    @cached_property
    def _untilted_kernel(self) -> np.ndarray:
        """Without a tilt, all planes have the same kernel."""
        kernel = np.empty(self.kernel_shape, np.float32)
        self._make_kernel(0, kernel)
        return kernel

    def _make_kernel(self, p: int, out: np.ndarray) -> None:
        n = self.geometry.n
        quadrant, work = scratch("quadrant", (n, 2, n)), plane_work(n, self._fft)
        out[:] = 0
        for angles, phases, columns in self._quadrants:
            # Sampled so, the plane's pixel [i, j] is T at dY = i and dX = j.
            shifts = np.exp(0.5j * n * self._offsets[p] * (np.cos(angles) - np.sin(angles)))
            self._gridding.from_lines(
                angles, self._offsets[p], phases, self._weights, quadrant, shifts
            )
            if self._half_turn is not None:
                quadrant[:, 1] = 0
            self._native.add_to_kernel(self._quadrant, quadrant, work, out, columns)
        if self._half_turn is not None:
            out[:, self._columns[self._opposite == np.arange(len(self._opposite))]] *= 2

    @cached_property
    def _quadrants(self) -> list[tuple[np.ndarray, np.ndarray, np.ndarray]]:
        """For each quadrant: angles, the samples that bring it into view, and kernel columns."""

        def phases(angles: np.ndarray, scale: float) -> np.ndarray:
            reach = self.geometry.n / 2 * (np.cos(angles) + np.sin(angles))
            turns = np.outer(reach, column_frequencies(self.geometry) / (2 * np.pi))
            radians = (2 * np.pi * (turns - np.rint(turns))).astype(np.float32)
            waves = np.stack([np.cos(radians), np.sin(radians)], axis=-1).view(np.complex64)
            return waves[..., 0] * (scale / math.sqrt(self.geometry.padded_width))

        if self._half_turn is not None:
            scale = len(self._angles) / len(self._half_turn)
            return [(self._half_turn, phases(self._half_turn, scale), self._columns)]
        # Reversing the rotation mirrors T in X.
        both = (self._angles, self._columns), (-self._angles, self._opposite)
        return [(angles, phases(angles, 1), columns) for angles, columns in both]


def _symmetric_half(angles: np.ndarray, tolerance: float) -> np.ndarray | None:
    """One of each opposite pair of angles, if `-t` and `t + pi` are angles whenever `t` is."""

    def arranged(some: np.ndarray) -> np.ndarray:
        return np.sort(np.mod(some + 2 * tolerance, 2 * np.pi)) - 2 * tolerance

    turn = arranged(angles)
    error = max(np.abs(arranged(image) - turn).max() for image in (-angles, angles + np.pi))
    return turn[: len(turn) // 2] if error <= tolerance else None
