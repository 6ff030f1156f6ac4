"""Whether a solved scan's views disagree about where the sample is, as on a stage that moves."""

import math

import numpy as np

_SHOWN = 0.65  # of half a pixel's jitter: the volume takes up the rest, and more of a larger one
_BLOCK = 6  # sampled pixels a side, whose noise may be shared, as after phase retrieval
_BEYOND_CHANCE = 3.0  # times the square that noise gives, which the volume's own noise can double
_NOTICED = 0.3  # pixels, so that half a pixel is noticed in a noisy scan too


def disagreement(residual: np.ndarray, slopes: np.ndarray) -> float:
    """The pixels by which a few views lie off the volume's shadows, beyond what noise explains.

    `residual` is `[view, row, column]`, and `slopes` the shadows' `[view, pixel, 2]` there.
    """
    squares = []
    for misfit, slope in zip(residual.reshape(len(slopes), -1), slopes, strict=True):
        slope, misfit = slope - slope.mean(axis=0), misfit - misfit.mean()
        inverse = np.linalg.pinv(slope, rtol=0.05)
        shift = inverse @ misfit
        chance = (inverse * (misfit - slope @ shift)).reshape(2, *residual.shape[1:])
        for axis in (1, 2):
            chance = np.add.reduceat(chance, np.arange(0, chance.shape[axis], _BLOCK), axis)
        squares.append([shift**2, np.sum(chance**2, axis=(1, 2))])
    seen, by_chance = np.mean(squares, axis=(0, 2))
    return math.sqrt(seen - by_chance) if seen > _BEYOND_CHANCE * by_chance else 0.0


def shaking_notice(residual: np.ndarray, slopes: np.ndarray, bin_factor: int) -> str:
    if (pixels := disagreement(residual, slopes) / _SHOWN) < _NOTICED:
        return ""
    return (
        f"the views disagree by some {pixels * bin_factor:.1f} pixels or more about where the "
        "sample is, which blurs the volume. If the stage jitters, wobbles or drifts, pass --align"
    )
