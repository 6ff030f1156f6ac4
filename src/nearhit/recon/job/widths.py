"""Which solves may keep a narrow state. `journal/small-state.md` has the measurements."""

from collections.abc import Sequence

from nearhit.lamino.solver.survey import Survey

DAMPING_TV_WEIGHT = 0.3
"""The least that keeps the noise of coarse rounding out of the missing cone."""
_STRONGEST_TV_WEIGHT = 5.0
"""Under stronger TV, a faint feature moves the dual by less than its ten bits can show."""
_NOISIEST = 0.09
"""TV grows with the noise too. This is the same limit on its weight times noise over peak."""
_FINEST_TOLERANCE = 0.01
_FAINTEST = 0.15
"""The least `share_of_cap` at which the noise of 16 bits is small beside the sample's structure."""
_BLURRED_STEPS = 10
"""Until then, any sample is blurred, and so looks faint."""


def starts_narrow(tolerance: float | None, tv_weights: Sequence[float]) -> bool:
    usual = all(DAMPING_TV_WEIGHT <= weight <= _STRONGEST_TV_WEIGHT for weight in tv_weights)
    return usual and tolerance is not None and tolerance >= _FINEST_TOLERANCE


def is_too_noisy(survey: Survey, tv_weights: Sequence[float]) -> bool:
    return max(tv_weights, default=0.0) * survey.noise > _NOISIEST * survey.peak


def must_widen(contrast: float, steps: int) -> bool:
    """Given the `share_of_cap` that is measured after so many steps."""
    return steps >= _BLURRED_STEPS and contrast < _FAINTEST
