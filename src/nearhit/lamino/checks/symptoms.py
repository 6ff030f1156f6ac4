"""Mistakes that show in a scan's views under any tilt and axis."""

import math
from statistics import NormalDist

import numpy as np

from nearhit.lamino.checks.sampling import around_the_arc

_BLOCKS = 16  # across a view; phase fringes cancel within one
_NEGATIVE_SHARE = 0.25
_LEAST_BLOCKS = 128  # in a view that is compared with others; fewer can be alike by chance
_ALIKE = 0.5  # of the usual squared distance between views
_BROKEN_SHARE = 0.1
_COARSE_BLOCKS = 8  # across a view; what moves stays within one from a view to the next
_FEWEST_VIEWS, _PATTERNS = 48, 4
_STEADY = 3.5  # standard deviations of the correlation between unrelated views
_SMOOTH = 0.88  # the correlation between neighbours of a pattern that surely is in order
_FLARE = 4.5  # noise exceeds the logarithm of its count by this much once in 90 scans
_SCALES = 8, 16, 32, 64  # blocks across a view
_SPIKE = 3.0  # standard deviations of a view's blocks
_CONTINUOUS = 5.0  # standard deviations of chance: such neighbours are true ones
_SMOOTHER = 4.0  # standard deviations of chance
_REGULAR = 2.0  # standard deviations of chance
_LEAST_PASS = 8  # views in one pass of an interlaced scan
_SPARED = 0.03  # of the other steps may exceed the least jump, for each jump after the first
_JUMP = 1.2  # of the largest squared distance between neighbours in the right order
_AS_SMOOTH = 0.95  # of the mean squared distance between the stated neighbours
_ALONE = 1.0  # of the larger step beside it, by which a single jump must exceed that
_TWINS = 3  # pairs that may be of one view taken twice
_STANDS_OUT = 1.1  # of the likeness that the closest pairs have by chance
_ABOVE_NOISE = 1.15  # of the strongest pattern that noise would make


