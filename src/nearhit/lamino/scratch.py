"""Working memory that each thread keeps, since first touching a page costs more than using it."""

import math
import threading

import numpy as np
from numpy.typing import DTypeLike

_ALIGNMENT = 64
_held = threading.local()


def aligned_bytes(size: int) -> np.ndarray:
    """Uninitialised, from the start of a cache line."""
    memory = np.empty(size + _ALIGNMENT, np.uint8)
    return memory[-memory.ctypes.data % _ALIGNMENT :][:size]


def scratch(name: str, shape: tuple[int, ...], dtype: DTypeLike = np.float32) -> np.ndarray:
    """An aligned, uninitialised array, valid until this thread asks for the same `name` again."""
    size = math.prod(shape) * np.dtype(dtype).itemsize
    memory = getattr(_held, name, None)
    if memory is None or len(memory) < size:
        setattr(_held, name, memory := aligned_bytes(size))
    return memory[:size].view(dtype).reshape(shape)


def release(*names: str) -> None:
    """Give back whatever this thread holds under these names."""
    for name in names:
        vars(_held).pop(name, None)
