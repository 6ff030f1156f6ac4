"""Checking FISTA's step during the solve, and measuring the operator's norm if it is too long.

A solve starts from an estimate of the norm. If that is under 3/4 of the true one, the most
amplified pattern overshoots further in every iteration, so each step turns back on the last. A few
such steps in a row end the attempt. The norm is then measured on the exact operator, and the solve
starts again. The new step depends on the scan alone: not on the cache, nor on when the sign showed.

Near the edge of stability, the cache's errors can hide the sign or set it off. So wherever the
geometry makes the estimate doubtful, the norm is measured after the first step, sign or no sign.
Elsewhere a sign changes no step that proves stable, and so none that the exact solve would keep.
"""

import numpy as np

from nearhit.engine.backend import Sums

_TURNING_BACK = 0.3  # of the last step; a pattern that grows goes back by more than all of it
_ROUNDING = 1e-4  # of the volume; the direction of a shorter step means nothing
_LONGEST = 1.2  # times one over the norm; FISTA is stable up to 4/3
_STABLE = 1.3
_GOLDEN = 0.6180339887498949


def sampled_heights(rows: slice, nz: int) -> np.ndarray:
    """Steps are compared on one line of each row, at these heights, which are spread evenly."""
    return (np.arange(rows.start, rows.stop) * _GOLDEN % 1 * nz).astype(int)


def turned_back(sums: Sums) -> bool:
    """Whether the step of these sums, taken over the whole volume, may be too long."""
    moving = sums.change > _ROUNDING**2 * sums.size
    return moving and sums.along_last < -_TURNING_BACK * sums.last


def shortening(estimate: float, norm: float, doubtful: bool) -> float:
    """The factor on a step of `1 / estimate`, rounded so that different processors agree on it."""
    kept = _LONGEST if doubtful else _STABLE
    return 1.0 if norm <= kept * estimate else float(f"{_LONGEST * estimate / norm:.3g}")
