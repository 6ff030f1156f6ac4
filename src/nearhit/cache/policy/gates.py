"""Which stored entries may stand in for an input, and with what weights.

Everything here works on keys alone, for many locations at once or, without that axis, for one.
With `k` an input's key and `kᵢ` the stored keys of its location:

1. Tolerance gate: only entries with `‖k − kᵢ‖ ≤ radius` are used.
2. Real weights `c` are fitted by least squares, leaving the residual `r = ‖k − Σ cᵢ kᵢ‖`.
3. Step gate: `r` is small beside the solver's step, so errors shrink as the solve converges.
4. Gain gate: so is `r × gain`, where `gain` is how much of the residual the operator passed on the
   last time that this location was computed.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from nearhit.cache.keys.key import ROUNDING
from nearhit.cache.native._vectors import squares_of_sums
from nearhit.cache.policy.each import MANY, ONE, Each, Many

DEFAULT_TOLERANCE = 0.1
# Larger weights would amplify the rounding errors of the stored results.
WEIGHT_LIMIT = 20.0


class Fit(NamedTuple):
    """The best blend of stored entries for each location. For one alone, numbers stand for rows."""

    used: Each  # [locations, depth] entries that passed the tolerance gate
    weights: Each  # [locations, depth] zero where not used
    residual: np.ndarray  # [locations] infinite where there is no blend
    norm: np.ndarray  # [locations] of the input's key
    nearest: np.ndarray  # [locations] which entry is nearest to the input
    distance: np.ndarray  # [locations] to that entry
    several: Each = False  # [locations] whether more than one entry is used


@dataclass(frozen=True)
class Gates:
    """The constants of the rule. `journal/decisions/reuse/closed-loop.md` has the measurements."""

    depth: int  # entries in a blend
    step: float  # the step gate, in steps
    gain: float  # the gain gate, in steps
    bend: float  # both shut once a step differs from the last by this many times its length
    stride: float  # a step that is long, as a share of the input, at the end
    lag: bool
    """Whether the solver has momentum. It then bears results that lag behind it, but keeps their
    errors, and gains are shares of the operator's norm. Without it errors fade, and gains are
    measured against the change in the result itself."""

    def load(self, each: Many, fit: Fit, gain: Each, allowance: Each) -> Each:
        """How much of its allowance each blend would use. The gates admit loads up to 1."""
        # Keys can't show that a residual is smaller than their own rounding.
        residual = each.maximum(fit.residual, ROUNDING * fit.norm)
        if_passed_on = residual * each.maximum(1 / self.step, gain / self.gain)
        return if_passed_on / each.maximum(allowance, 1e-150)


# For a fixed-step solver, and wherever FISTA's gates are withheld. Only blends pass them.
CAUTIOUS = Gates(depth=3, step=0.3, gain=0.4, bend=0.5, stride=0.01, lag=False)
# For a solver that is only declared to be plain FISTA. One with a stopping rule makes the same
# calls until it stops, so errors stay well under a step, and leave the steps' lengths true.
CHECKED = Gates(depth=4, step=2.5, gain=0.35, bend=2.0, stride=0.005, lag=True)


def inner_products(keys: np.ndarray, stored: np.ndarray) -> np.ndarray:
    """For each location, the Gram matrix of its key `keys[p]` and its stored keys `stored[p, i]`.

    The matrices of the parts of an input add up to that of the whole.
    """
    both = np.concatenate([keys[..., None, :], stored], axis=-2, dtype=float)
    with np.errstate(all="ignore"):
        return np.vecdot(both[..., None, :], both[..., None, :, :])


def fit_blends(gram: Each, radius: float, linear: bool) -> Fit:
    """Fit each key by its stored keys, given their `inner_products`. A zero key is no entry.

    The result of an operator that is not linear can't be blended: it gets the nearest entry.
    """
    if isinstance(gram, np.ndarray) and gram.ndim == 2:
        gram = gram.tolist()
    each = ONE if isinstance(gram, list) else MANY
    table = each.table(gram)
    own, depth = table[0][0], len(table) - 1
    apart = [
        each.where(table[i][i] > 0, each.sqrt(abs(own - 2 * table[0][i] + table[i][i])), np.inf)
        for i in range(1, depth + 1)
    ]
    nearest, distance = each.smallest(apart)
    norm, near = each.sqrt(own), distance <= radius
    alone = [(nearest == i) & near for i in range(depth)]
    used, weights, residual = alone, [1.0 * is_it for is_it in alone], distance
    several = False
    if linear:
        close, largest = [length <= radius for length in apart], own  # which may be zero
        for i, is_close in enumerate(close, 1):
            largest = each.maximum(largest, each.where(is_close, table[i][i], 0.0))
        # The ridge is the size of the keys' rounding. It also gives unused entries no weight.
        fitted, explained = each.least_squares(gram, close, 1e-13 * largest + 1e-100)
        blend = (sum(map(abs, fitted)) < WEIGHT_LIMIT) & near & (distance > ROUNDING * norm)
        used, weights = each.where(blend, close, used), each.where(blend, fitted, weights)
        residual = each.where(blend, each.sqrt(abs(own - explained)), residual)
        several = blend & (sum(close) > 1)
    residual = each.where(near, residual, np.inf)
    used, weights = each.columns(used), each.columns(weights)
    return Fit(used, weights, residual, norm, nearest, distance, several)


def compare_results(exact: np.ndarray, stored: Each, weights: Each, nearest: Each) -> Each:
    """What computed results show, from their keys `exact[p]` and those of entries, `stored[p, i]`.

    Returns three rows of squares, which add up over the parts of a result: the error of the blend
    with `weights[p, i]`, the distance from the result of the entry `nearest[p]`, and the size.
    """
    if exact.ndim == 1:
        none, chosen = [0.0] * len(weights), [0.0] * len(weights)
        chosen[nearest] = 1.0
        return squares_of_sums([exact, *stored], [[-1.0, *weights], [-1.0, *chosen], [1.0, *none]])
    blends = (weights[:, None] @ stored)[:, 0]
    vectors = np.array([exact - blends, exact - stored[np.arange(len(stored)), nearest], exact])
    return np.einsum("vpk,vpk->vp", vectors, vectors).astype(float)
