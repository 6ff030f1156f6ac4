"""What the frames outside a chosen range may say about the beam inside it.

They alone show how far it fell between the flats and the range. But they may have been cut off for
being bad, and the sample may have changed since. `attenuation` is `[projection, patch]`.
"""

import numpy as np

from nearhit.checks.screening.beam import REPEATS, beside_smooth_beam, unexplained
from nearhit.checks.screening.levels import thirds

_AIR, _LEAST_PATCHES = 0.01, 3
_ROUGH = 0.3  # of a change: how much a smooth course, or the frames, may stray from it
_UNLIKE = 0.1  # and how much it may differ between the light and the dark parts of the frame
_OWN_PACE = 1 / 3  # of the whole scan's


def has_air(attenuation: np.ndarray, most: float = np.inf) -> bool:
    """Whether the clearest patches match the flats, both early and late."""
    halves = np.array_split(attenuation, min(2, len(attenuation)))
    clearest = np.sort([np.median(half, axis=0) for half in halves])[:, :_LEAST_PATCHES]
    levels = clearest.mean(axis=1)
    return bool(np.abs(levels).max() < _AIR and levels.max() < most)


def is_one_drift(
    attenuation: np.ndarray,
    added: np.ndarray,
    chosen: np.ndarray,
    times: np.ndarray,
    angles: np.ndarray,
) -> bool:
    """Whether the frames bear out `added` as a smooth, even change that goes on in the range."""
    if not goes_on(added, chosen, times):
        return False
    if has_air((attenuation - added[:, None])[chosen]):
        return True
    both = np.c_[added, thirds(attenuation)]
    both = unexplained(both, angles) if np.ptp(angles) > REPEATS else both - both.mean(axis=0)
    course, left = both[:, 0], both[:, 1:] - both[:, :1]
    even = np.ptp(course @ left) < _UNLIKE * (course @ course)
    return bool(even and left.std(axis=0).max() < _ROUGH * course.std())


def may_have_changed(
    attenuation: np.ndarray, added: np.ndarray, chosen: np.ndarray, times: np.ndarray
) -> bool:
    """Whether the chosen frames go along with `added`, or others are clearer than they are.

    Frames that are only darker, or outshine the flats, are what users cut off.
    """
    light, course = thirds(attenuation)[:, 0], added[chosen] - added[chosen].mean()
    along = np.ptp(course) > _AIR and course @ light[chosen] > course @ course / 2
    along = along and goes_on(added, chosen, times)
    others = light[~chosen & (light > -2 * _AIR)]
    return bool(along or (others < np.quantile(light[chosen], 0.1) - _AIR / 2).any())


def goes_on(added: np.ndarray, chosen: np.ndarray, times: np.ndarray) -> bool:
    """Whether a change is smooth, and the chosen frames have their share of it."""
    pace = np.ptp(added[chosen]) * np.ptp(times) > _OWN_PACE * np.ptp(added) * np.ptp(times[chosen])
    return bool(pace and beside_smooth_beam(added, times).std() < _ROUGH * added.std())
