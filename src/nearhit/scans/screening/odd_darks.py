"""Darks that disagree for another reason than light: damage, or their exposure."""

import numpy as np

from nearhit.errors import NearhitError
from nearhit.scans.frames import Frames
from nearhit.scans.prepare.pixel_values import few_of
from nearhit.scans.screening.beam import LEAST_CHANGE, NO_READING

_SAME_EXPOSURE = 0.02


def too_dark(darks: Frames, levels: np.ndarray, brighter: np.ndarray, flats: Frames) -> bool:
    """Whether the few darks that are not `brighter` are damaged, and the others saw no light.

    `levels` are the darks' patches, and `flats` are sound ones.
    """
    if 2 * brighter.sum() <= len(brighter):
        return False
    usual, darkest = np.median(levels[brighter], axis=0), levels[levels.mean(axis=1).argmin()]
    if 0 < np.mean(darkest == 0) < 1 and usual.min() > 0 and (darkest > 0.9 * usual).any():
        return True  # only a part of it arrived
    if len(flats) < 2:
        return False
    dimmest = np.flatnonzero(brighter)[np.argsort(levels[brighter].mean(axis=1), kind="stable")]
    pair, beam = few_of(darks.only(np.sort(dimmest[:2])), 2), few_of(flats, 2)
    share = (levels[dimmest[0]] - darkest).mean() / (np.median(beam) - darkest.mean())
    lacks_noise = _noise(pair) < share * _noise(beam) / 2
    # A pattern that wanders adds to the flats' noise, but lit darks would show that pattern too.
    at = int(levels.mean(axis=1).argmin())
    excess = _roughness(pair[0].astype(float) - darks.read(at, at + 1)[0])
    return bool(lacks_noise and excess < share**2 * _roughness(beam[0] - pair[0].astype(float)) / 2)


def _noise(pair: np.ndarray) -> float:
    """The variance from frame to frame, up to a factor. Smooth changes don't count."""
    first, second = np.nan_to_num(pair.astype(float))
    return _roughness(first - second * first.sum() / second.sum())


def _roughness(frame: np.ndarray) -> float:
    steps = np.abs(np.diff(np.nan_to_num(frame), axis=1))
    return float(np.mean(steps.clip(max=np.quantile(steps, 0.98)) ** 2))


def check_dark_current(
    darks: Frames, levels: np.ndarray, flats: Frames, beam: float, frames: Frames, used: float
) -> None:
    """Stop if darks of several exposures show that the level `used` doesn't suit these frames.

    `levels` are the sound darks' means, and `beam` is the flats' mean above their dark.
    """
    times, on_flats, own = (_exposures(each) for each in (darks, flats, frames))
    if len(times) != len(levels) or not len(on_flats) or not len(own):
        return
    if np.ptp(times) <= 2 * _SAME_EXPOSURE * times.max():
        return
    own = own[own > NO_READING * np.median(own)]  # the others are left out
    errors = np.polyval(np.polyfit(times, levels, 1), own) - used
    matched = np.isclose(own, np.median(own), _SAME_EXPOSURE, 0)
    errors[matched & np.isclose(times, np.median(own), _SAME_EXPOSURE, 0).any()] = 0
    if (error := np.mean(np.abs(errors) / (beam * own / np.median(on_flats)))) > LEAST_CHANGE:
        raise NearhitError(
            f"the darks in {darks.stack.name} grow with the exposure, so no one of them suits "
            f"frames of {own.min():.3g} to {own.max():.3g} s (off by {error:.1%} of the beam). "
            "Choose projections of one exposure with --start-proj and --end-proj, give darks of "
            "the frames' exposures, or pass corrected frames with --normalised"
        )


def _exposures(frames: Frames) -> np.ndarray:
    times = np.zeros(0) if frames.exposures is None else frames.exposures[frames.indices]
    return times[np.isfinite(times) & (times > 0)]
