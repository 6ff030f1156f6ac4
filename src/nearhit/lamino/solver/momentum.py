"""FISTA's schedule of momentum."""

import math


def momentum(iteration: int) -> float:
    """The momentum applied at the end of `iteration`, counted from 0, for which it is 0."""
    previous, current = 1.0, 1.0
    for _ in range(iteration + 1):
        previous, current = current, (1 + math.sqrt(1 + 4 * current**2)) / 2
    return (previous - 1) / current
