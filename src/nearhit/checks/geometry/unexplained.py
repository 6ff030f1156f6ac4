"""Whether a solved volume explains almost nothing of what its scan holds beyond the noise.

The misfit alone doesn't say: that of a faint, sound scan is near 1 too, and is all noise.
`benchmarks/doubted_volumes.py` measures these limits.
"""

import math

_NEAR_ONE = 0.8
_NOISE_MARGIN = math.sqrt(2)  # what is left unexplained must be as strong as the noise
_LEAST_ITERATIONS, _TV_WEIGHTS = 20, (0.5, 3.0)
"""Other solves may fit a sound scan as badly. With less TV, the floor turns noise into mass."""


def check_explained(misfit: float, noise: float, iterations: int, tv_weight: float) -> str:
    """Why to doubt the volume, or nothing. `misfit` and `noise` are relative to the data."""
    if iterations < _LEAST_ITERATIONS or not _TV_WEIGHTS[0] <= tv_weight <= _TV_WEIGHTS[1]:
        return ""
    if beyond_noise(misfit, noise) < _NEAR_ONE:
        return ""
    return (
        f"its misfit is {misfit:.2f}, where noise alone would give {noise:.2f}, so it explains "
        "little of the scan. If the frames have phase fringes, pass --retrieve-phase-method "
        "paganin; if their values are negative, --allow-negative. Otherwise check the flats and "
        "the angles"
    )


def beyond_noise(misfit: float, noise: float) -> float:
    """The misfit with the noise taken out of residual and data. 0 if noise may account for it."""
    if _NOISE_MARGIN * noise > min(misfit, 1):
        return 0.0
    return math.sqrt((misfit**2 - noise**2) / (1 - noise**2))
