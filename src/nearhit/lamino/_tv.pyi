import numpy as np

_Box = tuple[int, int, int, int]
_State = tuple[np.ndarray, ...]

def sizes(rows: int, depth: int, n: int, /) -> tuple[int, int]: ...
def save_rim(state: _State, box: _Box, rim: np.ndarray, /) -> None: ...
def step(
    tile: tuple[_State, _Box, np.ndarray],
    work: np.ndarray,
    weight: float,
    momentum: float,
    nonnegative: bool,
    /,
) -> tuple[float, float]: ...
