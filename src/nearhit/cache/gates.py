"""Which stored entries may stand in for an input, and with what weights.

Everything here works on many locations at once, and on keys alone. With `k` an input's key and
`kᵢ` the stored keys of its location:

1. Tolerance gate: only entries with `‖k − kᵢ‖ ≤ radius` are used.
2. Real weights `c` are fitted by least squares, leaving the residual `r = ‖k − Σ cᵢ kᵢ‖`.
3. Step gate: `r` is small beside the solver's step, so errors shrink as the solve converges.
4. Gain gate: so is `r × gain`, where `gain` is how much of the residual the operator passed on the
   last time that this location was computed, as a share of the operator's norm.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from nearhit.cache import _key
from nearhit.cache.key import ROUNDING

DEFAULT_TOLERANCE = 0.1
# Larger weights would amplify the rounding errors of the stored results.
WEIGHT_LIMIT = 20.0


class Fit(NamedTuple):
    """The best blend of stored entries for each location."""

    used: np.ndarray  # [locations, depth] entries that passed the tolerance gate
    weights: np.ndarray  # [locations, depth] zero where not used
    residual: np.ndarray  # [locations] infinite where there is no blend
    norm: np.ndarray  # [locations] of the input's key


@dataclass(frozen=True)
class Gates:
    """The constants of the rule. `docs/tolerance.md` says how the defaults were measured."""

    depth: int = 2  # entries in a blend
    step: float = 3.0  # the step gate, in steps
    gain: float = 1.25  # the gain gate, in steps
    wobble: float = 2.0  # how sharply both close when the solver's path stops being straight
    stride: float = 0.0027  # no step counts for more than this share of the input, at the end
    blend_stride: float = 0.0013  # the same for blends, whose errors are oscillation, not mere lag

    def load(self, fit: Fit, gain: np.ndarray, step: np.ndarray) -> np.ndarray:
        """How much of its allowance each blend would use. The gates admit loads up to 1."""
        if_passed_on = fit.residual * np.maximum(1 / self.step, gain / self.gain)
        load = if_passed_on / np.maximum(step, 1e-150)
        return np.where(fit.residual <= ROUNDING * fit.norm, 0.0, load)


def inner_products(keys: np.ndarray, stored: np.ndarray) -> np.ndarray:
    """For each location, the Gram matrix of its key `keys[p]` and its stored keys `stored[p, i]`.

    The matrices of the parts of an input add up to that of the whole.
    """
    count, depth, size = stored.shape
    gram = np.empty((count, depth + 1, depth + 1))
    _key.gram(keys, stored, count, depth, size, gram)
    return gram


def fit_blends(gram: np.ndarray, radius: float, linear: bool) -> Fit:
    """Fit each key by its stored keys, given their `inner_products`. A zero key is no entry.

    The result of an operator that is not linear can't be blended: it gets the nearest entry.
    """
    depth = gram.shape[1] - 1
    own, cross, among = gram[:, 0, 0], gram[:, 0, 1:], gram[:, 1:, 1:]
    theirs = among.diagonal(0, 1, 2)
    apart = np.where(theirs > 0, np.sqrt(np.abs(own[:, None] - 2 * cross + theirs)), np.inf)
    nearest = apart.min(1)
    norm = np.sqrt(own)
    alone = (np.arange(depth) == apart.argmin(1)[:, None]) & (apart <= radius)
    single = Fit(alone, alone.astype(float), np.where(nearest <= radius, nearest, np.inf), norm)
    if not linear:
        return single

    used = apart <= radius
    # The ridge is the size of the keys' rounding. It also gives unused entries a weight of zero.
    ridge = (1e-13 * own + 1e-100)[:, None, None] * np.eye(depth)
    system = np.where(used[:, :, None] & used[:, None, :], among, 0.0) + ridge
    weights = np.linalg.solve(system, np.where(used, cross, 0.0)[..., None])[..., 0]
    explained = (weights * (2 * cross - (among @ weights[..., None])[..., 0])).sum(1)
    blend = used.any(1) & (np.abs(weights).sum(1) < WEIGHT_LIMIT) & (nearest > ROUNDING * norm)
    return Fit(
        np.where(blend[:, None], used, alone),
        np.where(blend[:, None], weights, single.weights),
        np.where(blend, np.sqrt(np.abs(own - explained)), single.residual),
        norm,
    )


def squared_errors(exact: np.ndarray, stored: np.ndarray, weights: np.ndarray) -> np.ndarray:
    """`‖y − Σ cᵢ yᵢ‖²` from the keys of results: `exact[p]`, `stored[p, i]` and `weights[p, i]`."""
    error = exact - (weights[:, None, :] @ stored)[:, 0]
    return np.einsum("pk,pk->p", error, error)
