"""A scan's geometry as its user states it."""

from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np

from nearhit.checking import BadArgument, count, number, real_array
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import make_geometry


@dataclass(frozen=True)
class Geometry:
    """A parallel-beam scan. The fields mean what `recon`'s options of the same names do.

    With tilt `a`, rotation angle `t` and rotation axis `c`, voxel `[iz, iy, ix]` of a volume of
    `slices` by `n` by `n` voxels lands on

        X = ix - n//2        Y = (n - 1 - iy) - n//2        Z = iz - slices//2
        col = c       + X cos t + Y sin t
        row = rows//2 + (Y cos t - X sin t) sin a + Z cos a
    """

    angles: Sequence[float] | np.ndarray = field(repr=False)
    """Each view's rotation angle in degrees, in any order."""
    lamino_angle: float
    """Degrees away from plain tomography, which is 0."""
    detector: tuple[int, int]
    """Its rows and columns. A voxel is as large as a pixel."""
    slices: int
    rotation_axis: float | None = None
    """The detector column of the axis. None means `columns / 2`."""

    def __post_init__(self) -> None:
        if np.shape(np.array(self.detector, object)) != (2,):
            raise BadArgument(f"detector must be (rows, columns), not {self.detector!r}")
        rows, columns = (count("each size of detector", size) for size in self.detector)
        angles = real_array("angles", self.angles).astype(float)
        tilt, slices = number("lamino_angle", self.lamino_angle), count("slices", self.slices)
        axis = None if self.rotation_axis is None else number("rotation_axis", self.rotation_axis)
        try:
            make_geometry(np.radians(angles), tilt, rows, columns, axis, slices)
        except NearhitError as error:
            raise BadArgument(str(error).replace("--slices", "`slices`")) from None
        vars(self).update(
            angles=tuple(angles.tolist()),
            lamino_angle=tilt,
            detector=(rows, columns),
            slices=slices,
            rotation_axis=axis,
        )

    @property
    def frames_shape(self) -> tuple[int, int, int]:
        """`[angle, row, col]`"""
        return len(self.angles), *self.detector
