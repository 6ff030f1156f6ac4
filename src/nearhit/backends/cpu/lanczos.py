"""Measuring the normal operator's norm, for `engine/step_size.py`."""

import math
from collections.abc import Callable, Sequence

import numpy as np

from nearhit.backends.host.node_rows import NodeRows
from nearhit.team.stacks import Stack

_LANCZOS_STEPS = 40
_SETTLED = 1e-3  # the rise of the measured norm over three Lanczos steps


def measure_norm(
    local: NodeRows,
    data_term: np.ndarray,
    normal: Callable[[np.ndarray], Stack],
    spare: Sequence[np.ndarray],
) -> float:
    """The normal operator's largest eigenvalue, by Lanczos iteration from the data term.

    `normal(rows)` gives the exact planes of a volume. The two `spare` volumes are overwritten.
    """
    latest, other = spare

    def total(task: Callable[..., float], *volumes: np.ndarray) -> float:
        return _total(local, local.each_tile(task, None, list(volumes)))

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
        local.z.adjoint(planes, amplified)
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
        diagonal.append(_total(local, local.each_tile(extend, normal(latest), [latest, other])))
        norms.append(float(np.linalg.eigvalsh(np.diag(diagonal) + np.diag(beside, -1))[-1]))
        if len(diagonal) > 10 and norms[-1] < (1 + _SETTLED) * norms[-4]:
            break
        length = math.sqrt(total(orthogonalise, latest, other))
        beside.append(length)
    return norms[-1]


def _dot(a: np.ndarray, b: np.ndarray) -> float:
    return float(np.einsum("yzx,yzx->", a, b, dtype=np.float64))


def _total(local: NodeRows, parts: list[float]) -> float:
    return float(local.team.allreduce(np.array([math.fsum(parts)]))[0])
