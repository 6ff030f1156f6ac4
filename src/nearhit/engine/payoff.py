"""Which kind of solve runs: an approximate one only where that is covered by tests, and pays.

The problem, its survey and the team decide, and never a clock.
"""

import os

from nearhit.engine.coverage import HALF_FLOATS, ROUNDING, first_outside, values_of
from nearhit.engine.form import Form
from nearhit.engine.incremental import stiff_planes
from nearhit.engine.problem import Problem
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.solver.survey import Survey

ALWAYS_CACHE_VARIABLE = "NEARHIT_ALWAYS_CACHE"
"""For tests, whose small scans stand in for large ones."""
_LEAST_WIDTH = 320
"""On a narrower grid with fewer voxels, the cache saves too little to be worth its errors."""
_LEAST_WIDTH_OVER_SOCKETS = 256
_USUAL_SLICES = 64
_MOST_STIFF = 0.5
"""The share of the planes in single precision, beyond which increments gain too little."""


def choose_form(
    problem: Problem,
    survey: Survey,
    fastest: Form,
    device: str = "cpu",
    is_region: bool = False,
) -> Form:
    """The `fastest` form is the one that the team's links and memory call for.

    A cache that the user asks for stays on where it doesn't pay, but not where it isn't covered.
    A problem `is_region` if only a part of its grid is written, which may be far lighter.
    """
    if problem.tolerance is None or problem.direct:
        return Form.EXACT
    if os.environ.get(ALWAYS_CACHE_VARIABLE):
        return Form.LEDGERS
    g, values = problem.geometry, values_of(problem, survey, is_region)
    if first_outside(ROUNDING, values):
        return Form.EXACT
    if not problem.cache_must_pay:
        return Form.LEDGERS
    if fastest is Form.LEDGERS and _is_large(g, _LEAST_WIDTH_OVER_SOCKETS):
        return Form.LEDGERS
    has_halves = fastest is Form.INCREMENTS and device == "cpu" and problem.tolerance > 0
    pays = _is_large(g, _LEAST_WIDTH) and stiff_planes(g) <= _MOST_STIFF * g.convolved_planes
    is_covered = not first_outside(HALF_FLOATS, values)
    return Form.INCREMENTS if has_halves and pays and is_covered else Form.EXACT


def _is_large(geometry: Geometry, width: int) -> bool:
    return geometry.n >= width or geometry.n**2 * geometry.nz >= width**2 * _USUAL_SLICES
