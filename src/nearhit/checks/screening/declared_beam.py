"""What the exposure times and the beam monitor say of each projection and each flat."""

import numpy as np

from nearhit.checks.screening.beam import LEAST_CHANGE
from nearhit.scans.frames import Frames

_NO_READING = 0.1  # of the usual one: a monitor that reads less has failed, or had no beam
_NEAR = 3  # frames, over which the beam hardly changes


def by_exposure(projections: Frames, flats: Frames) -> tuple[np.ndarray, np.ndarray]:
    """Each projection's and each flat's exposure time, over the flats' mean."""
    own, theirs = (_valid(frames.exposures, frames) for frames in (projections, flats))
    if own is None:
        return np.ones(len(projections)), np.ones(len(flats))
    theirs = np.full(len(flats), own.mean()) if theirs is None else theirs
    return own / theirs.mean(), theirs / theirs.mean()


def readings(frames: Frames) -> np.ndarray | None:
    """The monitor's. Any that is too low for its exposure is taken from its neighbours."""
    if frames.monitor is None or (own := _valid(frames.monitor, frames)) is None:
        return None
    times = _valid(frames.exposures, frames)
    share = 1 if times is None else np.minimum(times / np.median(times), 1)
    values = frames.monitor.copy()
    values[frames.indices[own <= _NO_READING * np.median(own) * share]] = np.nan
    return _valid(values, frames)


def may_integrate(values: np.ndarray, exposures: np.ndarray) -> list[bool]:
    """Whether a monitor counts over the exposure: both answers if unsure, the likelier first.

    The frames are in the order taken. Only the steps at which the exposure changes can tell,
    since over a whole scan the beam may change by as much.
    """
    logs = np.log([values, exposures])
    read, timed = np.hstack([logs[:, lag:] - logs[:, :-lag] for lag in range(1, _NEAR + 1)])
    if not (changes := np.abs(timed) > LEAST_CHANGE).any():
        return [bool(np.std(logs[0] - logs[1]) < np.std(logs[0]))]
    followed = read[changes] @ timed[changes] / (timed[changes] @ timed[changes])
    nearer, farther = sorted([abs(followed), abs(followed - 1)])
    integrates = bool(followed > 0.5)
    return [integrates] if 2 * nearer < farther else [integrates, not integrates]


def _valid(values: np.ndarray | None, frames: Frames) -> np.ndarray | None:
    """Those of these frames. Missing ones are taken from neighbours."""
    if values is None:
        return None
    values = values[frames.indices]
    good = np.isfinite(values) & (values > 0)
    if not good.any():
        return None
    return np.interp(frames.indices, frames.indices[good], values[good])
