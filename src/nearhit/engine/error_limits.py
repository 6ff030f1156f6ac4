"""How much error a scan can bear: the allowance for hits and for rounding.

No view shows whether a sample has faint features in a plain or light part, so every scan is taken
to have them. What the survey finds can only lower that limit.
See `journal/decisions/reuse/one-low-limit.md`.
"""

import math
from collections.abc import Sequence

import numpy as np

from nearhit.cache.policy.gates import DEFAULT_TOLERANCE
from nearhit.cache.turns.allowance import Allowance
from nearhit.cache.turns.gate import Gate
from nearhit.engine.problem import Problem
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import Geometry, is_full_turn
from nearhit.lamino.solver.survey import DEFAULT_TV_WEIGHT, Survey

_DETAIL = 0.001
"""Of the volume's high density: that of which rounding may lose a small share, in any scan."""
_DENSITIES = (0.25, 3.5)
"""The limits on that density, over the mean along the densest ray. A sparse sample's is that of
air. One with a small share of the detail, such as markers leave, gets at most that mean."""
_FINE_TOLERANCE, _FINEST_ROUNDING = 0.01, 1 / 32
"""Under this tolerance the detail shrinks in proportion, down to that share."""
NO_HITS_TOLERANCE = 1e-5  # only identical inputs are within it
_USUAL_ITERATIONS = 80
"""A shorter solve ends before errors fade, so its detail falls with the square of its length,
and its largest tolerance with the cube."""
CLOSING_ITERATIONS = 12
"""Errors that were made for a longer solve fade in so many."""
_EVEN_RANGE = 20.0
"""The most that the densest shade is over the faintest in ordinary samples, such as chips."""
_EVEN_RANGE_FOR_ROUNDING = 12.0
"""It is lower, since errors are in units of the dense parts and land in the light ones."""
_SLIGHT_TILT, _WEAK_TV, _IF_UNDAMPED = math.radians(10), 0.3, 0.3
"""Under that tilt every plane is stiff, and under that weight errors hardly fade. Either leaves
that share of the detail."""
_LIGHT_PARTS, _IN_LIGHT_PARTS = (0.005, 0.04), (0.3, 1.0)
"""A part's shade over the bulk's, and the share of the detail for it. The bulk's errors spread into
it: see `journal/bugs/reuse/a-light-part-beside-a-dense-one.md`."""
_LIGHTEST_BODY, _IN_A_HIDDEN_BODY = 3e-5, 0.15
"""A body around markers is taken to be there, unless it must be under that share of the densest
shade; and the share of the detail for it."""
_LEVEL = math.radians(5)  # a smaller tilt counts as none
_STIFF_WAVES = 5.0
"""Planes with fewer waves across the slab never rest. Their turns would ring."""
_STIFF_SHARE = 0.33
_LEAST_STIFF_WAVES = 2.5
"""In a thin slab the stiff planes are only that share, as far as this allows."""
_LEAST_SHARE_TO_REST = 0.35
"""With a smaller share of the detail, no plane does."""
_WEAKEST_TV_TO_REST = 0.5
_FAINTEST = 3e-4
"""The contrast that hits must keep, as a share of the volume's high density."""
_PERIODS, _IN_PERIODS = (1.6, 2.0), (0.5, 1.0)
"""The planes' period over the slab's thickness, and the share of that detail for it. Under two, the
even planes alone don't span the slab, so their lag is not wholly offset by the odd ones' lead."""
_FEW_VIEWS, _ENOUGH_VIEWS = 0.3, 150  # for each column, and for any detector
_MOST_HELD = 3.0
"""TV's weight times noise over peak, up to which the dual's 16 bits are fine enough for the solve
not to follow their rounding."""
_STEP_OF_SPECTRA = 2.0**-21  # of the faintest shade, which may be that of nearly all the sample
_STEP_OF_LAGS = 2.0**-26  # of the operator's norm over the grid's width
_LEAST_PEAK = 1e-20  # under it, TV's weight and the cache's differences leave single precision


def tolerance_for(given: float | None, iterations: int) -> float:
    """That of a cached solve: the user's, but no more than a solve of this length can bear."""
    asked = DEFAULT_TOLERANCE if given is None else given
    return min(asked, default_tolerance(iterations)) if iterations < _USUAL_ITERATIONS else asked


def default_tolerance(iterations: int) -> float:
    share = _length(iterations) ** 3
    return max(float(f"{share * DEFAULT_TOLERANCE:.2g}"), NO_HITS_TOLERANCE)


def gate(problem: Problem, survey: Survey, tv_weight: float) -> Gate:
    """For the planes of one solve. No tolerance opens it further."""
    g = problem.geometry
    share = share_of_detail(g, survey, problem.iterations, tv_weight) * _damping(tv_weight)
    waves = _waves(g)
    stiff_waves = min(_STIFF_WAVES, max(_STIFF_SHARE * waves[-1], _LEAST_STIFF_WAVES))
    may_hit = share >= _LEAST_SHARE_TO_REST and tv_weight >= _WEAKEST_TV_TO_REST
    return Gate((waves >= stiff_waves) & may_hit)


def detail_for_hits(problem: Problem, survey: Survey, tv_weight: float) -> float:
    """The `detail` of that gate, in a volume whose high density is 1.

    A scan with next to no noise has wide, smooth ramps, in which TV damps no error.
    """
    g = problem.geometry
    share = share_of_detail(g, survey, problem.iterations, tv_weight) * _damping(tv_weight)
    share *= float(np.interp(g.convolved_period / g.nz, _PERIODS, _IN_PERIODS))
    share *= (survey.noise / survey.tv_noise) ** 2 if survey.noise else 0.0
    return _FAINTEST * share * math.sqrt(g.n**2 * g.nz * math.cos(g.tilt))


