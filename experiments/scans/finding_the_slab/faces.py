"""The faces of a wide sheet, from a small solve of its middle with a few spare slices.

Focus blurs over several slices, and each slice too many or too few changes a sheet's density. A
solve with TV leaves the spare slices flat, so its structure ends within a slice of the sample's.
"""

import math
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from nearhit.lamino.checks.sampling import around_the_arc
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.solver import margin, serial, survey

_SPARE = 5  # slices on each side
_RADIUS, _MOST_VIEWS, _ITERATIONS, _TV_WEIGHT = 48, 144, 30, 2.0
_EFFORT = margin.Effort(columns=24, most_layers=16, views=25, iterations=20)
_NEAR_AXIS = 6  # pixels, within which the detector's flaws gather
_SHADING = 3.0  # pixels: what varies more slowly across a slice is not structure
_BROAD = 4.0, 12.0  # pixels: the scales between which phase fringes add little
# Of a sheet's density. Soft tissue stays below each of these, even with strong fringes.
_BROAD_CONTRAST, _EXCESS, _GRAINS = 0.125, 0.09, 0.55
_RISE, _ABOVE_FLOOR = 0.045, 0.2  # at a face: of the profile's peak, and of its floor
_EMPTY = 0.4  # of the slices between the faces


class Faces(NamedTuple):
    """The lowest and the highest Z of a sheet's structure."""

    low: float
    high: float
    floor: float
    """What noise leaves in the spare slices, as a share of the strongest slice's structure."""
    contrast: float
    """The structure's standard deviation within a slice, as a share of the sheet's density."""
    substantial: bool
    """Whether the structure is too strong to be faint matter that phase fringes have outlined."""
    unbroken: bool
    """Whether it has no long empty stretch, beyond which there may be only streaks."""


def find_faces(
    views: np.ndarray,
    angles: np.ndarray,
    tilt: float,
    axis: float,
    centre_row: float,
    about: tuple[float, float],
    pool: Executor | None = None,
) -> Faces:
    """The faces near the Z in `about`."""
    shift = (views.shape[1] // 2 - centre_row) / math.cos(tilt)
    slices = np.arange(round(about[0] - shift) - _SPARE, round(about[1] - shift) + _SPARE + 1)
    volume = _solve(views, angles, tilt, axis, slices, pool)
    profile, density = _structure(volume)
    peak = max(float(profile.max()), 1e-30)
    (below, floor), (above, ceiling) = _onset(profile / peak), _onset(profile[::-1] / peak)
    low, high = float(slices[0] + below + shift), float(slices[-1] - above + shift)
    mass = max(float(density.sum()), 1e-30)
    substantial = _is_substantial(volume, mass, high - low)
    floor, between = (
        max(floor, ceiling),
        profile[(low <= slices + shift) & (slices + shift <= high)],
    )
    unbroken = bool(np.sum(between < (floor + _RISE) * peak) <= _EMPTY * len(between))
    return Faces(low, high, floor, float(profile.sum()) / mass, substantial, unbroken)


def flaws(still: np.ndarray) -> np.ndarray:
    """What single pixels and columns add to the mean view."""
    blocks = sliding_window_view(np.pad(still, 2, "edge"), (5, 5)).reshape(*still.shape, 25)
    return still - np.partition(blocks, 12)[..., 12]


def _solve(
    views: np.ndarray,
    angles: np.ndarray,
    tilt: float,
    axis: float,
    slices: np.ndarray,
    pool: Executor | None,
) -> np.ndarray:
    """The `[y, z, x]` volume near the axis."""
    count, left = min(len(views), _MOST_VIEWS), max(round(axis) - _RADIUS, 0)
    chosen = around_the_arc(angles)[0][np.arange(count) * len(views) // count]
    views = views[..., left : round(axis) + _RADIUS]
    still = views.mean(axis=0)
    views, angles, axis = views[chosen], angles[chosen], axis - left
    views -= flaws(still)
    _, height, width = views.shape
    degrees = math.degrees(tilt)
    seen = survey.survey(views[:: max(count // survey.SURVEY_FRAMES, 1)], degrees)
    grid, offset_scan = survey.choose_grid(seen, angles, degrees, width, axis)
    g = make_geometry(
        *(angles, degrees, height, width, axis, len(slices), survey.DEFAULT_WEIGHTING, grid),
        z_offset=int(slices[len(slices) // 2]),
        offset_scan=offset_scan,
    )
    views = margin.fill(g, margin.solve_coarse(g, views, pool=pool, effort=_EFFORT), views)
    operator = serial.Operator(g, pool)
    data_term = operator.backproject(views)
    del views
    threshold = survey.tv_threshold(g, seen, operator.planes.lipschitz, _TV_WEIGHT)
    solver = serial.Solver(operator, data_term, threshold, nonnegative=False)
    return solver.run(_ITERATIONS)[g.crop, :, g.crop]


def _smoothed(volume: np.ndarray, scale: float) -> np.ndarray:
    """`[z, point]`: the slices blurred by `scale` pixels, where all views see them."""
    line = np.arange(len(volume), dtype=np.float32) - len(volume) // 2
    slices, radius = volume.swapaxes(0, 1), np.hypot.outer(line, line)
    if scale:
        bell = np.exp(-0.5 * (np.subtract.outer(line, line) / scale) ** 2)
        bell = np.where(bell > 1e-4, bell / bell.sum(axis=1, keepdims=True), 0)
        slices = bell @ slices @ bell.T
    return slices[:, (radius > _NEAR_AXIS) & (radius < 0.45 * len(line))]


def _structure(volume: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Each slice's standard deviation without its shading, and its mean."""
    slices = _smoothed(volume, 0)
    return (slices - _smoothed(volume, _SHADING)).std(axis=1), slices.mean(axis=1)


def _is_substantial(volume: np.ndarray, mass: float, thickness: float) -> bool:
    """Whether there is broad structure, or structure that lies to one side of the plain level.

    A fringe is narrow, and puts a dark line beside each bright one, so it gives little of either.
    `mass` is the sum of the slices' mean densities.
    """
    shading = _smoothed(volume, _BROAD[1])
    sharp, soft, broad = (_smoothed(volume, scale) - shading for scale in (0, 1, _BROAD[0]))
    excess = np.sum(sharp.mean(axis=1) - np.median(sharp, axis=1))  # as of a lattice's cells
    grains = np.sum(soft**3) / (np.sum(soft**2) + 1e-30)  # the density of sparse features
    return bool(
        broad.std(axis=1).sum() > _BROAD_CONTRAST * mass
        or abs(excess) > _EXCESS * mass
        or abs(grains) * thickness > _GRAINS * mass
    )


def _onset(profile: np.ndarray) -> tuple[float, float]:
    """Where a profile whose peak is 1 first rises from its floor, and that floor."""
    outer = np.convolve(profile[: _SPARE + 3], np.ones(3) / 3, "valid")
    start, floor = int(outer.argmin()) + 1, float(outer.min())
    level = min(floor + _RISE * (1 - floor) + _ABOVE_FLOOR * floor, (1 + floor) / 2)
    # A single slice above the level is noise.
    first = start + int((np.minimum(profile[start:-1], profile[start + 1 :]) > level).argmax())
    before, at = profile[first - 1 : first + 1]
    return first - float(np.clip((at - level) / max(at - before, 1e-9), 0, 1)), floor
