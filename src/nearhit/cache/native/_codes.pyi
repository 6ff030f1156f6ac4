from typing import Any

import numpy as np

def port(
    action: int,
    shape: tuple[int, int, int],
    codes: tuple[Any, ...],
    table: tuple[Any, ...] | None,
    dues: tuple[Any, ...] | None,
    more: tuple[np.ndarray | None, float, bool, tuple[float, float, float]],
    also: object,
    /,
) -> object: ...
def pass_rows(first: object, second: object, values: np.ndarray, writes: bool, /) -> None: ...
def verify(port: object, /) -> None: ...
