"""Which locations may rest: as many as a budget for their results' changes allows.

A ledger repays a hit's error, but the solver has meanwhile clipped and shrunk with it. What that
leaves in the solution is in proportion to how much the resting results were changing. A location's
*swing* is the norm of that change, with its roughness. Ringing adds to it, and so ends the turns.
`journal/decisions/reuse/a-budget-for-hits.md` has the measurements.
"""

import math
from typing import NamedTuple

import numpy as np

from nearhit.cache.turns.allowance import Moment

FIRST_LEAD = 40
"""The first iteration in which a location may lead. Earlier errors grow in plain samples."""
HISTORY = 4
"""The inputs in a row that a roughness, their third difference, is measured on."""
_SHARE_OF_DETAIL = 0.032
"""The budget in that iteration. A later one has less, since its errors have less time to fade."""
_USUAL_LENGTH = 80  # iterations; a shorter solve counts as the end of one so long
_AT_THE_END = 5.0  # ringing's extra weight
_DYING = 4.5  # the iterations in which ringing dies down
_LAST_WITHOUT_LEADS = 3
_SLACK = 1.5
"""A factor on the budget for locations that have led already. Calling off a rest can cost a pass
over all inputs, which one that hovers at the limit would do every few iterations."""


class Verdict(NamedTuple):
    """For each location, whether it is within the budget."""

    to_lead: np.ndarray
    to_rest: np.ndarray
    """After a lead."""


class Gate:
    """`may_rest` marks the locations that ever do. They are in order, from stiff to soft."""

    def __init__(self, may_rest: np.ndarray) -> None:
        self.may_rest = may_rest
        self.detail = 0.0
        """The norm that all inputs together would have, if they were as faint as the detail to
        keep. Nothing rests until it is set."""

    def is_open(self, at: Moment, margin: int = 0) -> bool:
        """Whether any location could lead then, or would within `margin` iterations."""
        is_in_time = at.iteration + margin >= FIRST_LEAD and at.left > _LAST_WITHOUT_LEADS
        return is_in_time and bool(self.may_rest.any())

    def judge(self, at: Moment, swing: np.ndarray) -> Verdict:
        """The softest locations rest first, so that each has neighbours whose leads offset its lag.

        `swing` is in the units of the inputs: the operator's norm counts as 1.
        """
        lateness = max(at.iteration, _USUAL_LENGTH - 1 - at.left, 1) / FIRST_LEAD
        ending = math.sqrt(1 + _AT_THE_END * math.exp(-at.left / _DYING))
        budget = _SHARE_OF_DETAIL * self.detail / (lateness * ending)
        spent = np.sqrt(np.cumsum(swing[::-1] ** 2)[::-1])
        to_lead = (spent < budget) & self.is_open(at, margin=1)
        return Verdict(self.may_rest & to_lead, self.may_rest & (spent < _SLACK * budget))
