"""How sharp a trial slice is.

A wrong axis or tilt turns each point into a ring or an arc, and brings in rings from other depths.
That can raise the slice's contrast, but it always spreads edges over more pixels. So the measure
is how concentrated the gradient `g` is, mean|g| / (mean √|g|)², which doesn't depend on contrast.
"""

import numpy as np

from nearhit.trials import _sharpness

_SMALLEST_SCALE = 256  # pixels across; coarser than this, a wrong tilt no longer shows
_CLEAR_PEAK = 1.02  # of the median score


def sharpness(image: np.ndarray, radius: float) -> float:
    """The measure within `radius` pixels of the centre. It is at least 1.

    A large slice is also scored at half its size, and so on, because its finest scale is often
    noise alone.
    """
    if len(image) < 8:
        return 1.0
    scores: list[float] = []
    while not scores or len(image) >= _SMALLEST_SCALE:
        rough, image = image, np.empty(np.subtract(image.shape, 4), np.float32)
        _sharpness.smooth(np.ascontiguousarray(rough, np.float32), image)
        scores.append(_concentration(image, radius))
        image = image[:-1:2] + image[1::2]
        image, radius = image[:, :-1:2] + image[:, 1::2], radius / 2
    return float(np.prod(scores) ** (1 / len(scores)))


def _concentration(image: np.ndarray, radius: float) -> float:
    sizes, roots, count = _sharpness.gradients(image, max(radius, 1))
    return sizes * count / roots**2 if roots else 1.0


def stands_out(scores: np.ndarray) -> bool:
    """Whether the best score is far enough above the rest not to be noise."""
    return bool(scores.max() >= _CLEAR_PEAK * np.median(scores))
