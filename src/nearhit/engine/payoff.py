"""Whether a solve uses the cache: where that is unsafe, and where it doesn't pay.

The problem alone rules out what is known not to pay. On the rest, a `Race` sees the real times.
"""

import os
from statistics import median

from msgspec.structs import replace

from nearhit.engine import error_limits
from nearhit.engine.problem import Problem
from nearhit.lamino.solver.survey import DEFAULT_TV_WEIGHT, Survey

ALWAYS_CACHE_VARIABLE = "NEARHIT_ALWAYS_CACHE"
"""For tests, whose small scans stand in for large ones."""
_LEAST_WIDTH = 320
"""On a narrower grid with fewer voxels, planning an iteration takes longer than its hits save."""
_LEAST_WIDTH_OVER_SOCKETS = 256
_USUAL_SLICES = 64
_LEAST_RESTING = 0.6
"""The share of the planes that must be able to rest, for turns to pay on one machine."""
_LEAST_EXACT_STEPS = 3
_STARTING_STEPS = 2  # through the entries, before the first hit
_LEAST_TIMED_STEPS = 5
_MOST_STEPS_WITHOUT_HITS = 32
_KEYS_SHARE = 0.03  # of the time of an exact step that measures them


def chosen(problem: Problem, survey: Survey, is_asked_for: bool, over_sockets: bool) -> Problem:
    """The cached `problem` as it is to be solved, which may be exactly.

    A cache that `is_asked_for` stays on where it doesn't pay, but not where it is unsafe.
    """
    if problem.tolerance is None or os.environ.get(ALWAYS_CACHE_VARIABLE):
        return problem
    if has_strong_tv(problem) or not (is_asked_for or _may_pay(problem, survey, over_sockets)):
        return replace(problem, tolerance=None)
    return replace(problem, cache_must_pay=not is_asked_for)


def has_strong_tv(problem: Problem) -> bool:
    """Strong TV flattens faint features, and enlarges every error, down to that of a last bit.

    See `journal/bugs/reuse/strong-tv-moves-faint-features.md`.
    """
    return max(problem.tv_weights) > DEFAULT_TV_WEIGHT


class Race:
    """The times of a cached solve's exact steps, against those of its steps through the entries.

    Every node must note the same figures. A solve whose planes are rounded takes no exact steps,
    since one would cost several of its own, and so never loses.
    """

    def __init__(self) -> None:
        self._exact: list[float] = []
        self._cached: list[float] = []

    def note(self, seconds: float, has_used_entries: bool) -> None:
        (self._cached if has_used_entries else self._exact).append(seconds)

    @property
    def is_lost(self) -> bool:
        """Whether the rest of the solve is better done without the cache."""
        if not self._cached:
            return len(self._exact) >= _MOST_STEPS_WITHOUT_HITS
        timed = self._cached[_STARTING_STEPS:]
        if len(timed) < _LEAST_TIMED_STEPS or len(self._exact) < _LEAST_EXACT_STEPS:
            return False
        return median(timed) > (1 - _KEYS_SHARE) * median(self._exact)


def _may_pay(problem: Problem, survey: Survey, over_sockets: bool) -> bool:
    """Where planes cross sockets, rounding them pays even without hits."""
    geometry = problem.geometry
    if error_limits.is_level(geometry):  # where even a last bit can spoil a light part's features
        return False
    width = _LEAST_WIDTH_OVER_SOCKETS if over_sockets else _LEAST_WIDTH
    voxels = geometry.n**2 * geometry.nz
    if geometry.n < width and voxels < width**2 * _USUAL_SLICES:
        return False
    may_rest = error_limits.gate(problem, survey, max(problem.tv_weights)).may_rest
    return over_sockets or bool(may_rest.mean() >= _LEAST_RESTING)
