import numpy as np

def fold(
    lines: np.ndarray, first_line: int, signs: np.ndarray, seed: int, keys: np.ndarray, /
) -> float:
    """Add the folds of `lines[:, m]` to `keys[m]`, and return the sum of all squares."""

def fold_whole(
    data: np.ndarray, item: int, signs: np.ndarray, seed: int, key: np.ndarray, /
) -> float:
    """Set `key` from contiguous floats of `item` bytes. Returns their norm."""

def folder(first_row: int, signs: np.ndarray, seed: int, folds: int, keys: np.ndarray, /) -> object:
    """A native line reader that adds the folds of line `[y, m]` to `keys[m]`."""

def product(a: np.ndarray | bytes, b: np.ndarray | bytes, doubles: bool = False, /) -> float:
    """The inner product of two float32 vectors, or of `doubles`, summed in double precision."""
