"""The low frequencies of real columns, for any period: the transform along z, and along rows."""

import math

import numpy as np

from nearhit.lamino.native import builds
from nearhit.lamino.native.fft import Fft
from nearhit.lamino.scratch import scratch


class RealDft:
    """`out[p] = scales[p] * sum over k of rows[k] * exp(-2 pi i p (k - origin) / period)`

    Rows are `[r, samples, n]` and results `[p, r, real or imaginary, n]`. A period that is an FFT
    length costs one FFT; any other costs two longer ones, as a chirp-z transform. Thread-safe.
    """

    def __init__(self, samples: int, origin: float, period: float, scales: np.ndarray) -> None:
        self._native = builds.operators()
        last, length = len(scales) - 1, round(period)
        signed = np.arange(-last, last + 1)
        after = scales[abs(signed)] / 2 * np.exp(2j * np.pi * signed * origin / period)

        def chirp(distance: np.ndarray) -> np.ndarray:
            return np.exp(-1j * np.pi / period * distance**2)

        if math.isclose(period, length) and samples <= length == Fft.next_length(length):
            fft, before, gains = Fft(length), np.ones(samples), np.empty(0, np.complex64)
            positions = fft.order[signed]
        else:  # p k = (p² + k² - (p - k)²) / 2
            fft, before = Fft.cheapest(samples + 2 * last), chirp(np.arange(samples))
            after *= chirp(signed)
            lags = np.arange(1 - samples, len(signed))
            response = np.zeros(fft.length, complex)
            response[lags] = chirp(lags - last).conj()
            gains = np.empty(fft.length, np.complex64)
            gains[fft.order] = np.fft.fft(response, norm="forward")
            positions = np.arange(len(signed), dtype=np.int32)
        unused = np.flatnonzero(np.bincount(positions, minlength=fft.length) == 0).astype(np.int32)
        tables = fft.radices, fft.roots, before.astype("F"), after.astype("F"), positions, unused
        self._forward, self._adjoint = (*tables, gains), (*tables, gains.conj())
        self._work = (builds.DFT_WORK * (fft.length + builds.PANEL_GAP),)

    def forward(self, rows: np.ndarray, wanted: np.ndarray, out: np.ndarray) -> None:
        """Write `out[wanted]`, and leave the rest alone."""
        wanted = np.ascontiguousarray(wanted, np.int32)
        self._native.dft_forward(self._forward, scratch("work", self._work), rows, out, wanted)

    def adjoint(self, planes: np.ndarray, out: np.ndarray) -> None:
        """Write the transpose of `forward`, over all frequencies, to `out`."""
        self._native.dft_adjoint(self._adjoint, scratch("work", self._work), out, planes)

    def descend(
        self, planes: np.ndarray, data_term: np.ndarray, rows: np.ndarray, step: float
    ) -> None:
        """The gradient step: `rows -= step * (adjoint(planes) - data_term)`."""
        work = scratch("work", self._work)
        self._native.dft_adjoint(self._adjoint, work, rows, planes, data_term, step)
