"""Which of the fitted offsets counts as none. That sets the volume's mean density, and no more.

Under a changing beam it is the offset beside the flats. A plate that leans adds a cosine of the
angle, and is as thick as that cosine's middle says. Where the offsets may be either and the two
densities differ, only the user knows. See journal/bugs/screening/a-lean-read-as-a-changing-beam.md.
"""

import math
from typing import NamedTuple

import numpy as np

from nearhit.lamino.geometry import is_full_turn

_ROUNDING = 1e-5  # an attenuation
_MATTERS = 0.02  # of the density
_STEEPEST_LEAN = math.radians(5)  # of a plate that a user may have taken for level
_NOT_CLOSING = 0.015, 0.035
"""Shares of the offsets' variance that don't repeat: a sample's most, and a beam's least."""
_WITHIN_ERRORS = 1.5, 2.0
"""Times the offsets' error: the most that a lean leaves of them, and the least that refutes it."""
_CLEARLY_BETTER = 1.5  # times: how much less a lean or a smooth beam leaves than the other
_THINNEST = 0.9  # of the way from a cosine's middle to its least: a sag could start from here
_RIPPLES = 0.8, 1.2  # in each turn: a beam's, which must fit worse than a lean's one
_END = 0.1  # of the offsets' range, within which a scan's end is at their least or their most


class Errors(NamedTuple):
    """About how far off offsets are: in their cosine of the angle, and in the rest."""

    cosine: float
    rest: float


class Level(NamedTuple):
    """The offset that counts as none, and from 0 to 1 whether the offsets are a lean's."""

    zero: float
    leans: float = 0.0
    doubt: float = 0.0
    """If they may as well be a lean's as a beam's: the share of the density that depends on it."""


def beside_harmonics(values: np.ndarray, angles: np.ndarray, orders: list[int]) -> np.ndarray:
    """What is left of the values after cosines of these multiples of the angle."""
    turns = np.outer(angles, orders)
    return _beside(values, np.hstack([np.cos(turns), np.sin(turns)]))


def find_level(
    offsets: np.ndarray,
    angles: np.ndarray,
    known: slice,
    errors: Errors,
    attenuation: float,
    tilt: float,
    beam_changes: bool,
) -> Level:
    """The `known` views had the flats' beam, and `attenuation` is the mean of all.

    `beam_changes` is the user's word.
    """
    change, mean = offsets - offsets.mean(), float(offsets.mean())
    if not change.min() < 0:
        return Level(mean)
    attenuation = max(attenuation, -2 * change.min())
    cosine = change - beside_harmonics(change, angles, [0, 1])
    middle = _level_plate(attenuation + change, angles) - attenuation
    off_cosine = float((change - cosine).std())
    zero = _zero_without_a_lean(change, angles, known, errors)
    swing = 2 * math.sin(min(np.ptp(angles), math.pi) / 2)  # a cosine's largest over these angles
    slope = np.ptp(cosine) / max(swing, _ROUNDING) / attenuation
    # The path is 1 / (1 + slope cos), which is not quite a cosine.
    left = (off_cosine - slope / 2 * cosine.std()) / errors.rest
    may_lean = _is_slight(slope, tilt) * float(np.interp(left, _WITHIN_ERRORS, (1, 0)))
    leans = max(may_lean, _closes(change, angles, [0, 1]))
    mixed, settles = zero + leans * (middle - zero), _ends_at_extremes(change, angles)

    if is_full_turn(angles):
        if leans < 1 and not (settles or beam_changes):
            found = _middle_beside_a_drift(change, angles, known, errors, attenuation, tilt)
            if found is not None and abs(found - mixed) > _MATTERS * attenuation:
                return Level(mean + found, 1.0)
        may_be_beam = cosine[known].mean() < _THINNEST * cosine.min()
    else:
        off_parabola = _beside(change, np.vander(angles - angles.mean(), 3)).std()
        may_be_beam = beam_changes or off_parabola < _CLEARLY_BETTER * off_cosine
        may_lean *= off_cosine < _CLEARLY_BETTER * off_parabola
    # Views that had the same beam can differ only by the sample.
    is_sample = np.ptp(cosine[known]) > np.ptp(cosine) / 2
    if is_sample or not may_be_beam:
        doubt = abs(mixed - zero) / attenuation
        is_open = settles and doubt > _MATTERS and not (is_sample or is_full_turn(angles))
        return Level(mean + mixed, leans, doubt * is_open)
    # Under half a turn the middle is poorly known, and may as well be the mean.
    doubt = max(abs(middle - zero), abs(zero) * (not is_full_turn(2 * angles))) / attenuation
    is_open = may_lean > 0 and doubt > _MATTERS and not beam_changes
    return Level(mean + zero, doubt=doubt * is_open)


