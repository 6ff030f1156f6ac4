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


def _measured_rows(geometry: Geometry) -> range:
    """The rows of an untilted upright frame whose every ray some view has measured.

    On a full turn the opposite view sees a corner's rays again, as far as the two overlap.
    """
    g = geometry
    near, far = sorted([-g.axis, g.width - 1 - g.axis], key=abs)
    if is_full_turn(g.angles):
        near, far = 0.0, far if g.offset_scan else 0.0
    lifts = np.array([near, far]) * math.sin(g.roll)
    rows = (np.arange(g.height) - g.height // 2) * math.cos(g.roll) + g.height // 2
    kept = np.flatnonzero((rows + lifts.min() >= -0.5) & (rows + lifts.max() <= g.height - 0.5))
    return range(kept[0], kept[-1] + 1) if len(kept) else range(0)


def measured_slices(geometry: Geometry) -> range:
    """The solved slices that a roll leaves whole. Tilted rays cross many, so there all count."""
    g = geometry
    if g.tilt or not g.roll:
        return range(g.nz)
    rows, first_row = _measured_rows(g), g.height // 2 + g.z_offset - g.nz // 2
    first = 0 if rows and not rows.start else max(rows.start - first_row, 0)
    return range(first, g.nz if rows.stop == g.height else min(rows.stop - first_row, g.nz))


@lru_cache(1)
def _unmeasured(height: int, width: int, axis: float, roll: float) -> np.ndarray:
    """The corners of an upright frame that lie over half a pixel outside the detector."""
    sin, cos = math.sin(roll), math.cos(roll)
    v = np.arange(height, dtype=np.float32)[:, None] - height // 2
    u = np.arange(width, dtype=np.float32) - np.float32(axis)
    outside = np.abs(v * cos + u * sin + (height // 2 - (height - 1) / 2)) > height / 2
    return outside | (np.abs(u * cos - v * sin + (axis - (width - 1) / 2)) > width / 2)
