"""The options and samples for which a solve may be approximated. All others are solved exactly.

A range is listed only as far as `tests/engine/test_coverage.py` has compared written volumes in it.
See `journal/decisions/reuse/an-allow-list.md`.
"""

import math
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import asdict

from nearhit.engine.error_limits import lacks_views, tv_strength
from nearhit.engine.incremental import SHORT_SOLVE
from nearhit.engine.problem import Problem
from nearhit.engine.settling import MOST_TO_SETTLE
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.solver.shades import Shades
from nearhit.lamino.solver.survey import DEFAULT_TV_WEIGHT, DEFAULT_WEIGHTING, Survey


class Span(NamedTuple):
    """The covered values, and words for the others that follow "could change faint features"."""

    least: float
    most: float
    others: str = ""


ANY_VALUE = frozenset({
    "angles", "height", "width", "axis", "n", "nz", "padded_height", "padded_width", "period",
    "wide", "z_offset", "roll", "far_side", "outline",
    "tolerance", "cache_must_pay", "settles",
})  # fmt: skip
"""The fields of a problem and of its geometry that are covered whatever they hold."""
MOST_ITERATIONS = 200
"""Momentum carries errors ever further: at 800, features changed by a fifth."""
_BESIDE_DENSE_PARTS = "beside parts that are far denser than the rest"

ROUNDING: Mapping[str, Span] = {
    "tilt": Span(4.99, 45.5, "at a tilt under 5° or over 45°"),
    "range": Span(0, 28, _BESIDE_DENSE_PARTS),
    "range_if_steep": Span(0, 12, _BESIDE_DENSE_PARTS),
    "hidden": Span(0, 0.002, "in a light body that the noise or the dense parts may hide"),
    "filled": Span(0.015, 1, "of a sample that fills so little of the volume"),
    "lightest_part": Span(0, 1),
    "lacks_views": Span(False, False, "with so few views, or under half a turn"),
    "views_per_column": Span(0, math.inf),
    "tv_weights": Span(0.3, DEFAULT_TV_WEIGHT, "at a --tv-weight over 1 or under 0.3"),
    "noise_times_range": Span(0, 0.2, "in so noisy a scan of so uneven a sample"),
    "tv_strength_without_floor": Span(0, 0.02, "in a noisy scan under --allow-negative"),
    "weighting": Span(DEFAULT_WEIGHTING, DEFAULT_WEIGHTING, "at any --weighting but 0.5"),
    "blur": Span(0, 0, "under --detector-blur"),
    "rim": Span(0, 0, "under --detector-blur"),
    "iterations": Span(1, MOST_ITERATIONS, f"in over {MOST_ITERATIONS} iterations"),
    "offset_scan": Span(False, True),
    "nonnegative": Span(False, True),
    "is_part": Span(False, False),  # only of a backprojection
    "is_region": Span(False, False, "of a --region"),
}
"""For hits, and for rounding whose losses are repaid."""

HALF_FLOATS: Mapping[str, Span] = {
    **ROUNDING,
    "tilt": Span(9.5, 35.5),
    "range": Span(0, 12),
    "views_per_column": Span(0.5, math.inf),
    "hidden": Span(0, 0),
    "lightest_part": Span(0.04, 1),
    "tv_weights": Span(DEFAULT_TV_WEIGHT, DEFAULT_TV_WEIGHT),
    "iterations": Span(SHORT_SOLVE, MOST_TO_SETTLE),
    "nonnegative": Span(True, True),
    "offset_scan": Span(False, False),
}
"""For increments, and for any other rounding whose losses stay until a refresh."""

_LEAST_RANGE = 4.0  # so that no sample may have more noise than a twentieth of its peak
_STEEP = 20.5  # degrees; a wide missing cone damps no error


def values_of(problem: Problem, survey: Survey, is_region: bool = False) -> dict[str, Any]:
    """All the problem's fields, and the measures of its sample: NaN if the scan doesn't tell."""
    fields, shades = asdict(problem), survey.shades
    tilt, densest = abs(math.degrees(problem.geometry.tilt)), max(shades.densest, shades.sharpest)
    unevenness = _share(densest, shades.faintest)
    strength = tv_strength(survey, problem.tv_weights)
    return {
        **asdict(fields.pop("geometry")),
        **fields,
        "tilt": tilt,
        "views_per_column": len(problem.geometry.angles) / problem.geometry.width,
        "range": unevenness,
        "range_if_steep": unevenness * (tilt > _STEEP),
        "hidden": shades.hidden and _share(shades.hidden, shades.mean),
        "lightest_part": shades.lightest_part,
        "filled": _filled(problem.geometry, shades) if shades.hidden else 1.0,
        "noise_times_range": strength * max(unevenness, _LEAST_RANGE),
        "tv_strength_without_floor": strength * (not problem.nonnegative),
        "lacks_views": lacks_views(problem.geometry),
        "is_region": is_region,
    }


def _filled(geometry: Geometry, shades: Shades) -> float:
    """The volume's share that a compact body of this mass and depth would fill.

    Under a hundredth, the 99th percentile is that of air.
    """
    area = _share(shades.mean, shades.densest) * geometry.height * geometry.width
    return min(math.pow(area, 1.5) / (geometry.n**2 * geometry.nz), 1.0) if area > 0 else math.nan


def _share(part: float, whole: float) -> float:
    return part / whole if whole > 0 else math.nan


def first_outside(covered: Mapping[str, Span], values: Mapping[str, Any]) -> Span | None:
    """The first span that does not hold its value. A value without a span is outside too."""
    for name in *covered, *(values.keys() - covered.keys() - ANY_VALUE):
        span = covered.get(name, Span(math.inf, -math.inf, f"at this {name}"))
        if not span.least <= np.min(values[name]) <= np.max(values[name]) <= span.most:
            return span
    return None
