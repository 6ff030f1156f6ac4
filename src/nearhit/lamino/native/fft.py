"""Plans for the native FFT: its length, its passes and the order in which it leaves frequencies."""

import math
from functools import cache

import numpy as np

from nearhit.lamino.native import builds
from nearhit.stages.transforms import fast_length

_PRIMES = (2, 3, 5, 7)
_PASS_COST = {2: 14, 3: 15, 4: 15, 5: 17, 6: 17, 7: 20, 8: 18, 9: 20, 10: 22, 12: 24}
_LAST_PASS_COST = {8: 11, 16: 16}
"""Relative times for each element. The innermost pass has no twiddles."""
_SPILL_COST = {9: 5, 10: 3, 12: 3}
"""More for butterflies that AVX2's 16 registers can't hold. It has no say in a length."""


class Fft:
    """A transform whose length is a multiple of 8, from 16 on, with no prime factor above 7."""

    def __init__(self, length: int, chunk: int = 8) -> None:
        """The first pass leaves parts whose length is a multiple of `chunk`."""
        self.length = length
        spills = builds.operators().lanes() == 8
        self.radices = np.array(_plan(length, spills, chunk)[1], np.int32)
        parts = length // np.cumprod([1, *self.radices[:-2]])
        tables = [_twiddles(length, self.radices[0], 0.5), *map(_twiddles, parts, self.radices)]
        self.twiddles = np.concatenate(tables)
        """Of the first pass for odd frequencies, and then of each pass but the last."""
        # Frequency f is left at position order[f], which has f's digits in reverse.
        self.order = np.arange(length, dtype=np.int32).reshape(self.radices).T.ravel()

    @staticmethod
    def next_length(least: int) -> int:
        """The shortest possible length that is at least `least`."""
        return 8 * fast_length(max(2, -(-least // 8)), _PRIMES)

    @classmethod
    def cheapest(cls, least: int, dimensions: int = 1, chunk: int = 8) -> "Fft":
        """The fastest plan of at least this length, for a transform in so many dimensions."""
        lengths = [cls.next_length(least)]
        while lengths[-1] < max(1.25 * least, least + chunk, 2 * chunk):
            lengths.append(cls.next_length(lengths[-1] + 1))

        def cost(length: int) -> float:
            return length**dimensions * (_PASS_COST[8] + _plan(length, False, chunk)[0])

        return cls(min(lengths, key=cost), chunk)


def _twiddles(length: int, radix: int, shift: float = 0.0) -> np.ndarray:
    turns = np.outer(np.arange(length // radix), np.arange(radix) + shift).ravel() / length
    return np.exp(-2j * np.pi * turns).astype(np.complex64)


@cache
def _plan(
    length: int, spills: bool, chunk: int, is_inner: bool = False
) -> tuple[float, tuple[int, ...]]:
    """The cost and the radices of the cheapest passes, outermost first. There are two at least."""
    if is_inner and length in _LAST_PASS_COST:
        return _LAST_PASS_COST[length], (length,)
    best: tuple[float, tuple[int, ...]] = math.inf, ()
    for radix, cost in _PASS_COST.items():
        if length % (chunk * radix) == 0:
            rest, inner = _plan(length // radix, spills, 8, True)
            rest += _SPILL_COST.get(radix, 0) * spills
            best = (cost + rest, (radix, *inner)) if cost + rest <= best[0] else best
    return best
