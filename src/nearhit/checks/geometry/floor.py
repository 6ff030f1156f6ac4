"""Whether the floor at zero has spoilt the densities of a wide, tilted sample.

Such a scan shows the sum of the slices' levels, but not each level. Phase fringes make a layer's
pores negative, so the floor raises that layer, and the solve takes the mass from the other slices.
Once they are empty the volume holds more than the scan allows, and that shows in its shadow.

Fringes are a few pixels wide, and a binned copy has none. So only the solved volume can tell.
"""

import numpy as np

EXCESS = 0.07  # of the projections' mean
_SOME, _SURE = 0.2, 0.35  # of a pixel's noise, which the floor also turns into mass
_PLAIN = 0.5  # the projections' median over their mean; sparse parts in air have no layer to lose
_EMPTY = 1 / 3  # of a slice's voxels
_MOVED = 2 / 3  # of them, between the emptiest slice and the fullest; grains leave air in every one


def check_floor(
    measured: np.ndarray, residual: np.ndarray, noise: float, zeros: np.ndarray
) -> tuple[str, str]:
    """A doubt if the volume contradicts the scan, and a notice if air would look the same.

    `residual` is the volume's shadow less the data at the `measured` pixels, which have this
    `noise`. `zeros` is each slice's share of voxels on the floor, near the axis.
    """
    level, excess = float(measured.mean()), float(residual.mean())
    has_a_layer = np.median(measured) > _PLAIN * level > 0
    if not (has_a_layer and zeros.max() > _EMPTY and excess > _SOME * noise):
        return "", ""
    seen = (
        f"the floor at zero emptied much of {np.sum(zeros > _EMPTY)} of the {len(zeros)} slices, "
        f"and left the volume {excess / level:.0%} denser than the scan allows"
    )
    if excess > max(EXCESS * level, _SURE * noise) and np.ptp(zeros) > _MOVED:
        remedy = "pass --allow-negative, or retrieve the phase first"
        return f"{seen}. The scan needs negative values, as phase fringes do; {remedy}", ""
    return "", (
        f"{seen}. If those slices hold a plain layer and not air, phase fringes have drawn its "
        "density into other slices; pass --allow-negative"
    )
