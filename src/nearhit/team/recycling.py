"""Reusing the memory of large arrays that are made anew in every iteration.

The C library gives those back to the kernel, which must then clear fresh pages for the next ones.
"""

import math
import weakref
from collections import deque

import numpy as np
from numpy.typing import DTypeLike

LEAST_RECYCLED = 16 << 20
"""Bytes. The heap keeps smaller arrays itself."""


class Recycler:
    """One thread asks for arrays, and any may drop them.

    It never has more buffers than were in use at one time.
    """

    def __init__(self) -> None:
        self._free = deque[np.ndarray]()

    def empty(self, shape: tuple[int, ...], dtype: DTypeLike) -> np.ndarray:
        """Like `np.empty`. Its memory comes back once it and all its views are gone."""
        count = math.prod(shape)
        if (size := count * np.dtype(dtype).itemsize) < LEAST_RECYCLED:
            return np.empty(shape, dtype)
        free = sorted((self._free.pop() for _ in range(len(self._free))), key=len)
        buffer = next((each for each in free if len(each) >= size), None)
        if buffer is None:
            del free
            buffer = np.empty(size, np.uint8)
        else:
            self._free.extend([each for each in free if each is not buffer])
        lent = np.frombuffer(buffer.data, dtype, count)
        weakref.finalize(lent, _give_back, weakref.ref(self._free), buffer)
        return lent.reshape(shape)

    def release(self) -> None:
        """Let go of the free buffers now, and of those in use once they are free."""
        self._free = deque()


def _give_back(place: weakref.ref[deque[np.ndarray]], buffer: np.ndarray) -> None:
    if (free := place()) is not None:
        free.append(buffer)
