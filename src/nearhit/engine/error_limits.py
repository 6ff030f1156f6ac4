"""How much error a solve can bear: whether its state may be narrow, and its share of the cap.

`journal/small-state.md` has the measurements.
"""

import math
from collections.abc import Sequence

from nearhit.errors import NearhitError
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.solver.survey import DEFAULT_TV_WEIGHT, DEFAULT_WEIGHTING, Survey, noise_gain

DAMPING_TV_WEIGHT = 0.3
"""The least that keeps the noise of coarse rounding out of the missing cone."""
_LEAST_DAMPING = 3e-4
"""The same for TV's threshold, as a share of the volume's root mean square. TV follows the noise
and the bulk of the sample, but rounding follows the norm, which a dense bead can set."""
_AIR = 1.2
"""Times the noise that one step adds to a voxel. Empty space stays under this."""
_STRONGEST_TV_WEIGHT = 5.0
"""Under stronger TV, a faint feature moves the dual by less than its ten bits can show."""
_NOISIEST = 0.06
"""TV grows with the noise too. This is the same limit on its weight times noise over peak."""
_MOST_REUSED, _MOST_HELD = 0.25, 3.0
"""Likewise, up to where a long solve bears hits, and up to where the wide dual's 16 bits are fine
enough for the solve not to follow their rounding."""
_NOISY, _USUAL_NOISE, _STEEPNESS = 0.04, 0.025, 1.6
"""Noise over peak: from where the cap falls, as this power of the usual noise over the scan's."""
_SPREAD_NOISE = 0.6
"""The share where the detector spreads its noise, against which TV is then weak."""
_FEW_VIEWS = 16
_LEVEL, _CLEAR_AT = math.radians(5), 20
_CLEARED = 40
_DIM, _DIM_IN_BLUR, _DIM_IN_STREAKS = 0.3, 0.6, 1.0
_SMALL_GRID = 128
"""On a narrower one noise can't be told from structure, least of all in a plate that fills it."""
_FINEST_TOLERANCE = 0.01
_FAINTEST = 0.15
"""The least `share_of_cap` at which the noise of 16 bits is small beside the sample's structure."""
_BLURRED_STEPS = 10
"""Until then, any sample is blurred, and so looks faint."""


def starts_narrow(tolerance: float | None, tv_weights: Sequence[float]) -> bool:
    usual = all(DAMPING_TV_WEIGHT <= weight <= _STRONGEST_TV_WEIGHT for weight in tv_weights)
    return usual and tolerance is not None and tolerance >= _FINEST_TOLERANCE


def check_tv_weights(survey: Survey, tv_weights: Sequence[float]) -> None:
    if (strength := _tv_strength(survey, max(tv_weights))) > _MOST_HELD:
        most = math.floor(max(tv_weights) * _MOST_HELD / strength)
        raise NearhitError(
            f"--tv-weight {max(tv_weights):g} is too strong for the solver's precision on this "
            f"scan. Give at most {most}; weights from 0.3 to 10 are usual"
        )


def is_too_noisy(survey: Survey, tv_weights: Sequence[float]) -> bool:
    return max(tv_weights, default=0.0) * survey.noise > _NOISIEST * survey.peak


def must_widen(contrast: float, steps: int, survey: Survey, tv_weights: Sequence[float]) -> bool:
    """Given the `share_of_cap` that is measured after so many steps.

    The dual's rounding grows with TV's strength, so stronger TV needs more contrast.
    """
    strength = max(tv_weights) * survey.noise / (_USUAL_NOISE * survey.peak or math.inf)
    return steps >= _BLURRED_STEPS and contrast < _FAINTEST * max(strength, 1.0) ** _STEEPNESS


def most_damped(tv_threshold: float) -> float:
    """The largest root mean square of a volume whose rounding this much TV keeps down."""
    return tv_threshold / _LEAST_DAMPING


def air_level(geometry: Geometry, survey: Survey, lipschitz: float) -> float:
    """Voxels up to this are too faint to hold any feature that the scan could show."""
    return _AIR * survey.noise * noise_gain(geometry) / lipschitz


def is_level(geometry: Geometry) -> bool:
    """Then blur clears so soon that a dim part may show only in the first few iterations."""
    return abs(geometry.tilt) < _LEVEL


def clear_at(geometry: Geometry, iterations: int) -> int:
    """From this iteration a dim part shows that there is a bright one, and is not taken for blur.

    A short solve is judged by its last inputs.
    """
    return 0 if is_level(geometry) else min(_CLEAR_AT, iterations - 1)


def dimmest(geometry: Geometry, iterations: int, nonnegative: bool) -> float:
    """The `dim_share` under which there is such a part.

    The bright part's streaks raise it until they clear, which takes the floor at zero, the usual
    weighting and time.
    """
    if not nonnegative or geometry.weighting < DEFAULT_WEIGHTING:
        return _DIM_IN_STREAKS
    return _DIM if iterations > _CLEARED else _DIM_IN_BLUR


def cap_share(tv_weight: float, geometry: Geometry, survey: Survey) -> float:
    """The cap on errors suits ordinary scans and settings. Others get this share of it.

    Weak TV, weak weighting and very few views all remove errors more slowly. Strong noise passes
    for contrast, and so hides how faint the features beneath it are.
    """
    if _tv_strength(survey, tv_weight) > _MOST_REUSED:
        return 0.0
    weighted = geometry.weighting >= DEFAULT_WEIGHTING
    usual = weighted and tv_weight >= DEFAULT_TV_WEIGHT and len(geometry.angles) >= _FEW_VIEWS
    share = 1.0 if usual else 0.6 if tv_weight >= DAMPING_TV_WEIGHT else 0.3 if weighted else 0.2
    share = min(share, _SPREAD_NOISE) if survey.spread > 1 else share
    noisy = survey.whole_noise > _NOISY * survey.peak > 0
    if geometry.n < _SMALL_GRID:
        if noisy or (geometry.wide and not usual):
            return 0.0
        share *= (geometry.n / _SMALL_GRID) ** 2 if geometry.wide else 1.0
    if noisy:
        return min(share, (_USUAL_NOISE * survey.peak / survey.whole_noise) ** _STEEPNESS)
    return share


def _tv_strength(survey: Survey, tv_weight: float) -> float:
    return tv_weight * survey.tv_noise / (survey.peak or survey.small_peak or math.inf)
