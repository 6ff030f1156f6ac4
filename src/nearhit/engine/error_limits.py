"""How much error a scan can bear: the allowance for reuse, and the state's width.

All of it is known before the first step. `journal/one-rule.md` has the measurements.
"""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from nearhit.cache.policy.gates import DEFAULT_TOLERANCE
from nearhit.cache.split.allowance import Allowance
from nearhit.engine.backend import Sums
from nearhit.engine.problem import Problem
from nearhit.errors import NearhitError
from nearhit.lamino.geometry import Geometry, is_full_turn
from nearhit.lamino.solver.survey import DEFAULT_TV_WEIGHT, DEFAULT_WEIGHTING, Survey

DAMPING_TV_WEIGHT = 0.3
"""The least that keeps a narrow state's rounding out of the missing cone."""
_STRONGEST_TV_WEIGHT = 5.0
"""Under stronger TV, a faint feature moves the dual by less than its ten bits can show."""
_STRONGEST_TV = 1.0
"""TV grows with the noise too. This is the same limit on both, over the faintest shade."""
_MOST_HELD = 3.0
"""TV's weight times noise over peak, up to which the wide dual's 16 bits are fine enough for the
solve not to follow their rounding."""
_FINE_TOLERANCE, _FINEST_ROUNDING = 0.01, 1 / 32
"""Under this tolerance the state is wide, and rounding shrinks in proportion, to that share."""
NO_HITS_TOLERANCE = 1e-5  # only identical inputs are within it
_FEWEST_ITERATIONS, _SHORTNESS = 80, 3
"""A shorter solve ends before errors fade, so its limits fall with that power of its length: see
`journal/bug-short-solves-move-features-under-the-noise.md`."""
_NARROW_SHARE = 0.5  # under so much of those limits, a narrow state's errors would be the largest
_NOISES, _FEWEST_NOISES = 26.0, 1.2
_FAINTEST, _DENSEST = 1.5, 0.2
"""The most `_detail`: of the faintest shade, and of the densest."""
_FAINTEST_IF_WIDE = 0.7  # a body in air has a thin rim, which makes its faintest shade lower
_CLEANEST = 0.15  # of the most; any less would cost a clean scan its hits
_FEATURES = 6.0  # the most detail, and the most noise for a narrow state, in the features that show
_SPARSE, _PLAINEST = 0.02, 0.004
"""Of the densest shade: the most detail between grains, and that where no feature shows at all."""
_MASKED = 0.03
"""The same where the views can't rule out a plain part, since stronger features cover it."""
_GRIDS, _ANYWHERE = (128, 256), (_DENSEST, 0.1)
"""The same in any sample, by the grid's width. A small grid's stiffer planes would lose too many
hits, and it is solved exactly by default."""
_STANDING_OUT = 1.2, 1.6  # small features over the faintest shade: from texture to markers
_LIGHT_PARTS, _IN_LIGHT_PARTS = (0.005, 0.09, 0.13), (0.0015, 0.008, _DENSEST)
"""A part's shade over the bulk's, and the most detail for it, of the densest shade. The bulk's
errors spread into it: see `journal/bug-a-light-part-beside-a-dense-one.md`."""
_LIGHTEST_BODY, _LIGHTEST_BODY_IF_LEVEL = 1e-4, 3e-5
"""Of the densest shade. A body around markers is taken to be there, unless it must be lighter."""
_DROWNING = 0.075  # of the densest shade: a noise whose clutter outweighs errors in a plain body
_LEVEL = math.radians(5)  # a smaller tilt counts as none
_UNWEIGHTED = 0.04  # of the detail, with neither a tilt nor a weighting
_USUAL_WAVES, _SOFTEST = 7.0, 2.0
_FEW_VIEWS, _ENOUGH_VIEWS = 0.3, 150  # for each column, and for any detector
_EVEN_RANGE = 20.0
"""The most that the densest shade is over the faintest in ordinary samples, such as chips."""
_LEVEL_RANGE = 12.0  # level rays are longer, so a dense part stands out less in them
_NARROW_NOISE = 0.002
"""Of the densest shade, with as many views as columns. Under less noise, features can show that are
finer than 16 bits of a dense wall around them."""
_NARROW_RANGE, _SHARE_IF_AT_RISK = 30.0, 2 / 3
"""The most that a narrow volume's peak is over its body's density. A peak sets the unit of its
whole line: see `journal/squared-counts.md`."""
_MILD_TV = 0.25  # of `_STRONGEST_TV`
_DENSEST_MARKERS = 40.0
"""The same ratio as the views suggest it, which may be threefold. Over this a state starts wide."""
_FEW_HITS = 0.008  # a `_detail` that is this share of the densest shade
_NO_HITS = 8e-4  # the same, under which a tilted scan's last few hits would be most of its error


