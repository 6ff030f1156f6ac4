"""Whether a solved volume explains too little of what its scan holds beyond the noise.

The misfit alone doesn't say: that of a faint, sound scan is near 1 too, and is all noise.
`benchmarks/doubted_volumes.py` measures these limits.
"""

import math

import numpy as np

from nearhit.checks.geometry.floor import EXCESS

_NEAR_ONE = 0.8
_NOISE_MARGIN = math.sqrt(2)  # what is left unexplained must be as strong as the noise
_ONE_SIDED = 0.35  # a residual's mean over its scatter; parts thinner than a pixel give up to 0.3
_LOST_DETAIL = 0.25  # its scatter over the data's; dim flats leave it one-sided but smooth
_DARKEST = 20.0  # attenuation beyond the mean, past which no photon is left
_LEAST_ITERATIONS, _TV_WEIGHTS = 20, (0.5, 3.0)
"""Other solves may fit a sound scan as badly. With less TV, the floor turns noise into mass."""


def check_explained(misfit: float, noise: float, iterations: int, tv_weight: float) -> str:
    """Why to doubt the volume, or nothing. `misfit` and `noise` are relative to the data."""
    if not _is_judged(iterations, tv_weight) or beyond_noise(misfit, noise) < _NEAR_ONE:
        return ""
    return (
        f"its misfit is {misfit:.2f}, where noise alone would give {noise:.2f}, so it explains "
        "little of the scan. If the frames have phase fringes, pass --retrieve-phase-method "
        "paganin; if their values are negative, --allow-negative. Otherwise check the flats and "
        "the angles"
    )


def check_bright_detail(
    measured: np.ndarray, residual: np.ndarray, noise: float, iterations: int, tv_weight: float
) -> str:
    """Why to doubt a volume with a floor that has fitted only the dark half of the scan's detail.

    Fringes need negative densities even where a body keeps them under the open beam. `residual` is
    the volume's shadow less the `measured` pixels, and `noise` that of a pixel of their mean level.
    """
    level, excess, scatter = float(measured.mean()), float(residual.mean()), float(residual.std())
    noise *= math.sqrt(np.exp(np.minimum(measured - level, _DARKEST)).mean())  # fewer photons
    is_detail = scatter > max(_NOISE_MARGIN * noise, _LOST_DETAIL * float(measured.std()))
    is_bright = excess > max(_ONE_SIDED * scatter, EXCESS * level)
    if not (_is_judged(iterations, tv_weight) and is_detail and is_bright):
        return ""
    return (
        "it explains the dark detail of the projections but not the bright, which needs negative "
        "densities. Phase fringes do that, and their volume shows edges and not densities: pass "
        "--retrieve-phase-method paganin, or --allow-negative to keep the edges. If there are no "
        "fringes, check the flats and the geometry"
    )


def _is_judged(iterations: int, tv_weight: float) -> bool:
    return iterations >= _LEAST_ITERATIONS and _TV_WEIGHTS[0] <= tv_weight <= _TV_WEIGHTS[1]


def beyond_noise(misfit: float, noise: float) -> float:
    """The misfit with the noise taken out of residual and data. 0 if noise may account for it."""
    if _NOISE_MARGIN * noise > min(misfit, 1):
        return 0.0
    return math.sqrt((misfit**2 - noise**2) / (1 - noise**2))
