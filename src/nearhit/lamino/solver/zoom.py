"""The two small solves that give a region of a volume: a coarse one of it all, then a fine one.

journal/solving-a-region.md has the measurements behind these sizes.
"""

import math
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from nearhit.errors import NearhitError
from nearhit.lamino.geometry import Geometry, make_geometry
from nearhit.lamino.native.fft import fast_length

_LEAST_GRID = 128  # of either solve
MOST_NODES = _LEAST_GRID // 2
"""Each needs two rows."""
_COARSE_WIDTH = 256
_FINEST, _COARSEST = 2.0, 3.0
"""A coarse voxel's side. The detail that coarser ones miss casts ripples across the region."""
_RIM, _LEAST_RIM = 1 / 8, 16
"""What is solved beyond each side of the region: a share of its size, and voxels."""
_MOST_WORK = 0.6
"""Of the whole volume's. Beyond it, the little that is saved is not worth an approximation."""


class Region(NamedTuple):
    """Ranges of the whole output's x and y."""

    x0: int
    x1: int
    y0: int
    y1: int

    def __str__(self) -> str:
        return f"{self.x0}:{self.x1},{self.y0}:{self.y1}"

    def check(self, whole: Geometry) -> None:
        if max(self) > (size := whole.crop.stop - whole.crop.start):
            raise NearhitError(
                f"--region {self} reaches outside the volume, which is {size}×{size} voxels "
                f"after any binning; give ranges within 0:{size}"
            )

    def on_grid(self, whole: Geometry, top: int = 0, left: int = 0) -> tuple[slice, slice]:
        """Its y and x in a grid that begins on that row and column of the whole one."""
        y, x = whole.crop.start - top, whole.crop.start - left
        return slice(y + self.y0, y + self.y1), slice(x + self.x0, x + self.x1)


class Zoom(msgspec.Struct, frozen=True):
    """Both geometries have detectors of their own, onto which `exterior` brings the frames."""

    coarse: Geometry
    fine: Geometry
    """Its grid holds the region and a rim. Its detector follows that grid's shadow."""
    top: int
    left: int
    """The row and column of the whole grid on which the fine one begins. They may lie outside."""

    @property
    def factor(self) -> float:
        """A coarse voxel's side, such that both slabs have the same faces."""
        return self.fine.nz / self.coarse.nz

    @property
    def box(self) -> Geometry:
        """Of the coarse voxels that cover the fine grid. It has the coarse volume's planes."""
        size = 2 * math.ceil(self.fine.n / self.factor / 2) + 2
        return replace(_box(self.coarse, size), period=self.coarse.period)

    def centre(self, whole: Geometry) -> tuple[int, int]:
        """The X and Y of the fine grid's origin."""
        spare = (whole.n - self.fine.n) // 2
        return self.left - spare, spare - self.top

    def with_angles(self, angles: tuple[float, ...]) -> "Zoom":
        coarse, fine = (replace(each, angles=angles) for each in (self.coarse, self.fine))
        return replace(self, coarse=coarse, fine=fine)


def plan_zoom(whole: Geometry, region: Region) -> Zoom | None:
    """None if the whole volume is better solved and cropped.

    So it is in an offset scan, whose weights belong to the real detector's columns.
    """
    side = max(region.x1 - region.x0, region.y1 - region.y0)
    wanted = max(side + 2 * max(_RIM * side, _LEAST_RIM), _LEAST_GRID)
    nz = math.ceil(whole.nz / min(max(whole.width / _COARSE_WIDTH, _FINEST), _COARSEST))
    work = (nz / whole.nz) ** 3 + (wanted / whole.n) ** 2
    if whole.offset_scan or work > _MOST_WORK or whole.width * nz < _LEAST_GRID * whole.nz:
        return None
    n = 16 * fast_length(math.ceil(wanted / 16))
    top, left = ((span.start + span.stop - n) // 2 for span in region.on_grid(whole))
    return Zoom(_coarse(whole, nz), _box(whole, n), top, left)


def _box(g: Geometry, n: int) -> Geometry:
    """Of n × n voxels of the slab, on a detector that just holds their shadow at any angle."""
    box = make_geometry(
        g.angles, math.degrees(g.tilt), 1, n, None, g.nz, g.weighting, n, unfolded=True, blur=g.blur
    )
    height, width = box.padded_height, box.padded_width
    return replace(box, height=height, width=width, axis=float(width // 2), wide=False)


def _coarse(g: Geometry, nz: int) -> Geometry:
    factor = g.nz / nz
    width = 2 * math.ceil(g.width / factor / 2)
    return make_geometry(
        g.angles,
        math.degrees(g.tilt),
        max(round(g.height / factor), 1),
        width,
        max((width - 1) / 2 + (g.axis - (g.width - 1) / 2) / factor, 0),
        nz,
        g.weighting,
        round(g.n / factor) if g.wide else None,
        round(g.z_offset / factor),
        far_side=g.far_side,
        blur=g.blur / factor,
    )