def allowance(problem: Problem, survey: Survey, tv_weight: float) -> Allowance:
    """For the planes of one solve, before its volume shows anything."""
    g = problem.geometry
    return Allowance(
        detail_for_rounding(problem, survey, tv_weight, 0.0),
        damping=_damping(tv_weight),
        is_blind=not is_level(g) or lacks_views(g),
    )


def detail_for_rounding(
    problem: Problem, survey: Survey, tv_weight: float, density: float
) -> float:
    """The `detail` of that allowance, in a volume of this high density. No tolerance raises it."""
    g = problem.geometry
    fineness = min(max((problem.tolerance or 0.0) / _FINE_TOLERANCE, _FINEST_ROUNDING), 1.0)
    share = share_of_detail(g, survey, problem.iterations, tv_weight, _EVEN_RANGE_FOR_ROUNDING)
    along_ray, (least, most) = survey.shades.densest / _longest_ray(g), _DENSITIES
    density = min(max(density, least * along_ray), max(most * share, 1) * along_ray)
    values = g.n**2 * g.nz * math.cos(g.tilt) / g.convolved_planes
    return _DETAIL * fineness * share * density * math.sqrt(values)


def steps_of_set_up(problem: Problem, survey: Survey, lipschitz: float) -> tuple[float, float]:
    """To which a cached job's spectra, and their backprojections, may be rounded on a link.

    They move the volume about as much as float32's own rounding does. An exact job's are 0.
    See journal/decisions/job/rounding-the-set-up.md.
    """
    step = _STEP_OF_SPECTRA * _share_of_steps(problem, survey) * survey.shades.faintest
    return step, step / 2 * lipschitz / _longest_ray(problem.geometry)


def step_of_lags(problem: Problem, survey: Survey, lipschitz: float) -> float:
    """The same for the kernels' lags."""
    return _STEP_OF_LAGS * _share_of_steps(problem, survey) * lipschitz / problem.geometry.n


def _share_of_steps(problem: Problem, survey: Survey) -> float:
    g, fineness = problem.geometry, min((problem.tolerance or 0.0) / _FINE_TOLERANCE, 1.0)
    shares = (share_of_detail(g, survey, problem.iterations, each) for each in problem.tv_weights)
    return fineness * min(shares)


def share_of_detail(
    geometry: Geometry,
    survey: Survey,
    iterations: int,
    tv_weight: float,
    even_range: float = _EVEN_RANGE,
) -> float:
    """Under 1 in a short solve, or if the views show or may hide a part that is far lighter."""
    shades = survey.shades
    if not shades.densest:
        return 0.0
    may_hide_a_body = shades.hidden > _LIGHTEST_BODY * shades.densest
    is_undamped = abs(geometry.tilt) < _SLIGHT_TILT or tv_weight < _WEAK_TV
    share = _length(iterations) ** 2 * (_IF_UNDAMPED if is_undamped else 1.0)
    return share * min(
        even_range * shades.faintest / shades.densest,
        float(np.interp(shades.lightest_part, _LIGHT_PARTS, _IN_LIGHT_PARTS)),
        _IN_A_HIDDEN_BODY if may_hide_a_body else 1.0,
    )


def is_level(geometry: Geometry) -> bool:
    return abs(geometry.tilt) < _LEVEL


def tv_strength(survey: Survey, tv_weights: Sequence[float]) -> float:
    """The largest weight, times noise over peak."""
    return max(tv_weights) * survey.tv_noise / (survey.peak or survey.small_peak or math.inf)


def check_tv_weights(survey: Survey, tv_weights: Sequence[float]) -> None:
    """Refuse a solve whose numbers single precision can't hold."""
    if 0 < (peak := max(survey.peak, survey.small_peak, survey.shades.densest)) < _LEAST_PEAK:
        raise NearhitError(
            f"this scan's attenuations reach only about {peak:.1g}, which is too small for the "
            "solver's single precision. Scale the frames up, to about 1"
        )
    if (strength := tv_strength(survey, tv_weights)) > _MOST_HELD:
        most = math.floor(max(tv_weights) * _MOST_HELD / strength)
        raise NearhitError(
            f"--tv-weight {max(tv_weights):g} is too strong for the solver's precision on this "
            f"scan. Give at most {most}; weights from 0.3 to 10 are usual"
        )


def _damping(tv_weight: float) -> float:
    """Under the default weight, errors fade more slowly."""
    return min(tv_weight / DEFAULT_TV_WEIGHT, 1.0)


def _length(iterations: int) -> float:
    return min(iterations / _USUAL_ITERATIONS, 1.0)


def _longest_ray(geometry: Geometry) -> float:
    """Through the grid, in voxels."""
    tilt = geometry.tilt
    return 1 / max(math.cos(tilt) / geometry.n, abs(math.sin(tilt)) / geometry.nz)


def _waves(geometry: Geometry) -> np.ndarray:
    """Each plane's, across the slab."""
    return np.arange(geometry.convolved_planes) * geometry.nz / geometry.convolved_period


def lacks_views(geometry: Geometry) -> bool:
    """Whether they are few, or don't face every way within half a turn."""
    are_few = len(geometry.angles) < min(_FEW_VIEWS * geometry.width, _ENOUGH_VIEWS)
    return are_few or not is_full_turn([2 * angle for angle in geometry.angles])
