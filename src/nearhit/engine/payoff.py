"""Whether a solve uses the cache: where that is unsafe, and where it doesn't pay.

The problem alone decides, and never a clock.
"""

import math
import os
from enum import Enum, auto

from msgspec.structs import replace

from nearhit.engine import error_limits
from nearhit.engine.incremental import SHORT_SOLVE, stiff_planes
from nearhit.engine.problem import Problem
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.solver.survey import DEFAULT_TV_WEIGHT, DEFAULT_WEIGHTING, Survey

ALWAYS_CACHE_VARIABLE = "NEARHIT_ALWAYS_CACHE"
"""For tests, whose small scans stand in for large ones."""
_LEAST_WIDTH = 320
"""On a narrower grid with fewer voxels, the cache saves too little to be worth its errors."""
_LEAST_WIDTH_OVER_SOCKETS = 256
_USUAL_SLICES = 64
_MOST_STIFF = 0.5
"""The share of the planes in single precision, beyond which increments gain too little."""
_LEAST_EVENNESS = 0.25
"""As a share of the detail. Beside dense markers, even a last bit moves the lighter parts."""
_MOST_RANGE, _MOST_RANGE_FOR_HALVES = 28.0, 14.0
"""The densest shade over the faintest, beyond which any rounding or half floats lose too much.
See `journal/bugs/reuse/half-floats-beside-dense-beads.md`."""
_STEEP, _MOST_RANGE_IF_STEEP = math.radians(20.5), 12.0
_STEEPEST, _STEEPEST_FOR_HALVES = math.radians(45.5), math.radians(35.5)
"""A wide missing cone damps no error. See `steep-tilts-moved-faint-features.md` there."""
_USUAL_ITERATIONS = 80  # a shorter solve closes its errors with exact steps
_WEAKEST_TV = 0.1
_STRONGEST_TV = 0.1
"""Its weight times noise over peak. The default weight is that strong in a very noisy scan."""


class Route(Enum):
    """Where a cached solve's planes would go."""

    NEAR = auto()
    """They stay in one machine's memory, or on its disk."""
    LINKS = auto()
    CRAMPED = auto()
    """On one machine, the cache's own arrays would push the solve onto a disk or onto sockets."""


def chosen(problem: Problem, survey: Survey, is_asked_for: bool, route: Route) -> Problem:
    """The cached `problem` as it is to be solved, which may be exactly.

    A cache that `is_asked_for` stays on where it doesn't pay, but not where it is unsafe.
    """
    if problem.tolerance is None or os.environ.get(ALWAYS_CACHE_VARIABLE):
        return problem
    if is_too_sensitive(problem, survey) or not (is_asked_for or _may_pay(problem, survey, route)):
        return replace(problem, tolerance=None)
    return replace(problem, cache_must_pay=not is_asked_for)


def is_too_sensitive(problem: Problem, survey: Survey) -> bool:
    """Whether even a last bit can move the solve's faint features, so that no rounding is safe.

    Strong TV flattens them and enlarges every error. Hardly any, or a low weighting, damps none.
    See `journal/bugs/reuse/strong-tv-moves-faint-features.md`.
    """
    if is_too_steep_or_uneven(problem.geometry, survey):
        return True
    weights = problem.tv_weights
    is_strong = max(weights) > DEFAULT_TV_WEIGHT
    is_strong |= error_limits.tv_strength(survey, weights) > _STRONGEST_TV
    return is_strong or min(weights) < _WEAKEST_TV or problem.geometry.weighting < DEFAULT_WEIGHTING


def is_too_steep_or_uneven(geometry: Geometry, survey: Survey) -> bool:
    """Whether the dense parts' errors could swamp the faint features of the rest."""
    tilt, shades = abs(geometry.tilt), survey.shades
    most_range = _MOST_RANGE_IF_STEEP if tilt > _STEEP else _MOST_RANGE
    return tilt > _STEEPEST or shades.densest > most_range * shades.faintest


def gains_from_increments(problem: Problem, survey: Survey) -> bool:
    """Whether a solve whose planes stay in memory is incremental, rather than exact."""
    g = problem.geometry
    share = error_limits.share_of_detail(g, survey, _USUAL_ITERATIONS, DEFAULT_TV_WEIGHT)
    is_thick = stiff_planes(g) <= _MOST_STIFF * g.convolved_planes
    is_even = share >= _LEAST_EVENNESS
    is_even &= survey.shades.densest <= _MOST_RANGE_FOR_HALVES * survey.shades.faintest
    is_damped = abs(g.tilt) <= _STEEPEST_FOR_HALVES and not g.offset_scan
    return is_thick and is_even and is_damped and bool(problem.tolerance)


def _may_pay(problem: Problem, survey: Survey, route: Route) -> bool:
    """Where planes cross sockets, rounding them pays even without hits."""
    geometry, over_sockets = problem.geometry, route is Route.LINKS
    if route is Route.CRAMPED:
        return False
    if error_limits.is_level(geometry):  # where even a last bit can spoil a light part's features
        return False
    width = _LEAST_WIDTH_OVER_SOCKETS if over_sockets else _LEAST_WIDTH
    voxels = geometry.n**2 * geometry.nz
    if geometry.n < width and voxels < width**2 * _USUAL_SLICES:
        return False
    errors_fade = problem.iterations >= SHORT_SOLVE and min(problem.tv_weights) >= DEFAULT_TV_WEIGHT
    return over_sockets or (errors_fade and gains_from_increments(problem, survey))
