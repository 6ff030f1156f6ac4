"""The path of a solver's inputs, as their keys show it. Keys are linear, so differences are too."""

import numpy as np


def differences(keys: np.ndarray, earlier: list[np.ndarray], most: int) -> list[np.ndarray]:
    """The keys and up to `most` of their differences in time, given that list for the last keys."""
    orders = [keys]
    for last in earlier[:most]:
        orders.append(orders[-1] - last)
    return orders
