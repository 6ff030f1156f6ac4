"""Paganin's phase retrieval, for a sample of one material some distance before the detector.

The transmission's spectrum is divided by `1 + π λ z (δ/β) f²`, with wavelength `λ`, distance `z`
and frequency `f`. What remains is the transmission in contact with the sample, so the volume is
still attenuation per pixel.
"""

import math
from dataclasses import dataclass

import numpy as np

from nearhit.stages.pixels import least_light
from nearhit.stages.transforms import (
    cosine_frequencies,
    from_cosines,
    strip_size,
    strips,
    to_cosines,
)

_KEV_NANOMETRES = 1.23984198  # a photon's energy times its wavelength
_REACH = 8  # lengths, beyond which the filter has a thousandth of its weight


def fresnel_area(energy: float, distance: float, pixel_size: float) -> float:
    """Wavelength times distance in square pixels, from keV, millimetres and micrometres."""
    return _KEV_NANOMETRES / energy * distance / pixel_size**2


def paganin_length(energy: float, distance: float, pixel_size: float, delta_beta: float) -> float:
    """The pixels over which the filter's weight falls by a factor of e, from the same units."""
    return math.sqrt(fresnel_area(energy, distance, pixel_size) * delta_beta / (4 * math.pi))


@dataclass(frozen=True)
class Paganin:
    """From transmission with fringes to that without. The frame is mirrored at its edges."""

    length: float

    @property
    def reach(self) -> int:
        """How many pixels away a pixel still matters."""
        return math.ceil(_REACH * self.length)

    @property
    def area(self) -> float:
        """About how many pixels it averages."""
        return 1 + 4 * math.pi * self.length**2

    def apply(self, frames: np.ndarray, first: int = 0) -> np.ndarray:
        down, across = ((self.length * cosine_frequencies(n)) ** 2 for n in frames.shape[1:])
        cosines = np.empty((frames.shape[1], len(across)), np.float32)
        for frame in frames:
            darkest = frame.min()  # the filter's slight ringing must not reach zero
            if darkest <= 0:  # so little light, spread over the filter's area
                darkest = least_light(frame) / self.area
            for rows in strips(frame):
                cosines[rows] = to_cosines(frame[rows])
            for columns in strips(cosines.T):
                spectrum = to_cosines(cosines.T[columns])
                spectrum /= (1 + across[columns, None]) + down
                from_cosines(spectrum, cosines.T[columns])
            for rows in strips(frame):
                from_cosines(cosines[rows], frame[rows])
            np.maximum(frame, darkest, out=frame)
        return frames

    def memory(self, rows: int, columns: int) -> int:
        """The rows' transforms, and four copies of a strip."""
        return 4 * rows * (columns + 2) + 16 * strip_size(rows + 2, columns + 2)
