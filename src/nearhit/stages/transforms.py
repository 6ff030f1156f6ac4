"""Fourier transforms along a frame's lines, by NumPy. Importing SciPy's takes a third of a second.

All are orthonormal: under any other norm NumPy's leave single precision, and take twice as long.
"""

import math
from functools import lru_cache

import numpy as np

_STRIP = 1 << 16  # values, which stay in the processor's cache with their spectra


def fast_length(least: int, primes: tuple[int, ...] = (2, 3, 5)) -> int:
    """The smallest product of `primes` that is at least `least`."""
    length = max(least, 1)
    while pow(math.prod(primes), length.bit_length(), length):
        length += 1
    return length


def strips(lines: np.ndarray) -> list[slice]:
    """As many lines at a time as are best transformed together."""
    step = max(_STRIP // lines.shape[1] // 16, 1) * 16
    return [slice(at, at + step) for at in range(0, len(lines), step)]


def strip_size(rows: int, columns: int) -> int:
    """The most values in a strip of such a frame's rows or columns."""
    return min(rows * columns, max(_STRIP, 16 * rows, 16 * columns))


def to_cosines(lines: np.ndarray) -> np.ndarray:
    """Each line's cosine transform up to signs, in the order of `cosine_frequencies` (Makhoul)."""
    folded = np.empty(lines.shape, np.float32)
    np.concatenate([lines[:, ::2], lines[:, 1::2][:, ::-1]], axis=1, out=folded)
    spectra = np.fft.rfft(folded, norm="ortho")
    spectra *= _twiddles(lines.shape[1])
    return spectra.view(np.float32)


def from_cosines(cosines: np.ndarray, out: np.ndarray) -> None:
    length = out.shape[1]
    spectra = cosines.view(np.complex64) * _twiddles(length).conj()
    folded, even = np.fft.irfft(spectra, length, norm="ortho"), (length + 1) // 2
    out[:, ::2], out[:, 1::2] = folded[:, :even], folded[:, even:][:, ::-1]


def cosine_frequencies(length: int) -> np.ndarray:
    """In radians a pixel."""
    low = np.arange(length // 2 + 1, dtype=np.float32)
    return np.stack([low, length - low], axis=1).ravel() * (math.pi / length)


@lru_cache(4)
def _twiddles(length: int) -> np.ndarray:
    return np.exp(-0.5j * np.pi / length * np.arange(length // 2 + 1)).astype(np.complex64)