def is_short(iterations: int) -> bool:
    """Whether a solve is too short to bear the usual errors."""
    return iterations < _FEWEST_ITERATIONS


def default_tolerance(iterations: int) -> float:
    """For a cached solve that was given none."""
    share = min(iterations / _FEWEST_ITERATIONS, 1.0) ** _SHORTNESS
    return max(float(f"{share * DEFAULT_TOLERANCE:.2g}"), NO_HITS_TOLERANCE)


def allowance(problem: Problem, survey: Survey, tv_weight: float) -> Allowance:
    """For the planes of one solve."""
    g = problem.geometry
    if abs(g.tilt) < _LEVEL and _lacks_views(g):  # markers overlap most, and streak the most
        survey = replace(
            survey, shades=replace(survey.shades, faintest=survey.shades.faintest_around)
        )
    for_rounding, for_hits = _details(g, survey, _has_streaks(problem, survey))
    tolerance, share = problem.tolerance or 0.0, _share_if_short(problem)
    for_rounding *= max(min(tolerance / _FINE_TOLERANCE, share), _FINEST_ROUNDING)
    for_hits *= share
    density = for_rounding / _longest_ray(g)
    in_a_plane = density * math.sqrt(g.n**2 * g.nz * math.cos(g.tilt) / g.planes)
    is_tilted = abs(g.tilt) >= _LEVEL
    return Allowance(
        in_a_plane,
        damping=min(tv_weight / DEFAULT_TV_WEIGHT, 1.0),
        rings=not is_tilted or g.weighting < DEFAULT_WEIGHTING,
        is_blind=is_tilted or _lacks_views(g),
        softness=_softness(g) if is_tilted else 1.0,
        for_hits=for_hits / for_rounding if for_rounding else 1.0,
    )


def starts_narrow(tolerance: float | None, tv_weights: Sequence[float]) -> bool:
    """Whether these settings allow a narrow state, if the scan does."""
    usual = all(DAMPING_TV_WEIGHT <= weight <= _STRONGEST_TV_WEIGHT for weight in tv_weights)
    return usual and tolerance is not None and tolerance >= _FINE_TOLERANCE


def is_even(survey: Survey, share: float = 1.0) -> bool:
    """Whether the scan shows no part that is far denser than another."""
    return 0 < survey.shades.densest <= share * _EVEN_RANGE * survey.shades.faintest


def has_room(problem: Problem, survey: Survey) -> bool:
    """Whether the scan also bears errors that the allowance doesn't govern, as a narrow state's."""
    g, shades = problem.geometry, survey.shades
    strongest_tv = min(_STRONGEST_TV * shades.faintest, _FEATURES * shades.features)
    return (
        is_even(survey)
        and _share_if_short(problem) >= _NARROW_SHARE
        and shades.lightest_part >= _LIGHT_PARTS[-1]
        and abs(g.tilt) >= _LEVEL  # long level rays hide small markers, which set a line's units
        and shades.markers * _longest_ray(g) <= _DENSEST_MARKERS
        and not (shades.has_gaps or _has_streaks(problem, survey))
        and g.weighting <= DEFAULT_WEIGHTING
        and not g.blur  # the operator would hardly see, and so not remove, fine errors
        and _noise(survey) * math.sqrt(g.width / len(g.angles)) >= _NARROW_NOISE * shades.densest
        and max(problem.tv_weights) * survey.tv_noise <= strongest_tv
    )


