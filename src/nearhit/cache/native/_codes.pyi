from typing import Any

import numpy as np

def port(
    action: int,
    shape: tuple[int, int, int],
    codes: tuple[Any, ...],
    kept: tuple[Any, ...],
    answer: tuple[np.ndarray | None, float],
    also: object,
    /,
) -> object: ...
def pass_rows(first: object, second: object, values: np.ndarray, writes: bool, /) -> None: ...
def verify(port: object, /) -> None: ...
