"""The coarser levels of an OME-Zarr volume. Each voxel is the mean of 2×2×2 of the level before.

Whoever writes some rows of the volume also writes the coarser rows that lie wholly within them.
Those across a seam between two writers are made at the end, by the same sums in the same order, so
the result does not depend on how the rows were divided.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from nearhit.scans.volumes.coding import nearest

Shape = tuple[int, int, int]
_COARSEST = 128  # levels are added until no side is longer


class Rows(NamedTuple):
    """`values[y, z, x]` from row `y0` and slice `z0` of a level on. Other slices are zero."""

    y0: int
    z0: int
    values: np.ndarray


def shapes(shape: Shape) -> list[Shape]:
    """The (z, y, x) of each level, the volume itself first."""
    levels = [shape]
    while max(levels[-1]) > _COARSEST:
        depth, height, width = (-(-side // 2) for side in levels[-1])
        levels.append((depth, height, width))
    return levels


def halve(rows: Rows, shape: Shape) -> Rows:
    """The next level's rows that lie wholly within these, which belong to a level of `shape`."""
    y0, z0, values = rows
    y1, z1 = y0 + len(values), z0 + values.shape[1]
    values = values[y0 % 2 : len(values) - (y1 % 2 if y1 < shape[1] else 0)]
    if any(zeros := (z0 % 2, z1 % 2 if z1 < shape[0] else 0)):
        values = np.pad(values, [(0, 0), zeros, (0, 0)])
    for axis in range(3):
        values = _means_of_pairs(values, axis)
    return Rows(-(-y0 // 2), z0 // 2, nearest(values, rows.values.dtype))


def rows_across(seams: Iterable[int], level: int) -> list[int]:
    """The rows of a level that have one of the volume's `seams` (between y - 1 and y) inside."""
    return sorted({seam >> level for seam in seams if seam % (1 << level)})


def _means_of_pairs(values: np.ndarray, axis: int) -> np.ndarray:
    """A last one without a partner stays as it is."""
    along = np.moveaxis(values, axis, 0)
    means = along[::2].astype(np.float32)
    paired = means[: len(along) // 2]
    paired += along[1::2]
    paired *= 0.5
    return np.moveaxis(means, 0, axis)
