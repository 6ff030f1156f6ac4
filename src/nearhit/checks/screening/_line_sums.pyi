import numpy as np

def add(
    frames: np.ndarray,
    dark: np.ndarray,
    gain: np.ndarray,
    are_logs: bool,
    limits: tuple[float, float],
    strip_of: np.ndarray,
    spot_of: np.ndarray,
    edges: np.ndarray,
    starts: np.ndarray,
    rows: np.ndarray,
    columns: np.ndarray,
    spots: np.ndarray,
    /,
) -> None: ...
