import numpy as np

def run(
    action: int,
    bits: int,
    width: int,
    kept: np.ndarray,
    sums: np.ndarray | None,
    given: np.ndarray | None,
    codes: np.ndarray | None,
    places: np.ndarray,
    found: np.ndarray,
    /,
) -> None:
    """Act on every row of `places`. `local/rows.py` describes the actions."""
