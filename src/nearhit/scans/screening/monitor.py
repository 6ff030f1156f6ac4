"""Checking a beam monitor against the clearest part of the frames.

A monitor can drift, change its gain after the flats, or sit behind the sample. Air does not.
"""

from typing import Literal

import numpy as np

_PATCHES, _FRAMES = 3, 3  # how many of the clearest patches, and of the flats and views compared
_SAME = 0.005  # in attenuation
_TOO_BRIGHT = 0.02  # in negative attenuation
_FRINGED = 0.15  # of the patches

Verdict = Literal["sound", "false course", "false step", "doubtful step"]


def flats_beside(levels: np.ndarray, taken_at: np.ndarray, first_projection: int) -> np.ndarray:
    """Which few flats had beam and were taken nearest to the start of the scan."""
    level = levels.mean(axis=1)
    lit = np.flatnonzero(level >= level.max() / 2)
    return lit[np.argsort(np.abs(taken_at[lit] - first_projection), kind="stable")[:_FRAMES]]


def judge(attenuation: np.ndarray, added: np.ndarray, apart: np.ndarray) -> tuple[Verdict, float]:
    """The verdict, and the monitor's step from `flats_beside` to the views next to them.

    `attenuation` is `[projection, patch]` against those flats, without the monitor. Following the
    monitor adds `added` to each projection, and `apart` is its distance in frames from the flats.
    """
    if len(attenuation) < 2 or not attenuation.size:
        return "sound", 1.0
    clearest = attenuation[:, np.argsort(attenuation.mean(axis=0), kind="stable")[:_PATCHES]]
    plain = clearest.mean(axis=1)
    if (plain + added).std() > 2 * plain.std() + _SAME / 2:
        return "false course", 1.0

    first = np.argsort(apart, kind="stable")[:_FRAMES]
    step, jitter = float(np.median(added[first])), np.median(np.abs(np.diff(added)))
    if abs(step) < _SAME + 3 * jitter:
        return "sound", 1.0
    noise = np.median(np.abs(np.diff(clearest - plain[:, None], axis=0)))
    # Fringes make a few patches brighter than air, so the very clearest are not asked.
    levels = np.sort(np.median(attenuation[first], axis=0))
    light = levels[: max(_PATCHES, round(_FRINGED * len(levels)))]
    air, air_if_followed = (np.sort(np.abs(light + by))[:_PATCHES].mean() for by in (0, step))
    like_the_flats = air < _SAME + 2 * noise and air_if_followed > air + _SAME
    if step > 0:  # a sheet that absorbs just what the beam gained looks like air
        return "doubtful step" if like_the_flats else "sound", float(np.exp(step))
    too_bright = light[-1] + step < -_TOO_BRIGHT - 3 * noise
    return "false step" if like_the_flats or too_bright else "sound", float(np.exp(step))