def narrow_range(problem: Problem, survey: Survey) -> float:
    """For `has_outgrown_narrow`. It is lower where features may lie far under the noise, which the
    views of a wide sample can't rule out, and where strong TV or a long solve adds to the rounding.
    """
    scan = problem.geometry, survey, _has_streaks(problem, survey)
    is_at_risk = (
        _unseen_detail(*scan) < _detail(*scan)
        or problem.geometry.wide
        or max(problem.tv_weights) * survey.tv_noise > _MILD_TV * survey.shades.faintest
        or problem.iterations > _FEWEST_ITERATIONS
    )
    return _NARROW_RANGE * (_SHARE_IF_AT_RISK if is_at_risk else 1)


def has_outgrown_narrow(sums: Sums, most: float) -> bool:
    """The body's density is a mean in which neither air nor a few dense parts count for much."""
    body = (sums.roots / sums.fourth_roots) ** 4 if sums.fourth_roots else 0.0
    return sums.peak > most * body


def bears_late_answers(problem: Problem, survey: Survey, tv_weight: float) -> bool:
    """Weak TV and weak weighting both remove errors more slowly."""
    usual = tv_weight >= DEFAULT_TV_WEIGHT and problem.geometry.weighting >= DEFAULT_WEIGHTING
    return usual and has_room(problem, survey)


def has_few_hits(geometry: Geometry, survey: Survey, iterations: int) -> bool:
    """Whether a dense part or a short solve makes the steps far longer than the allowed errors."""
    _, detail = _details(geometry, survey, _lacks_views(geometry))
    if (tolerance := default_tolerance(iterations)) < _FINE_TOLERANCE:
        return True
    return detail * tolerance / DEFAULT_TOLERANCE < _FEW_HITS * survey.shades.densest


def check_tv_weights(survey: Survey, tv_weights: Sequence[float]) -> None:
    strength = max(tv_weights) * survey.tv_noise / (survey.peak or survey.small_peak or math.inf)
    if strength > _MOST_HELD:
        most = math.floor(max(tv_weights) * _MOST_HELD / strength)
        raise NearhitError(
            f"--tv-weight {max(tv_weights):g} is too strong for the solver's precision on this "
            f"scan. Give at most {most}; weights from 0.3 to 10 are usual"
        )


def _share_if_short(problem: Problem) -> float:
    """Of the detail. A short solve's follows its tolerance, so that a user can overrule it."""
    if problem.tolerance is None or not is_short(problem.iterations):
        return 1.0
    return min(problem.tolerance / DEFAULT_TOLERANCE, 1.0)


def _details(geometry: Geometry, survey: Survey, has_streaks: bool) -> tuple[float, float]:
    """For rounding, and for hits. The rounding's errors mostly average out over a feature."""
    detail = _detail(geometry, survey, has_streaks)
    anywhere = float(np.interp(geometry.n, _GRIDS, _ANYWHERE)) * survey.shades.densest
    unseen = min(detail, anywhere, _unseen_detail(geometry, survey, has_streaks))
    for_hits = unseen * _share_for_hits(geometry, survey)
    if abs(geometry.tilt) >= _LEVEL and for_hits < _NO_HITS * survey.shades.densest:
        for_hits = 0.0
    share = float(np.interp(survey.shades.lightest_part, _LIGHT_PARTS, _IN_LIGHT_PARTS))
    most = share * survey.shades.densest
    return min(detail ** (1 / 3) * unseen ** (2 / 3), most), min(for_hits, most)


