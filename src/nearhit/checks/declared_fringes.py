"""Whether a scan has the phase fringes that its file's energy, distance and pixel size imply.

Fringes that stay under the open beam give the counts of a sample with dense rims or fine grains.
So the counts can't prove them, but they can rule them out: the spectrum of a sample that only
absorbs falls steeply, unless it has such grains, and fringes level it.
"""

import math

import numpy as np

from nearhit.scans.read.layout import Quantity
from nearhit.scans.scan import Scan
from nearhit.stages.phase import fresnel_area

_LEAST_AREA = 0.15  # square pixels; below it, fringes need a δ/β of several hundred to do harm
_COARSE, _FINE = 0.4, 1.6  # radians a pixel, from each of which an octave is measured
_STEEP = 0.045  # the power of the one over that of the other; level, sharp faces give up to 0.04
_NOISE_ROOM = 1.2  # times the noise's power, which is only estimated
_MOST_PIXELS = 512  # along each side of a piece that is transformed


def declared_area(scan: Scan) -> float:
    """Wavelength times distance in binned square pixels, or 0 if that is unknown or harmless."""
    instrument, source = scan.layout.instrument, scan.source
    energy, distance = _value(instrument.energy), _value(instrument.distance) / 1000
    pixel_size = (source.pixel_size or scan.layout.pixel_size or 0) * source.bin_factor
    area = fresnel_area(energy, distance, pixel_size) if energy > 0 and pixel_size else 0.0
    return area if area > _LEAST_AREA else 0.0


def check_declared_fringes(
    area: float, views: np.ndarray, noise: float, flats: list[np.ndarray] | None
) -> str:
    """Why a volume of these `views` may not show densities, or nothing.

    Two `flats`, each a stack of one, show how the detector blurs the `noise` and fringes.
    """
    passed = np.ones(2)
    if flats and (change := flats[0] - flats[1]).std():
        passed = _powers(change / change.std())
    coarse, fine = _powers(views) / np.maximum(passed, 1e-9)
    if fine - _NOISE_ROOM * noise**2 <= _STEEP * max(coarse - noise**2, 0):
        return ""
    return (
        "the scan's declared energy, distance and pixel size give phase fringes "
        f"{math.sqrt(area):.1f} pixels wide, and the projections' finest detail is as strong as "
        "fringes make it. They give dense rims and false densities: pass --retrieve-phase-method "
        "paganin, or --allow-negative to keep the edges. If the detail is the sample's own, the "
        "volume is sound, and --no-checks accepts it"
    )


def _value(quantity: Quantity | None) -> float:
    if not quantity or quantity.fault or quantity.unit is None:
        return 0.0
    values = quantity.values[np.isfinite(quantity.values)]
    return float(np.median(values)) * quantity.unit if len(values) else 0.0


def _powers(frames: np.ndarray) -> np.ndarray:
    """The mean power in the coarse and the fine octave. White noise has its variance in both."""
    from scipy import fft  # slow to import

    down, across = (math.ceil(size / _MOST_PIXELS) for size in frames.shape[1:])
    powers = np.zeros(2)
    for band in np.array_split(frames, down, axis=1):
        for pieces in np.array_split(band, across, axis=2):
            rows, columns = (np.pi * np.arange(size) / size for size in pieces.shape[1:])
            radii = np.hypot(rows[:, None], columns)
            power = np.mean([fft.dctn(piece, norm="ortho") ** 2 for piece in pieces], axis=0)
            octaves = (power[(low <= radii) & (radii < 2 * low)] for low in (_COARSE, _FINE))
            powers += [octave.sum() / max(octave.size, 1) for octave in octaves]
    return powers / (down * across)
