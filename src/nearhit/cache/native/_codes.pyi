from typing import Any

import numpy as np

def port(
    action: int,
    shape: tuple[int, int, int],
    codes: tuple[Any, ...],
    kept: tuple[Any, ...],
    more: tuple[np.ndarray | None, float, bool],
    also: object,
    /,
) -> object: ...
def pass_rows(first: object, second: object, values: np.ndarray, writes: bool, /) -> None: ...
def verify(port: object, /) -> None: ...
def squeeze(codes: list[np.ndarray], out: np.ndarray, bits: int, /) -> int: ...
def spread(squeezed: np.ndarray, out: np.ndarray, bits: int, /) -> bool: ...
