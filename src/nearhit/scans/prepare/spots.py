"""Bright spots of several pixels, as stray gamma rays and X-rays leave them, within one frame.

A spot is far brighter than a ring of pixels around it. An edge or a line crosses every such ring.
"""

from typing import NamedTuple

import numpy as np

from nearhit.scans.corrections import Spots

_RADII = (2, 3, 4, 6)  # of square rings, in pixels
_LEAST_RATIO = 1.25  # of a spot to its ring
_LEAST_EXCESS = 0.02  # in transmission
_NOISE_DEVIATIONS = 6
_RING_SPREADS = 3  # times the rise from a ring's median to its second brightest pixel
_MOST_TEXTURE = 0.5  # in transmission: the most that those spreads ask of a spot
_FLANK_RATIO = 1.06  # by which a ring that crosses a spot's flank is brighter than one beyond it
_FEW_PHOTONS = 4
_PIXELS_AT_ONCE = 1 << 16
_BESIDE = np.array([[-1, 0, 0, 1], [0, -1, 1, 0]])  # steps down and across
_SMOOTHINGS = 3  # for each pixel of a ring's radius
LARGEST_SPOT = max(_RADII)
"""The longest side of a spot whose pixels all have a clear ring."""
LEAST_WIDTH = max(_RADII) + 2
"""Of a frame in which spots can be told."""


class Peaks(NamedTuple):
    """Pixels that stand out, and for each the smallest ring that is clear of its spot."""

    rows: np.ndarray
    columns: np.ndarray
    values: np.ndarray
    radii: np.ndarray
    levels: np.ndarray
    """The ring's median."""
    tops: np.ndarray
    """The ring's second brightest pixel."""

    def only(self, chosen: np.ndarray) -> "Peaks":
        return Peaks(*(each[chosen] for each in self))


def find_peaks(
    frame: np.ndarray, noise: float, floor: float = 0, ratio: float = _LEAST_RATIO
) -> Peaks:
    """In a frame of finite transmissions, those above `floor`. `noise` is the open beam's."""

    def least(tops: np.ndarray) -> np.ndarray:
        by_chance = _NOISE_DEVIATIONS * noise * np.sqrt(np.maximum(tops, _FEW_PHOTONS * noise**2))
        return np.asarray(ratio * tops + np.maximum(by_chance, _LEAST_EXCESS))

    rows, columns = _suspects(frame, floor, ratio, float(least(np.zeros(()))))
    values = frame[rows, columns]
    radii, levels, tops = np.zeros(len(rows), int), *np.zeros((2, len(rows)), frame.dtype)
    for radius in _RADII:
        on_a_flank = tops > _FLANK_RATIO * levels
        if not len(left := np.flatnonzero((radii == 0) | on_a_flank)):
            break
        level, top = _ring_levels(frame, rows[left], columns[left], radius)
        texture = np.minimum(_RING_SPREADS * (top - level), _MOST_TEXTURE)
        clear = values[left] > np.maximum(least(top), top + texture)
        clear &= (radii[left] == 0) | (_FLANK_RATIO * top < tops[left])
        radii[left[clear]], levels[left[clear]], tops[left[clear]] = (
            radius,
            level[clear],
            top[clear],
        )
    return Peaks(rows, columns, values, radii, levels, tops).only(radii > 0)


def fill_spots(frame: np.ndarray, peaks: Peaks) -> np.ndarray:
    """Fill the peaks and their flanks in a contiguous frame. Returns their flat indices."""
    found, levels = [np.empty(0, int)], [np.empty(0, frame.dtype)]
    for radius in np.unique(peaks.radii).tolist():
        own = peaks.only(peaks.radii == radius)
        places, inside = _places(frame.shape, own.rows, own.columns, _square(radius))
        flanks = np.minimum(2 * own.tops - own.levels, (own.tops + own.values) / 2)
        lit = inside & (frame.take(places, mode="clip") > flanks[:, None])
        found.append(places[lit])
        levels.append(np.repeat(own.levels, lit.sum(axis=1)))
    indices, first = np.unique(np.concatenate(found), return_index=True)
    frame.flat[indices] = np.concatenate(levels)[first]
    smooth_over(frame, indices, _SMOOTHINGS * int(peaks.radii.max(initial=0)))
    return indices


