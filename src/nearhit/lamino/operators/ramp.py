"""The ramp filter along a detector's rows."""

import numpy as np

from nearhit.lamino.native import builds
from nearhit.lamino.native.fft import Fft
from nearhit.lamino.scratch import scratch


class Ramp:
    """From rows of this `width` to these `columns` of the filtered rows. Thread-safe.

    The columns may pass the rows' ends. Beyond those a row is zero, unless it `repeats_ends`.
    """

    def __init__(self, width: int, columns: range, repeats_ends: bool = False) -> None:
        self._native = builds.operators()
        fft = Fft(length := Fft.next_length(max(len(columns), 2 * width)))
        shift = np.exp(2j * np.pi * np.fft.fftfreq(length) * columns.start)
        gains = np.empty(length, np.complex64)
        gains[fft.order] = _spectrum(length) * shift / length
        repeated = columns.stop - width + (length - len(columns) + 1) // 2
        self._tables = fft.radices, fft.twiddles, gains, repeated if repeats_ends else -1
        lanes = self._native.lanes()
        self._work = (2 * lanes * (length + lanes),)

    def filter(self, rows: np.ndarray, weight: float, out: np.ndarray) -> None:
        rows = np.ascontiguousarray(rows, np.float32)
        self._native.filter_rows(self._tables, scratch("work", self._work), rows, weight, out)


def _spectrum(length: int) -> np.ndarray:
    """That of the sampled ramp, which keeps the mean right, under a cosine window."""
    distance = np.minimum(np.arange(length), length - np.arange(length))
    kernel = np.where(distance % 2, -1 / (np.pi * np.maximum(distance, 1)) ** 2, 0)
    kernel[0] = 0.25
    return np.asarray(np.fft.fft(kernel).real * np.cos(np.pi * np.fft.fftfreq(length)))
