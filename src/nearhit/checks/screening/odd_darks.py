"""Darks that disagree for another reason than light: damage, or their exposure."""

import numpy as np

from nearhit.checks.screening.beam import LEAST_CHANGE
from nearhit.errors import NearhitError
from nearhit.questions import Answer, ask
from nearhit.scans.frames import Frames
from nearhit.scans.prepare.pixel_values import few_of
from nearhit.scans.prepare.references import usual_exposure

SAME_EXPOSURE = 0.02
_ROUGHLY = 0.25
_OPEN_SHUTTER = 0.9  # of the beam
_SURE, _MOSTLY = 5, 0.5  # a correlation: in standard errors, and by itself


def too_dark(
    darks: Frames, levels: np.ndarray, brighter: np.ndarray, flats: Frames, checks: bool
) -> bool:
    """Whether the few darks that are not `brighter` are damaged, and the others saw no light.

    `levels` are the darks' patches, and `flats` are sound ones. With `checks`, doubt stops the run.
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
    if not 0 < share < _OPEN_SHUTTER:
        return False
    at = int(levels.mean(axis=1).argmin())
    damaged = _is_damaged(darks.read(at, at + 1)[0], pair, beam, share)
    if damaged is None and _settles(levels.mean(axis=1)):
        return True
    if damaged is None and checks:
        ask(
            f"{np.count_nonzero(~brighter)} of the darks in {darks.stack.name} read about "
            f"{darkest.mean():.4g}, and the others {usual.mean():.4g}: either those are damaged, "
            "or these saw light",
            Answer({"dark_file_name": "FILE"}, "with the right ones"),
        )
    return bool(damaged)


def _settles(means: np.ndarray) -> bool:
    """Whether the darks rise by ever smaller steps and then stay. Light would come at once."""
    first, later = np.split(np.diff(means), [3])
    return bool(len(later) and (first > 1.5 * np.r_[first[1:], np.abs(later).max()]).all())


def _is_damaged(
    darkest: np.ndarray, pair: np.ndarray, flats: np.ndarray, share: float
) -> bool | None:
    """Whether a `pair` of darks exceeds the `darkest` by no light. None if the signs conflict.

    As light, that excess would be this `share` of the beam in two `flats`.
    """
    darkest, pair, flats = (np.nan_to_num(each.astype(float)) for each in (darkest, pair, flats))
    own, excess, again, beam, later = map(_steps, (darkest, *(pair - darkest), *(flats - pair)))
    # Damage takes away some of the camera's own pattern, whereas light adds the beam's.
    chance = _SURE / np.sqrt(len(excess))
    of_camera = _correlation(excess, own) if darkest.any() else 1
    like_camera, like_beam = of_camera > chance, _correlation(excess, later) > chance
    noise, least = frame_noise(pair), share * frame_noise(flats) / 2  # light's shot noise
    added = noise - 2 * np.mean(excess * again)  # less the darkest's own
    if noise >= least:
        return None if not like_beam and (like_camera or added < least) else False
    if like_beam:  # a pattern that wanders adds to the flats' noise, so light can seem too quiet
        in_full = excess @ later > share * (beam @ later) / 2
        return False if in_full and not like_camera else None
    smooth = excess @ excess < share**2 * (beam @ beam) / 2
    if smooth or of_camera > _MOSTLY:
        return True
    wanders_alike = np.allclose([added, noise], share**2 * frame_noise(flats), _ROUGHLY, 0)
    return False if wanders_alike and not like_camera else None


def _correlation(first: np.ndarray, second: np.ndarray) -> float:
    return float(first @ second / (np.linalg.norm(first) * np.linalg.norm(second) or 1))


def frame_noise(pair: np.ndarray) -> float:
    """The variance from frame to frame, up to a factor. Smooth changes don't count."""
    first, second = pair
    return float(np.mean(_steps(first - second * first.sum() / second.sum()) ** 2))


def _steps(frame: np.ndarray) -> np.ndarray:
    """From each pixel to the next in its row, with those of hot pixels clipped."""
    steps = np.diff(frame, axis=1).ravel()
    most = np.quantile(np.abs(steps), 0.98)
    return steps.clip(-most, most)


def check_dark_current(
    darks: Frames, levels: np.ndarray, flats: Frames, beam: float, frames: Frames, used: float
) -> None:
    """Stop if darks of several exposures show that the level `used` doesn't suit these frames.

    `levels` are the sound darks' means, and `beam` is the flats' mean above their dark.
    """
    times, on_flats, own = (exposures_of(each) for each in (darks, flats, frames))
    if len(times) != len(levels) or not len(on_flats) or not len(own):
        return
    if np.ptp(times) <= 2 * SAME_EXPOSURE * times.max():
        return
    errors = np.polyval(np.polyfit(times, levels, 1), own) - used
    matched = np.isclose(own, usual_exposure(own), SAME_EXPOSURE, 0)
    errors[matched & np.isclose(times, usual_exposure(own), SAME_EXPOSURE, 0).any()] = 0
    if (error := np.mean(np.abs(errors) / (beam * own / np.median(on_flats)))) > LEAST_CHANGE:
        raise NearhitError(
            f"the darks in {darks.stack.name} grow with the exposure, so no one of them suits "
            f"frames of {own.min():.3g} to {own.max():.3g} s (off by {error:.1%} of the beam). "
            "Choose projections of one exposure with --start-proj and --end-proj, give darks of "
            "the frames' exposures, or pass corrected frames with --normalised"
        )


def exposures_of(frames: Frames) -> np.ndarray:
    times = np.zeros(0) if frames.exposures is None else frames.exposures[frames.indices]
    return times[np.isfinite(times) & (times > 0)]