def _unseen_detail(geometry: Geometry, survey: Survey, has_streaks: bool) -> float:
    """The most `_detail`, where the features that matter may lie far under the noise or streaks.

    They do in a body that shows no others, in one too light to show between markers, and in the
    streaks of an arc that lacks directions. Without a tilt, those streaks fill whole slices.
    They may also do so between markers, and in any untilted scan, whose rays cross so much.
    """
    shades, is_level = survey.shades, abs(geometry.tilt) < _LEVEL
    if not (densest := shades.densest):
        return 0.0
    drowned, lowest = _SPARSE * (_noise(survey) / densest / _DROWNING) ** 2, _CLEANEST * _PLAINEST
    share = max(_FEATURES * shades.features / densest, _PLAINEST, drowned)
    if is_level:
        share = min(share, _MASKED)
    elif not geometry.wide and shades.faintest and shades.features < densest:  # else unmeasured
        standing_out = shades.features / shades.faintest
        share = min(share, float(np.interp(standing_out, _STANDING_OUT, [_DENSEST, _MASKED])))
    if shades.has_gaps:
        share = _PLAINEST if has_streaks else _SPARSE
    lightest = (_LIGHTEST_BODY_IF_LEVEL if is_level else _LIGHTEST_BODY) * densest
    if shades.hidden > lightest:
        unlikely = (lightest / shades.hidden) ** 8  # one that is all but ruled out costs little
        share = min(share, max(drowned, _SPARSE * unlikely, lowest))
    if _lacks_directions(geometry):
        share = min(share, lowest if is_level else _PLAINEST)
    return share * densest


def _detail(geometry: Geometry, survey: Survey, has_streaks: bool) -> float:
    """The attenuation of which errors may be a small share.

    It follows the noise, since a cleaner scan shows fainter features, even in parts that hide
    behind others. The faintest shade bounds it, since streaks outweigh the noise in a light part.
    What is far under the noise, the scan does not show. Without a tilt, a weak weighting lets
    errors ring on, whether hits or rounding made them.
    """
    noise, densest = _noise(survey), survey.shades.densest
    faintest = max(survey.shades.faintest, _FEWEST_NOISES * noise)
    most = min((_FAINTEST_IF_WIDE if geometry.wide else _FAINTEST) * faintest, _DENSEST * densest)
    least = _CLEANEST * most
    is_streaked = has_streaks or survey.shades.has_gaps
    detail = least if is_streaked else min(max(_NOISES * noise, least), most)
    if abs(geometry.tilt) < _LEVEL:
        detail *= float(np.interp(geometry.weighting, [0, DEFAULT_WEIGHTING], [_UNWEIGHTED, 1]))
    return detail


def _share_for_hits(geometry: Geometry, survey: Survey) -> float:
    """Of the detail. Unlike rounding, hits move the streaks of dense markers as a whole.

    In a very noisy scan, light grains pass for a body around such markers.
    """
    if not (densest := survey.shades.densest):
        return 1.0
    is_level = abs(geometry.tilt) < _LEVEL
    evenness = (_LEVEL_RANGE if is_level else _EVEN_RANGE) * survey.shades.faintest / densest
    evenness = max(evenness, (_EVEN_RANGE * _noise(survey) / densest) ** 2)
    return 1.0 if geometry.wide else min(evenness, 1.0)


def _longest_ray(geometry: Geometry) -> float:
    """Through the grid, in voxels."""
    tilt = geometry.tilt
    return 1 / max(math.cos(tilt) / geometry.n, abs(math.sin(tilt)) / geometry.nz)


def _softness(geometry: Geometry) -> np.ndarray:
    """Under a tilt, planes with more waves across the slab are less stiff, and their errors
    average out over a feature."""
    waves = np.arange(geometry.planes) * geometry.nz * math.cos(geometry.tilt) / geometry.period
    return np.minimum(np.sqrt((1 + waves) / _USUAL_WAVES), _SOFTEST)


def _noise(survey: Survey) -> float:
    """The lower of two bounds: texture raises the first, and a scintillator's blur the second."""
    return min(survey.whole_noise, survey.shades.noise * survey.spread**2)


def _has_streaks(problem: Problem, survey: Survey) -> bool:
    """Missing views cast them. So do dense parts, if no floor at zero clears them."""
    return _lacks_views(problem.geometry) or not (problem.nonnegative or is_even(survey, 0.8))


def _lacks_views(geometry: Geometry) -> bool:
    """Whether they are few, or don't face every way within half a turn."""
    are_few = len(geometry.angles) < min(_FEW_VIEWS * geometry.width, _ENOUGH_VIEWS)
    return are_few or _lacks_directions(geometry)


def _lacks_directions(geometry: Geometry) -> bool:
    return not is_full_turn([2 * angle for angle in geometry.angles])
