"""The spectra of a few views, to be read at any frequency.

A frequency is `ku + i kv`, along the columns and the rows, in radians a pixel.
"""

import math
from concurrent.futures import Executor

import numpy as np

from nearhit.lamino.native.fft import fast_length
from nearhit.parallel import parallel_map

FEWEST_CYCLES = 2.5
"""Across the detector. Lower frequencies are those of the window and of the beam's shading."""
HIGHEST_DOWN = 2.4
"""The largest `kv` that is kept."""

_TAPER = 0.1  # of each side of a view, so that a sample that the detector cuts has no edge there
_HIGHEST = 2.2  # above this much of the signal is aliased
_COHERENCE = 0.8  # the most that two real measurements of a frequency are expected to agree
_VIEWS_PER_TASK = 4
_VIEWS_FOR_POWER = 32


class Spectra:
    """Those of `views[view, row, col] - still`, with phases about the middle pixel. Thread-safe.

    `frequencies`, `power` and `coherence` are tables over `[kv >= 0, ku]`. With `by_rows`, each row
    loses its own level. Views that still hold a flat sample's faces need that, but it makes a roll
    seem smaller than it is.
    """

    def __init__(
        self,
        views: np.ndarray,
        still: np.ndarray | float = 0.0,
        pool: Executor | None = None,
        by_rows: bool = False,
    ) -> None:
        self.count, self.height, self.width = views.shape
        self._values = _transform(views, still, by_rows, pool)
        _, rows, cols = self._values.shape
        self.cells = complex(cols / (2 * np.pi), fast_length(self.height) / np.pi)
        """In a radian a pixel. The grid is twice as fine as independent frequencies are."""
        kv, ku = np.arange(rows) / self.cells.imag, np.fft.fftshift(np.fft.fftfreq(cols))
        self.frequencies = np.add.outer(1j * kv, 2 * np.pi * ku).astype(np.complex64)
        self.power = _smooth_power(self._values)
        self.noise = float(np.median(self.power[:, abs(ku) > 0.375]))
        """The power at the highest frequencies."""
        self.coherence = self._coherence()
        """How well two measurements can agree, given the noise. 0 where they are of no use."""

    def read(self, views: np.ndarray | int, frequency: np.ndarray) -> np.ndarray:
        """By bilinear interpolation."""
        _, rows, cols = self._values.shape
        sign, x, y = self._place(frequency)
        left, low = np.floor(x), np.floor(y)
        index = (low * cols + left).astype(np.intp) + views * (rows * cols)
        flat, x, y = self._values.reshape(-1), x - left, y - low
        below, above = (
            flat.take(at) * (1 - x) + flat.take(at + 1) * x for at in (index, index + cols)
        )
        values = below + (above - below) * y
        values.imag *= sign
        return values

    def power_at(self, frequency: np.ndarray) -> np.ndarray:
        _, x, y = self._place(frequency)
        return self.power.take((np.rint(y) * self.power.shape[1] + np.rint(x)).astype(np.intp))

    def _place(self, frequency: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """The sign of `kv`, and the column and row in the tables."""
        _, rows, cols = self._values.shape
        sign = np.copysign(np.float32(1), frequency.imag)
        x = (frequency.real * sign * self.cells.real + cols // 2).clip(0, cols - 1.001)
        return sign, x, np.minimum(abs(frequency.imag) * self.cells.imag, rows - 1.001)

    def _coherence(self) -> np.ndarray:
        ku, kv = self.frequencies.real, self.frequencies.imag
        across, down = abs(ku) * self.width / (2 * np.pi), kv * self.height / (2 * np.pi)
        usable = (across >= FEWEST_CYCLES / 2) & (np.hypot(across, down) >= FEWEST_CYCLES)
        usable &= abs(self.frequencies) <= _HIGHEST
        return usable * _COHERENCE * np.clip(1 - 1.15 * self.noise / self.power, 0.002, 1)


def taper(length: int) -> np.ndarray:
    """A window that falls to zero at both ends, unless there are only a few values."""
    from_end = np.minimum(np.arange(length), np.arange(length)[::-1]) + 0.5
    return np.sin(np.pi / 2 * np.minimum(from_end / (_TAPER * length), 1), dtype=np.float32) ** 2


def _transform(
    views: np.ndarray, still: np.ndarray | float, by_rows: bool, pool: Executor | None
) -> np.ndarray:
    count, height, width = views.shape
    rows, cols = 2 * fast_length(height), 2 * fast_length(width)
    y, x = np.arange(height) - height // 2, np.arange(width) - width // 2
    weight = np.outer(taper(height), taper(width))
    # Undo what bilinear interpolation does to the edges, and put ku = 0 in the middle.
    window = weight * np.outer(np.sinc(y / rows) ** -2, np.sinc(x / cols) ** -2 * (-1.0) ** x)
    window = window.astype(np.float32)
    kept = min(math.ceil(HIGHEST_DOWN * rows / (2 * np.pi)) + 2, rows // 2 + 1)
    spectra: np.ndarray = np.zeros((count, kept, cols), np.complex64)

    def transform(start: int) -> None:
        part = slice(start, start + _VIEWS_PER_TASK)
        moving = views[part] - still
        # Under the window, a level would agree with itself.
        level = _running_mean(moving, width // 6)
        if not by_rows:
            level = _running_mean(level.swapaxes(1, 2), width // 6).swapaxes(1, 2)
        moving -= level
        padded = np.zeros((len(moving), rows, width), np.float32)
        padded[:, y] = moving * window
        columns = np.fft.rfft(padded, axis=1, norm="ortho")[:, :kept]
        spectra[part, :, x[0] :] = columns[..., : -x[0]]
        spectra[part, :, : x[-1] + 1] = columns[..., -x[0] :]
        np.fft.fft(spectra[part], norm="ortho", out=spectra[part])

    parallel_map(transform, range(0, count, _VIEWS_PER_TASK), pool)
    return spectra


def _running_mean(views: np.ndarray, half: int) -> np.ndarray:
    """Along the last axis. The ends repeat."""
    sums = np.pad(views, ((0, 0), (0, 0), (half + 1, half)), "edge").cumsum(axis=2)
    return (sums[..., 2 * half + 1 :] - sums[..., : views.shape[2]]) / (2 * half + 1)


def _smooth_power(spectra: np.ndarray) -> np.ndarray:
    """The views' mean power at each frequency, alike for `ku` and `-ku`."""
    some = spectra[:: max(len(spectra) // _VIEWS_FOR_POWER, 1)]
    power = sum((abs(each) ** 2 for each in some), np.zeros(some.shape[1:], np.float32))
    power = (power + np.roll(power[:, ::-1], 1, axis=1)) / (2 * len(some))
    level = np.log(power + max(1e-7 * power.max(), 1e-30))

    def bell(size: int) -> np.ndarray:
        distance = np.subtract.outer(np.arange(size), np.arange(size))
        width = 2.0 + 12 / len(some)
        weights = np.where(abs(distance) < 4 * width, np.exp(-0.5 * (distance / width) ** 2), 0)
        return (weights / weights.sum(axis=1, keepdims=True)).astype(np.float32)

    return np.exp(bell(len(power)) @ level @ bell(power.shape[1]).T)
