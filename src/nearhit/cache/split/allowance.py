"""How much error a plain FISTA solve may have in its results: one rule for hits and rounding.

    allowed = min(a share of the step, a share of the faintest part × iterations / iteration)

The first term keeps the solve stable, and lets errors shrink as it settles. The second keeps them
small beside the faintest part, however long a dense part makes the steps. It is higher early
on, since those errors fade. The norm of the input plays no part.

Errors are norms over one location, in the units of its input: the operator's norm counts as 1.
`journal/one-rule.md` says how the constants were measured.
"""

import math
from dataclasses import dataclass

import numpy as np

from nearhit.cache.policy import rounding

_HIT_STEP, _HIT_FAINTEST = 0.4, 0.005
_ROUNDING_STEP, _ROUNDING_FAINTEST = 0.11, 0.002
_LEAST_GAIN = 0.05  # a difference may turn towards stiffer modes before its gain is measured again
_WHITE_GAIN = 0.13  # that which an input's rounding meets
_LONGEST_LIFE = 5  # iterations for which one result is used
_LEAD = 0.75  # of the lag, where stability limits the hits: all of it makes stiff modes ring
_WEAKEST_DAMPING = 0.01


@dataclass(frozen=True)
class Allowance:
    """One solve's side of the rule. `step` is always the root mean square over the locations."""

    faintest: float
    """The norm that an input would have if all of it were like its faintest part."""
    iterations: int
    damping: float = 1.0
    """From 0 to 1: how fully a regulariser removes errors that the operator doesn't see."""

    def loads(
        self, distance: np.ndarray, gain: np.ndarray, age: np.ndarray, iteration: int, step: float
    ) -> np.ndarray:
        """The share of the allowed error that each hit would use, `age` iterations after its miss.

        The solver adds up a result's errors over its life, so an old one counts for more.
        """
        allowed = min(self._terms(iteration, step))
        error = distance * np.maximum(gain, _LEAST_GAIN) * (age + 2) / 3
        with np.errstate(all="ignore"):
            return np.where((age < _LONGEST_LIFE) & (allowed > 0), error / allowed, np.inf)

    def leads(self, age: np.ndarray, iteration: int, step: float) -> np.ndarray:
        """The share to add in advance to an answer whose change took `age` iterations.

        A result that is held for `k` iterations lags by `(k - 1) / 2` of them on average. If its
        next life is like its last, the lead makes it right in the middle of that life.
        """
        for_stability, for_drift = self._terms(iteration, step)
        return (_LEAD if for_stability < for_drift else 1.0) * (age - 1) / (2 * age)

    def bits(
        self, distance: np.ndarray, gain: np.ndarray, iteration: int, step: float
    ) -> rounding.Bits:
        """The fewest for misses at these distances from their entries, and for their answers."""
        allowed = min(_ROUNDING_STEP * step, _ROUNDING_FAINTEST * self._faintest_in(iteration))
        allowed *= max(self.damping, _WEAKEST_DAMPING) * math.sqrt(len(distance))
        with np.errstate(all="ignore"):
            inputs = float(np.linalg.norm(distance * np.maximum(gain, _WHITE_GAIN)))
            return rounding.fewest_bits(inputs, float(np.linalg.norm(distance * gain)), allowed)

    def _terms(self, iteration: int, step: float) -> tuple[float, float]:
        share = _HIT_STEP * (1 + self.damping) / 2
        return share * step, _HIT_FAINTEST * self._faintest_in(iteration)

    def _faintest_in(self, iteration: int) -> float:
        return self.faintest * max(self.iterations / (iteration + 1), 1.0)
