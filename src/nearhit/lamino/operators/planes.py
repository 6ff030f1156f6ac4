"""The 2-D operator of each plane, and its normal operator as one convolution.

Plane `p` has the detector-row frequency `kv`. At angle `t` and column frequency `ku`, its spectrum
is the plane's Fourier transform at

    kX = ku cos t - kv sin(tilt) sin t        kY = ku sin t + kv sin(tilt) cos t

so each angle samples one straight line. `backproject(project(.))` depends only on the difference
`d` between two pixels' positions: it is a convolution with

    T(d) = sum over t and ku of weight(ku) exp(i k.d) / Wp

These values are the plane's *lags*, and their spectrum is its *kernel*. Since T(-d) is the
conjugate of T(d), two quadrants of `d` give all of T, and the kernel is real.

Two symmetries of the angles each halve a kernel's memory and the time to make it. If they come in
opposite pairs, T is real and even. If `-t` is an angle whenever `t` is, T is even in X. An even
number of equal steps over a full turn has the first, and if it starts at 0, both.

The detector's blur is a Gaussian, and so a factor for each plane times one for each `ku`. `project`
and `backproject` each apply it once and the kernel holds its square, at no cost to an iteration.

An offset scan's misfit also has a factor for each detector column, on both sides of the weight.
That is no convolution, so its normal operator projects and backprojects, and a plane's kernel holds
only the plane's number. But untilted, opposite views are mirror images. If every view has its
opposite, weighting the data alone joins each pair into one whole view, and the convolution holds.
"""

import math
from collections.abc import Callable
from concurrent.futures import Executor
from typing import Any

import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.native import builds
from nearhit.lamino.native.fft import Fft
from nearhit.lamino.operators.gridding import Gridding, plane_tables, plane_work
from nearhit.lamino.operators.linedft import LineDft
from nearhit.lamino.operators.lipschitz import lipschitz
from nearhit.lamino.operators.spectra import (
    blur_gains,
    column_frequencies,
    column_phases,
    column_shares,
    misfit_weights,
    row_frequencies,
)
from nearhit.lamino.scratch import release, scratch
from nearhit.once import cached_property
from nearhit.parallel import with_help

_SYMMETRY_PIXELS = 2e-3  # how far a point n pixels from the axis may be from its mirror image
_JOIN = 0.5  # the same, for views that are joined
_RUN = 64  # the columns in a port's piece
_WIDTH_PER_THREAD = 192  # of a plane that several share
_LEAST_NARROW = 384  # the width from which a change's work array has 16 bits
_OFFSET_NORM = 2  # the most that a column of an offset scan counts


