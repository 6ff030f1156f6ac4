"""Recognising a sheet that is wider than the detector, whose faces therefore cast no shadow."""

import numpy as np

from nearhit.lamino.checks.symptoms import block_means, moving_part

_BLOCKS = 8  # across a view
_EVEN = 0.5  # of the darkest blocks' absorption: the least that the lightest have behind a sheet
_DARKER = 1.18  # of the mean absorption
_BY_CHANCE = 1.15  # of the variance that the noise should give
_FAINT = 0.01  # of the absorption: a flickering beam, or noise that pixels share, gives this much


def is_sheet(views: np.ndarray) -> bool:
    """Whether the sample covers the whole of the `[view, row, col]` views, about evenly."""
    lightest, darkest = np.quantile(block_means(views, _BLOCKS)[0].mean(axis=0), [0.05, 0.95])
    return bool(lightest > _EVEN * darkest > 0)


def stands_out(views: np.ndarray) -> bool:
    """Whether a part of the views is always much darker, as a small sample behind a window is."""
    blocks = block_means(views, _BLOCKS)[0].mean(axis=0)
    return bool(np.quantile(blocks, 0.95) > _DARKER * blocks.mean())


def is_featureless(views: np.ndarray) -> bool:
    """Whether next to nothing moves in the views as the sample turns."""
    moving, noise = moving_part(views)
    return bool(moving.var() < _BY_CHANCE * noise + (_FAINT * views.mean()) ** 2)
