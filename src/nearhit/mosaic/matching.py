"""Measuring how far two overlapping tiles are from where their motors put them.

See journal/decisions/instruments/mosaics.md.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
from scipy import fft, ndimage, optimize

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
_RIDGE, _PEAK_REACH = 0.5, 6
"""Scores that stay above this share of a peak for so many pixels may be a ridge with noise."""
_RIPPLE, _NOISY_RIPPLE = 0.005, 0.25
"""The most that a ridge falls over those pixels, and a further share of what it lacks of 1."""
_RIDGE_WIDTH = 2.0  # pixels from the place along it, over which a ridge's scores are faded out


class Match(NamedTuple):
    offset: np.ndarray
    """Of the second tile's first voxel from the first tile's, along z, y and x."""
    correlation: float
    agrees: bool
    unmeasured: np.ndarray = np.zeros((0, 3))
    """The directions, as unit rows, in which the overlap looks the same at any offset."""
    step: float = 0.0
    """Between their mean densities in the overlap."""
    density: float = 0.0
    matter_step: float = 0.0
    """As a share of the density, with each voxel counted by the matter in it."""


class _Part(NamedTuple):
    values: np.ndarray
    """The fine structure in a box of a tile."""
    mask: np.ndarray
    """`[y, x]`: where the tile has measured it."""
    raw: np.ndarray


def reach(width: float) -> int:
    """The pixels by which the motors may be wrong between two tiles of this width."""
    return max(int(width) // 16, 8)


def least_overlap(width: float) -> float:
    return max(width / 16, 12)


def match(one: Tile, other: Tile, expected: np.ndarray) -> Match:
    """The offset near the `expected` one at which their fine structure correlates best."""
    side = reach(2 * one.radius) + 1  # a peak needs a score beyond it
    expected, reaches = np.rint(expected).astype(int), np.array([one.shape[0] // 8 + 2, side, side])
    start, size = _window(one, other, expected, side)
    reaches[0] = min(reaches[0], _MOST_SLICES // 2 + 1)
    margin = reaches * [1, 0, 0]
    parts = (
        _structure(one, start, size),
        _structure(other, start - expected - margin, size + 2 * margin),
    )
    scores, unmeasured = _scores(*parts, reaches), []
    if not scores.max() > 0:
        return Match(expected.astype(float), 0.0, False)
    shifts, guide = np.moveaxis(np.indices(scores.shape), 0, -1) - reaches, scores.copy()
    best_shift, crests = _peak(scores), []
    for direction in _main_directions(parts[0]) if _stands_out(scores, best_shift) else ():
        if _fall(scores, best_shift, direction) > _RIDGE:
            continue
        # Lines hide whatever else the overlap shows, but have no slope along themselves.
        slopes = _scores(_slope(parts[0], direction), _slope(parts[1], direction), reaches)
        top = _peak(slopes * (scores > _RIDGE * scores.max()))
        crest, ripple = _crest(scores, best_shift), _RIPPLE + _NOISY_RIPPLE * (1 - scores.max())
        if _stands_out(slopes, top) and _fall(slopes, top, direction) > _RIDGE:
            guide += slopes
        elif slopes[*top] > _FAINT and _fall(scores, crest, direction) > ripple:  # long or slanting
            crests.append((direction, crest - reaches))
        else:
            unmeasured.append(direction)
            crests.append((direction, 0 * reaches))
    for direction, shift in crests:
        guide *= np.exp(-np.square((shifts - shift) @ direction / _RIDGE_WIDTH) / 2)
    peak = _peak(guide)
    around, best = guide[box_of((peak - 1).clip(0), np.full(3, 3))], min(float(scores[*peak]), 1.0)
    if peak.min() == 0 or around.shape != (3, 3, 3) or not around.all():  # it may lie beyond
        return Match(expected.astype(float), best, False)
    offset, agrees = expected + peak - reaches, _stands_out(scores, peak) and len(unmeasured) < 3
    _, first, second = shared_voxels(one, other, offset, (start, size))
    step, density = (
        each.sum() / max(each.size, 1) for each in (first - second, abs(first + second) / 2)
    )
    matter = abs(first + second) / 2
    matter_step = (matter * (first - second)).sum() / (np.square(matter).sum() or 1)
    steps = map(float, (step, density, matter_step))
    return Match(offset + _summit(around), best, agrees, np.reshape(unmeasured, (-1, 3)), *steps)


def _scores(first: _Part, second: _Part, reaches: np.ndarray) -> np.ndarray:
    """Their correlation at each shift, or 0 where they overlap too little to tell."""
    margin = reaches * [1, 0, 0]
    one, other = first.values * first.mask, second.values * second.mask
    energies = np.square(one).sum(0), np.square(other[margin[0] : -margin[0]]).sum(0)

    def sideways(a: np.ndarray, b: np.ndarray) -> np.ndarray:
        return _correlated(a.astype(float), b.astype(float), reaches[1:])

    area = sideways(first.mask, second.mask)
    norms = sideways(energies[0], second.mask) * sideways(first.mask, energies[1])
    is_judged = (area >= area[*reaches[1:]] / 3) & (norms > 1e-9 * norms.max()) & (norms > 0)
    products = _correlated(one, other, reaches, margin)
    return np.asarray(products * is_judged / np.sqrt(np.where(is_judged, norms, 1)))


def _peak(scores: np.ndarray) -> np.ndarray:
    """The index of the best, or of one as good that is nearer to the middle."""
    is_peak = (scores == ndimage.maximum_filter(scores, 3)) & (scores >= _AS_GOOD * scores.max())
    peaks = np.argwhere(is_peak | (scores == scores.max()))
    return np.asarray(peaks[np.square(peaks - np.array(scores.shape) // 2).sum(1).argmin()])


def _stands_out(scores: np.ndarray, peak: np.ndarray) -> bool:
    others = np.abs(scores[peak[0]][scores[peak[0]] != 0])
    spread = 1.48 * np.median(others) if len(others) else np.inf
    return bool(scores[*peak] >= min(_ALIKE, max(_FAINT, _STANDS_OUT * spread)))


def _crest(scores: np.ndarray, start: np.ndarray) -> np.ndarray:
    """Their top between the pixels. On a slanting ridge it may be far from the best whole one."""
    spline, bounds = _spline(scores), [(0, size - 1) for size in scores.shape]
    top = optimize.minimize(lambda at: -spline(at[:, None])[0], start, bounds=bounds, tol=1e-8)
    return np.asarray(top.x)


def _fall(scores: np.ndarray, peak: np.ndarray, direction: np.ndarray) -> float:
    """The share of a peak that the scores lose along a line."""
    places = peak[:, None] + direction[:, None] * np.arange(-_PEAK_REACH, _PEAK_REACH + 1)
    line = _spline(scores)(places)
    is_judged = ndimage.map_coordinates(np.where(scores, 1, np.nan), places, order=1) > 0
    return float(1 - line[is_judged].min(initial=line[_PEAK_REACH]) / line[_PEAK_REACH])


def _spline(scores: np.ndarray) -> Callable[[np.ndarray], np.ndarray]:
    """Shifts that weren't judged take the nearest score, since a step to 0 would ring."""
    nearest = ndimage.distance_transform_edt(scores == 0, None, False, True)
    knots = ndimage.spline_filter(scores[*nearest], mode="mirror")
    return partial(ndimage.map_coordinates, knots, mode="mirror", prefilter=False)


