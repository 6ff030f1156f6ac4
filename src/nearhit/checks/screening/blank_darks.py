"""Telling darks that were never filled from a photon counter's, which really are all zero."""

import numpy as np

from nearhit.questions import Answer, ask
from nearhit.scans.frames import Frames

_OPEN_SHUTTER = 0.5  # of the flat
_STEADY = 0.02
_FLATS, _POISSON = 8, 0.05  # how many are read, and how nearly their variance must be their mean


def never_filled(darks: Frames, levels: np.ndarray, flats: Frames, checks: bool) -> np.ndarray:
    """Marks the darks that are zero although the detector has an offset. `levels` are patches'."""
    zero = np.count_nonzero(levels, axis=1) == 0
    others, means = np.flatnonzero(~zero), levels[~zero].mean(axis=1)
    if not zero.any() or not len(others) or np.median(levels[others]) <= 1:
        return np.zeros(len(zero), bool)
    if 2 * zero.sum() < len(zero):
        return zero
    dimmest, usual = others[means.argmin()], len(flats) // 2
    dark = np.nan_to_num(darks.read(dimmest, dimmest + 1)[0].astype(float))
    flat = np.nan_to_num(flats.read(usual, usual + 1)[0].astype(float))
    level, share = np.median(dark), np.median(dark) / max(np.median(flat), 1)
    spread, rest = _variance(dark), _variance(dark - share * flat)
    if level <= 1 or share > _OPEN_SHUTTER or rest < spread / 4:
        return np.zeros(len(zero), bool)  # they show the beam
    if not level / 2 < min(spread, rest) < 2 * level:
        return zero  # light would have its shot noise
    several = np.count_nonzero(means < means.min() * (1 + _STEADY)) > 1
    if checks and (several or not count_photons(flats)):
        ask(
            f"{zero.sum()} of the darks in {darks.stack.name} are zero, and the others about "
            f"{level:.3g}: either those were never filled, or these saw light",
            Answer({"dark_file_name": "FILE"}, "with the right ones"),
        )
    return np.zeros(len(zero), bool)


def count_photons(flats: Frames) -> bool:
    """Whether their noise may be that of single photons, with no gain or offset."""
    if len(flats) < 2:
        return True
    frames = np.nan_to_num(flats.read(0, _FLATS)[:, :: 1 + len(flats.rows) // 64].astype(float))
    steps = np.diff(frames, axis=0) / np.sqrt(np.maximum(frames[1:] + frames[:-1], 1))
    error = np.sqrt(3 / steps.size)
    return bool(abs(np.median(steps.var(axis=(1, 2))) - 1) < max(_POISSON, 4 * error))


def _variance(frame: np.ndarray) -> float:
    """Without the hot and dead pixels."""
    return float(frame.clip(*np.quantile(frame, [0.02, 0.98])).var())
