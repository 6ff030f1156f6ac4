import numpy as np

def seal(
    results: np.ndarray,
    chosen: np.ndarray,
    signs: np.ndarray,
    seed: int,
    sums: np.ndarray,
    seconds: np.ndarray,
    keys: np.ndarray,
    /,
) -> None:
    """For each of `results[chosen]`: its checksum, the longest time taken over 4 MB of it, and,
    unless `keys` is empty, one fold added to its key."""
