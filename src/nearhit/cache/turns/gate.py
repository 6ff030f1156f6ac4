"""Which locations may rest, by the keys of their inputs.

A ledger repays errors only along a smooth path. The *roughness* of a location is the norm of its
input's third difference in time. Over a healthy solve it falls with the square of the iteration.
"""

import numpy as np

FIRST_LEAD = 14
"""The first iteration in which a location may lead. Until then the path bends too sharply."""
HISTORY = 4
"""The inputs in a row that a roughness is measured on."""
_ROUGHEST = 0.005  # of the inputs' scale, in the tenth iteration
_RINGING = 2.5  # times the median roughness
_CALMING = 12  # iterations without a rest, after ringing


class Gate:
    """`may_rest` marks the locations that ever do. `share` scales the limit of roughness."""

    def __init__(self, may_rest: np.ndarray, share: float = 1.0) -> None:
        self.may_rest, self._share = may_rest, share
        self._calm_from = np.zeros(len(may_rest))

    def smooth(self, iteration: int, roughness: np.ndarray) -> np.ndarray:
        """Those that may rest now, given each one's `roughness` over the inputs' scale."""
        if not self.may_rest.any() or iteration < FIRST_LEAD - 1:
            return np.zeros(len(roughness), bool)
        rings = roughness > _RINGING * np.median(roughness[self.may_rest])
        self._calm_from[rings] = iteration + _CALMING
        is_smooth = roughness * (iteration / 10) ** 2 < self._share * _ROUGHEST
        return np.asarray(self.may_rest & is_smooth & (iteration >= self._calm_from))
