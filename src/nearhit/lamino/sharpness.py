"""How sharp a trial slice is.

A wrong axis or tilt turns each point into a ring or an arc, and brings in rings from other depths.
That can raise the slice's contrast, but it always spreads edges over more pixels. So the measure
is how concentrated the gradient `g` is, mean|g| / (mean √|g|)², which doesn't depend on contrast.
"""

import numpy as np

_SCALES = 3
_CLEAR_PEAK = 1.02  # of the median score


def sharpness(image: np.ndarray, radius: float) -> float:
    """The geometric mean over three scales, within `radius` pixels of the centre. At least 1."""
    scores = []
    for _ in range(_SCALES):
        if min(image.shape) < 8:
            break
        image = (image[:-2] + image[2:]) + 2 * image[1:-1]
        image = (image[:, :-2] + image[:, 2:]) + 2 * image[:, 1:-1]
        down, across = image[2:, 1:-1] - image[:-2, 1:-1], image[1:-1, 2:] - image[1:-1, :-2]
        y, x = (np.arange(n, dtype=np.float32) - (n - 1) / 2 for n in down.shape)
        inside = y[:, None] ** 2 + x**2 <= max(radius, 1) ** 2
        size = np.sqrt((down * down + across * across)[inside])
        spread = float(np.sqrt(size).mean()) ** 2
        scores.append(float(size.mean()) / spread if spread else 1.0)
        image = image[:-1:2] + image[1::2]
        image, radius = image[:, :-1:2] + image[:, 1::2], radius / 2
    return float(np.prod(scores) ** (1 / len(scores))) if scores else 1.0


def stands_out(scores: np.ndarray) -> bool:
    """Whether the best score is far enough above the rest not to be noise."""
    return bool(scores.max() >= _CLEAR_PEAK * np.median(scores))
