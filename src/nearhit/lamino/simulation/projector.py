"""Line integrals in real space. Nothing here is shared with the solver's Fourier operators.

A sample is a sum of analytic shapes, one to a row of a float32 table. Positions are (X, Y, Z) in
pixels from the rotation axis and the middle slice. With tilt a and angle t, a point lands on

    col = axis + X cos t + Y sin t
    row = height // 2 + (Y cos t - X sin t) sin a + Z cos a

and voxel [iz, iy, ix] of an n-wide grid is at X = ix - n//2, Y = n-1-iy - n//2, Z = iz - nz//2.
"""

from enum import IntEnum

import numpy as np
from numpy.typing import ArrayLike

from nearhit.lamino.simulation import _rays

CENTRE, HALF, COS, SIN, DENSITY = slice(1, 4), slice(4, 7), 7, 8, 9


class Kind(IntEnum):
    """The shapes that a phantom is made of."""

    BOX = 0
    CYLINDER = 1  # round, along z
    ELLIPSOID = 2
    BLOB = 3  # an ellipsoid whose density falls to zero as 1 - r²


def shapes(
    kind: Kind, centre: ArrayLike, half: ArrayLike, density: ArrayLike, turn: ArrayLike = 0.0
) -> np.ndarray:
    """A table of shapes from centres [S, 3], half-lengths, densities and turns about z."""
    centres = np.atleast_2d(centre)
    table = np.empty((len(centres), DENSITY + 1), np.float32)
    table[:, 0], table[:, CENTRE], table[:, HALF], table[:, DENSITY] = kind, centres, half, density
    table[:, COS], table[:, SIN] = np.cos(turn), np.sin(turn)
    return table


def voxel_shapes(volume: np.ndarray, spacing: ArrayLike = 1.0) -> np.ndarray:
    """One box for each non-zero voxel of `volume[z, y, x]`; `spacing` is (X, Y, Z) in pixels."""
    nz, ny, nx = volume.shape
    iz, iy, ix = np.nonzero(volume)
    centres = np.stack([ix - nx // 2, ny - 1 - iy - ny // 2, iz - nz // 2], axis=1)
    return shapes(Kind.BOX, centres * spacing, np.divide(spacing, 2), volume[iz, iy, ix])


def mass(table: np.ndarray) -> float:
    """The integral of the density."""
    unit_volumes = np.array([8, 2 * np.pi, 4 * np.pi / 3, 8 * np.pi / 15])[table[:, 0].astype(int)]
    return float(np.sum(unit_volumes * table[:, HALF].prod(axis=1) * table[:, DENSITY]))


def project(
    table: np.ndarray,
    angles: ArrayLike,
    tilt: float,
    height: int,
    width: int,
    axis: float | None = None,
) -> np.ndarray:
    """Float32 projections [angle, row, col], averaged over each pixel. Angles are in radians."""
    table, angles = np.ascontiguousarray(table, np.float32), np.atleast_1d(angles)
    frames = np.zeros((len(angles), height, width + _rays.BLOCK), np.float32)
    for angle, frame in zip(angles, frames, strict=True):
        _rays.project(table, angle, tilt, width / 2 if axis is None else axis, height, width, frame)
    return np.ascontiguousarray(frames[..., :width])


def sample_rows(table: np.ndarray, n: int, nz: int, rows: range | None = None) -> np.ndarray:
    """The mean density in each voxel of consecutive rows of an n x n x nz grid, as [y, z, x]."""
    rows = range(n) if rows is None else rows
    out = np.zeros((len(rows), nz, n), np.float32)
    _rays.sample(np.ascontiguousarray(table, np.float32), rows.start, len(rows), nz, n, out)
    return out
