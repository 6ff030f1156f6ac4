"""The geometry on which a scan is solved, once its axis is known."""

from numpy.typing import ArrayLike

from nearhit.lamino.geometry import Geometry, make_geometry
from nearhit.lamino.solver.survey import Survey, choose_grid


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
    return make_geometry(
        angles, tilt, height, width, axis, nz, weighting, grid, z_offset,
        roll, offset_scan, direct, far_side, blur,
    )  # fmt: skip
