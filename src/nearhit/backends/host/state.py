"""A solve's state on some rows of the volume."""

from collections.abc import Callable

import numpy as np
from numpy.typing import DTypeLike

Allocate = Callable[[str, tuple[int, ...], DTypeLike], np.ndarray]
"""Makes a zeroed array, given its name, shape and type."""

VOXEL_BYTES = 14
DUAL_UNIT = 32767
"""The stored length of a dual vector of length 1."""


class State:
    """Starts as zeros. `arrays` is all of it by name, with rows `[y, z, x]` on the first axis."""

    def __init__(self, shape: tuple[int, int, int], allocate: Allocate, name: str = "") -> None:
        self.shape = rows, nz, n = shape
        self.ahead = allocate(f"ahead{name}", shape, np.float32)
        """Where the gradient is taken."""
        self.volume = allocate(f"volume{name}", shape, np.float32)
        self.dual = allocate(f"dual{name}", (rows, nz, 3, n), np.int16)
        """That of TV."""
        parts = {"ahead": self.ahead, "volume": self.volume, "dual": self.dual}
        self.arrays = {part + name: array for part, array in parts.items()}

    def lines(self, rows: slice) -> tuple[np.ndarray, ...]:
        """These rows as the native operators take them."""
        return tuple(self.views(rows))

    def views(self, rows: slice) -> list[np.ndarray]:
        return [array[rows] for array in self.arrays.values()]


def in_memory(_: str, shape: tuple[int, ...], dtype: DTypeLike) -> np.ndarray:
    """The plainest `Allocate`."""
    return np.zeros(shape, dtype)