class Planes:
    """A plane is float32 `[y, 2, x]`: real and imaginary parts, row by row. Thread-safe."""

    def __init__(
        self, geometry: Geometry, gains: tuple[np.ndarray, np.ndarray] | None = None
    ) -> None:
        """`gains` take the place of the geometry's `blur_gains`."""
        self.geometry = geometry
        self._native = builds.operators()
        n, width = geometry.n, geometry.padded_width
        self._fft = fft = Fft.cheapest(n, dimensions=2, chunk=builds.PLANE_CHUNK)
        self._gridding = Gridding(n, width, fft)
        self.angles = np.array(geometry.angles)
        self.offsets = row_frequencies(geometry) * math.sin(geometry.tilt)
        self.gains, across = (each.astype(np.float32) for each in gains or blur_gains(geometry))
        self.unweighted = np.float32(1 / math.sqrt(width)) * across
        self.weights = (misfit_weights(geometry) / math.sqrt(width)).astype(np.float32) * across
        self.kernel_weights = self.weights * across
        # Untilted, opposite angles sample the same line, so half a turn is as good as a whole one.
        turn = self.angles if geometry.tilt else np.r_[self.angles, self.angles + np.pi]
        self.paired = _same_angles(turn, turn + np.pi, _SYMMETRY_PIXELS / n)
        self.mirrored = _same_angles(turn, -turn, _SYMMETRY_PIXELS / n)
        # Sorted round the circle, any half of paired angles in a row has one of each pair.
        self.kernel_angles = np.sort(turn % (2 * np.pi))[: len(turn) // (1 + self.paired)]
        self.quadrants, self.lags_shape = 2 - self.mirrored, (n, 2 - self.paired, n)
        self._convolution = plane_tables(fft, n)
        # Each quadrant has half of the axes. The factor 2 adds the opposite quadrant.
        shares = np.r_[0.5, np.ones(n - 1)] * math.sqrt(2) / (2 * fft.length)
        self._quadrant = plane_tables(fft, n, shares)

        size, lanes = 2 * fft.length, self._native.lanes()
        positions = self._convolution[2]
        self._opposite = np.empty(size, np.int32)  # the position of each position's negative
        self._opposite[positions] = positions[-np.arange(size)]
        columns = np.arange(size, dtype=np.int32)
        if self.paired and self.mirrored:
            first = np.minimum(columns, self._opposite)
            columns = (np.cumsum(first == columns, dtype=np.int32) - 1)[first]
        self._columns, self._negated = columns, columns[self._opposite]  # of kY's gain, and -kY's
        self._both_columns = columns, columns if self.mirrored else self._negated  # for kX and -kX
        blocks = fft.length // lanes + 1 if self.paired or self.mirrored else size // lanes
        self.kernel_shape = (blocks, int(columns.max()) + 1, lanes)
        joined = not geometry.tilt and _same_angles(self.angles, self.angles + np.pi, _JOIN / n)
        self.convolves = joined or not geometry.offset_scan
        if not self.convolves:
            self.kernel_shape = (1, 1, lanes)

    @cached_property
    def lipschitz(self) -> float:
        """The norm of the whole normal operator."""
        return lipschitz(self.geometry) * (1 if self.convolves else _OFFSET_NORM)

    @property
    def norm(self) -> float:
        """The same bound in the units of planes."""
        return self.lipschitz * math.cos(self.geometry.tilt)

    def kernel(self, p: int, out: np.ndarray, aliases: bool = True) -> None:
        """Write what `apply` needs for plane `p` to `out`, a float32 array of `kernel_shape`.

        The layout suits this processor's vectors, so a kernel must not move between machines.
        Without `aliases`, it leaves out the samples that `aliased` names.
        """
        if not self.convolves:
            out[:] = p
            return
        if self.geometry.tilt:
            self._make_kernel(p, out, aliases)
        else:
            out[:] = self._untilted_kernel
        if self.gains[p] != 1:
            out *= self.gains[p] ** 2

    def lags(self, p: int, quadrant: int, out: np.ndarray, aliases: bool = True) -> None:
        """Write one of the `quadrants` of plane `p`'s lags, without its gain for the blur.

        `out[i, part, j]` is T at dY = i, and at dX = j in the first quadrant or -j in the second.
        """
        n, (angles, phases) = self.geometry.n, self._quadrant_samples[quadrant]
        if not aliases:
            phases = phases.copy()
            phases.put(self.aliased(p, angles), 0)
        shifts = np.exp(0.5j * n * self.offsets[p] * (np.cos(angles) - np.sin(angles)))
        self._gridding.from_lines(angles, self.offsets[p], phases, self.kernel_weights, out, shifts)

    def add_lags(self, quadrant: int, lags: np.ndarray, kernel: np.ndarray) -> None:
        """Add a quadrant to a kernel that began as zeros. Each must be added once, and is lost."""
        work = plane_work(self.geometry.n, self._fft)

        def add(columns: np.ndarray) -> None:
            self._native.add_to_kernel(self._quadrant, lags, work, kernel, columns, columns)

        if not quadrant:
            add(self._columns)
        if self.paired and self.mirrored:  # the other columns have had kY's share and -kY's
            kernel[:, self._columns[self._opposite == np.arange(len(self._opposite))]] *= 2
        elif quadrant or self.mirrored:
            lags[:, 1:] *= -1  # which makes it T at dY = -i and dX = j
            add(self._negated)

    def aliased(self, p: int, angles: np.ndarray) -> np.ndarray:
        """Flat indices into plane `p`'s spectrum of the samples whose `kX` or `kY` is beyond pi.

        A smooth volume has nothing there, but its grid repeats a lower frequency.
        """
        ku, offset = column_frequencies(self.geometry), self.offsets[p]
        far = np.flatnonzero(np.hypot(ku, offset) > np.pi)
        k = np.outer(np.exp(1j * angles), ku[far] + 1j * offset)
        angle, column = np.nonzero(np.maximum(abs(k.real), abs(k.imag)) > np.pi)
        return angle * len(ku) + far[column]

    def apply(
        self,
        kernel: np.ndarray,
        plane: np.ndarray,
        pool: Executor | None = None,
        is_change: bool = False,
    ) -> None:
        """Replace `plane` by `backproject(project(plane))`.

        Threads of the `pool` help as they fall idle. The result has the same bits. If the plane
        `is_change`, its result may be off by 1e-4, which spares a large one half of its traffic.
        """
        if self.convolves:
            self.convolve(kernel, plane[::-1], pool, is_change)
        else:
            p, shape = int(kernel.flat[0]), (len(self.angles), self.geometry.padded_width)
            lines = self.project(p, plane, scratch("weighed", shape, np.complex64))
            self.backproject(p, lines, plane)

    def convolve(
        self,
        kernel: np.ndarray,
        plane: object,
        pool: Executor | None = None,
        is_change: bool = False,
    ) -> None:
        """`apply` on a plane upside down, or from one port to another. Only if it `convolves`."""
        shared = self._work(), np.zeros(2, np.longlong)
        is_narrow = is_change and self.geometry.n >= _LEAST_NARROW

        def take_tasks() -> None:
            tables, work, columns = self._convolution, self._work(), self._both_columns
            self._native.convolve(tables, plane, work, kernel, columns, shared, is_narrow)

        with_help(take_tasks, pool, self.geometry.n // _WIDTH_PER_THREAD)

    def backproject(self, p: int, spectrum: np.ndarray, out: np.ndarray) -> None:
        """Weight plane `p`'s `[angle, column]` spectrum and apply the adjoint of `project`.

        `out` may share the spectrum's memory, since all of that is read first.
        """
        weights = self.weights
        if self.geometry.offset_scan:
            weighed = scratch("weighed", spectrum.shape, np.complex64)
            self._weigh_by_column(spectrum, weighed)
            spectrum, weights = weighed, self.unweighted
        weights = self._blurred(p, weights)
        self._gridding.from_lines(self.angles, self.offsets[p], spectrum, weights, out[::-1])

    def project(self, p: int, plane: Any, out: np.ndarray | None = None) -> np.ndarray:
        """Plane `p`'s `[angle, column]` spectrum, unweighted. The plane may be a port."""
        plane = plane[::-1] if isinstance(plane, np.ndarray) else (plane, plane)
        weights = self._blurred(p, self.unweighted)
        return self._gridding.to_lines(self.angles, self.offsets[p], weights, plane, out)

    @cached_property
    def column_factors(self) -> list[np.ndarray]:
        """An offset scan's weights, as factors on a line's spectrum and on its pixels in turn."""
        g = self.geometry
        phases, shares = column_phases(g), column_shares(g).astype(np.float32)
        before = shares if self.convolves else np.sqrt(shares)
        after = np.ones_like(shares) if self.convolves else before
        return [phases.conj(), before, misfit_weights(g).astype(np.float32), after, phases]

    def _blurred(self, p: int, weights: np.ndarray) -> np.ndarray:
        return weights if self.gains[p] == 1 else weights * self.gains[p]

    def _work(self) -> np.ndarray:
        release("grid", "quadrant", "weighed")  # set-up is over
        return plane_work(self.geometry.n, self._fft)

    @cached_property
    def _weigh_by_column(self) -> Callable[[np.ndarray, np.ndarray], None]:
        """Applies the `column_factors` to a spectrum, and writes the result to another."""
        _, before, ramp, after, phases = self.column_factors
        dft, weights = LineDft(phases), np.array([before / len(ramp), ramp, after / len(ramp)])
        return lambda spectrum, out: dft.weigh(spectrum, weights, out)

    @cached_property
    def _untilted_kernel(self) -> np.ndarray:
        """Without a tilt, all planes have the same kernel."""
        kernel = np.empty(self.kernel_shape, np.float32)
        self._make_kernel(0, kernel)
        return kernel

    def _make_kernel(self, p: int, out: np.ndarray, aliases: bool = True) -> None:
        lags = scratch("quadrant", self.lags_shape)
        out.view(np.uint8)[...] = 0
        for quadrant in range(self.quadrants):
            self.lags(p, quadrant, lags, aliases)
            self.add_lags(quadrant, lags, out)

    @cached_property
    def _quadrant_samples(self) -> list[tuple[np.ndarray, np.ndarray]]:
        """For each quadrant: angles, and the samples that bring it into view."""
        scale = len(self.angles) / len(self.kernel_angles) / math.sqrt(self.geometry.padded_width)

        def phases(angles: np.ndarray) -> np.ndarray:
            reach = self.geometry.n / 2 * (np.cos(angles) + np.sin(angles))
            turns = np.outer(reach, column_frequencies(self.geometry) / (2 * np.pi))
            radians = (2 * np.pi * (turns - np.rint(turns))).astype(np.float32)
            waves = np.stack([np.cos(radians), np.sin(radians)], axis=-1).view(np.complex64)
            return waves[..., 0] * scale

        # Reversing the rotation mirrors T in X.
        both = self.kernel_angles, -self.kernel_angles
        return [(angles, phases(angles)) for angles in both[: self.quadrants]]


def piece_width(n: int) -> int:
    """The values in a plane's row as ports take it: 64 real parts, 64 imaginary, and so on."""
    return 2 * (n + -n % _RUN)


def from_pieces(pieces: np.ndarray) -> np.ndarray:
    """A new plane, from its rows as ports take them."""
    n = len(pieces)
    return pieces.reshape(n, -1, 2, _RUN).swapaxes(1, 2).reshape(n, 2, -1)[..., :n].copy()


def to_pieces(plane: np.ndarray, out: np.ndarray) -> None:
    n = len(plane)
    padded = np.pad(plane, ((0, 0), (0, 0), (0, -n % _RUN)))
    out.reshape(n, -1, 2, _RUN)[...] = padded.reshape(n, 2, -1, _RUN).swapaxes(1, 2)


def _same_angles(some: np.ndarray, others: np.ndarray, tolerance: float) -> bool:
    # The circle is cut where no angle is, so that rounding can't move one to the far end.
    turn = np.sort(some % (2 * np.pi))
    gaps = np.diff(turn, append=turn[0] + 2 * np.pi)
    cut = turn[gaps.argmax()] + gaps.max() / 2
    first, second = (np.sort((angles - cut) % (2 * np.pi)) for angles in (some, others))
    return bool(np.abs(first - second).max() <= tolerance)
