"""The corners that are unmeasured once a frame with a roll has been turned upright."""

import math
from functools import lru_cache

import numpy as np

from nearhit.lamino.geometry import Geometry, is_full_turn

_LEAST_SHARE = 0.01  # of the pixels; repeating the nearest does for less


def can_fill_corners(geometry: Geometry) -> bool:
    """Whether they may show the sample and other views may have seen it, under any roll."""
    g = geometry
    return bool(g.wide or g.offset_scan if g.tilt else is_full_turn(g.angles))


def corners_to_fill(geometry: Geometry) -> np.ndarray | None:
    """What a roll leaves unmeasured, if it is much, may show the sample, and other views saw it."""
    g = geometry
    if not g.roll or not can_fill_corners(g):
        return None
    corners = _unmeasured(g.height, g.width, g.axis, g.roll)
    if not g.tilt:  # only the opposite view sees a ray again
        mirror = np.rint(2 * g.axis - np.arange(g.width)).astype(int)
        is_seen = (mirror >= 0) & (mirror < g.width) & ~corners[:, mirror.clip(0, g.width - 1)]
        corners = corners & is_seen
    return corners if corners.mean() > _LEAST_SHARE else None


@lru_cache(1)
def _unmeasured(height: int, width: int, axis: float, roll: float) -> np.ndarray:
    """The corners of an upright frame that lie over half a pixel outside the detector."""
    sin, cos = math.sin(roll), math.cos(roll)
    v = np.arange(height, dtype=np.float32)[:, None] - height // 2
    u = np.arange(width, dtype=np.float32) - np.float32(axis)
    outside = np.abs(v * cos + u * sin + (height // 2 - (height - 1) / 2)) > height / 2
    return outside | (np.abs(u * cos - v * sin + (axis - (width - 1) / 2)) > width / 2)
