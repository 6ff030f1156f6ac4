import numpy as np

WIDTH: int
OFFSETS: int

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

def product(a: np.ndarray, b: np.ndarray, /) -> float:
    """The inner product of two float32 vectors, summed in double precision."""

def gram(
    keys: np.ndarray, stored: np.ndarray, count: int, depth: int, size: int, out: np.ndarray, /
) -> None:
    """`out[p]` = the inner products among `keys[p]` and the rows of `stored[p]`."""
