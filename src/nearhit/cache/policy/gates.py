"""The gate on near hits of a solver that is declared by its kind, and so tells no step.

A hit is a blend of the location's last results, whose weights are fitted to the keys. The operator
is linear, so the blend's error is the operator applied to the fit's *residual*, and no stable step
makes that larger than the residual itself. So the gate caps the residual's norm, which no cut or
orthonormal transform of the unknown can hide. It does no I/O and reads no clock.
`journal/decisions/own-solver/one-gate.md` has the measurements.
"""

import math
from typing import NamedTuple

import numpy as np

from nearhit.cache.keys.key import ROUNDING
from nearhit.cache.policy.watch import Track

DEFAULT_TOLERANCE = 0.1
DEPTH = 4
"""The most results in a blend."""
HORIZON = 50
"""A FISTA gets near hits only in so many last iterations. Over more, a threshold or a bound can
make some percent of a change in a last bit."""
_WEIGHT_LIMIT = 20.0  # larger weights would amplify the rounding of the stored results
_SHARE_OF_DETAIL = 0.06  # all of an error may land on one value
_SHARE_OF_INPUT = 3e-5
"""More can tip a value over a hard threshold. A solver that amplifies its rounding exceeds this."""
_SHARE_OF_STEP = 0.3  # so that errors shrink as the solve converges
_SHARP = 20  # the iteration until which the cap rises, since blur first fills a light part
_PROMISING = 10.0  # times the cap: a third difference under which a blend may fit


class Fit(NamedTuple):
    """The best blend of stored inputs."""

    weights: list[float]
    residual: float


def fit_blend(gram: list[list[float]], blends: bool = True) -> Fit:
    """Fit a key by stored keys, given the inner products of it and them. The nearest is first."""
    own, count = gram[0][0], len(gram) - 1
    distance = math.sqrt(abs(own - 2 * gram[0][1] + gram[1][1]))
    if blends and count > 1:
        table = np.array(gram)
        among, across = table[1:, 1:], table[0, 1:]
        # The ridge is the size of the keys' rounding.
        weights = np.linalg.solve(among + (1e-13 * table.max() + 1e-100) * np.eye(count), across)
        if np.abs(weights).sum() < _WEIGHT_LIMIT:
            return Fit(
                weights.tolist(), math.sqrt(abs(own - weights @ (2 * across - among @ weights)))
            )
    return Fit([1.0] + [0.0] * (count - 1), distance)


class Gate:
    """One operator's."""

    def __init__(self, is_fista: bool, iterations: range | None) -> None:
        self._is_fista, self._iterations = is_fista, iterations or range(0)
        self.opens = len(self._iterations) - HORIZON if is_fista else 0
        """The iterations that must be done before any result may be inexact."""

    def admits(self, track: Track, fit: Fit, detail: float, done: int) -> bool:
        """Whether a blend may answer the `track`'s latest input, after `done` iterations."""
        if self._is_fista and done >= len(self._iterations):
            return False
        if done < self.opens or not track.is_steady or (self._is_fista and track.has_just_hit):
            return False
        # Keys can't show that a residual is smaller than their own rounding.
        residual = max(fit.residual, ROUNDING * track.norm)
        return residual <= min(self._cap(track, detail, done), _SHARE_OF_STEP * track.step)

    def is_promising(self, track: Track, detail: float, done: int) -> bool:
        """Whether the next few calls may hit, so that this one's result is worth storing."""
        cap = self._cap(track, detail, done + DEPTH)
        is_near = not math.inf > track.roughness > _PROMISING * cap
        is_over = self._is_fista and done >= len(self._iterations)
        return (
            done + DEPTH >= self.opens and not is_over and ROUNDING * track.norm < cap and is_near
        )

    def _cap(self, track: Track, detail: float, done: int) -> float:
        sharpness = min((self._iterations.start + done + 1) / _SHARP, 1.0)
        return min(_SHARE_OF_DETAIL * detail, _SHARE_OF_INPUT * track.norm) * sharpness**2
