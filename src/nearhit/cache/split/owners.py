"""Evening out the misses among the nodes that compute them, since all wait for the busiest."""

import numpy as np

_LEAST_LOAD, _MOST_LOAD = 0.7, 1.3
"""How early and how late a location may be refreshed. It is otherwise due at a load of 1."""


def evened_hits(load: np.ndarray, owners: np.ndarray) -> np.ndarray:
    """Where to reuse, given each location's `load` and its owner's number.

    An owner with fewer misses than the mean refreshes those that are nearly due, and one with more
    puts off those that are only just due. What fails the tolerance gate has an infinite load.
    """
    load = np.where(np.isnan(load), np.inf, load)
    mean = -(-np.count_nonzero(load > 1) // (int(owners.max()) + 1))
    order = np.lexsort((-load, owners))
    turn = np.empty_like(order)
    turn[order] = np.arange(len(order)) - np.searchsorted(owners[order], owners[order])
    return load <= np.where(turn < mean, _LEAST_LOAD, _MOST_LOAD)
