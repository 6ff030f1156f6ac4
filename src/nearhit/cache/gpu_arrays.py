"""CuPy arrays in `wrap`. Keys and entries live on the host, so arrays are copied there and back."""

import sys
from typing import Any

import numpy as np


def on_gpu(x: object) -> bool:
    cupy = sys.modules.get("cupy")
    return cupy is not None and isinstance(x, cupy.ndarray)


def finish(x: Any) -> None:
    """Wait for the work queued on the GPU that holds `x`, so that a clock can be read."""
    if on_gpu(x):
        with x.device:
            sys.modules["cupy"].cuda.get_current_stream().synchronize()


def to_host(x: Any) -> np.ndarray:
    return x.get() if on_gpu(x) else np.asarray(x)


def beside(y: np.ndarray, x: Any) -> Any:
    """`y`, in the memory that holds `x`."""
    if not on_gpu(x):
        return y
    with x.device:
        return sys.modules["cupy"].asarray(y, blocking=True)
