"""The geometry on which a scan is solved, once its axis is known."""

import math

from msgspec.structs import replace
from numpy.typing import ArrayLike

from nearhit.lamino.geometry import Geometry, make_geometry
from nearhit.lamino.solver.survey import Survey, choose_grid

_RIM, _LEAST_RIM = 6, 3  # standard deviations of the blur, and slices


def blur_rim(blur: float, tilt: float, width: int) -> int:
    """A geometry's `rim`. The model's rows repeat, and only a tilt leaves room between them."""
    room = width * abs(math.tan(math.radians(tilt))) / 2
    return math.ceil(_RIM * blur) + _LEAST_RIM if room < 4 * blur else 0


def solved_geometry(
    survey: Survey,
    angles: ArrayLike,
    tilt: float,
    detector: tuple[int, int],
    axis: float,
    slab: tuple[int, int],
    weighting: float,
    roll: float = 0.0,
    direct: bool = False,
    blur: float = 0.0,
) -> Geometry:
    """Its grid holds what the survey saw. `slab` is `nz` and `z_offset`; see `make_geometry`."""
    (height, width), (nz, z_offset) = detector, slab
    grid, offset_scan = choose_grid(survey, angles, tilt, width, axis, direct)
    far_side = survey.may_fill_far_side(angles, width, axis)
    rim = blur_rim(blur, tilt, width)
    geometry = make_geometry(
        angles, tilt, height, width, axis, nz + 2 * rim, weighting, grid, z_offset,
        roll, offset_scan, direct, far_side, blur,
    )  # fmt: skip
    return replace(geometry, rim=rim)
