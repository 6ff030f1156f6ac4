"""The small copies on which a scan's views are aligned. They don't grow with the scan."""

import math

import numpy as np

from nearhit.checks.geometry.sampling import choose_views
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import Geometry, fast_length, field_width, make_geometry
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.solver.survey import wide_grid

_MOST_PIXELS, _MOST_COLUMNS = 32_768, 256  # of the finest copy
_MOST_VIEWS, _FEWEST_VIEWS = 256, 16
_HALVED = 128  # columns, from which half the resolution is far quicker, and as exact but for a mesh
_FEWEST_COLUMNS, _FEWEST_ROWS = 20, 6  # of the coarsest copy
_SPARE_SLICES = 2  # binning and smoothing thicken the sample
_WIDEST = 5 / 3  # detector widths, of a grid that grows to hold all that is in view


def can_align(scan: Geometry) -> bool:
    try:
        Plan(np.array(scan.angles), scan.height, scan.width)
    except NearhitError:
        return False
    return True


class Plan:
    """`views` make up the copies. The finest is binned by `factor`, and `levels` further."""

    def __init__(self, angles: np.ndarray, height: int, width: int) -> None:
        self.angles = angles
        self.factor = max(
            math.ceil(math.sqrt(height * width / _MOST_PIXELS)),
            math.ceil(width / _MOST_COLUMNS),
        )
        self.shape = rows, columns = height // self.factor, width // self.factor
        self.levels = [
            level
            for level in (8, 4, 2, 1)
            if rows // level >= _FEWEST_ROWS and columns // level >= _FEWEST_COLUMNS
        ]
        if not self.levels or len(angles) < _FEWEST_VIEWS:
            raise NearhitError(
                f"--align needs at least {_FEWEST_VIEWS} views of {_FEWEST_ROWS * self.factor} "
                f"rows and {_FEWEST_COLUMNS} columns after binning, and this scan has "
                f"{len(angles)} of {height} by {width}; choose more, or pass --shifts-file"
            )
        self.enough = 2 if self.factor == 1 and width >= _HALVED and 2 in self.levels else 1
        """The last level that most samples need."""
        self.views = choose_views(angles, _MOST_VIEWS)

    def batches(self) -> list[np.ndarray]:
        """Every view of the scan: `views` first, and then the others, at most as many at a time."""
        others = np.setdiff1d(np.arange(len(self.angles)), self.views)
        count = math.ceil(len(others) / len(self.views))
        return [self.views, *(others[start::count] for start in range(count))]

    def geometry(self, scan: Geometry, level: int) -> Geometry:
        """That of one copy. The grid is wide if the scan's is, or is that of an offset scan."""
        factor, tilt = self.factor * level, math.degrees(scan.tilt)
        rows, columns = (size // level for size in self.shape)
        axis = min(max((scan.axis + 0.5) / factor - 0.5, 0), columns - 1)
        field, grid = field_width(columns, axis, True), None
        if scan.wide or scan.offset_scan:
            grid = max(wide_grid(columns, tilt), field)
        if scan.wide and scan.tilt:
            # What the frame's corners see from outside the grid would pull a lattice's views askew.
            seen = math.hypot(field, rows / math.sin(scan.tilt))
            grid = max(grid or 0, 8 * fast_length(round(min(seen, _WIDEST * columns) / 8)))
        # Level rays let a job solve a part of the sample, but the views show all of it.
        nz, z_offset = (scan.nz, scan.z_offset) if scan.tilt else (scan.height, 0)
        return make_geometry(
            self.angles[self.views], tilt, rows, columns, axis,
            slices=math.ceil(nz / factor) + _SPARE_SLICES, weighting=1.0, grid=grid,
            z_offset=round(z_offset / factor), roll_degrees=math.degrees(scan.roll),
            far_side=True,
        )  # fmt: skip

    def memory(self, scan: Geometry, threads: int = 1) -> int:
        """The bytes that finding the shifts takes."""
        g = self.geometry(scan, 1)
        views, plane = len(self.views), 8 * g.n**2
        frames = 4 * views * (7 * g.height * g.width + 2 * g.padded_height * g.padded_width)
        spectra = 5 * 8 * g.planes * views * g.padded_width
        planes = g.planes * (plane + 4 * math.prod(Planes(g).kernel_shape))
        return frames + spectra + planes + 4 * 4 * g.n**2 * g.nz + threads * 8 * plane
