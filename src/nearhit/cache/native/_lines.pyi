import numpy as np

def folder(first_row: int, signs: np.ndarray, seed: int, folds: int, keys: np.ndarray, /) -> object:
    """A native line reader that adds the folds of line `[y, m]` to `keys[m]`."""
