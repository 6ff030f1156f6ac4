"""The bias that the logarithm gives a scan of few photons, and the correction that removes it.

On average, the logarithm of N photons is 1/(2N) too low, and that of N + 1/2 is right. The views'
noise tells what one photon is worth. The mean flat's noise biases attenuations the other way.
"""

import math

import numpy as np
from msgspec.structs import replace

from nearhit.scans.corrections import Corrections
from nearhit.scans.frames import in_threads
from nearhit.scans.prepare.preparer import Preparer, averaged_area
from nearhit.scans.scan import Scan
from nearhit.stages.chain import Chain

_PAIRS = 4
_MOST_BANDS = 32  # of three rows, in each view
_HARMLESS_BIAS = 0.005  # of the mean attenuation
_QUANTILE = 0.75  # the median would be coarse for counts of a few photons
_DEVIATIONS_AT_QUANTILE = 1.150
_APART = 4  # pixels, whose noise is independent even behind a scintillator
_TINY_PHOTON = 1e-9  # with any photon, a preparer takes no noise for bad pixels


def without_log_bias(scan: Scan) -> Scan:
    """The scan with half a photon among its corrections, if that matters. It has none yet."""
    if not scan.source.holds_light or scan.width < 3 or len(scan.angles) < 2:
        return scan
    first, second = _neighbouring_views(scan)
    light = _patch_means((first + second) / 2)
    change = (first - second) / math.sqrt(2)
    white = _variance(change, np.sqrt(light))
    area, flat = averaged_area(scan.source), min(_shared_variance(first), white)
    # A scintillator hides noise from the finest scale. Whole differences show it, but those of
    # views also hold the sample's movement, and flats may have had another exposure.
    in_flats = _flats_variance(scan)
    photon = max(white, min(in_flats, _mean_square(change[..., 1:-1] / np.sqrt(light))))
    # The mean of a noisy flat's inverse is too large. Only several flats have shown that so far.
    is_inverse_right = area > 1 and scan.references().variance > 0
    flat_bias = flat / area / 2 * (1 if is_inverse_right else 1 - 2 * area)
    bias = max(photon / area / 2 / float(np.median(light)), abs(flat_bias))
    if not bias > _HARMLESS_BIAS * abs(float(np.log(light).mean())):
        return scan
    before = scan.source.corrections or Corrections()
    note = f"removed the logarithm's bias, since the noise is that of {1 / photon:.0f} photons"
    after = replace(
        before,
        photon=_rounded(photon / area),
        flat_bias=_rounded(flat_bias),
        notes=(*before.notes, note),
    )
    return scan.with_corrections(after)


def _neighbouring_views(scan: Scan) -> np.ndarray:
    """Unbinned and unfiltered transmission, as `[first or second, pair, band, row, column]`."""
    own = scan.source.corrections or Corrections()
    plain = replace(own, phase_length=0.0, photon=_TINY_PHOTON)
    preparer = Preparer(replace(scan.source, binning=0, corrections=plain), scan.references())
    order = np.argsort(scan.angles)
    firsts = (2 * np.arange(_PAIRS) + 1) * (len(order) - 1) // (2 * _PAIRS)

    def read(index: int) -> np.ndarray:
        view = preparer.in_band(preparer.view(scan, index, Chain()))
        rows = 3 if len(view) >= 3 else 1
        bands = view[: len(view) // rows * rows].reshape(-1, rows, view.shape[1])
        return np.exp(-bands[:: math.ceil(len(bands) / _MOST_BANDS)], dtype=np.float64)

    views = np.array(in_threads(read, order[np.r_[firsts, firsts + 1]].tolist()))
    return views.reshape(2, _PAIRS, *views.shape[1:])


def _flats_variance(scan: Scan) -> float:
    """That of one flat, relative to its signal and without the beam's changes. 0 if unknown."""
    if not scan.flats or len(scan.flats) < 2:
        return 0.0
    references = scan.references()
    response = float(np.nanmedian(references.frame(references.response)[:, ::_APART]))
    pair = scan.flats.read(0, 2)[:, :: math.ceil(scan.unbinned_height / _MOST_BANDS)].astype("f8")
    with np.errstate(all="ignore"):
        change = (pair[0] - pair[1]) / response
        steps = change[:, _APART:] - change[:, :-_APART]
    steps = steps[np.isfinite(steps)]
    return _mean_square(steps) / 4 if len(steps) else 0.0


def _shared_variance(views: np.ndarray) -> float:
    """That of the fine pattern in all of these distant views, relative to their light."""
    others = np.roll(views, 1, axis=0)
    light = _patch_means((views + others) / 2)
    return max(_variance(views + others, light) - _variance(views - others, light), 0.0) / 4


def _variance(bands: np.ndarray, unit: np.ndarray) -> float:
    """That of white noise, in each patch's `unit`.

    It is measured at the finest scale, where a sample has the least. Blurred noise reads too low.
    """
    bends = np.diff(bands, 2) / math.sqrt(6)
    if bands.shape[-2] > 1:
        bends = np.diff(bends, 2, axis=-2) / math.sqrt(6)
    return _mean_square(bends / unit)


def _mean_square(values: np.ndarray) -> float:
    """That of the normal values among them."""
    return (float(np.quantile(np.abs(values), _QUANTILE)) / _DEVIATIONS_AT_QUANTILE) ** 2


def _patch_means(bands: np.ndarray) -> np.ndarray:
    """Those of every three neighbouring columns of each band."""
    lines = bands.mean(axis=-2, keepdims=True)
    return np.asarray((lines[..., :-2] + lines[..., 1:-1] + lines[..., 2:]) / 3)


def _rounded(value: float) -> float:
    """So that machines whose last bits differ store the same correction."""
    return float(f"{value:.3g}")
