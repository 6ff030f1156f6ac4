"""A solve's state on some rows of the volume."""

from collections.abc import Callable

import numpy as np
from numpy.typing import DTypeLike

from nearhit.state.arrays import Array, Saves, most_bytes

Allocate = Callable[[str, tuple[int, ...], DTypeLike], np.ndarray]
"""Makes a zeroed array, given its name, shape and type."""

DUAL_UNIT = 32767
"""The stored length of a dual vector of length 1."""


def declared(shape: tuple[int, int, int], name: str) -> list[Array]:
    """Where the gradient is taken, the volume itself, and TV's dual."""
    rows, nz, n = shape
    return [
        Array(f"ahead{name}", shape, np.float32, saves=Saves.ALWAYS),
        Array(f"volume{name}", shape, np.float32, saves=Saves.ALWAYS),
        Array(f"dual{name}", (rows, nz, 3, n), np.int16, saves=Saves.ALWAYS),
    ]


VOXEL_BYTES = most_bytes(declared((1, 1, 1), ""), 1)


class State:
    """Starts as zeros. `arrays` is all of it by name, with rows `[y, z, x]` on the first axis."""

    def __init__(self, shape: tuple[int, int, int], allocate: Allocate, name: str = "") -> None:
        self.shape = shape
        self.arrays = {a.name: allocate(a.name, a.shape, a.dtype) for a in declared(shape, name)}
        self.ahead, self.volume, self.dual = self.arrays.values()

    def lines(self, rows: slice) -> tuple[np.ndarray, ...]:
        """These rows as the native operators take them."""
        return tuple(self.views(rows))

    def views(self, rows: slice) -> list[np.ndarray]:
        return [array[rows] for array in self.arrays.values()]


def in_memory(_: str, shape: tuple[int, ...], dtype: DTypeLike) -> np.ndarray:
    """The plainest `Allocate`."""
    return np.zeros(shape, dtype)
