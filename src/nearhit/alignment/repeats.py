"""Matching views of a sample that mostly repeats, such as a mesh.

A lattice has most of such a view's contrast, but fits as well a period away, and a volume can
follow almost any shift of it. What doesn't repeat shows where the view is.
"""

import numpy as np
from scipy import fft, ndimage

_PEAK = 2.0  # times the power of nearby frequencies, to which a lattice's peaks are cut
_OUTLINE = 0.2  # of the highest frequency; the peak below it is a plain sample's outline, and stays
_MOSTLY = (
    1 / 3
)  # of the power of a view's slopes, which is the most that a mesh keeps without peaks
_SOME_VIEWS = 13


def is_mostly_lattice(frames: np.ndarray) -> bool:
    views = frames[:: max(len(frames) // _SOME_VIEWS, 1)]
    whole, left = (
        np.var(np.gradient(each, axis=(1, 2))) for each in (views, *without_repeats(views))
    )
    return bool(left < _MOSTLY * whole)


def without_repeats(views: np.ndarray, *others: np.ndarray) -> np.ndarray:
    """Each, through the filter that cuts the peaks of a view's spectrum to their surroundings."""
    spectra = fft.dctn(np.stack([views, *others]), axes=(2, 3), overwrite_x=True)
    power = np.maximum(ndimage.uniform_filter(spectra[0] ** 2, (0, 3, 3)), 1e-30)
    nearby = ndimage.uniform_filter(np.log(power), (0, views.shape[1] // 2, views.shape[2] // 3))
    down, across = (np.arange(size, dtype="f4") / size for size in views.shape[1:])
    allowed = _PEAK * (1 + (_OUTLINE / (np.hypot(down[:, None], across) + 1e-3)) ** 4)
    spectra *= np.sqrt(np.minimum(allowed * np.exp(nearby), power) / power)
    return np.asarray(fft.idctn(spectra, axes=(2, 3), overwrite_x=True))
