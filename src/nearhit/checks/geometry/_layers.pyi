import numpy as np

def add(
    points: np.ndarray,
    pixels: np.ndarray,
    angles: np.ndarray,
    volume: np.ndarray,
    views: np.ndarray,
    backwards: bool,
    /,
) -> None: ...
