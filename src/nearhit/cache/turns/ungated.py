"""Turns that no key decides, with which to check or time the passes that carry out plans."""

from collections.abc import Callable, Iterator

import numpy as np

from nearhit.cache.policy.rounding import Bits
from nearhit.cache.turns.ledger import TRANSIENT, Momenta, Turn
from nearhit.cache.turns.planner import Plan


def strict_turns(
    locations: int, iterations: range, bits: int, momentum: Callable[[int], float]
) -> Iterator[tuple[int, Plan]]:
    """Each iteration with its plan. The first starts afresh, and from the third, half hit.

    The first location never does, so that no plan is empty.
    """
    every = np.arange(locations)
    has_rested = rests = np.zeros(locations, bool)
    for iteration in iterations:
        fresh = iteration == iterations.start
        leads = ((every + iteration) % 2 == 0) & (every > 0) & (not fresh)
        momenta, transient = Momenta.at(iteration, momentum), 0.0 if fresh else TRANSIENT
        turn = Turn(rests, leads, has_rested, rests, momenta, transient)
        yield iteration, Plan(every[~rests], Bits(bits, bits), turn, fresh)
        has_rested, rests = rests, leads
