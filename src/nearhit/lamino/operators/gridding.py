"""A plane's Fourier transform along straight lines, and its adjoint, to about 1e-5.

Samples are interpolated from a twice finer grid of frequencies with the "exponential of
semicircle" window (Barnett, Magland and af Klinteberg, 2019), whose taper is divided out.
"""

from functools import lru_cache

import numpy as np

from nearhit.lamino.native import builds
from nearhit.lamino.native.fft import Fft
from nearhit.lamino.scratch import scratch

SHARPNESS = 2.3 * builds.TAPS


class Gridding:
    """Pixel `[i, j]` of a plane is at `Y = i - n/2`, `X = j - n/2`. Thread-safe.

    The line of angle `t` has `samples` frequencies along `(cos t, sin t)`, in the order of an FFT,
    and passes the origin at `offset` radians per pixel along `(-sin t, cos t)`.
    """

    def __init__(self, n: int, samples: int, fft: Fft) -> None:
        self._native = builds.operators()
        self._n, self._samples, self._fft = n, samples, fft
        beyond = np.arange(builds.TAP_STEPS + 2)[:, None] / builds.TAP_STEPS
        tap = np.arange(-16, 16) // 2
        taps = _window(tap - (builds.TAPS // 2 - 1) - beyond) * (tap < builds.TAPS)
        self._taps = np.hstack([taps[:-1], np.diff(taps, axis=0) / 2**16]).astype(np.float32)
        self._tables = plane_tables(fft, n, untaper(n, 2 * fft.length), fft.length // 2 - n // 2)

    def to_lines(
        self,
        angles: np.ndarray,
        offset: float,
        weights: np.ndarray,
        plane: np.ndarray,
        out: np.ndarray | None = None,
    ) -> np.ndarray:
        """The transform of `plane` as `[angle, sample]`, times each sample's weight.

        `out` may share the plane's memory, since all of that is read first.
        """
        values = np.empty((len(angles), self._samples), np.complex64) if out is None else out
        self._native.to_lines(*self._arguments(plane, angles, offset, None), values, weights)
        return values

    def from_lines(
        self,
        angles: np.ndarray,
        offset: float,
        values: np.ndarray,
        weights: np.ndarray,
        plane: np.ndarray,
        factors: np.ndarray | None = None,
    ) -> None:
        """Write the adjoint of `to_lines` to `plane`, with one more factor for each line."""
        self._native.from_lines(*self._arguments(plane, angles, offset, factors), values, weights)

    def _arguments(
        self, plane: np.ndarray, angles: np.ndarray, offset: float, factors: np.ndarray | None
    ) -> tuple:
        size = 2 * self._fft.length
        lines, order = _lines(np.asarray(angles, float).tobytes(), size, self._samples)
        if factors is not None:
            lines = np.column_stack([lines[:, :2], factors])
        band = scratch("grid", (builds.GRID_ROWS, size + builds.GRID_MARGIN), np.complex64)
        runs = scratch("runs", (builds.LINE_WORK * len(angles),))
        work, places = plane_work(self._n, self._fft), (lines.view(np.float64), offset)
        return self._tables, plane, work, band, runs, self._taps, places, order


@lru_cache(4)
def _lines(angles: bytes, size: int, samples: int) -> tuple[np.ndarray, np.ndarray]:
    """As `gridding.h` takes them, and an order in which neighbours share cells."""
    turns = np.frombuffer(angles)
    along = np.exp(1j * (np.pi / 2 - turns)) * size  # the grid's axes are the plane's, swapped
    lines = np.column_stack([along * (-0.5j / np.pi), along / samples, np.ones_like(along)])
    return lines, np.argsort(np.mod(turns, 2 * np.pi)).astype(np.int32)


def untaper(n: int, size: int) -> np.ndarray:
    """The factors along each axis that undo the window's taper, for a grid of this `size`."""
    cells = np.arange(-8 * builds.TAPS, 8 * builds.TAPS + 1) / 16
    waves = np.cos(np.outer(np.arange(n) - n // 2, cells) * np.pi / (size / 2))
    return 16 / (waves @ _window(cells))


def plane_tables(fft: Fft, n: int, scales: np.ndarray | None = None, start: int = 0) -> tuple:
    """The native 2-D transform to twice `fft`'s length.

    Along each axis, the `n` samples are multiplied by `scales` and placed from `start` on.
    """
    order = np.stack([fft.order, fft.order + fft.length], axis=1).ravel()
    factors = None if scales is None else np.pad(scales, (0, -n % 64)).astype(np.float32)
    return fft.radices, fft.twiddles, order, factors, n, start


def plane_work(n: int, fft: Fft) -> np.ndarray:
    """This thread's working memory for that transform."""
    return scratch("work", (4 * (n + builds.PLANE_ROWS) * (fft.length + builds.PLANE_COLUMNS),))


def _window(cells: np.ndarray) -> np.ndarray:
    inside = 1 - (2 * cells / builds.TAPS) ** 2
    return np.where(inside > 0, np.exp(SHARPNESS * (np.sqrt(np.abs(inside)) - 1)), 0)
