"""How much lighter than its bulk a sample's lightest large part is, from a few projections.

Such a part casts a level shade wherever it reaches past the rest. That shows in a large patch even
far under one pixel's noise. The rim of a body is light too, but slopes.
"""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

_TILE, _PATCH = 4, 3  # blocks across a tile, and tiles across a patch
_LEVEL = 1.3  # the most that a level patch's deepest tile is over its mean, without noise
_LEAST_AREA = 0.005  # of the detector
_LOW = 0.02  # a quantile of the air, at two standard deviations


def lightest_share(blocks: np.ndarray, most_drift: float) -> float:
    """The lightest level shade over the deepest, or 1. Air's shade may be up to `most_drift`."""
    views, down, across = blocks.shape[0], *(size // _TILE for size in blocks.shape[1:])
    if min(down, across) < _PATCH:
        return 1.0
    whole = blocks[:, : down * _TILE, : across * _TILE]
    tiles = whole.reshape(views, down, _TILE, across, _TILE).mean(axis=(2, 4))
    patches = sliding_window_view(tiles, (1, _PATCH, _PATCH))
    means, deepest = patches.mean(axis=(3, 4, 5)), patches.max(axis=(3, 4, 5))
    air = means < most_drift
    low, drift = np.quantile(means[air], [_LOW, 0.5]) if air.any() else (0.0, 0.0)
    by_chance = np.median((deepest - means)[air]) if air.any() else 0.0
    means, deepest = means - drift, deepest - drift
    # Noise and the beam's flaws take air as far above its usual shade as below it.
    shades = np.sort(means[(means > 2 * (drift - low)) & (deepest < _LEVEL * means + by_chance)])
    rank = int(_LEAST_AREA * tiles.size)
    return float(shades[rank] / shades[-1 - rank]) if len(shades) > 2 * rank else 1.0
