import numpy as np

def checksums(
    kept: np.ndarray, places: np.ndarray, sums: np.ndarray, seconds: np.ndarray, /
) -> None: ...
