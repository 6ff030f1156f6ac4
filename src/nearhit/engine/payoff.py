"""Whether the cache is safe and worth using for a scan. No clock takes part in that choice."""

import os

from nearhit.engine import error_limits
from nearhit.engine.problem import Problem
from nearhit.lamino.solver.survey import DEFAULT_TV_WEIGHT, Survey

ALWAYS_CACHE_VARIABLE = "NEARHIT_ALWAYS_CACHE"
"""For tests, whose small scans stand in for large ones."""
_LEAST_WIDTH, _LEAST_WIDTH_OVER_SOCKETS, _USUAL_SLICES = 320, 256, 64
"""On a narrower grid with fewer voxels, planning an iteration takes longer than its hits save."""
_LEAST_SHARE = 0.5  # of the usual allowance
_THINNEST = 1 / 16  # of the grid's width: a thinner slab gets about a tenth of hits, or fewer


def uses_cache(problem: Problem, survey: Survey, is_asked_for: bool, over_sockets: bool) -> bool:
    """A cache that `is_asked_for` stays on where it doesn't pay, but not where it is unsafe."""
    if os.environ.get(ALWAYS_CACHE_VARIABLE):
        return True
    if has_strong_tv(problem):
        return False
    return is_asked_for or _reuse_pays(problem, survey, over_sockets)


def has_strong_tv(problem: Problem) -> bool:
    """It flattens faint features, and enlarges every error, down to that of a last bit.

    See `journal/bugs/reuse/strong-tv-moves-faint-features.md`.
    """
    return max(problem.tv_weights) > DEFAULT_TV_WEIGHT


def _reuse_pays(problem: Problem, survey: Survey, over_sockets: bool) -> bool:
    """Where planes cross sockets, even a few hits and near misses do."""
    geometry = problem.geometry
    if error_limits.is_level(geometry):  # where even a last bit can spoil a light part's features
        return False
    width = _LEAST_WIDTH_OVER_SOCKETS if over_sockets else _LEAST_WIDTH
    voxels = geometry.n**2 * geometry.nz
    if geometry.n < width and voxels < width**2 * _USUAL_SLICES:
        return False
    weight = max(problem.tv_weights)
    share = error_limits.share_of_detail(geometry, survey, problem.iterations, weight)
    has_few_hits = share < _LEAST_SHARE or geometry.nz < _THINNEST * geometry.n
    return over_sockets or not has_few_hits
