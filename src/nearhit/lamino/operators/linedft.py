"""The DFT along a detector's columns, of any length."""

import numpy as np

from nearhit.lamino.native import builds
from nearhit.lamino.native.fft import Fft
from nearhit.lamino.operators.realdft import chirp
from nearhit.lamino.scratch import scratch


class LineDft:
    """`spectrum = factors * fft(line)`, for lines as long as `factors`. Thread-safe.

    Lines are float32 `[p, r, real or imaginary, n]` and spectra complex64 `[p, r, n]`. A length
    that is no native FFT's is done as a chirp-z transform.
    """

    def __init__(self, factors: np.ndarray) -> None:
        self._native, n = builds.operators(), len(factors)
        if n == Fft.next_length(n):
            fft, before, gains = Fft(n), np.ones(n), np.empty(0, np.complex64)
            positions = fft.order
        else:
            fft, before = Fft.cheapest(2 * n - 1), chirp(np.arange(n), n)
            lags, response = np.arange(1 - n, n), np.zeros(fft.length, complex)
            response[lags] = chirp(lags, n).conj()
            gains, positions = np.empty(fft.length, np.complex64), np.arange(n, dtype=np.int32)
            gains[fft.order] = np.fft.fft(response, norm="forward")
        after = (before * factors).astype("F")
        tables = fft.radices, fft.twiddles, before.astype("F"), after, positions
        self._tables = *tables, np.r_[gains, gains.conj()]
        lanes = self._native.lanes()
        self._work = (2 * lanes * (fft.length + lanes),)

    def forward(self, lines: np.ndarray, out: np.ndarray) -> None:
        self._native.line_dft(self._tables, scratch("work", self._work), lines, out, False)

    def adjoint(self, spectra: np.ndarray, out: np.ndarray) -> None:
        self._native.line_dft(self._tables, scratch("work", self._work), out, spectra, True)

    def weigh(self, spectra: np.ndarray, weights: np.ndarray, out: np.ndarray) -> None:
        """`forward(c * adjoint(b * forward(a * adjoint(spectra))))`, for `weights` `[a, b, c]`.

        The `factors` must have a magnitude of 1. Both arrays are `[r, n]`, and may be the same.
        """
        self._native.weigh_lines(self._tables, scratch("work", self._work), weights, spectra, out)
