import numpy as np

def trace(
    diagonals: tuple[np.ndarray, np.ndarray, np.ndarray],
    turn: np.ndarray,
    volume: np.ndarray,
    columns: np.ndarray,
    backwards: bool,
    /,
) -> None: ...