def smooth_over(frame: np.ndarray, indices: np.ndarray, times: int) -> None:
    """Make these pixels of a contiguous frame follow the slope around them."""
    pixels = frame.reshape(-1)
    places, inside = _places(frame.shape, *np.divmod(indices, frame.shape[1]), _BESIDE)
    places = np.where(inside, places, indices[:, None]).T
    for _ in range(times):
        pixels[indices] = pixels[places].mean(axis=0)


def remove_spots(frame: np.ndarray, spots: Spots, is_logarithm: bool) -> int:
    """Fill a contiguous frame's spots in place, and count their pixels."""
    if frame.shape[1] < LEAST_WIDTH:
        return 0
    passed = as_transmission(frame) if is_logarithm else frame
    if not len((peaks := find_peaks(passed, spots.noise, spots.floor)).rows):
        return 0
    indices = fill_spots(passed, peaks)
    if is_logarithm:
        frame.flat[indices] = -np.log(passed.flat[indices])
    return len(indices)


def as_transmission(attenuation: np.ndarray) -> np.ndarray:
    """Positive and finite, whatever the attenuation."""
    return np.exp(-attenuation.clip(-30, 30))


def ring_medians(frame: np.ndarray, indices: np.ndarray, radius: int) -> np.ndarray:
    """For the pixels at these flat indices."""
    return _ring_levels(frame, *np.divmod(indices, frame.shape[1]), radius)[0]


def _suspects(
    frame: np.ndarray, floor: float, ratio: float, excess: float
) -> tuple[np.ndarray, np.ndarray]:
    """The few pixels that are worth their rings: brighter than both sides, one way or the other."""
    if floor:
        return np.divmod(np.flatnonzero(frame > floor), frame.shape[1])
    (height, width), reach = frame.shape, max(_RADII)
    step, found = max(1, _PIXELS_AT_ONCE // width), []
    for top in range(0, height, step):
        band = frame[top : top + step]
        upright, level = np.zeros((2, *band.shape), frame.dtype)
        above = frame[max(top - reach, 0) : max(top + len(band) - reach, 0)]
        below = frame[top + reach : top + len(band) + reach]
        upright[len(band) - len(above) :] = above
        np.maximum(upright[: len(below)], below, out=upright[: len(below)])
        level[:, reach:] = band[:, :-reach]
        np.maximum(level[:, :-reach], band[:, reach:], out=level[:, :-reach])
        least = np.minimum(upright, level, out=level)
        least *= ratio
        least += excess
        found.append(np.flatnonzero(band > least) + top * width)
    return np.divmod(np.concatenate(found), width)


def _ring_levels(
    frame: np.ndarray, rows: np.ndarray, columns: np.ndarray, radius: int
) -> tuple[np.ndarray, np.ndarray]:
    """The median and the second brightest of each pixel's ring, as far as that is in the frame.

    In a single row an edge crosses the ring in only one pixel, so there it is the brightest.
    """
    steps = _square(radius)
    places, inside = _places(
        frame.shape, rows, columns, steps[:, np.abs(steps).max(axis=0) == radius]
    )
    ring = np.sort(np.where(inside, frame.take(places, mode="clip"), -np.inf), axis=1)
    middle = ring.shape[1] - (inside.sum(axis=1) + 1) // 2
    top = ring.shape[1] - min(len(frame), 2)
    return ring[np.arange(len(ring)), middle.clip(max=top)], ring[:, top]


def _square(radius: int) -> np.ndarray:
    """`[2, pixel]`: the steps down and across to each."""
    return np.mgrid[-radius : radius + 1, -radius : radius + 1].reshape(2, -1)


def _places(
    shape: tuple[int, ...], rows: np.ndarray, columns: np.ndarray, steps: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """`[pixel, step]`: flat indices, and which of them lie in the frame."""
    down, across = rows[:, None] + steps[0], columns[:, None] + steps[1]
    inside = (down >= 0) & (down < shape[0]) & (across >= 0) & (across < shape[1])
    return down * shape[1] + across, inside
