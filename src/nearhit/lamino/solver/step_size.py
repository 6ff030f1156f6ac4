"""Checking FISTA's step during the solve, and measuring the operator's norm if it is too long.

A solve starts from an estimate of the norm. If that is under 3/4 of the true one, the most
amplified pattern overshoots further in every iteration, so each step turns back on the last. The
first sign of that ends the attempt. The norm is then measured on the exact operator, and the solve
starts again. The new step depends on the scan alone: not on the cache, nor on when the sign showed.

Near the edge of stability, the cache's errors can hide the sign or set it off. So wherever the
geometry makes the estimate doubtful, the norm is measured after the first step, sign or no sign.
Elsewhere a sign changes no step that proves stable, and so none that the exact solve would keep.
"""

import math
from collections.abc import Callable, Sequence

import numpy as np

from nearhit.lamino.solver.fista import Domain, Sums

_TURNING_BACK = 0.3  # of the last step; a pattern that grows goes back by more than all of it
_ROUNDING = 1e-4  # of the volume; the direction of a shorter step means nothing
_LONGEST = 1.2  # times one over the norm; FISTA is stable up to 4/3
_STABLE = 1.3
_LANCZOS_STEPS = 40
_SETTLED = 1e-3  # the rise of the measured norm over three Lanczos steps


def turned_back(sums: Sums) -> bool:
    """Whether the step of these sums, taken over the whole volume, may be too long."""
    moving = sums.change > _ROUNDING**2 * sums.size
    return moving and sums.along_last < -_TURNING_BACK * sums.last


def shortening(estimate: float, norm: float, doubtful: bool) -> float:
    """The factor on a step of `1 / estimate`, rounded so that different processors agree on it."""
    kept = _LONGEST if doubtful else _STABLE
    return 1.0 if norm <= kept * estimate else float(f"{_LONGEST * estimate / norm:.3g}")


def measure_norm(
    domain: Domain,
    data_term: np.ndarray,
    normal: Callable[[np.ndarray], object],
    spare: Sequence[np.ndarray] = (),
) -> float:
    """The normal operator's largest eigenvalue, by Lanczos iteration from the data term.

    `normal(rows)` gives the exact planes of a volume. Two `spare` volumes save making new ones.
    """
    latest, other = spare or (domain.array(name, data_term.shape, np.float32) for name in "ab")

    def total(task: Callable[..., float], *volumes: np.ndarray) -> float:
        return _total(domain, domain.each_tile(task, None, list(volumes)))

    def start(data: np.ndarray, now: np.ndarray, before: np.ndarray) -> float:
        now[...], before[...] = data, 0
        return _dot(data, data)

    def normalise(now: np.ndarray, before: np.ndarray) -> float:
        now *= np.float32(1 / length)
        before *= np.float32(length)
        return 0.0

    def extend(planes: np.ndarray, now: np.ndarray, before: np.ndarray) -> float:
        # Leaves N(now) - before in `before`.
        amplified = np.empty_like(now)
        domain.z.adjoint(planes, amplified)
        np.subtract(amplified, before, out=before)
        return _dot(before, now)

    def orthogonalise(now: np.ndarray, following: np.ndarray) -> float:
        now[...], following[...] = following - np.float32(diagonal[-1]) * now, now.copy()
        return _dot(now, now)

    diagonal: list[float] = []
    beside: list[float] = []
    norms = [0.0] * 3
    length = math.sqrt(total(start, data_term, latest, other))
    while length > 1e-6 * norms[-1] and len(diagonal) < _LANCZOS_STEPS:
        total(normalise, latest, other)
        diagonal.append(_total(domain, domain.each_tile(extend, normal(latest), [latest, other])))
        norms.append(float(np.linalg.eigvalsh(np.diag(diagonal) + np.diag(beside, -1))[-1]))
        if len(diagonal) > 10 and norms[-1] < (1 + _SETTLED) * norms[-4]:
            break
        length = math.sqrt(total(orthogonalise, latest, other))
        beside.append(length)
    return norms[-1]


def _dot(a: np.ndarray, b: np.ndarray) -> float:
    return float(np.einsum("yzx,yzx->", a, b, dtype=np.float64))


def _total(domain: Domain, parts: list[float]) -> float:
    return float(domain.allreduce(np.array([math.fsum(parts)]))[0])
