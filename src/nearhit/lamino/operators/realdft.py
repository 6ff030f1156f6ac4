"""The low frequencies of real columns, for any period: the transform along z, and along rows."""

import math
from concurrent.futures import Executor
from typing import Any, NamedTuple

import numpy as np

from nearhit.lamino.native import builds
from nearhit.lamino.native.fft import Fft
from nearhit.lamino.scratch import scratch
from nearhit.parallel import parallel_map, threads_of

_GROUP = 128  # columns that are transformed together, as in `realdft.h`
_DRAWS_PER_THREAD = 8
_LEAST_VOXELS = 1 << 17  # in a task, so that handing it to a thread is a small part of its time
_ALL = slice(None)
LEAST_HALF_WIDTH = 32
"""Of a plane whose rows have room for their pieces in half floats."""


def chirp(distance: np.ndarray, period: float) -> np.ndarray:
    """Since p k = (p² + k² - (p - k)²) / 2, a DFT is a convolution between two of these."""
    return np.exp(-1j * np.pi / period * distance**2)


def chirp_gains(samples: int, last: int, period: float, length: int) -> np.ndarray:
    """That convolution's spectrum, which leaves frequency `p` at place `last + p`."""
    lags, response = np.arange(1 - samples, 2 * last + 1), np.zeros(length, complex)
    response[lags] = chirp(lags - last, period).conj()
    return np.fft.fft(response, norm="forward")


class HalfPlanes(NamedTuple):
    """Planes that are half floats from the `first` on, in the first half of each row's bytes.

    `half_port` reads or writes one. `factors` multiply each plane, on its way in or out.
    """

    array: np.ndarray
    first: int
    factors: np.ndarray


def half_port(plane: np.ndarray, *factor: float) -> object:
    """Reads such a plane `[y, 2, x]`. With a `factor`, it writes so many times its values."""
    return builds.operators().half_port(plane, *factor)


class RealDft:
    """`out[p] = scales[p] * sum over k of rows[k] * exp(-2 pi i p (k - origin) / period)`

    Rows are `[r, samples, n]` and results `[p, r, real or imaginary, n]`. A period that is an FFT
    length costs one FFT; any other costs two longer ones, as a chirp-z transform. Thread-safe.

    The results may be a port (`ports.h`) or `HalfPlanes`. The rows may be the `lines` of a solver's
    state, or half floats on their way forward.
    """

    def __init__(self, samples: int, origin: float, period: float, scales: np.ndarray) -> None:
        self._native = builds.operators()
        last, length = len(scales) - 1, round(period)
        signed = np.arange(-last, last + 1)
        after = scales[abs(signed)] / 2 * np.exp(2j * np.pi * signed * origin / period)
        if math.isclose(period, length) and samples <= length == Fft.next_length(length):
            fft, before, gains = Fft(length), np.ones(samples), np.empty(0, np.complex64)
            positions = fft.order[signed]
        else:
            fft, before = Fft.cheapest(samples + 2 * last), chirp(np.arange(samples), period)
            after *= chirp(signed, period)
            gains = np.empty(fft.length, np.complex64)
            gains[fft.order] = chirp_gains(samples, last, period, fft.length)
            positions = np.arange(len(signed), dtype=np.int32)
        tables = fft.radices, fft.twiddles, before.astype("F"), after.astype("F"), positions
        self._forward, self._adjoint = (*tables, gains), (*tables, gains.conj())
        self._work = (builds.DFT_WORK * (fft.length + builds.PANEL_GAP),)

    def forward(
        self, rows: Any, wanted: np.ndarray, out: Any, pool: Executor | None = None
    ) -> None:
        """Write `out[wanted]`, and leave the rest alone."""
        wanted = np.ascontiguousarray(wanted, np.int32)
        self._each_group(self._native.dft_forward, self._forward, rows, out, pool, _ALL, wanted)

    def adjoint(self, planes: Any, out: np.ndarray) -> None:
        """Write the transpose of `forward`, over all frequencies, to `out`."""
        self.descend(planes, None, out, 0.0)

    def descend(
        self,
        planes: Any,
        data_term: np.ndarray | None,
        rows: Any,
        step: float,
        total: object = None,
        pool: Executor | None = None,
        only: slice = _ALL,
    ) -> None:
        """The gradient step: `rows -= step * (adjoint(planes) - data_term)`.

        With a port `total`, the bracket is only a change, which the port turns into the gradient.
        `only` is the range of rows to work on.
        """
        call = self._native.dft_adjoint
        self._each_group(call, self._adjoint, rows, planes, pool, only, data_term, total, step)

    def _each_group(
        self,
        call: Any,
        tables: tuple,
        rows: Any,
        planes: Any,
        pool: Executor | None,
        only: slice,
        *more: Any,
    ) -> None:
        values, first_half = rows[0] if isinstance(rows, tuple) else rows, len(tables[3])
        if isinstance(planes, HalfPlanes):
            planes, first_half, factors = planes
            after = tables[3] * np.r_[factors[:0:-1], factors].astype(np.float32)
            tables = *tables[:3], after, *tables[4:]
        (count, samples, n), halves = values.shape, (values.dtype == np.float16, first_half)
        first, stop, _ = only.indices(count)
        groups, count = math.ceil(n / _GROUP), stop - first
        threads = max(min(threads_of(pool), count * samples * n // _LEAST_VOXELS), 1)
        # Threads draw their groups natively, or they would queue for the interpreter's lock.
        few = max(min(groups, count * groups // (_DRAWS_PER_THREAD * threads)), 1)
        draws = np.array([first * groups], np.longlong), few, stop * groups

        def run(_: int) -> None:
            call((tables, scratch("work", self._work), rows, planes, draws, halves), *more)

        parallel_map(run, range(threads), pool if threads > 1 else None)