def _main_directions(part: _Part) -> np.ndarray:
    """Three unit rows at right angles. Any lines in the part lie along the first."""
    each = [_slope(part, axis) for axis in np.eye(3)]
    slopes = np.array([slope.values[:, slope.mask].ravel() for slope in each])
    return np.linalg.eigh((slopes @ slopes.T).astype(float))[1].T


def _slope(part: _Part, direction: np.ndarray) -> _Part:
    """Taken before the filter and away from the box's sides, at which slanting lines would end."""
    slopes = (
        np.float32(share) * ndimage.gaussian_filter(part.raw, 1, order, mode="nearest")
        for share, order in zip(direction, np.eye(3, dtype=int), strict=True)
        if share
    )
    mask = ndimage.binary_erosion(part.mask, iterations=2)
    return _Part(_filtered(sum(slopes, np.zeros_like(part.raw)) * mask), mask, part.raw)


def shared_voxels(
    one: Tile, other: Tile, offset: np.ndarray, window: tuple[np.ndarray, np.ndarray] | None = None
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Where both have measured: the first tile's y and x, and each one's `[z, place]`."""
    start, size = window or _window(one, other, offset, 0)
    parts = (one, box_of(start, size)), (other, box_of(start - offset, size))
    shared = np.all([tile.inside(np.r_[box[1]], np.r_[box[2]]) > _RIM for tile, box in parts], 0)
    slices = np.isin(np.r_[parts[1][1][0]], range(other.shape[0]))
    first, second = (tile.read(box)[slices][:, shared] for tile, box in parts)
    return np.argwhere(shared).T + start[1:, None], first, second


def _window(
    one: Tile, other: Tile, expected: np.ndarray, margin: int
) -> tuple[np.ndarray, np.ndarray]:
    """The start and the size of the middle of their overlap, in the first tile."""
    centres, radii = (one.shape / 2, expected + other.shape / 2), (one.radius, other.radius)
    low = np.maximum(*(centre - radius for centre, radius in zip(centres, radii, strict=True)))
    high = np.minimum(*(centre + radius for centre, radius in zip(centres, radii, strict=True)))
    size = np.minimum(high - low + 2 * margin, _MOST_WIDTH).astype(int)
    start = ((low + high - size) / 2).astype(int)
    start[0], size[0] = _richest_slices(one, start, size)
    return start, size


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


def _structure(tile: Tile, start: np.ndarray, size: np.ndarray) -> _Part:
    box = box_of(start, size)
    raw = tile.read(box, edge=True)
    return _Part(_filtered(raw), tile.inside(np.r_[box[1]], np.r_[box[2]]) > _RIM, raw)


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
