"""How much error a scan can bear: the allowance for reuse, and the state's width.

All of it is known before the first step. `journal/one-rule.md` has the measurements.
"""

import math
from collections.abc import Sequence

import numpy as np

from nearhit.cache.split.allowance import Allowance
from nearhit.engine.problem import Problem
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import Geometry, is_full_turn
from nearhit.lamino.solver.shades import Shades
from nearhit.lamino.solver.survey import DEFAULT_TV_WEIGHT, DEFAULT_WEIGHTING, Survey

DAMPING_TV_WEIGHT = 0.3
"""The least that keeps a narrow state's rounding out of the missing cone."""
_STRONGEST_TV_WEIGHT = 5.0
"""Under stronger TV, a faint feature moves the dual by less than its ten bits can show."""
_STRONGEST_TV = 0.3
"""TV grows with the noise too. This is the same limit on both, over the faintest shade."""
_MOST_HELD = 3.0
"""TV's weight times noise over peak, up to which the wide dual's 16 bits are fine enough for the
solve not to follow their rounding."""
_FINEST_TOLERANCE = 0.01
_EVEN_RANGE = 17.0
"""The most that the densest shade is over the faintest in ordinary samples, such as chips."""
_EVEN_PEAK, _EVEN_PEAK_IF_LEVEL, _LEVEL = 3.5, 2.3, math.radians(5)
"""The same over the usual shade. Level rays are longer, so a dense part stands out less in them."""
_SLOW_DAMPING = 0.65
"""Errors fade more slowly under a weak weighting, and ring for longer without a tilt."""
_TEXTURED = 62.0
"""The densest shade over the texture. A plainer sample may hold only very faint features."""
_PLAIN = {_TEXTURED / 1.25: 1.0, _TEXTURED: 0.3, 100.0: 0.018, 155.0: 0.018, 300.0: 0.004}
"""For some values of that ratio, the most of the usual shade that counts as the faintest."""
_RIM = 0.2
"""The same for a wide sample. The rule is set for bodies whose thin rim is their faintest shade."""
_FEW_VIEWS, _ENOUGH_VIEWS = 0.3, 150  # for each column, and for any detector
_SHARE, _LEAST_SHARE = 0.25, 0.1
"""Of the faintest shade: what is left after one of those reasons for care, and after all."""
_CLEANEST = 150.0
"""The faintest shade over the noise, beyond which features can show that are finer than 16 bits."""
_WIDEST_RANGE = 300.0
"""The densest shade over the faintest, beyond which hits are few."""


def allowance(problem: Problem, survey: Survey, tv_weight: float) -> Allowance:
    """For the planes of one solve."""
    g = problem.geometry
    longest_ray = 1 / max(math.cos(g.tilt) / g.n, abs(math.sin(g.tilt)) / g.nz)
    density = _shade_to_keep(g, survey.shades) / longest_ray
    in_a_plane = density * math.sqrt(g.n**2 * g.nz * math.cos(g.tilt) / g.planes)
    is_slow = abs(g.tilt) < _LEVEL or g.weighting < DEFAULT_WEIGHTING
    damping = min(tv_weight / DEFAULT_TV_WEIGHT, _SLOW_DAMPING if is_slow else 1.0)
    return Allowance(in_a_plane, problem.iterations, damping)


def starts_narrow(tolerance: float | None, tv_weights: Sequence[float]) -> bool:
    """Whether these settings allow a narrow state, if the scan does."""
    usual = all(DAMPING_TV_WEIGHT <= weight <= _STRONGEST_TV_WEIGHT for weight in tv_weights)
    return usual and tolerance is not None and tolerance >= _FINEST_TOLERANCE


def is_even(problem: Problem, survey: Survey) -> bool:
    """Whether the sample is one body, with no part that is far denser than another."""
    most = 1.0 if problem.nonnegative else 0.5  # without the floor, streaks never clear
    return survey.shades.is_solid and max(_unevenness(problem.geometry, survey.shades)) <= most


def has_room(problem: Problem, survey: Survey) -> bool:
    """Whether the scan also bears errors that the allowance doesn't govern, as a narrow state's."""
    return (
        is_even(problem, survey)
        and not _lacks_views(problem.geometry)
        and survey.shades.faintest <= _CLEANEST * survey.whole_noise
        and survey.shades.densest <= _TEXTURED * survey.shades.texture
        and max(problem.tv_weights) * survey.tv_noise <= _STRONGEST_TV * survey.shades.faintest
    )


def bears_late_answers(problem: Problem, survey: Survey, tv_weight: float) -> bool:
    """Weak TV and weak weighting both remove errors more slowly."""
    usual = tv_weight >= DEFAULT_TV_WEIGHT and problem.geometry.weighting >= DEFAULT_WEIGHTING
    return usual and has_room(problem, survey)


def has_few_hits(survey: Survey) -> bool:
    """Whether a dense part makes the steps far longer than the errors that the rest can bear."""
    return survey.shades.densest > _WIDEST_RANGE * survey.shades.faintest


def check_tv_weights(survey: Survey, tv_weights: Sequence[float]) -> None:
    strength = max(tv_weights) * survey.tv_noise / (survey.peak or survey.small_peak or math.inf)
    if strength > _MOST_HELD:
        most = math.floor(max(tv_weights) * _MOST_HELD / strength)
        raise NearhitError(
            f"--tv-weight {max(tv_weights):g} is too strong for the solver's precision on this "
            f"scan. Give at most {most}; weights from 0.3 to 10 are usual"
        )


def _shade_to_keep(geometry: Geometry, shades: Shades) -> float:
    """The faintest shade, or less where errors do more harm.

    Dense parts and missing views both cast streaks. TV and the floor at zero act on those in fits
    and starts, which turns small errors into lasting changes of faint features.
    """
    shares = [max(max(each, 1.0) ** -3, _SHARE) for each in _unevenness(geometry, shades)]
    share = max(math.prod(shares) * (_SHARE if _lacks_views(geometry) else 1.0), _LEAST_SHARE)
    plainness = shades.densest / shades.texture if shades.texture else math.inf
    most = math.exp(np.interp(plainness, list(_PLAIN), np.log(list(_PLAIN.values()))))
    most = min(most, _RIM) if geometry.wide else most
    return min(share * shades.faintest, most * shades.usual)


def _unevenness(geometry: Geometry, shades: Shades) -> tuple[float, float]:
    """The densest shade over the faintest and over the usual one. Ordinary samples stay under 1."""
    if not (shades.faintest and shades.usual):
        return math.inf, math.inf
    peak = _EVEN_PEAK_IF_LEVEL if abs(geometry.tilt) < _LEVEL else _EVEN_PEAK
    return shades.densest / (_EVEN_RANGE * shades.faintest), shades.densest / (peak * shades.usual)


def _lacks_views(geometry: Geometry) -> bool:
    """Whether they are few, or don't face every way within half a turn."""
    are_few = len(geometry.angles) < min(_FEW_VIEWS * geometry.width, _ENOUGH_VIEWS)
    return are_few or not is_full_turn([2 * angle for angle in geometry.angles])
