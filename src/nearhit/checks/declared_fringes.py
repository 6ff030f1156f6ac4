"""Whether a scan has the phase fringes that its distance implies, or needs to be asked for that.

Fringes that stay under the open beam give the counts of a sample with dense rims or fine grains.
So the counts can't prove them, but they can rule them out: the spectrum of a sample that only
absorbs falls steeply, unless it has such grains, and fringes level it. Grains, in turn, only darken
the air or the plate around them.
"""

import math
from functools import lru_cache

import numpy as np

from nearhit.questions import Answer, ask
from nearhit.scans.read.layout import Quantity
from nearhit.scans.scan import Scan
from nearhit.stages.phase import fresnel_area

_LEAST_AREA = 0.15  # square pixels; below it, fringes need a δ/β of several hundred to do harm
_COARSE, _FINE = 0.4, 1.6  # radians a pixel, from each of which an octave is measured
_STEEP = 0.045  # the power of the one over that of the other; level, sharp faces give up to 0.04
_PLAINLY_LEVEL = 0.1  # the same ratio, which one scan in a hundred reaches without fringes
_NOISE_ROOM = 1.5  # times the noise's power, which a small scan's few waves put up to 30% too low
_LEVEL = 0.11  # of the strongest fine detail; harmful fringes nearly always give more
_PATCH = 8  # pixels a side
_UNEVEN = 4  # how much more variance the noise may have in other patches, under an uneven beam
_ENOUGH_PIXELS = 1 << 20  # of all the views that decide a question
_MOST_PIXELS = 512  # along each side of a piece that is transformed


def declared_area(scan: Scan) -> float | None:
    """Wavelength times distance in binned square pixels: 0 if that is harmless, None if unknown."""
    instrument, source = scan.layout.instrument, scan.source
    energy, distance = _value(instrument.energy), _value(instrument.distance)
    if source.propagation_distance == 0 or distance == 0:
        return 0.0
    pixel_size = (source.pixel_size or scan.layout.pixel_size or 0) * source.bin_factor
    if not (energy and distance and pixel_size) or min(energy, distance) < 0:
        return None
    area = fresnel_area(energy, distance / 1000, pixel_size)
    return area if area > _LEAST_AREA else 0.0


def check_declared_fringes(
    area: float, views: np.ndarray, noise: float, flats: list[np.ndarray] | None
) -> str:
    """Why a volume of these `views` may not show densities, or nothing.

    Two `flats`, each a stack of one, show how the detector blurs the `noise` and fringes.
    """
    if not _has_fine_detail(views, noise, flats, _STEEP):
        return ""
    return (
        "the scan's declared energy, distance and pixel size give phase fringes "
        f"{math.sqrt(area):.1f} pixels wide, and the projections' finest detail is as strong as "
        "fringes make it. They give dense rims and false densities: pass --retrieve-phase-method "
        "paganin, or --allow-negative to keep the edges. If the detail is the sample's own, the "
        "volume is sound, and --propagation-distance 0 accepts it"
    )


def ask_about_fringes(views: np.ndarray, noise: float, flats: list[np.ndarray] | None) -> None:
    """For a scan of unknown distance. The arguments are those of `check_declared_fringes`."""
    some = views[:: math.ceil(views.size / _ENOUGH_PIXELS)]
    if _has_fine_detail(some, noise, flats, _PLAINLY_LEVEL):
        retrieval: dict[str, str | int | float | bool] = {
            "retrieve_phase_method": "paganin",
            "retrieve_phase_delta_beta": "RATIO",
            "propagation_distance": "MM",
            "energy": "KEV",
            "pixel_size": "MICRONS",
        }
        ask(
            "the projections' finest detail is as strong as phase fringes make it, and the scan "
            "doesn't declare the distance, energy and pixel size that would tell. Fringes give "
            "dense rims and false densities",
            Answer({"propagation_distance": 0}, "if the detector was close to the sample"),
            Answer(retrieval, "to remove the fringes"),
            Answer({"allow_negative": True}, "to keep them as edges"),
        )


