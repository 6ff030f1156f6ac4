"""The CPU's passes for `host/lanczos.py`."""

import math
from collections.abc import Callable, Sequence
from functools import partial

import numpy as np

from nearhit.backends.host.lanczos import largest_eigenvalue
from nearhit.backends.host.node_rows import NodeRows
from nearhit.team.stacks import Stack


def measure_norm(
    local: NodeRows,
    data_term: np.ndarray,
    normal: Callable[[np.ndarray], Stack],
    spare: Sequence[np.ndarray],
) -> float:
    """The normal operator's largest eigenvalue, by Lanczos iteration from the data term.

    `normal(rows)` gives the exact planes of a volume. The two `spare` volumes are overwritten.
    """

    def total(task: Callable[..., float], planes: Stack | None, *more: np.ndarray) -> float:
        return math.fsum(local.each_tile(task, planes, [*more, *spare]))

    def start(data: np.ndarray, now: np.ndarray, before: np.ndarray) -> float:
        now[...], before[...] = data, 0
        return _dot(data, data)

    def normalise(length: float, now: np.ndarray, before: np.ndarray) -> float:
        now *= np.float32(1 / length)
        before *= np.float32(length)
        return 0.0

    def subtract(planes: np.ndarray, now: np.ndarray, before: np.ndarray) -> float:
        amplified = np.empty_like(now)
        local.z.adjoint(planes, amplified)
        np.subtract(amplified, before, out=before)
        return _dot(before, now)

    def extend(length: float) -> float:
        total(partial(normalise, length), None)
        return total(subtract, normal(spare[0]))

    def orthogonalise(share: float, now: np.ndarray, before: np.ndarray) -> float:
        now[...], before[...] = before - np.float32(share) * now, now.copy()
        return _dot(now, now)

    squares = total(start, None, data_term)
    return largest_eigenvalue(
        local.team, squares, extend, lambda share: total(partial(orthogonalise, share), None)
    )


def _dot(a: np.ndarray, b: np.ndarray) -> float:
    return float(np.einsum("yzx,yzx->", a, b, dtype=np.float64))
