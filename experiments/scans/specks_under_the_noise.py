"""Specks that the noise hides in every view, and that add up only about the right axis.

It runs at commit a86eac3, which kept the middle column where no other axis was shown.
"""

import math

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from nearhit.lamino.checks.symptoms import block_means

_COLUMNS = 64, 24  # the views are binned to fewer than twice so many, for small and large specks
_SPECK, _SHADING = 0.8, 3.0  # binned pixels: the Gaussians whose difference keeps a speck
_SPIKE = 4.0  # standard deviations of a pixel
_STEP = 1.5  # binned pixels between voxels
_MOST_SUMS = 1e9  # beyond so many, only the middle slices are searched
_SURE, _LEAD = 6.5, 1.0  # standard deviations; among all voxels and axes, noise reaches about 5.5


def focuses_elsewhere(views: np.ndarray, angles: np.ndarray, tilt: float, axis: float) -> bool:
    """Whether a backprojection about some other axis shows a speck that this one smears."""
    for columns in _COLUMNS:
        factor = max(views.shape[2] // columns, 1)
        binned, _ = block_means(views, views.shape[2] // factor)
        factor = views.shape[2] // binned.shape[2]
        axes, peaks = _brightest(binned, angles, tilt)
        near = abs(axes - ((axis + 0.5) / factor - 0.5)) <= 1
        if near.any() and peaks.max() > max(_SURE, peaks[near].max() + _LEAD):
            return True
    return False


def _brightest(views: np.ndarray, angles: np.ndarray, tilt: float) -> tuple[np.ndarray, np.ndarray]:
    """The middle half of the columns, and the strongest voxel about each in standard deviations."""
    from scipy import ndimage  # slow to import

    count, height, width = views.shape
    moving = views - views.mean(axis=0)
    fine, broad = (ndimage.gaussian_filter(moving, (0, each, each)) for each in (_SPECK, _SHADING))
    specks = fine - broad
    specks = (specks / (specks.std(axis=(1, 2), keepdims=True) + 1e-20)).clip(-_SPIKE, _SPIKE)
    axes = np.arange(width // 4, width - width // 4)
    along = np.arange(-width / 2, width / 2, _STEP)
    places = np.add.outer(along, 1j * along).ravel()
    places = places[abs(places) < width / 2]
    reach = min(height / 2, _STEP * _MOST_SUMS / (2 * count * len(axes) * len(places)))
    levels = height // 2 + np.arange(-reach, reach, _STEP)[:, None]
    sums = np.zeros((len(levels), len(places), len(axes)), np.float32)
    for view, angle in zip(specks, angles, strict=True):
        turned = places * np.exp(-1j * angle)
        # The view repeats beyond its edges, so that every voxel gets the same noise.
        shifts = sliding_window_view(np.tile(view, 2), len(axes), axis=1)
        rows = np.rint(levels + turned.imag * math.sin(tilt)).astype(np.intp) % height
        sums += shifts[rows, np.rint(axes[0] + turned.real).astype(np.intp) % width]
    return axes, abs(sums).max(axis=(0, 1)) / (sums.std() + 1e-20)
