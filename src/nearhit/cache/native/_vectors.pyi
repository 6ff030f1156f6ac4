import numpy as np

def gram(keys: list[np.ndarray | bytes], /) -> list[list[float]]:
    """The inner products of float32 keys, summed in double precision."""

def aim(out: np.ndarray, now: np.ndarray, last: np.ndarray, lead: float, /) -> None:
    """Set `out = now + lead * (now - last)`, for contiguous floats of one precision."""

def peak(a: np.ndarray, b: np.ndarray, /) -> float:
    """The largest difference between two arrays' floats. Infinite if the arrays are unlike."""
