"""The misfit of a tilt, as the disagreement of two volumes made from separate halves of the data.

A turn measures each frequency of the volume twice: once with `ku` and `kv` of the same sign, and
once with opposite signs. Each half is filtered and projected back. A wrong tilt moves their
features apart, and their noise is independent. Unlike a pair of views, a volume averages all the
views that measure a frequency, and the noise that falls where there is no sample can be left out.
"""

import math
from typing import NamedTuple

import numpy as np
from scipy import fft, ndimage, sparse

from nearhit.lamino.geometry import default_slices, make_geometry
from nearhit.lamino.operators.spectra import pad
from nearhit.lamino.operators.whole import Operator

WEDGES = 12  # of the volume, whose separate answers show how sure the whole is

_HIGHEST = 2.6  # radians a pixel; above this a view is taken to be noise
_UNMODELLED = 0.3  # of the signal's power, which no geometry explains
_GRID = 1.1  # of the farthest column from the axis
_RING = 3  # pixels


class Sums(NamedTuple):
    """Sums over the voxels of each `[wedge, ring, depth]`."""

    shared: np.ndarray
    """The product of the halves."""
    signal: np.ndarray
    """Their mean energy, less that of noise."""
    chance: np.ndarray
    """The product of one half and mere noise."""


class Halves:
    """The two filtered halves of upright `views[angle, row, col]`. Thread-safe."""

    def __init__(
        self, views: np.ndarray, angles: np.ndarray, axis: float, tilt_degrees: float
    ) -> None:
        count, height, width = views.shape
        self._scan = angles, height, width, min(max(axis, 0), width)
        self._slices = default_slices(height, min(abs(tilt_degrees), 60))
        self._n = n = 2 * math.ceil(_GRID * max(axis, width - axis))

        # No window: a faded edge cuts the two halves of a wide sample unlike, and biases the tilt.
        moving = views - views.mean(axis=0)
        moving -= moving.mean(axis=(1, 2), keepdims=True)
        spectra = fft.rfft2(moving, norm="ortho")
        gain, noise = _gain(np.mean(abs(spectra) ** 2, axis=0), count, width)
        hiss = np.random.default_rng(0).standard_normal(views.shape, np.float32) * math.sqrt(noise)
        rising = fft.fftfreq(height)[:, None] > 0
        parts = (spectra, rising), (spectra, ~rising), (fft.rfft2(hiss, norm="ortho"), rising)
        self._parts = [fft.irfft2(each * (gain * half), (height, width)) for each, half in parts]

        points = np.add.outer(1j * (n // 2 - 1 - np.arange(n)), np.arange(n) - n // 2).ravel()
        rings = (abs(points) / _RING).astype(int)
        wedges = (np.angle(points) * WEDGES / (2 * np.pi) % WEDGES).astype(int) % WEDGES
        self._areas = np.bincount(rings).astype(float)
        self._cells = sparse.csr_array(
            (np.ones(n * n, np.float32), (wedges * len(self._areas) + rings, np.arange(n * n))),
            (WEDGES * len(self._areas), n * n),
        )

    def compare(self, tilt_degrees: float) -> Sums:
        angles, height, width, axis = self._scan
        geometry = make_geometry(
            angles, tilt_degrees, height, width, axis, self._slices, grid=self._n, unfolded=True
        )
        operator = Operator(geometry)
        one, other, hiss = (operator.backproject(pad(geometry, part)) for part in self._parts)

        def total(volume: np.ndarray) -> np.ndarray:
            cells = self._cells @ volume.transpose(0, 2, 1).reshape(-1, self._slices)
            # With this factor, the energy of the same views is the same under every tilt.
            return cells.reshape(WEDGES, -1, self._slices) * np.float64(math.cos(geometry.tilt))

        signal = (one * one + other * other) / 2 - hiss * hiss
        return Sums(total(one * other), total(signal), total(hiss * other))

    def weights(self, shared: np.ndarray) -> np.ndarray:
        """`[ring, depth]`: 1 where the halves share much, falling to 0 where they share nothing."""
        smooth = ndimage.gaussian_filter(shared.sum(axis=0), (1.5, 1))
        depths = _saturated(smooth.sum(axis=0), 1, 2)
        rings = _saturated(smooth @ depths / ndimage.gaussian_filter1d(self._areas, 1.5), 0.8, 0.7)
        return np.outer(rings, depths)


def _saturated(profile: np.ndarray, quantile: float, factor: float) -> np.ndarray:
    return np.clip(factor * profile / max(np.quantile(profile, quantile), 1e-30), 0, 1)


def _gain(power: np.ndarray, count: int, width: int) -> tuple[np.ndarray, float]:
    """The `[kv, ku]` filter that weights each frequency by what it tells, and the noise's power."""
    height = len(power)
    ku, kv = 2 * np.pi * fft.rfftfreq(width), 2 * np.pi * fft.fftfreq(height)[:, None]
    k = np.hypot(ku, kv)
    power = (power + np.roll(power[::-1], 1, axis=0)) / 2
    noise = max(float(np.median(power[k > _HIGHEST])), 1e-20)
    power = ndimage.gaussian_filter(power, (height / 40, width / 40), mode=("wrap", "mirror"))
    signal = np.maximum(power - noise, 0) + 0.003 * noise
    # Many views measure each low frequency, which averages its noise.
    left = noise / np.maximum(1, 2 * count / (ku * width + 2)) + _UNMODELLED * signal
    gain = ku * np.sqrt(signal / (left * (left + 2 * signal))) * np.clip((_HIGHEST - k) / 0.6, 0, 1)
    # The halves meet on the axes, where noise would agree with itself.
    gain *= (1 - np.exp(-((ku * width / 20) ** 2))) * (1 - np.exp(-((kv / 0.35) ** 2)))
    return gain.astype(np.float32), noise
