"""Measuring how far two overlapping tiles are from where their motors put them.

See journal/decisions/instruments/mosaics.md.
"""

from typing import NamedTuple

import numpy as np
from scipy import fft, ndimage

from nearhit.mosaic.tiles import Tile, box_of

_MOST_WIDTH, _MOST_SLICES = 512, 48
_FINE, _BROAD = 0.8, 9
"""Pixels. Finer structure is mostly noise, and broader is partly each tile's own shading."""
_RIM = 3  # pixels of a tile that are left out
_ALIKE = 0.6
"""Overlaps that correlate so well agree, however regular their structure."""
_FAINT, _STANDS_OUT = 0.1, 6.0
"""Noisy ones need this correlation, and so many times the spread of that at other shifts."""
_AS_GOOD = 0.97
"""Of the best peak. Among a regular structure's peaks that are as good, the motors decide."""


class Match(NamedTuple):
    offset: np.ndarray
    """Of the second tile's first voxel from the first tile's, along z, y and x."""
    correlation: float
    agrees: bool
    step: float = 0.0
    """Between their mean densities in the overlap."""
    density: float = 0.0


def reach(width: float) -> int:
    """The pixels by which the motors may be wrong between two tiles of this width."""
    return max(int(width) // 16, 8)


def least_overlap(width: float) -> float:
    return max(width / 16, 12)


def match(one: Tile, other: Tile, expected: np.ndarray) -> Match:
    """The offset near the `expected` one at which their fine structure correlates best."""
    side = reach(2 * one.radius)
    expected, reaches = np.rint(expected).astype(int), np.array([one.shape[0] // 8 + 2, side, side])
    start, size = _window(one, other, expected, side)
    start[0], size[0] = _richest_slices(one, start, size)
    reaches[0], up = min(reaches[0], _MOST_SLICES // 2), np.array([1, 0, 0])
    first, first_mask = _structure(one, start, size)
    margin = reaches * up
    second, second_mask = _structure(other, start - expected - margin, size + 2 * margin)
    energies = np.square(first).sum(0), np.square(second[margin[0] : -margin[0]]).sum(0)

    def sideways(a: np.ndarray, b: np.ndarray) -> np.ndarray:
        return _correlated(a.astype(float), b.astype(float), reaches[1:])

    area = sideways(first_mask, second_mask)
    norms = sideways(energies[0], second_mask) * sideways(first_mask, energies[1])
    is_judged = (area >= area[side, side] / 3) & (norms > 1e-9 * norms.max()) & (norms > 0)
    products = _correlated(first, second, reaches, margin)
    scores = products * is_judged / np.sqrt(np.where(is_judged, norms, 1))
    if not scores.max() > 0:
        return Match(expected.astype(float), 0.0, False)
    is_peak = (scores == ndimage.maximum_filter(scores, 3)) & (scores >= _AS_GOOD * scores.max())
    peaks = np.argwhere(is_peak)
    peak = peaks[np.square(peaks - reaches).sum(1).argmin()]
    around = scores[box_of((peak - 1).clip(0), np.full(3, 3))]
    best = min(float(scores[*peak]), 1.0)
    if peak.min() == 0 or around.shape != (3, 3, 3) or not around.all():  # it may lie beyond
        return Match(expected.astype(float), best, False)
    spread = 1.48 * np.median(np.abs(scores[peak[0]][is_judged]))
    agrees = best >= min(_ALIKE, max(_FAINT, _STANDS_OUT * spread))
    offset = expected + peak - reaches
    return Match(
        offset + _summit(around), best, bool(agrees), *_densities(one, other, offset, start, size)
    )


def _densities(
    one: Tile, other: Tile, offset: np.ndarray, start: np.ndarray, size: np.ndarray
) -> tuple[float, float]:
    """Their mean difference and their mean size, in the part of a box that both have measured."""
    parts = (one, box_of(start, size)), (other, box_of(start - offset, size))
    shared = np.all([tile.inside(np.r_[box[1]], np.r_[box[2]]) > _RIM for tile, box in parts], 0)
    slices = np.isin(np.r_[parts[1][1][0]], range(other.shape[0]))
    first, second = (tile.read(box)[slices][:, shared] for tile, box in parts)
    count = max(first.size, 1)
    return float((first - second).sum() / count), float(np.abs(first + second).sum() / count / 2)


def _window(
    one: Tile, other: Tile, expected: np.ndarray, margin: int
) -> tuple[np.ndarray, np.ndarray]:
    """The start and the size of the middle of their overlap, in the first tile."""
    centres, radii = (one.shape / 2, expected + other.shape / 2), (one.radius, other.radius)
    low = np.maximum(*(centre - radius for centre, radius in zip(centres, radii, strict=True)))
    high = np.minimum(*(centre + radius for centre, radius in zip(centres, radii, strict=True)))
    size = np.minimum(high - low + 2 * margin, _MOST_WIDTH).astype(int)
    return ((low + high - size) / 2).astype(int), size


def _richest_slices(tile: Tile, start: np.ndarray, size: np.ndarray) -> tuple[int, int]:
    """The first and the count of those in which a cut through the window has most structure."""
    if (depth := tile.shape[0]) <= _MOST_SLICES:
        return 0, depth
    cut = tile.read(
        box_of(np.r_[0, start[1] + size[1] // 2 - 8, start[2]], np.r_[depth, 16, size[2]]), True
    )
    energy = np.convolve(_filtered(cut).var((1, 2)), np.ones(_MOST_SLICES), "valid")
    return int(energy.argmax()), _MOST_SLICES


def _filtered(values: np.ndarray) -> np.ndarray:
    fine = ndimage.gaussian_filter(values, _FINE, axes=(1, 2), truncate=2.5)
    return np.asarray(fine - ndimage.uniform_filter(fine, 2 * _BROAD + 1, axes=(1, 2)))


def _structure(tile: Tile, start: np.ndarray, size: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """A box's fine structure where the tile has measured it, and that mask."""
    box = box_of(start, size)
    mask = tile.inside(np.r_[box[1]], np.r_[box[2]]) > _RIM
    return _filtered(tile.read(box, edge=True)) * mask, mask


def _correlated(
    first: np.ndarray, second: np.ndarray, reaches: np.ndarray, lead: np.ndarray | int = 0
) -> np.ndarray:
    """The sum of their product for each shift. `second` begins `lead` before `first`."""
    shape = [fft.next_fast_len(n, real=True) for n in (second.shape + reaches - lead).tolist()]
    sums = fft.irfftn(fft.rfftn(first, shape) * fft.rfftn(second, shape).conj(), shape)
    firsts, counts = -reaches - lead, 2 * reaches + 1
    return np.asarray(
        sums[np.ix_(*(a + np.arange(n) for a, n in zip(firsts, counts, strict=True)))]
    )


def _summit(around: np.ndarray) -> np.ndarray:
    """Where a quadric through these 3 x 3 x 3 scores is highest, from their middle."""
    slope = np.array([each[1, 1, 1] for each in np.gradient(around)])
    curvature = np.array([[g[1, 1, 1] for g in np.gradient(each)] for each in np.gradient(around)])
    lines = around[:, 1, 1], around[1, :, 1], around[1, 1]
    np.fill_diagonal(curvature, [np.diff(line, 2)[0] for line in lines])
    return np.asarray(np.linalg.lstsq(curvature, -slope, rcond=1e-3)[0].clip(-1, 1))
