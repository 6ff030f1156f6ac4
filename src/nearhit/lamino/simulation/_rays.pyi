import numpy as np

BLOCK: int

def project(
    shapes: np.ndarray,
    angle: float,
    tilt: float,
    axis: float,
    height: int,
    width: int,
    out: np.ndarray,
    /,
) -> None: ...
def sample(shapes: np.ndarray, y0: int, rows: int, nz: int, n: int, out: np.ndarray, /) -> None: ...
