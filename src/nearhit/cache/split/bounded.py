"""Better weights for the blends of a FISTA under a bound at zero.

They get the correction of `energy` and the `repayment`, as through `wrap`. All that those need are
inner products, which add up over the nodes.
"""

import numpy as np

from nearhit.cache.policy import energy
from nearhit.cache.policy.gates import Fit, fit_blends, inner_products
from nearhit.cache.policy.repayment import Repayment
from nearhit.cache.policy.reuse import Decision
from nearhit.cache.split.results import Stored


class BoundedBlends:
    """For each call: `measure`, `correct` with the sums over the nodes, and `keep`."""

    def __init__(self, results: Stored) -> None:
        self._results, self._repayment = results, Repayment()
        locations, slots = results.keys.shape[:2]
        # This node's share of each entry's input times each entry's result. NaN where not known.
        self._products = np.full((locations, slots, slots), np.nan)
        self._across = np.full((locations, slots), np.nan)  # the same for this call's inputs

    def measure(self, inputs: np.ndarray, keys: np.ndarray, now: int) -> list[np.ndarray]:
        """What is to be summed for this node's rows of the `inputs` of iteration `now`."""
        results = self._results
        self._across = results.products_with(inputs)
        aimed = inner_products(self._repayment.aim(keys, now), results.keys)
        of_results = inner_products(results.result_keys[:, 0], results.result_keys[:, 1:])
        return [aimed, of_results, self._products, self._across]

    def correct(self, decision: Decision, radius: float, sums: list[np.ndarray]) -> Fit:
        """The fit, with better weights where a symmetric operator's blend is to be reused."""
        fit, reuse = decision.fit, decision.reuse
        of_inputs, of_results, products, across = sums
        aimed = fit_blends(of_inputs, radius, linear=True)
        weights, own = aimed.weights, np.einsum("pii->pi", products)
        bound = _distances(of_inputs[:, 1:, 1:]) * _distances(of_results)
        pairs = energy.may_be_symmetric(
            own[..., None], products, own[:, None], bound, np.dtype("f")
        )
        along = np.vecdot(weights, across)
        usable = reuse & fit.several & (aimed.used == fit.used).all(1) & np.all(pairs, (1, 2))
        usable &= along > 0
        blend_energy = np.einsum("pi,pij,pj->p", weights, products, weights)
        scale = 2 - blend_energy / np.where(usable, along, 1.0)
        weights = np.where(usable[:, None], scale[:, None] * weights, fit.weights)
        return fit._replace(weights=weights)

    def count_hits(self, keys: np.ndarray, decision: Decision, now: int) -> None:
        fit, reuse = decision.fit, decision.reuse
        self._repayment.record(
            reuse & fit.several, keys, self._results.keys, fit.weights, decision.gain, now
        )

    def keep(self, missed: np.ndarray, inputs: np.ndarray, out: np.ndarray) -> None:
        """The results `out[missed]` have just become entries."""
        for p, slot in zip(missed, self._results.newest_slots[missed], strict=True):
            self._across[p, slot] = energy.product(inputs[p], out[p])
            self._products[p, slot] = self._products[p, :, slot] = self._across[p]


def _distances(gram: np.ndarray) -> np.ndarray:
    """Between all pairs of each location's vectors."""
    squares = np.einsum("pii->pi", gram)
    distances: np.ndarray = np.sqrt(np.abs(squares[..., None] - 2 * gram + squares[:, None]))
    return distances
