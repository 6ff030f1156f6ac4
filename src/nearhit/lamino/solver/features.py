"""How strong the small features are that a few projections show inside a solid body.

A feature is a spot that moves from view to view and stands out in every direction. The body's own
edges run on in one direction, and the detector's flaws stay where they are.
"""

import math

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from nearhit.lamino.solver.blocks import BLOCKS, in_blocks, largest_around

_RADIUS = 3  # of a spot, in blocks
_STRONGEST = 0.99  # a quantile
_CHANCE = 0.45  # of single blocks' spots: somewhat more than averaging nine leaves of white noise
_FEWEST = 1000  # blocks inside the shadow
_ZOOM = 4
_REACHES = 3, 5, 8, 13  # pixels: the radii of the markers that are looked for


def measure_features(projections: np.ndarray, air: float, spread: float) -> float:
    """An attenuation, or 0 if noise explains every spot. The shadow is what is deeper than `air`.

    A large detector's blocks would hide fine features, so its middle is also looked at closely.
    Infinite if the shadow is too small to tell.
    """
    found = [_beyond_chance(projections, air, spread)]
    _, height, width = projections.shape
    if width >= 2 * _ZOOM * BLOCKS:
        side = width // _ZOOM
        top, left = max(height - side, 0) // 2, (width - side) // 2
        middle = projections[:, top : top + side, left : left + side]
        found.append(_beyond_chance(middle, air, spread))
    return max((each for each in found if each is not None), default=math.inf)


def marker_density(projections: np.ndarray) -> float:
    """The attenuation per voxel of a small part that casts most views' deepest shade, if one does.

    Beside the long rays through its body, even a very dense one casts no deep shade.
    """
    rim = max(_REACHES)
    around, patches = np.arange(-rim - 1, rim + 2), []
    for view in projections:
        row, column = np.unravel_index(view.argmax(), view.shape)
        patches.append(
            view.take(row + around, 0, mode="clip").take(column + around, 1, mode="clip")
        )
    smooth = np.median(sliding_window_view(np.array(patches), (1, 3, 3)), axis=(3, 4, 5))
    spots = [_spots(_trimmed(smooth, rim - reach), reach) / (2 * reach) for reach in _REACHES]
    return float(np.median(np.max(spots, axis=0)))


def _beyond_chance(projections: np.ndarray, air: float, spread: float) -> float | None:
    """None if the shadow is too small or too thin to tell."""
    blocks, pixels = in_blocks(projections)
    inside = np.abs(blocks) > air
    for _ in range(_RADIUS + 1):
        inside = ~largest_around(~inside)
    if np.count_nonzero(inside := _trimmed(inside, _RADIUS + 1)) < _FEWEST:
        return None
    moving = (blocks - blocks.mean(axis=0)).astype(np.float32)
    smooth = moving[:, :-2] + moving[:, 1:-1] + moving[:, 2:]
    smooth = (smooth[..., :-2] + smooth[..., 1:-1] + smooth[..., 2:]) / 9
    spots, specks = _spots(smooth, _RADIUS), _trimmed(_spots(moving, 1), _RADIUS)
    strongest, noise = (float(np.quantile(each[inside], _STRONGEST)) for each in (spots, specks))
    shared = 1 + (spread - 1) / 2 / pixels  # larger blocks share less of a scintillator's blur
    return math.sqrt(max(strongest**2 - (_CHANCE * shared * noise) ** 2, 0.0))


def _spots(images: np.ndarray, reach: int) -> np.ndarray:
    """How far each place stands out in every direction, which the body's own edges don't."""
    middle, bends = _trimmed(images, reach), []
    for way in (0, reach), (reach, 0), (reach, reach), (reach, -reach):
        sides = _trimmed(images, reach, *way) + _trimmed(images, reach, -way[0], -way[1])
        bends.append(np.abs(middle - sides / 2))
    return np.asarray(np.minimum.reduce(bends))


def _trimmed(images: np.ndarray, rim: int, down: int = 0, across: int = 0) -> np.ndarray:
    """Without a rim, and moved by at most that much."""
    height, width = (max(size - 2 * rim, 0) for size in images.shape[1:])
    return images[:, rim + down : rim + down + height, rim + across : rim + across + width]
