import numpy as np

def fold(
    lines: np.ndarray,
    first_line: int,
    signs: np.ndarray,
    seed: int,
    keys: np.ndarray,
    digesting: bool = False,
    /,
) -> tuple[float, int]:
    """Add the folds of `lines[:, m]` to `keys[m]`.

    Returns the sum of all squares and, if `digesting` one line, a checksum of its bytes.
    """

def folder(first_row: int, signs: np.ndarray, seed: int, folds: int, keys: np.ndarray, /) -> object:
    """A native line reader that adds the folds of line `[y, m]` to `keys[m]`."""

def product(a: np.ndarray, b: np.ndarray, /) -> float:
    """The inner product of two float32 vectors, summed in double precision."""
