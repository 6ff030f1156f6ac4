"""What the views look like, under any geometry."""

import math

import numpy as np

from nearhit.lamino.solver.coarse import Cells

_BLOCKS = 16  # across a view; phase fringes cancel within one
_NEGATIVE_SHARE = 0.25
_UPRIGHT = 0.08  # of the change across the views: rods change less than this down them
_REPEATING = 2.0  # the power of the changes between pixels, over that of the pixels
_BROAD = 0.29  # of a change, what is left in blocks 4 times as wide. Noise leaves a quarter
_ACROSS = 2.0  # times the change between rows
_SLOW = 0.2  # of the change from one view to the next, which holds the noise
_SOME_VIEWS = 24
_PATCHES = 6  # across a view
_TEXTURED = 0.6  # 0 if each patch changes in one direction only, and 1 if in all alike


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
    # A scintillator hides noise from neighbouring pixels, but not from neighbouring views.
    between_views = float(np.median(abs(np.diff(means, 2, axis=0)))) * 0.6
    doubt = max(5 * noise / math.sqrt(pixels), 3 * between_views)

    def energy(values: np.ndarray) -> float:
        return float(np.sum(np.maximum(values - doubt, 0) ** 2))

    # Flats that were too dim make the air negative, but leave the sample above it.
    rim = np.median(means[..., [0, -1]], axis=(1, 2), keepdims=True)
    if energy(means - rim) > 10 * energy(rim - means) + _NEGATIVE_SHARE * energy(-means):
        return False
    return energy(-means) > _NEGATIVE_SHARE * energy(abs(means)) > doubt**2 * len(views)


def moves_across(views: np.ndarray) -> bool:
    """Whether mass moves between columns more than between rows, in views ordered by angle.

    Untilted, a turn about a horizontal axis would leave each column's mass as it is.
    """

    def change(profiles: np.ndarray) -> tuple[float, float]:
        profiles = profiles - profiles.mean(axis=1, keepdims=True)
        noise = float(np.diff(profiles, axis=0).var()) / 2
        return float(profiles.var(axis=0).mean()) - noise, noise

    (across, noise), (down, _) = (change(views.mean(axis=along)) for along in (1, 2))
    return across > max(_ACROSS * down, _SLOW * noise)


def shows_only_rods(views: np.ndarray) -> bool:
    """Whether what moves is the same in every row, as it is under any tilt."""
    _, across, down = _slopes(views)
    return bool(down.size and down.var(axis=2).mean() < _UPRIGHT * np.mean(across**2))


def shows_only_edges(views: np.ndarray) -> bool:
    """Whether what moves is long edges between broad shapes, and no texture."""
    moving, across, down = _slopes(views)
    # A lattice that lines up also makes parallel lines, but with no broad change across them.
    if not down.size or np.mean(across**2) > _REPEATING * moving.var(axis=2).mean():
        return False
    products = across * across, down * down, across * down
    xx, yy, xy = (block_means(each, _PATCHES)[0].astype(float) for each in products)
    return bool(4 * np.sum(xx * yy - xy**2) < _TEXTURED * np.sum((xx + yy) ** 2))


def shows_broad_shapes(views: np.ndarray) -> bool:
    """Whether something large moves, such as an outline. It may be too faint to show its edges."""

    def change(blocks: int) -> float:
        down, across = (Cells(0, n, blocks).overlap(np.arange(n) + 0.5, 1) for n in views.shape[1:])
        means = down.astype("f4") @ views @ across.T.astype("f4")
        return float((means - means.mean(axis=(1, 2), keepdims=True)).var(axis=0).mean())

    return change(_BLOCKS // 4) > _BROAD**2 * change(_BLOCKS)


def _slopes(views: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """What moves in some of the views, binned by two, and its changes across and down them."""
    moving = views[:: max(len(views) // _SOME_VIEWS, 1)] - views.mean(axis=0)
    moving = block_means(moving, views.shape[2] // 2)[0]
    across = np.diff(moving[:, 1:] + moving[:, :-1], axis=2)
    return moving, across, np.diff(moving[..., 1:] + moving[..., :-1], axis=1)
