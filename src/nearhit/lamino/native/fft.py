"""Plans for the native FFT: its length, its passes and the order in which it leaves frequencies."""

import math

import numpy as np

_PRIMES = (2, 3, 5, 7)
_PASS_COST = {2: 0.7, 3: 0.75, 4: 0.8, 5: 0.9, 7: 1.1, 8: 1.0}  # relative time for each element


class Fft:
    """A transform whose length is a multiple of 8, from 16 on, with no prime factor above 7."""

    def __init__(self, length: int) -> None:
        self.length = length
        self.radices = np.array(_radices(length), np.int32)
        self.roots = np.exp(-2j * np.pi * np.arange(length) / length).astype(np.complex64)
        # Frequency f is left at position order[f], which has f's digits in reverse.
        self.order = np.arange(length, dtype=np.int32).reshape(self.radices).T.ravel()

    @staticmethod
    def next_length(least: int) -> int:
        """The shortest possible length that is at least `least`."""
        return 8 * fast_length(max(2, -(-least // 8)), _PRIMES)

    @classmethod
    def cheapest(cls, least: int, dimensions: int = 1) -> "Fft":
        """The fastest plan of at least this length, for a transform in so many dimensions."""
        lengths = [cls.next_length(least)]
        while lengths[-1] < 1.25 * least:
            lengths.append(cls.next_length(lengths[-1] + 1))

        def cost(length: int) -> float:
            return length**dimensions * (1 + sum(_PASS_COST[radix] for radix in _radices(length)))

        return cls(min(lengths, key=cost))


def _radices(length: int) -> list[int]:
    """Outermost first. The innermost pass, which holds the product in a convolution, is 8."""
    radices, rest = [8], length // 8
    for radix in (8, 4, 2, 7, 5, 3):
        while rest % radix == 0 and (radix, rest & -rest) != (8, 16):  # 4 x 4 beats 8 x 2
            radices.insert(0, radix)
            rest //= radix
    return radices


def fast_length(least: int, primes: tuple[int, ...] = (2, 3, 5)) -> int:
    """The smallest product of `primes` that is at least `least`."""
    length = max(least, 1)
    while pow(math.prod(primes), length.bit_length(), length):
        length += 1
    return length
