"""Which locations may rest, by the keys of their inputs.

A ledger repays errors only along a smooth path. The *roughness* of a location is the norm of its
input's third difference in time. Over a healthy solve it falls with the square of the iteration.
"""

import math
from typing import NamedTuple

import numpy as np

FIRST_LEAD = 24
"""The first iteration in which a location may lead. Until then the path bends too sharply."""
HISTORY = 4
"""The inputs in a row that a roughness is measured on."""
_ROUGHEST = 0.007
"""The limit on the roughness times (iteration / 10)², as a share of the inputs' scale."""
_ROUGHEST_WITHOUT_OVERLAP = 0.002
_RINGING = 2.5  # times the median roughness
_CALMING = 12  # iterations without a rest, after ringing
_SLACK = 1.5
"""A factor on both limits for a location that has led already. Calling off its rest can cost a
pass over all inputs, which one that hovers at a limit would do every few iterations."""


class Verdict(NamedTuple):
    """For each location, whether its path is smooth enough."""

    to_lead: np.ndarray
    to_rest: np.ndarray
    """After a lead."""


class Gate:
    """`may_rest` marks the locations that ever do, and `share` scales the limit of roughness.

    Their `overlap`, from 0 to 1, is how fully the even and the odd ones see the same patterns. In a
    pattern that only one kind sees, no lead offsets a rest's lag, and turns are less stable.
    None leads from the iteration `closes` on.
    """

    def __init__(
        self,
        may_rest: np.ndarray,
        share: float = 1.0,
        overlap: float = 1.0,
        closes: float = math.inf,
    ) -> None:
        self.may_rest, self._share, self._overlap = may_rest, share, overlap
        self._closes = closes
        self._calm_from = np.zeros(len(may_rest))

    def judge(self, iteration: int, roughness: np.ndarray) -> Verdict:
        """Given each location's `roughness` over the inputs' scale."""
        if not self.may_rest.any() or iteration < FIRST_LEAD - 1:
            return Verdict(*np.zeros((2, len(roughness)), bool))
        limit = self._overlap * _ROUGHEST
        limit += (1 - self._overlap) * _ROUGHEST_WITHOUT_OVERLAP
        limit *= self._share * (10 / iteration) ** 2
        ringing = _RINGING * np.median(roughness[self.may_rest])
        self._calm_from[roughness > ringing] = iteration + _CALMING
        may_lead = (roughness < limit) & (iteration >= self._calm_from) & (iteration < self._closes)
        may_rest = (roughness < _SLACK * limit) & (roughness <= _SLACK * ringing)
        return Verdict(self.may_rest & may_lead, self.may_rest & may_rest)