def _is_slight(slope: float, tilt: float) -> bool:
    """Whether the path 1 / (1 + slope cos) is that of a plate that passes for level."""
    return slope * abs(math.tan(tilt)) < math.tan(_STEEPEST_LEAN)


def _ends_at_extremes(change: np.ndarray, angles: np.ndarray) -> bool:
    """As a beam does that settles at another level, or that sags and recovers."""
    ends = change[[angles.argmin(), angles.argmax()]]
    return bool(np.minimum(ends - change.min(), change.max() - ends).max() < _END * np.ptp(change))


def _middle_beside_a_drift(
    change: np.ndarray,
    angles: np.ndarray,
    known: slice,
    errors: Errors,
    attenuation: float,
    tilt: float,
) -> float | None:
    """A lean's middle, if it and a straight drift explain a full turn better than a smooth beam.

    Not if the cosine may be a sag. On part of a turn, the two together follow any smooth beam.
    """
    turned = angles - angles[known].mean()
    shapes = np.c_[np.ones(len(angles)), turned, np.cos(angles), np.sin(angles)]
    fit = np.zeros(4)
    for _ in range(3):  # the path is not quite a cosine
        plain = change - (shapes[:, 2:] @ fit[2:]) ** 2 / attenuation
        fit = np.linalg.lstsq(shapes, plain, rcond=1e-6)[0]
    cosine, off_cubic = shapes[:, 2:] @ fit[2:], _beside(change, np.vander(turned, 4)).std()
    ripples = (np.c_[shapes[:, :2], np.cos(n * angles), np.sin(n * angles)] for n in _RIPPLES)
    off_ripple = min(_beside(change, ripple).std() for ripple in ripples)
    most = min(_WITHIN_ERRORS[0] * errors.rest, off_cubic / _CLEARLY_BETTER, off_ripple)
    if (plain - shapes @ fit).std() > most or cosine[known].mean() < _THINNEST * cosine.min():
        return None
    return float(fit[0]) if _is_slight(math.hypot(*fit[2:]) / attenuation, tilt) else None


def _level_plate(paths: np.ndarray, angles: np.ndarray) -> float:
    """The attenuation that a leaning plate with these would have if it were level."""
    waves = np.c_[np.ones(len(angles)), np.cos(angles), np.sin(angles)]
    inverse = np.linalg.lstsq(waves, 1 / paths, rcond=1e-6)[0][0]
    return float(1 / inverse.clip(1 / paths.max(), 1 / paths.min()))


def _zero_without_a_lean(
    change: np.ndarray, angles: np.ndarray, known: slice, errors: Errors
) -> float:
    """The offset beside the flats, unless the offsets are a window's, which is not in the slab."""
    at_flats, window = change[known].mean(), _closes(change, angles, [0, 2, 4])
    if is_full_turn(angles):
        return float(at_flats + window * (change.min() - at_flats))
    may_sag = at_flats < _THINNEST * change.min() + 2 * sum(errors)
    return float(at_flats if may_sag or not is_full_turn(2 * angles) else (1 - window) * at_flats)


def _closes(change: np.ndarray, angles: np.ndarray, orders: list[int]) -> float:
    """From 0 to 1: whether these harmonics of the angle are nearly all of the change."""
    left = beside_harmonics(change, angles, orders).var() / change.var()
    return float(np.interp(left, _NOT_CLOSING, (1, 0)))


def _beside(values: np.ndarray, shapes: np.ndarray) -> np.ndarray:
    return np.asarray(values - shapes @ np.linalg.lstsq(shapes, values, rcond=1e-6)[0])
