"""Turning frames so that a rotation axis that leans in the detector's plane stands upright.

With roll `k`, and `col` and `row` measured from where the axis crosses row H//2, a pixel shows what
an upright detector would show at

    u = col cos k + row sin k        v = row cos k - col sin k
"""

import math
from dataclasses import dataclass

import numpy as np

_SPLINE_MARGIN = 24  # rows, and columns, that SciPy adds to a frame


@dataclass(frozen=True)
class Roll:
    axis: float
    radians: float

    def apply(self, frames: np.ndarray, first: int = 0) -> np.ndarray:
        return upright(frames, self.axis, self.radians)

    def revert(self, frames: np.ndarray, first: int = 0) -> np.ndarray:
        return upright(frames, self.axis, -self.radians)

    def memory(self, rows: int, columns: int) -> int:
        """The result, a padded copy, and its spline's coefficients as float64."""
        return 16 * (rows + _SPLINE_MARGIN) * (columns + _SPLINE_MARGIN)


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
