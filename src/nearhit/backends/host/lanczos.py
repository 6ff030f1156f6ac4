"""Measuring the normal operator's norm, for `engine/step_size.py`."""

import math
from collections.abc import Callable

import numpy as np

from nearhit.team.base import Team

_STEPS = 40
_SETTLED = 1e-3  # the rise of the measured norm over three steps


def largest_eigenvalue(
    team: Team,
    squares: float,
    extend: Callable[[float], float],
    orthogonalise: Callable[[float], float],
) -> float:
    """Collective. Lanczos iteration on two volumes `now` and `before`, which the caller holds.

    They start as the data term, whose `squares` are given, and zero. Each function returns this
    node's share of a sum:

    - `extend(s)` sets `now /= s` and `before = N(now) - s before`, and gives `now · before`.
    - `orthogonalise(s)` sets `now, before = before - s now, now`, and gives `now · now`.
    """

    def total(share: float) -> float:
        return float(team.allreduce(np.array([share]))[0])

    diagonal: list[float] = []
    beside: list[float] = []
    norms, length = [0.0] * 3, math.sqrt(total(squares))
    while length > 1e-6 * norms[-1] and len(diagonal) < _STEPS:
        diagonal.append(total(extend(length)))
        norms.append(float(np.linalg.eigvalsh(np.diag(diagonal) + np.diag(beside, -1))[-1]))
        if len(diagonal) > 10 and norms[-1] < (1 + _SETTLED) * norms[-4]:
            break
        length = math.sqrt(total(orthogonalise(diagonal[-1])))
        beside.append(length)
    return norms[-1]
