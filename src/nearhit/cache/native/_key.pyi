import numpy as np

WIDTH: int
OFFSETS: int

def fold(
    lines: np.ndarray, first_line: int, signs: np.ndarray, seed: int, keys: np.ndarray, /
) -> float:
    """Add the folds of `lines[:, m]` to `keys[m]`, and return the sum of all squares."""

def gram(
    keys: np.ndarray, stored: np.ndarray, count: int, depth: int, size: int, out: np.ndarray, /
) -> None:
    """`out[p]` = the inner products among `keys[p]` and the rows of `stored[p]`."""
