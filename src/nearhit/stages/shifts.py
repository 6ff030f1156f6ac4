"""Undoing the shifts of a stage that moves between views, and measuring a shift between two frames.

A shift is how far a view's image has moved, in pixels: along the columns and then along the rows.
"""

from dataclasses import dataclass

import numpy as np
from numpy import fft

from nearhit.stages.transforms import fast_length, strip_size, strips

DECIMALS, FOUND_DECIMALS = 4, 3
"""Of given and of found shifts, so that a job and a solve on arrays use the same ones."""

_SEAM = 16  # pixels over which a frame's two edges are blended, to make it periodic
_BAND = 0.02, 0.2  # cycles a pixel; below is the sample's outline, and above is mostly noise


@dataclass(frozen=True)
class Shifts:
    table: np.ndarray
    """`[view, 2]`"""

    def apply(self, frames: np.ndarray, first: int = 0) -> np.ndarray:
        return moved(frames, -self.table[first : first + len(frames)])

    def revert(self, frames: np.ndarray, first: int = 0) -> np.ndarray:
        return moved(frames, self.table[first : first + len(frames)])

    def memory(self, rows: int, columns: int) -> int:
        """The result, and two strips in turn, each with a padded copy and its spectrum."""
        return 4 * rows * columns + 16 * strip_size(_period(rows), _period(columns))


@dataclass(frozen=True)
class Trim:
    """Drops the rows at both ends that were read only for shifts to draw on."""

    rows: int

    def apply(self, frames: np.ndarray, first: int = 0) -> np.ndarray:
        return frames[:, self.rows : frames.shape[1] - self.rows].copy()

    def revert(self, frames: np.ndarray, first: int = 0) -> np.ndarray:
        return np.pad(frames, ((0, 0), (self.rows, self.rows), (0, 0)), "edge")

    def memory(self, rows: int, columns: int) -> int:
        return 8 * rows * columns


def moved(frames: np.ndarray, shifts: np.ndarray) -> np.ndarray:
    """Each frame moved by its shift. What enters at an edge repeats the nearest pixel.

    Fractions of a pixel are Fourier phases, which blur nothing and leave the noise white.
    """
    out = np.empty(frames.shape, np.float32)
    for frame, (across, down), result in zip(frames, shifts.tolist(), out, strict=True):
        _along_lines(frame.T, down, result.T)
        _along_lines(result, across, result)
    return out


def _period(length: int) -> int:
    return fast_length(length + _SEAM)


def _along_lines(source: np.ndarray, shift: float, out: np.ndarray) -> None:
    length, fraction = source.shape[1], shift - round(shift)
    period, whole = _period(length), max(1 - length, min(round(shift), length - 1))
    before, after = max(whole, 0), max(-whole, 0)
    blend = np.sin(np.linspace(0, np.pi / 2, period - length, dtype=np.float32)) ** 2
    phases = np.exp(-2j * np.pi * fraction * fft.rfftfreq(period)).astype(np.complex64)
    for strip in strips(source):
        lines: np.ndarray = source[strip].astype(np.float32)  # a compact copy transposes quickly
        if fraction:
            ring = np.empty((len(lines), period), np.float32)
            ring[:, :length] = lines
            ring[:, length:] = lines[:, -1:] * (1 - blend) + lines[:, :1] * blend
            spectrum = fft.rfft(ring, norm="ortho")
            spectrum *= phases
            lines = fft.irfft(spectrum, period, norm="ortho")[:, :length]
        out[strip, :before], out[strip, length - after :] = lines[:, :1], lines[:, -1:]
        out[strip, before : length - after] = lines[:, after : length - before]


def measure_shift(frame: np.ndarray, reference: np.ndarray) -> np.ndarray:
    """How far the image in `frame` lies from that in `reference`, by cross-correlation."""
    shape = frame.shape
    window = np.outer(*(_tapered(length) for length in shape))
    squares = fft.fftfreq(shape[0])[:, None] ** 2 + fft.rfftfreq(shape[1]) ** 2
    # Slopes are correlated, since a window would turn a wide sample's level into a fixed outline.
    product = sum(
        fft.rfft2(window * np.gradient(frame, axis=axis))
        * fft.rfft2(window * np.gradient(reference, axis=axis)).conj()
        for axis in (0, 1)
        if shape[axis] > 1
    )
    gain = np.exp(-squares / _BAND[1] ** 2) / np.sqrt(squares + _BAND[0] ** 2)
    likeness = fft.irfft2(product * gain, shape)
    row, column = np.unravel_index(likeness.argmax(), shape)
    return np.array([_peak(likeness[row], int(column)), _peak(likeness[:, column], int(row))])


def _tapered(length: int) -> np.ndarray:
    inwards = np.minimum(np.arange(length), np.arange(length)[::-1]) + 0.5
    return np.sin(np.pi / 2 * np.minimum(8 * inwards / length, 1), dtype=np.float32) ** 2


def _peak(ring: np.ndarray, at: int) -> float:
    """The signed place of a periodic curve's top, from a parabola through its highest values."""
    left, top, right = ring.take([at - 1, at, at + 1], mode="wrap").tolist()
    bend = 2 * top - left - right
    return (at + len(ring) // 2) % len(ring) - len(ring) // 2 + (right - left) / (2 * bend or 1.0)
