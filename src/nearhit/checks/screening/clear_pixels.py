"""The level of the air, from all the pixels outside the sample's outline.

A few patches show a beam's course well. Their level also holds the flats' noise and any fringe.
"""

import numpy as np

from nearhit.scans.frames import in_threads
from nearhit.scans.prepare.pixel_values import spread_over
from nearhit.scans.prepare.preparer import Preparer
from nearhit.scans.scan import Scan

_VIEWS = 24
_MOST_BLOCKS = 128  # across a frame
_SMOOTHED_BLOCKS = 3
_MARGIN_BLOCKS = 2  # around the outline, for its fringes and faint tips
_SURE = 4  # standard errors
_NOISE_SHARE = 0.1  # of the blocks: those nearest to the open beam give the air's noise
_LEAST_AIR_SHARE = 0.01
_ROUNDS = 3
_FARTHEST = 0.15  # in transmission, from the open beam
_LEVELS = 100  # in that range


def attenuation_of_air(scan: Scan, views: np.ndarray) -> float:
    """What it still has in these views, under the scan's corrections. 0 unless that is sure."""
    from scipy.ndimage import maximum_filter, uniform_filter  # slow to import, and seldom needed

    passed = _passed_by_blocks(scan, views[spread_over(len(views), _VIEWS)])
    if passed.shape[2] < _SMOOTHED_BLOCKS:
        return 0.0
    smooth = uniform_filter(passed, _SMOOTHED_BLOCKS, axes=(1, 2))
    apart = np.abs(smooth - 1)[..., 1:-1]
    bends = np.diff(passed, 2)[apart <= np.quantile(apart, _NOISE_SHARE)]
    # Half of the second differences of normal values lie within 1.65 deviations.
    noise = np.median(np.abs(bends)) / 1.65 / np.sqrt(np.minimum(passed.shape[1:], 3).prod())
    counts, edges = np.histogram(smooth, _LEVELS, (1 - _FARTHEST, 1 + _FARTHEST))
    for level in 1.0, edges[counts.argmax() :][:2].mean():  # the patches may lie in a fringe
        for _ in range(_ROUNDS):
            in_shadow = np.abs(smooth - level) > _SURE * noise
            air = ~maximum_filter(in_shadow, 1 + 2 * _MARGIN_BLOCKS, axes=(1, 2))
            if air.mean() < _LEAST_AIR_SHARE:
                break
            level = passed[air].mean()
        else:
            errors = np.sum(passed - level, axis=0, where=air)  # all views share the flats' noise
            is_sure = abs(level - 1) > _SURE * np.linalg.norm(errors) / air.sum()
            return -float(np.log(level)) if is_sure else 0.0
    return 0.0


def _passed_by_blocks(scan: Scan, views: np.ndarray) -> np.ndarray:
    """Transmission as `[view, row, column]`. Ratios of sums have no bias from few photons."""
    references, (height, width) = scan.references(), scan.projections.frame_shape
    preparer, across = Preparer(scan.source, references), max(2, width // _MOST_BLOCKS)
    down, light = min(across, height), np.ones((height, width), "f4")
    if scan.flats:
        response = references.frame(references.response)
        light = np.where(np.isfinite(response) & (response > 0), response, np.finfo("f4").eps)

    def sums(frame: np.ndarray) -> np.ndarray:
        whole = frame[: height // down * down, : width // across * across]
        return np.asarray(whole.reshape(height // down, down, -1, across).sum((1, 3), "f8"))

    def passed(view: int) -> np.ndarray:
        [frame] = preparer.mended(scan.read_raw(view, view + 1), view)
        return sums(light * (frame if scan.source.holds_light else np.exp(-frame)))

    return np.asarray(np.array(in_threads(passed, views.tolist(), light.size)) / sums(light))