def _has_fine_detail(
    views: np.ndarray, noise: float, flats: list[np.ndarray] | None, least_ratio: float
) -> bool:
    passed = np.ones(2)
    if flats and (change := flats[0] - flats[1]).std():
        passed = _powers(change / change.std())
    else:
        noise = min(noise, _noise_in_plain_parts(views))
    coarse, fine = _powers(views) / np.maximum(passed, 1e-9)
    is_level = fine - _NOISE_ROOM * noise**2 > least_ratio * max(coarse - noise**2, 0)
    return bool(is_level) and not _only_darkens(views)


def _only_darkens(views: np.ndarray) -> bool:
    """Whether the lightest tenth of each view is level, beside the size of its fine detail.

    It is judged in transmission, since a logarithm shrinks bright fringes and enlarges dark ones.
    """
    from scipy import ndimage  # slow to import

    def is_level(view: np.ndarray) -> bool:
        detail = np.quantile(np.abs(view - ndimage.gaussian_filter(view, 1)), 0.995)
        return bool(np.ptp(np.quantile(view, [0.002, 0.1])) < _LEVEL * detail)

    return sum(is_level(-np.exp(-view)) for view in views) > len(views) / 2


def _noise_in_plain_parts(views: np.ndarray) -> float:
    """A bound from the fine detail of the smoothest patches, which fringes don't raise."""
    rows, columns = (size // _PATCH for size in views.shape[1:])
    if not rows * columns:
        return math.inf
    patches = views[:, : rows * _PATCH, : columns * _PATCH].reshape(-1, _PATCH, columns, _PATCH)
    patches = patches[:: math.ceil(len(patches) / _MOST_PIXELS)].swapaxes(1, 2)
    is_fine = np.hypot(*np.indices((_PATCH, _PATCH))) * np.pi / _PATCH >= _FINE
    power = np.mean(_cosine_transform(patches)[..., is_fine] ** 2, axis=2)
    darkness = np.exp(patches).mean(axis=(2, 3))  # with which the noise's variance grows
    if not (is_measured := power > 0).any():  # unlike a masked or clipped patch
        return math.inf
    return math.sqrt(_UNEVEN * np.quantile((power / darkness)[is_measured], 0.2) * darkness.mean())


def _value(quantity: Quantity | None) -> float | None:
    if not quantity or quantity.fault or quantity.unit is None:
        return None
    values = quantity.values[np.isfinite(quantity.values)]
    return float(np.median(values)) * quantity.unit if len(values) else None


def _cosine_transform(frames: np.ndarray) -> np.ndarray:
    """Orthonormal, along the last two axes. Every job needs it, and SciPy's is slow to import."""
    down, across = map(_cosines, frames.shape[-2:])
    return np.asarray(down @ frames @ across.T)


@lru_cache(4)
def _cosines(size: int) -> np.ndarray:
    waves = np.cos(np.outer(np.arange(size), np.arange(size) + 0.5) * (np.pi / size))
    return np.asarray(waves / np.linalg.norm(waves, axis=1, keepdims=True), np.float32)


def _powers(frames: np.ndarray) -> np.ndarray:
    """The mean power in the coarse and the fine octave. White noise has its variance in both."""
    down, across = (math.ceil(size / _MOST_PIXELS) for size in frames.shape[1:])
    powers = np.zeros(2)
    for band in np.array_split(frames, down, axis=1):
        for pieces in np.array_split(band, across, axis=2):
            rows, columns = (np.pi * np.arange(size) / size for size in pieces.shape[1:])
            radii = np.hypot(rows[:, None], columns)
            power = np.mean([_cosine_transform(piece) ** 2 for piece in pieces], axis=0)
            octaves = (power[(low <= radii) & (radii < 2 * low)] for low in (_COARSE, _FINE))
            powers += [octave.sum() / max(octave.size, 1) for octave in octaves]
    return powers / (down * across)
