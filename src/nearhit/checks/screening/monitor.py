"""Checking a beam monitor against the clearest part of the frames.

A monitor can drift, change its gain after the flats, or sit behind the sample. Air does not.
"""

from typing import Literal

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

_PATCHES, _FRAMES = 3, 3  # how many of the clearest patches, and of the flats and views compared
_SAME = 0.005  # in attenuation
_TOO_BRIGHT = 0.02  # in negative attenuation
_STEADY = 1.3  # times the noise of the quietest patches
_FRINGED = 0.15  # of the patches
_LEAST_VIEWS, _FARTHEST = 12, 20
_SURE = 8  # standard errors

Verdict = Literal["sound", "false course", "false step", "doubtful step"]


def flats_beside(levels: np.ndarray, taken_at: np.ndarray, first_projection: int) -> np.ndarray:
    """Which few flats had beam and were taken nearest to the start of the scan."""
    level = levels.mean(axis=1)
    lit = np.flatnonzero(level >= level.max() / 2)
    return lit[np.argsort(np.abs(taken_at[lit] - first_projection), kind="stable")[:_FRAMES]]


def without_jitter(
    readings: np.ndarray, mean: np.ndarray, seen: np.ndarray, angles: np.ndarray
) -> np.ndarray | None:
    """The slow part of the `readings`' logarithms, if the frames surely lack their quick part.

    `mean` is the mean attenuation of the `seen` projections, without the monitor.
    """
    if len(seen) < _LEAST_VIEWS:
        return None
    reach = min(max(4, len(readings) // 16), _FARTHEST)
    windows = sliding_window_view(np.pad(readings, reach, "reflect"), 2 * reach + 1)
    slow = np.median(windows, axis=1)  # which keeps the steps of a top-up
    if (readings - slow).std() < _SAME / 2:
        return None
    # The sample's own changes hardly bend from one angle to the next.
    order = np.argsort(angles[seen], kind="stable")
    parts = np.stack([(readings - slow)[seen], slow[seen], -mean], axis=1)
    *courses, light = np.diff(parts[order], 2, axis=0).T
    solver = np.linalg.pinv(model := np.transpose(courses))
    shares = solver @ light
    error = (light - model @ shares).std() * np.linalg.norm(solver[0])
    return slow if shares[0] < 0.5 and 1 - shares[0] > _SURE * error else None


def is_only_noise(readings: np.ndarray, slow: np.ndarray, flats: int) -> bool:
    """Whether logarithms of readings over the mean of that many `flats` show no change of beam."""
    noise, parts = (readings - slow).std(), np.array_split(readings, 8)
    changes = np.ptp([part.mean() for part in parts]) > 6 * noise / np.sqrt(len(parts[0]))
    steps = abs(readings.mean()) > 3.5 * noise * np.sqrt(1 / flats + 1 / len(readings))
    return not (changes or steps)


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
    like_the_flats |= _steady_patches_match(attenuation[np.argsort(apart, kind="stable")], step)
    if step > 0:  # a sheet that absorbs just what the beam gained looks like air
        return "doubtful step" if like_the_flats else "sound", float(np.exp(step))
    too_bright = light[-1] + step < -_TOO_BRIGHT - 3 * noise
    return "false step" if like_the_flats or too_bright else "sound", float(np.exp(step))


def _steady_patches_match(attenuation: np.ndarray, step: float) -> bool:
    """Whether the clear patches that nothing crosses match the flats, and surely lack that step.

    The views nearest to the flats come first. Noise makes the clearest patches seem clearer than
    air, so these are chosen by how little they change.
    """
    if len(attenuation) < _LEAST_VIEWS:
        return False
    levels = attenuation.mean(axis=0)
    changes = attenuation - np.median(attenuation[:, levels <= np.median(levels)], axis=1)[:, None]
    spread = changes.std(axis=0)
    noise = np.median(np.sort(spread)[: 2 * _PATCHES])
    steady = (spread < _STEADY * noise) & (levels < np.sort(levels)[:_PATCHES].mean() + 3 * noise)
    if steady.sum() < _PATCHES:
        return False
    level = abs(attenuation[:_LEAST_VIEWS, steady].mean())
    error = noise * np.sqrt((1.5 / _FRAMES + 1 / _LEAST_VIEWS) / steady.sum())
    return bool(level < min(_SAME + 2 * error, abs(step) / 3) and abs(step) > 5 * error)
