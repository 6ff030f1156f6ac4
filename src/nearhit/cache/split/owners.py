"""Evening out the misses among the nodes that compute them, since all wait for the busiest."""

import numpy as np

_EARLY, _LATE = 0.7, 1.3  # loads; a location is otherwise due at 1


def evened_hits(load: np.ndarray, owners: int) -> np.ndarray:
    """Where to reuse, given each location's `load`, if location `p` is computed on `p % owners`.

    An owner with fewer misses than the mean refreshes those that are nearly due, and one with more
    puts off those that are only just due. What fails the tolerance gate has an infinite load.
    """
    load = np.where(np.isnan(load), np.inf, load)
    mean = -(-np.count_nonzero(load > 1) // owners)
    table = np.pad(load, (0, -len(load) % owners)).reshape(-1, owners)
    turn = np.argsort(np.argsort(-table, axis=0, kind="stable"), axis=0).ravel()[: len(load)]
    return load <= np.where(turn < mean, _EARLY, _LATE)
