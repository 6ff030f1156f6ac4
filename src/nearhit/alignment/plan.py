"""The small copies on which a scan's views are aligned. They don't grow with the scan."""

import math

import msgspec
import numpy as np

from nearhit.checks.geometry.sampling import binned_by, choose_views, is_arc, usual_step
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
_WINDOW_COLUMNS, _WINDOW_ROWS = 128, (32, 64)
_MOST_TRAVEL, _WINDOW_SIGHT = 90, 200
"""A window's pixels: how far a ray may go sideways in the slab, and how far its rows may see."""


class Window(msgspec.Struct, frozen=True):
    """A part of the frames, with less binning than the copies have."""

    factor: int
    rows: int
    top: int = 0
    left: int = 0

    @property
    def shape(self) -> tuple[int, int]:
        return self.rows, _WINDOW_COLUMNS

    def of(self, frame: np.ndarray) -> np.ndarray:
        rows, columns = (self.factor * size for size in self.shape)
        return binned_by(frame[self.top :, self.left :][:rows, :columns], self.factor)

    def around_axis(self, scan: Geometry) -> "tuple[Window, Geometry] | None":
        """It and its geometry where the axis crosses the slab, if it fits there."""
        f, below = self.factor, round(scan.z_offset * math.cos(scan.tilt))
        axis = scan.axis - below * math.tan(scan.roll)
        top = scan.height // 2 + below - f * self.rows // 2
        left = round(axis) - f * _WINDOW_COLUMNS // 2
        spare = scan.height - top - f * self.rows, scan.width - left - f * _WINDOW_COLUMNS
        if min(top, left, *spare) < 0:
            return None
        return Window(f, self.rows, top, left), self.geometry(scan, (axis - left + 0.5) / f - 0.5)

    def geometry(self, scan: Geometry, axis: float | None = None) -> Geometry:
        tilt = math.degrees(scan.tilt)
        return make_geometry(
            scan.angles, tilt, *self.shape, axis, math.ceil(scan.nz / self.factor),
            grid=wide_grid(_WINDOW_COLUMNS, tilt), roll_degrees=math.degrees(scan.roll),
        )  # fmt: skip


def can_align(scan: Geometry) -> bool:
    try:
        Plan(np.array(scan.angles), scan.height, scan.width)
    except NearhitError:
        return False
    return True


class Plan:
    """`views` make up the copies. The finest is binned by `factor`, and `levels` further."""

    def __init__(self, angles: np.ndarray, height: int, width: int) -> None:
        self.angles, self._detector = angles, (height, width)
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

    def halves(self) -> list[tuple[np.ndarray, "Plan"]]:
        """Every other one of `views`, by its place among them, and a plan for just those views.

        Views that face each other stay together, since untilted ones check no others.
        """
        angles = self.angles[self.views]
        step = usual_step(angles)
        order = np.argsort((angles - angles[0] + step / 4) % np.pi, kind="stable")
        is_odd = np.arange(len(order)) // (1 if is_arc(angles) else 2) % 2 == 1
        halves = np.sort(order[~is_odd]), np.sort(order[is_odd])
        if min(map(len, halves)) < _FEWEST_VIEWS:
            return []
        return [(half, Plan(angles[half], *self._detector)) for half in halves]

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

    def window(self, scan: Geometry) -> Window | None:
        """One with at most half the copies' binning, whose rays stay within its own grid."""
        if not scan.tilt:
            return None
        travel = scan.nz / abs(math.tan(scan.tilt))
        factor, (fewest, most) = math.ceil(travel / _MOST_TRAVEL), _WINDOW_ROWS
        rows = round((_WINDOW_SIGHT - travel / factor) * abs(math.sin(scan.tilt)))
        rows = min(rows, most, scan.height // factor)
        fits = rows >= fewest and factor * _WINDOW_COLUMNS <= scan.width
        return Window(factor, rows) if fits and 2 * factor <= self.factor else None

    def memory(self, scan: Geometry, threads: int = 1) -> int:
        """The bytes that finding the shifts takes."""
        copies = [self.geometry(scan, 1)]
        if window := self.window(scan):
            copies.append(Plan(self.angles, *window.shape).geometry(window.geometry(scan), 1))
        return max(self._memory(each, threads) for each in copies)

    def _memory(self, g: Geometry, threads: int) -> int:
        views, plane = len(self.views), 8 * g.n**2
        frames = 4 * views * (7 * g.height * g.width + 2 * g.padded_height * g.padded_width)
        spectra = 5 * 8 * g.planes * views * g.padded_width
        planes = g.planes * (plane + 4 * math.prod(Planes(g).kernel_shape))
        return frames + spectra + planes + 4 * 4 * g.n**2 * g.nz + threads * 8 * plane
