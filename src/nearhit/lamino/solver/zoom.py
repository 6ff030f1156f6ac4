"""The two small solves that give a region of a volume: a coarse one of it all, then a fine one.

journal/decisions/solver/solving-a-region.md has the measurements behind these sizes.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from nearhit.errors import NearhitError
from nearhit.lamino.geometry import Geometry, is_full_turn, make_geometry
from nearhit.lamino.native.fft import fast_length

_LEAST_GRID = 128  # of either solve
MOST_NODES = _LEAST_GRID // 2
"""Each needs two rows."""
_COARSE_WIDTH = 256
_FINEST, _COARSEST = 2.0, 3.0
"""A coarse voxel's side. The detail that coarser ones miss casts ripples across the region."""
_LEAST_TILT = 8  # degrees
_SPARSE, _SPARSEST = 0.85, 1.15
"""Values of `_sparseness` from which the rim is doubled, and from which no rim suffices."""
_LEVEL_VIEWS = 0.45  # the fewest directions of level rays, for each column
ROUGH_ITERATIONS, _ROUGH_WORK = 20, 0.35
"""Without a missing cone so many suffice for the exterior, at this share of the whole work."""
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
    """None if the whole volume is to be solved and cropped."""
    if why_whole(whole, region):
        return None
    n = _fine_grid(whole, region)
    top, left = ((span.start + span.stop - n) // 2 for span in region.on_grid(whole))
    return Zoom(_coarse(whole, _coarse_slices(whole)), _box(whole, n), top, left)


def why_whole(g: Geometry, region: Region) -> str:
    """Why a zoom would save little, or end over 5% from the whole volume. Empty if it won't."""
    scale = _coarse_slices(g) / g.nz
    work = (_ROUGH_WORK if _is_level(g) else scale**3) + (_fine_grid(g, region) / g.n) ** 2
    if work > _MOST_WORK or g.width * scale < _LEAST_GRID:
        return "that takes little longer"
    if g.offset_scan:  # its weights belong to the real detector's columns
        return "this is an offset scan"
    if _is_level(g):
        directions = np.unique(np.rint(np.mod(g.angles, np.pi) * g.width))
        is_enough = len(directions) >= _LEVEL_VIEWS * g.width
        is_enough &= is_full_turn(np.multiply(g.angles, 2))
    elif abs(g.tilt) < math.radians(_LEAST_TILT):
        return f"the tilt is under {_LEAST_TILT}°"
    else:
        is_enough = _sparseness(g) <= _SPARSEST
    return "" if is_enough else "with so few views the rest of the sample would streak the region"


def _is_level(g: Geometry) -> bool:
    return g.n * abs(math.tan(g.tilt)) < 1


def _sparseness(g: Geometry) -> float:
    """The voxels that a tilted ray travels sideways in the slab, for each view."""
    return min(g.nz / abs(math.tan(g.tilt)), g.n) / len(g.angles)


def _fine_grid(g: Geometry, region: Region) -> int:
    side = max(region.x1 - region.x0, region.y1 - region.y0)
    is_sparse = not _is_level(g) and _sparseness(g) > _SPARSE
    wanted = max(side + 2 * (1 + is_sparse) * max(_RIM * side, _LEAST_RIM), _LEAST_GRID)
    return 16 * fast_length(math.ceil(wanted / 16))


def _coarse_slices(g: Geometry) -> int:
    """Level rays carry the exterior's finest detail into the region, so they need fine voxels."""
    voxel = 1 if _is_level(g) else min(max(g.width / _COARSE_WIDTH, _FINEST), _COARSEST)
    return math.ceil(g.nz / voxel)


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
    coarse = make_geometry(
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
    outline = tuple(side / factor for side in g.outline)
    return replace(coarse, rim=round(g.rim / factor), outline=outline)
