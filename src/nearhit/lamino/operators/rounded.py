"""Planes in 16 bits, for results that may be approximate. `native/rounded.h` has the format.

The z transform and the convolution take them in place of whole planes, and know them by their type.
"""

import numpy as np

from nearhit.lamino.native import builds
from nearhit.lamino.scratch import scratch

_LEAST_WIDTH = 256


def pays(n: int) -> bool:
    """Whether planes of this width outgrow the caches, and this processor can round them."""
    return bool(n >= _LEAST_WIDTH and builds.operators().lanes() >= 8)


def view(planes: np.ndarray) -> np.ndarray:
    """Rounded planes in the first half of the memory of each of `planes[p, r, 2, n]`."""
    count, rows, _, n = planes.shape
    words = n + -n % builds.operators().lanes()
    halves = planes.reshape(count, -1)[:, : rows * words]
    return halves.view(np.int32).reshape(count, rows, 1, words)


def values(codes: np.ndarray, n: int) -> np.ndarray:
    """Rows of one rounded plane as float32 `[r, 2, n]`, in the calling thread's scratch."""
    out = scratch("unrounded", (len(codes), 2, n))
    builds.operators().unround(codes[None], np.zeros(1, np.int32), out, None)
    return out


def show(planes: np.ndarray, chosen: np.ndarray, reader: object, n: int) -> None:
    """Show a native reader the values of rounded `planes[chosen[i]]`: row `y` as line `(y, i)`."""
    line = scratch("unrounded", (1, 2, n))
    builds.operators().unround(planes, chosen.astype(np.int32), line, reader)
