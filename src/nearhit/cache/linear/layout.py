"""How a caller's array lies in memory, so that its function can be given others that lie alike."""

import mmap
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from nearhit.cache.keys.key import as_floats
from nearhit.cache.values import axis_order

_WIDEST_ALIGNMENT = 64  # bytes
_MAP_NORESERVE = 0x4000  # which Python names from 3.13 on


def numbers(x: np.ndarray, like: np.ndarray | None = None) -> np.ndarray:
    """The real numbers of `x`, with its axes in the order of its memory, or of that of `like`."""
    order = axis_order(x if like is None else like)
    return as_floats(x.transpose(order) if order else x)


class Layout(NamedTuple):
    """All that a function can tell of an array, but for its values."""

    dtype: np.dtype
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    alignment: int

    @classmethod
    def of(cls, x: np.ndarray) -> "Layout":
        address = x.ctypes.data | _WIDEST_ALIGNMENT
        return cls(x.dtype, x.shape, x.strides, address & -address)

    def fits(self, x: np.ndarray) -> bool:
        """Whether an array of this type and shape lies like this."""
        return x.strides == self.strides and Layout.of(x).alignment >= self.alignment

    def can_hold_any(self, memory: int) -> bool:
        """Whether each value has a place of its own, and the gaps take at most so many bytes."""
        span = resident = size = self.dtype.itemsize
        for stride, count in sorted(zip(map(abs, self.strides), self.shape, strict=True)):
            if count > 1 and stride < span:
                return False
            span, size = span + stride * (count - 1), size * count
            resident = min(span, count * (resident + mmap.PAGESIZE))
        return resident - size <= memory

    def filled(self, fill: Callable[[np.ndarray], object]) -> np.ndarray:
        """A new array that lies like this. `fill` is to write its `numbers`."""
        x = self.empty()
        ordered = x.transpose(order) if (order := axis_order(x)) else x
        dense = ordered if ordered.flags.c_contiguous else np.empty(ordered.shape, x.dtype)
        fill(as_floats(dense))
        if dense is not ordered:
            ordered[...] = dense
        return x

    def empty(self) -> np.ndarray:
        if not all(self.shape):
            return np.empty(self.shape, self.dtype)
        ends = [each * (count - 1) for each, count in zip(self.strides, self.shape, strict=True)]
        before = -sum(end for end in ends if end < 0)
        span = sum(map(abs, ends)) + self.dtype.itemsize + _WIDEST_ALIGNMENT
        if span < 2 * self.dtype.itemsize * np.prod(self.shape) + mmap.PAGESIZE:
            memory = np.empty(span, np.uint8)
        else:  # whose gaps are to take no memory
            pages = mmap.mmap(-1, span, mmap.MAP_PRIVATE | _MAP_NORESERVE)
            with suppress(OSError):  # a kernel without huge pages
                pages.madvise(mmap.MADV_NOHUGEPAGE)
            memory = np.frombuffer(pages, np.uint8)
        first = before + -(memory.ctypes.data + before) % _WIDEST_ALIGNMENT
        return np.ndarray(self.shape, self.dtype, memory, first, self.strides)
