import numpy as np

def gram(keys: list[np.ndarray | bytes], /) -> list[list[float]]:
    """The inner products of float32 keys, summed in double precision."""

def squares_of_sums(keys: list[np.ndarray | bytes], weights: list[list[float]], /) -> list[float]:
    """For each row of weights, the squared norm of that sum of the float32 keys."""

def least_squares(
    gram: list[list[float]], used: list[bool], ridge: float, /
) -> tuple[list[float], float]:
    """The weights that fit the first key by the `used` others, and the square that they explain."""

def follow(
    keys: np.ndarray,
    last: np.ndarray,
    before: np.ndarray,
    after: np.ndarray,
    length: int,
    calls: float,
    memory: float,
    /,
) -> list[list[float]]:
    """Fill `after[3, ..., length]` as `SolverPath.follow` describes. Five squares for each key."""

def moments(values: np.ndarray, /) -> tuple[float, float]:
    """The sums of the second and fourth powers of float32 values."""