def block_means(views: np.ndarray, blocks: int) -> tuple[np.ndarray, int]:
    """The views in about `blocks` columns, and the number of pixels in a block."""
    count, height, width = views.shape
    across = max(width // blocks, 1)
    down = min(across, height)
    rows, cols = height // down, width // across
    bands = views[:, : rows * down, : cols * across].reshape(count, rows, down, -1).sum(axis=2)
    means = bands.reshape(count, rows, cols, across) @ np.full(across, 1 / (down * across), "f4")
    return means, down * across


def is_negative(views: np.ndarray) -> bool:
    """Whether much of the sample needs negative values to explain it."""
    means, pixels = block_means(views, _BLOCKS)
    noise = float(np.median(abs(np.diff(views[:: len(views) // 8, ::2], 2)))) * 0.6
    doubt = 5 * noise / math.sqrt(pixels)

    def energy(values: np.ndarray) -> float:
        return float(np.sum(np.maximum(values - doubt, 0) ** 2))

    # Flats that were too dim make the air negative, but leave the sample above it.
    rim = np.median(means[..., [0, -1]], axis=(1, 2), keepdims=True)
    if energy(means - rim) > 10 * energy(rim - means) + _NEGATIVE_SHARE * energy(-means):
        return False
    return energy(-means) > _NEGATIVE_SHARE * energy(abs(means)) > doubt**2 * len(views)


def absorbs(views: np.ndarray) -> bool:
    """Whether there is a sample at all, as opposed to noise around zero."""
    levels = views.mean(axis=(1, 2))
    return bool(abs(levels.mean()) > 2 * levels.std() + 1e-6)


def moving_part(views: np.ndarray) -> tuple[np.ndarray, float]:
    """What changes from view to view, as `[view, block]`, and the variance that noise gives it."""
    means, pixels = block_means(views, _COARSE_BLOCKS)
    moving = (means - means.mean(axis=0)).reshape(len(views), -1)
    noise = np.mean(np.diff(views[::4] - views.mean(axis=0), 2) ** 2) / 6 / pixels
    return moving - moving.mean(axis=1, keepdims=True), float(noise)


def _patterns(views: np.ndarray, angles: np.ndarray) -> tuple[float, bool]:
    """How smoothly the strongest patterns change with the angle, and whether they exceed the noise.

    The first is the best correlation between neighbouring views. A pattern is summed over a whole
    view, so it shows through noise that hides any likeness of two views.
    """
    moving, noise = moving_part(views)
    courses, strengths, _ = np.linalg.svd(moving[around_the_arc(angles)[0]], full_matrices=False)
    courses = courses[:, :_PATTERNS] * (strengths[:_PATTERNS] > 1e-4 * strengths[0])
    # Noise that neighbouring pixels share shows only in the strength of the lesser patterns.
    shared = np.median(strengths) ** 2 / (max(moving.shape) - min(moving.shape) / 3)
    by_chance = math.sqrt(max(noise, shared)) * np.sqrt(moving.shape).sum()
    strong = len(strengths) >= 2 * _PATTERNS and strengths[1] > _ABOVE_NOISE * by_chance
    return float(np.sum(courses[1:] * courses[:-1], axis=0).max()), bool(strong)


def shows_turning(views: np.ndarray, angles: np.ndarray) -> bool:
    """Whether something moves through the views as the sample turns."""
    return _patterns(views, angles)[0] > _STEADY / math.sqrt(len(views))


def shows_a_lattice(views: np.ndarray) -> bool:
    """Whether a frequency flares up in a few views, as it does when a lattice lines up."""
    mean = views.mean(axis=0)
    power = np.array([abs(np.fft.rfft2(view - mean)[:, 2:]) ** 2 for view in views])
    power /= power.mean(axis=0) + 1e-30
    power /= power.mean(axis=(1, 2), keepdims=True) + 1e-30
    return bool(power.max() > math.log(power.size) + _FLARE)


def is_shuffled(views: np.ndarray, angles: np.ndarray) -> bool:
    """Whether the views' strongest patterns all come and go at random as the angle grows."""
    if len(views) < _FEWEST_VIEWS:
        return False
    steadiness, strong = _patterns(views, angles)
    if not strong or steadiness >= _STEADY / math.sqrt(max(len(views), 100)):
        return False
    return max(_continuity(_likeness(views, blocks), angles) for blocks in _SCALES) < _CONTINUOUS


def _likeness(views: np.ndarray, blocks: int) -> np.ndarray:
    """`[view, view]`: the correlation of what moves, in standard deviations among all pairs."""
    moving = block_means(views, blocks)[0].reshape(len(views), -1)
    moving -= moving.mean(axis=0)
    moving -= moving.mean(axis=1, keepdims=True)
    moving /= moving.std(axis=1, keepdims=True) + 1e-20
    moving = moving.clip(-_SPIKE, _SPIKE)
    products = moving @ moving.T
    pairs = products[np.triu_indices(len(views), 1)]
    return (products - pairs.mean()) / (pairs.std() + 1e-20)


def _continuity(likeness: np.ndarray, angles: np.ndarray) -> float:
    """How alike the views at neighbouring angles are, in standard deviations of chance."""
    order = around_the_arc(angles)[0]
    return float(likeness[order[:-1], order[1:]].sum() / math.sqrt(len(order) - 1))


def runs_smoother(views: np.ndarray, rival: np.ndarray, angles: np.ndarray) -> bool:
    """Whether the neighbours under the `rival` angles are surely more alike than under `angles`."""
    scales = (_likeness(views, blocks) for blocks in _SCALES)
    gains = [_continuity(each, rival) - _continuity(each, angles) for each in scales]
    return max(gains) > _SMOOTHER


def starts_again(views: np.ndarray, rival: np.ndarray, angles: np.ndarray) -> bool:
    """Whether the views jump just where the `rival` angles go back, and have no jump under those.

    `angles` rise or fall steadily. A symmetric sample is smooth in both orders.
    """
    back = np.diff(rival) * np.diff(angles) < 0
    if not 0 < back.sum() <= len(views) / _LEAST_PASS:
        return False
    for blocks in _SCALES:
        means = block_means(views, blocks)[0].reshape(len(views), -1)
        means -= means.mean(axis=1, keepdims=True)
        stated, other = (
            np.sum(np.diff(each, axis=0) ** 2, axis=1) for each in (means, means[rival.argsort()])
        )
        usual = np.quantile(stated[~back], max(1 - _SPARED * (back.sum() - 1), 0.5))
        jumps = stated[back].min() > max(usual, _JUMP * other.max())
        # A lattice flares up in one view as it lines up, which makes two large steps in a row.
        beside = np.maximum(np.roll(stated, 1), np.roll(stated, -1))[back]
        alone = stated[back].mean() > (1 + _ALONE / math.sqrt(back.sum())) * beside.mean()
        if jumps and alone and other.mean() < _AS_SMOOTH * stated[~back].mean():
            return True
    return False


def has_lost_its_neighbours(views: np.ndarray, angles: np.ndarray) -> bool:
    """Whether each view is like a few others, which are not those at the next angles.

    Noise, and a beam that flickers, make no few pairs stand out from the rest.
    """
    count = len(views)
    if count < _FEWEST_VIEWS:
        return False
    scales = [_likeness(views, blocks) for blocks in _SCALES]
    if max(_continuity(each, angles) for each in scales) > _STEADY:
        return False
    first, second = np.triu_indices(count, 1)
    ranks = np.arange(_TWINS, count // 2)
    by_chance = np.mean([NormalDist().inv_cdf(1 - (rank + 1) / len(first)) for rank in ranks])
    pairs = max((each[first, second] for each in scales), key=lambda x: np.sort(x)[~ranks].mean())
    closest = np.argsort(-pairs)[: count // 2]
    # A lattice in the right order looks the same again after a multiple of 30 degrees.
    turned = np.cos(12 * (angles[first] - angles[second])[closest])
    regular = turned.sum() > _REGULAR * math.sqrt(len(closest) / 2)
    return bool(pairs[closest[ranks]].mean() > _STANDS_OUT * by_chance and not regular)


def is_out_of_order(views: np.ndarray, angles: np.ndarray) -> bool:
    """Whether views that are said to be neighbours are much more like views said to be far off."""
    if views[0].size < _LEAST_BLOCKS // 2:
        return False
    if _patterns(views, angles)[0] > _SMOOTH:  # a lattice can look more alike from far off
        return False
    order, along = around_the_arc(angles)
    across = max(_BLOCKS, math.isqrt(_LEAST_BLOCKS * views.shape[2] // views.shape[1]))
    means = block_means(views, across)[0].reshape(len(views), -1)[order]
    means = means - means.mean(axis=0)
    means -= means.mean(axis=1, keepdims=True)
    products = means @ means.T
    unlike = np.add.outer(products.diagonal(), products.diagonal()) - 2 * products
    apart = np.pi - abs(abs(np.subtract.outer(along, along)) - np.pi)
    # A view has a true neighbour on each side, so two others must look more like it.
    rivals = np.where(apart[:-1] > 1.5 * np.diff(along)[:, None] + 1e-9, unlike[:-1], np.inf)
    closest = np.partition(rivals, 1, axis=1)[:, 1]
    # A symmetric sample looks the same from far off too, but then its neighbours are also alike.
    stated, alike = unlike.diagonal(1), _ALIKE * np.median(unlike)
    broken = (stated > np.maximum(1.5 * closest, alike)) & (closest < alike)
    return bool(broken.mean() > _BROKEN_SHARE)
