"""Flats and darks whose bright spots the mean's own test misses: in a lone frame, or in many.

A stray ray's spot is in one frame. A bright spot of the scintillator, or a hot pixel, is in all.
"""

import numpy as np

from nearhit.scans.frames import Frames
from nearhit.scans.prepare import spots
from nearhit.scans.prepare.pixel_values import few_of
from nearhit.scans.prepare.repair import noise_of

_FRAMES_IN_A_MEDIAN = 5
_NOISE_DEVIATIONS = 6
_LEAST_RISE = 0.1  # of a pixel's usual value
_LEAST_COUNTS = 20
_LEAST_RATIO = 1.15  # of a lone flat's spot to its ring
_FLATS_SHARE = 0.6  # of a spot in the ratio of flat to projections, that must be in the flat
_HEAVY_TAILS = 2  # a ratio of few counts strays so much further than normal noise
_RING_RADIUS = 3
_SOME = np.s_[::4, ::4]  # pixels, for a median
_SLOPE_PIXELS = 7
_SMOOTHINGS = 100
_LARGEST_RATIO = 1e3


def median_frame(frames: Frames) -> np.ndarray:
    """The median of a few of them."""
    return np.asarray(np.median(_few(frames), axis=0))


def _few(frames: Frames) -> np.ndarray:
    return np.nan_to_num(few_of(frames, _FRAMES_IN_A_MEDIAN).astype("f4"), posinf=0, neginf=0)


def _usual_frame(frames: Frames) -> np.ndarray:
    """The median of a few, unless the pixels around show that only the darkest was not hit."""
    few = np.sort(_few(frames), axis=0)
    darkest, usual = few[0], few[len(few) // 2]
    rise = usual - darkest
    rise -= np.median(rise[_SOME])
    doubted = np.flatnonzero(rise > _least_rise(rise, darkest, frames))
    around = spots.ring_medians(darkest, doubted, _RING_RADIUS)
    hit = doubted[around < (darkest.flat[doubted] + usual.flat[doubted]) / 2]
    usual.flat[hit] -= rise.flat[hit]
    return np.asarray(usual)


def _least_rise(rise: np.ndarray, usual: np.ndarray, frames: Frames) -> np.ndarray:
    """That of a spot."""
    counts = _LEAST_COUNTS * (frames.stack.dtype.kind != "f")
    return np.maximum(max(_NOISE_DEVIATIONS * noise_of(rise), counts), _LEAST_RISE * np.abs(usual))


def mean_without_spots(frames: Frames) -> np.ndarray:
    """Of two frames or more. Each pixel's leaves out all values far above its usual one."""
    usual = _usual_frame(frames)
    total, count = np.zeros(usual.shape), np.zeros(usual.shape, np.int32)
    for at in range(len(frames)):
        rise = (frame := frames.read(at, at + 1)[0]) - usual
        rise -= np.nanmedian(rise[:: max(1, len(rise) // 64)])  # the beam's change
        kept = ~(rise > _least_rise(rise, usual, frames))
        total += np.where(kept, frame, 0)
        count += kept
    return np.where(count, total / np.maximum(count, 1), usual).astype("<f4")


def mend_lone_dark(dark: np.ndarray, flat: np.ndarray) -> int:
    """Fill the spots that the flat lacks, in place, and count their pixels."""
    if (
        not (beam := np.nanmedian(flat[_SOME] - dark[_SOME])) > 0
        or dark.shape[1] < spots.LEAST_WIDTH
    ):
        return 0
    level = np.nanmedian(dark[_SOME])
    light = np.nan_to_num((dark - level) / beam, posinf=0, neginf=0)
    peaks = spots.find_peaks(light, 0)
    indices = np.ravel_multi_index((peaks.rows, peaks.columns), dark.shape)
    half = (peaks.values - peaks.levels) * beam / 2
    in_flat = flat.flat[indices] - spots.ring_medians(flat, indices, _RING_RADIUS)
    is_stray = half > np.maximum(in_flat, _NOISE_DEVIATIONS / 2 * noise_of(flat))
    indices = spots.fill_spots(light, peaks.only(is_stray))
    dark.flat[indices] = level + beam * light.flat[indices]
    return len(indices)


def mend_lone_flat(response: np.ndarray, passed: np.ndarray) -> int:
    """Fill the spots that the projections lack, in place, and count their pixels.

    `response` is the flat, and `passed` the projections' median, both less the dark. Their ratio is
    free of the pixels' gain. A spot in it is the flat's, or the shadow of a part on the axis.
    """
    from scipy.ndimage import uniform_filter  # slow to import, and seldom needed

    is_lit = (passed > 0) & (response > 0) & np.isfinite(response)
    if not is_lit.any() or response.shape[1] < spots.LEAST_WIDTH:
        return 0
    ratio = np.divide(response, passed, out=np.zeros_like(response), where=is_lit)
    ratio = np.minimum(ratio / np.median(ratio[is_lit]), _LARGEST_RATIO)
    # The sample's slopes would hide a weak spot.
    detail = ratio / np.exp(uniform_filter(np.log(np.where(is_lit, ratio, 1)), _SLOPE_PIXELS))
    peaks = spots.find_peaks(detail, _HEAVY_TAILS * noise_of(detail), ratio=_LEAST_RATIO)
    indices = np.ravel_multi_index((peaks.rows, peaks.columns), ratio.shape)
    in_flat = response.flat[indices] / spots.ring_medians(response, indices, _RING_RADIUS)
    is_stray = (in_flat > (peaks.values / peaks.levels) ** _FLATS_SHARE) & (peaks.levels > 0)
    indices = spots.fill_spots(detail, peaks.only(is_stray))
    with_spots = ratio.flat[indices]
    spots.smooth_over(ratio, indices, _SMOOTHINGS)
    response.flat[indices] *= ratio.flat[indices] / with_spots
    return len(indices)
