"""Planes in 16 bits, for results that may be approximate. `native/rounded.h` has the format.

An int32 view of planes stands for the same memory holding rounded planes, of which only half is
used. The z transform and the convolution take either kind.
"""

import numpy as np

from nearhit.lamino.native import builds
from nearhit.lamino.scratch import scratch

DTYPE = np.dtype(np.int32)
_LEAST_WIDTH = 256


def pays(n: int) -> bool:
    """Whether planes of this width outgrow the caches, and this processor can round them."""
    return bool(n >= _LEAST_WIDTH and builds.operators().lanes() >= 8)


def codes(planes: np.ndarray) -> np.ndarray:
    """The part of rounded `[planes, r, 2, n]` that is used, as a view `[planes, r, words]`."""
    count, rows, _, n = planes.shape
    return planes.reshape(count, rows, 2 * n)[..., : n + -n % builds.operators().lanes()]


def values(codes: np.ndarray, n: int) -> np.ndarray:
    """One plane's `codes` as float32 `[r, 2, n]`, in the calling thread's scratch."""
    out = scratch("unrounded", (len(codes), 2, n))
    builds.operators().unround(codes, out)
    return out
