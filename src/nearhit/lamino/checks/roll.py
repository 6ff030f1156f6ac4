"""Turning frames so that a rotation axis that leans in the detector's plane stands upright.

With roll `k`, and `col` and `row` measured from where the axis crosses row H//2, a pixel shows what
an upright detector would show at

    u = col cos k + row sin k        v = row cos k - col sin k
"""

import math
from collections.abc import Callable

import numpy as np

from nearhit.lamino.native.fft import fast_length

_JOIN = 12  # pixels over which a line's end fades into its start


def upright(frames: np.ndarray, axis: float, roll: float) -> np.ndarray:
    """`[angle, row, col]` frames without a `roll` in radians. Corners repeat the nearest pixel."""
    if not roll:
        return frames
    from scipy import ndimage  # slow to import

    sin, cos = math.sin(roll), math.cos(roll)
    turn = np.array([[cos, sin], [-sin, cos]])
    pivot = np.array([frames.shape[1] // 2, axis])
    turned = np.empty(frames.shape, np.float32)
    for frame, out in zip(frames, turned, strict=True):
        ndimage.affine_transform(frame, turn, pivot - turn @ pivot, output=out, mode="nearest")
    return turned


def upright_with_white_noise(frames: np.ndarray, axis: float, roll: float) -> np.ndarray:
    """Like `upright`, by three shears that keep every frequency's power.

    A spline smooths the highest frequencies, and those are where the checks measure the noise.
    """
    if not roll:
        return frames
    _, height, width = frames.shape
    along_rows = _shifter(-math.tan(roll / 2) * (np.arange(height) - height // 2), width)
    along_columns = _shifter(math.sin(roll) * (np.arange(width) - axis), height)
    turned = np.empty(frames.shape, np.float32)
    for frame, out in zip(frames, turned, strict=True):
        out[:] = along_rows(along_columns(along_rows(frame).T).T)
    return turned


def _shifter(shifts: np.ndarray, length: int) -> Callable[[np.ndarray], np.ndarray]:
    """Reads each line of an image so many pixels further on. The ends repeat."""
    held = math.ceil(abs(shifts).max()) + 1
    size = fast_length(length + 2 * held + _JOIN)
    blend = np.clip((np.arange(size - length) - held) / (size - length - 2 * held), 0, 1)
    blend = np.sin(np.pi / 2 * blend, dtype=np.float32) ** 2
    phases = np.exp(2j * np.pi * np.outer(shifts, np.fft.rfftfreq(size))).astype(np.complex64)

    def shift(lines: np.ndarray) -> np.ndarray:
        padded = np.hstack([lines, lines[:, -1:] * (1 - blend) + lines[:, :1] * blend])
        return np.fft.irfft(np.fft.rfft(padded) * phases, size)[:, :length]

    return shift
