"""A beam's change, read from the patches that only ever see air.

The clearest patches also darken when the edge of a strip sweeps over them, or behind a thin window,
and phase fringes brighten them. So their change is the beam's only if no sample explains it.
"""

from typing import NamedTuple

import numpy as np

from nearhit.checks.screening.beam import REPEATS, beside_smooth_beam, unexplained
from nearhit.checks.screening.levels import Places

_LEAST_VIEWS, _LEAST_PATCHES = 12, 3
_LEAST_CHANGE = 0.01  # in attenuation
_HARMLESS, _ROUNDING = 0.01, 1e-4  # of the sample's mean attenuation, and in attenuation
_AIR = 0.01  # the most attenuation that air shows next to the flats
_BRIGHT_AIR = 0.03  # negative attenuation that only a stronger beam than the flats' explains
_SURE = 8  # standard errors
_SHARED = 0.5  # how much the rest of the frame may stray from the air's course, over its change
_ROUGHLY = 0.3  # the same, if the air is one column of patches
_IN_STEP = 0.15  # and how much other air, or a fitted course
_SLIGHT, _STRAIGHT = 0.04, 0.1  # in attenuation, and the share of its variance off a line
_SMOOTHER = 1.7  # a ratio of variances
_LEAST_COLUMNS, _LEAST_SPREAD = 3, 0.004  # of patches, and in attenuation, for an edge to show
_SLANTS = np.array([0.1, 0.3, 0.5, 0.6, 0.7, 0.75, 0.8, 0.85, 0.9, 0.97, 0.9999])  # largest sin²
_TURNS = np.radians(np.arange(0, 180, 1))


class Air(NamedTuple):
    """What the beam adds to each projection. Unless `proven`, some of it may be the sample's."""

    added: np.ndarray
    proven: bool = True


def from_air(
    attenuation: np.ndarray, times: np.ndarray, angles: np.ndarray, places: Places
) -> Air | None:
    """None if there is no air, or if nothing shows that the beam differs from the flats'."""
    if len(times) < _LEAST_VIEWS or attenuation.shape[1] < _LEAST_PATCHES:
        return None
    order = np.argsort(attenuation.mean(axis=0), kind="stable")
    clearest = attenuation[:, order]
    apart = clearest - np.median(clearest[:, :_LEAST_PATCHES], axis=1, keepdims=True)
    noise = np.median(np.abs(np.diff(clearest[:, 0] - clearest[:, 1]))) / 1.35
    alike = (apart.std(axis=0) < 2 * noise + 1e-3) & (apart.mean(axis=0) < 2 * noise + _AIR / 2)
    if alike.sum() < _LEAST_PATCHES:
        return None
    air = clearest[:, alike].mean(axis=1)
    if (crossed := _crossed(air, times, angles)) is not None:
        sure = crossed.std() > _SURE * (air - crossed).std() / np.sqrt(len(air))
        return Air(crossed, False) if sure and np.ptp(crossed) > 2 * _LEAST_CHANGE else None
    bright = np.median(air) < -_BRIGHT_AIR - 3 * noise
    if bright and _is_no_fringe(order[alike], attenuation.mean(axis=0), places):
        return Air(air)
    error = np.sqrt(_noise(clearest[:, alike] - air[:, None]).mean() / (alike.sum() - 1))
    if np.ptp(air) < _SLIGHT and (
        slight := _slight_change(attenuation, order[alike], times, angles, places)
    ):
        return slight
    if not _leaves_the_flats(air, times, error):
        return _slightly_bright(attenuation, order[alike], times, places)
    if _is_a_window(air, angles, error, may_be_fringe=not places.exceed_a_fringe(order[alike])):
        return None
    rest = clearest[:, alike if alike.all() else ~alike].mean(axis=1)
    close = _IN_STEP**2 * (air.var() - error**2)
    still = (np.abs(attenuation.mean(axis=0)) < _AIR) & (_slow(attenuation) < 2 * close)
    if np.count_nonzero(still & (attenuation.var(axis=0) < air.var() / 2)) >= _LEAST_PATCHES:
        return None  # that is the air, and it matches the flats throughout
    # An edge comes, covers a patch and goes, whereas a decay never pauses or turns.
    steady = _slow(beside_smooth_beam(air, times)) + error**2 / np.sqrt(len(air)) < close
    columns = places.columns[order[alike]]
    both_sides = np.ptp(columns) == np.ptp(places.columns)  # so the sample fits between them
    clear = both_sides or _stays_clearest(air, attenuation, noise)
    proven = bool(steady) or not _may_have_swung_in(air, rest, attenuation, places.columns)
    is_even = steady or _in_step(air, close, attenuation, places.columns)
    if _jumps_alone(air, np.cumsum(np.median(np.diff(attenuation, axis=0, prepend=0), 1)), error):
        return None  # most of the frame lacks them, however dark a narrow part gets
    if is_even and not _jumps_alone(air, rest, error):
        return Air(air, proven) if clear else None
    if _is_shared(air, rest, error):
        # The edge of a large sample comes into one column while the rest darkens roughly as much.
        alone = np.ptp(columns) == 0
        is_edge = alone and _slow(rest - air) > max(_ROUGHLY**2 * air.var(), _AIR**2)
        # A slight change that would take away most of the sample may be a light bar's own.
        proven &= not (np.ptp(air) < _SLIGHT and air.mean() > _SHARED * rest.mean() > 0)
        return Air(air, proven) if clear and not is_edge else None
    # A sample changes slowly, and repeats. What else both parts share is the beam's.
    both = np.stack([air, rest], axis=1)
    quick = np.diff(both, axis=0)
    shown = np.abs(quick).min(axis=1).max() > 2 * _LEAST_CHANGE
    if _is_shared(quick[:, 0], quick[:, 1], np.sqrt(2) * error):
        if _slow(air) < _SHARED**2 * air.var():
            return Air(air, proven)
        return Air(air, False) if shown else None
    once = unexplained(both, angles)
    if np.ptp(angles) > REPEATS and _is_shared(once[:, 0], once[:, 1], error):
        return Air(air, False)
    # A slight decay hardly stands out of the noise, but no edge is as straight across the frame.
    line = np.polynomial.Polynomial.fit(times, air, 1)(times)
    across = len(np.unique(columns)) >= _LEAST_COLUMNS
    straight = _slow(air - line) < _STRAIGHT * line.var()
    return (
        Air(line) if across and straight and _LEAST_CHANGE < line[-1] - line[0] < _SLIGHT else None
    )


def _slightly_bright(
    attenuation: np.ndarray, patches: np.ndarray, times: np.ndarray, places: Places
) -> Air | None:
    """A beam that is always a little stronger than the flats'.

    Unlike fringes and the flats' noise, it brightens a whole region by the same amount.
    """
    levels = attenuation.mean(axis=0)
    level = float(np.median(levels[patches]))
    if -level < max(_HARMLESS * (levels.mean() - level), _AIR / 4):
        return None
    even = patches[np.abs(levels[patches] - level) < -_IN_STEP * level]
    columns = np.unique(places.columns[even])
    if (
        len(even) < 0.7 * len(patches)
        or len(columns) < 2
        or not _is_no_fringe(even, levels, places, -level / 3)
    ):
        return None
    air = attenuation[:, even].mean(axis=1)
    # A beam that leans leaves other air, above or below, as much darker.
    spread = (attenuation - air[:, None]).std(axis=0)
    still = np.isin(places.columns, columns[[0, -1]]) & (spread < 2 * np.median(spread[even]))
    if np.count_nonzero(still & (levels > level / 2) & (levels < -3 * level)) > 1:
        return None
    course = np.polynomial.Polynomial.fit(times, air, 3)(times)
    return Air(course) if _slow(air - course) < (_IN_STEP * level) ** 2 else None


def _slight_change(
    attenuation: np.ndarray,
    patches: np.ndarray,
    times: np.ndarray,
    angles: np.ndarray,
    places: Places,
) -> Air | None:
    """One that is small, but not beside a sample that absorbs little.

    It counts only if air at both sides of the frame shows it alike. A bar's ends do that too, so
    it must also go one way, or be shared by the whole frame.
    """
    columns = places.columns[patches]
    if not 0 < np.ptp(columns) == np.ptp(places.columns):
        return None
    left, right = (
        attenuation[:, patches[columns == at]].mean(axis=1) for at in (min(columns), max(columns))
    )
    # Patches further in may hold some of so faint a sample.
    air, error = (left + right) / 2, float(np.sqrt(_noise(left - right))) / 2
    change = air.var() - error**2
    course = np.polynomial.Polynomial.fit(times, air, 3)(times)
    is_smooth = (air - course).std() < error * (1 + _SURE / np.sqrt(2 * len(air)))
    if is_smooth and course.std() < _SURE * error / np.sqrt(len(air)):
        return None
    least = max(_HARMLESS * (attenuation.mean() - air.mean()), _ROUNDING)
    if change < least**2 or np.abs(air).min() > _AIR:
        return None
    apart = (left - right).var() - _noise(left - right) * (1 + 3 / np.sqrt(len(air)))
    if apart > _ROUGHLY**2 * change or _is_a_window(air, angles, error, may_be_fringe=False):
        return None
    if np.cov(course, attenuation.mean(axis=1))[0, 1] < _SHARED * course.var() and is_smooth:
        return None  # the beam has only moved, and other air changes the opposite way
    is_steady = is_smooth and beside_smooth_beam(course, times).var() < _IN_STEP**2 * change
    if not (is_steady or _slow(attenuation.mean(axis=1) - air) < _ROUGHLY**2 * change):
        return None
    return Air(course if is_smooth else air)


def _crossed(air: np.ndarray, times: np.ndarray, angles: np.ndarray) -> np.ndarray | None:
    """The slow part of `air`, if the rest is a sample's: interlacing makes that look like noise."""
    slow = np.polynomial.Polynomial.fit(times, air, 4)(times)
    in_time, by_angle = _noise(air - slow), _noise((air - slow)[np.argsort(angles, kind="stable")])
    return slow if in_time > max(_SMOOTHER * by_angle, (_LEAST_SPREAD / 2) ** 2) else None


def _noise(values: np.ndarray) -> np.ndarray:
    """The variance of the noise in values that otherwise change slowly down their columns."""
    return (np.diff(values, axis=0) ** 2).mean(axis=0) / 2


def _slow(values: np.ndarray) -> np.ndarray:
    """The most variance that they may have beyond that noise."""
    return values.var(axis=0) - _noise(values) * (1 - 1 / np.sqrt(len(values)))


def _stays_clearest(air: np.ndarray, attenuation: np.ndarray, noise: float) -> bool:
    """A large sample that swings by leaves other patches clearer at times, but so do fringes."""
    lightest = np.sort(attenuation, axis=1)[:, :_LEAST_PATCHES].mean(axis=1)
    if np.quantile(lightest, 0.03) < min(air.min(), 0) - 4 * noise - _AIR / 4:
        return True  # only a fringe is brighter than the beam
    swing = np.ptp(np.quantile(air - lightest, [0.03, 0.97]))
    return bool(swing <= _IN_STEP * np.ptp(air) + 5 * noise)


def _may_have_swung_in(
    air: np.ndarray, rest: np.ndarray, attenuation: np.ndarray, columns: np.ndarray
) -> bool:
    """Whether the change may be a sample, far wider than the frame, that moves over all of it.

    The frame then shows little else, and one side darkens first, until the other has caught up.
    """
    left, right = (
        attenuation[:, columns == at].mean(axis=1) for at in (min(columns), max(columns))
    )
    views = max(len(air) // _LEAST_VIEWS, 1)
    apart, level = (
        np.convolve(each, np.ones(views) / views, "valid") for each in (left - right, air)
    )
    if apart.std() <= 2 * np.sqrt(_noise(left - right) / views):
        return False
    evens_out = abs(apart[level.argmax()]) < _SHARED * np.abs(apart).max()
    is_gradual = np.abs(np.diff(air)).max() < _SHARED * np.ptp(air)
    return bool(evens_out and is_gradual and np.mean(rest - air) < _SHARED * np.ptp(air))


def _is_no_fringe(
    patches: np.ndarray, levels: np.ndarray, places: Places, air: float = _AIR
) -> bool:
    """Fringes are uneven and thin, and border on air that matches the flats within `air`."""
    own = levels[patches]
    if np.ptp(own) > -own.mean() / 2 or np.count_nonzero(np.abs(levels) < air) > 2 * len(own):
        return False
    return places.exceed_a_fringe(patches)


def _leaves_the_flats(air: np.ndarray, times: np.ndarray, error: float) -> bool:
    """Whether `air` changes beyond its noise, and unlike a plate matches the flats at times."""
    cubic = np.polynomial.Polynomial.fit(times, air, 3)(times)
    blur = 4 * error / np.sqrt(len(air))
    changes = np.ptp(cubic) > max(_LEAST_CHANGE, _SURE * blur)
    for views in (1, 4, _LEAST_VIEWS):
        means = np.convolve(air, np.ones(views) / views, "valid")
        changes |= np.ptp(means) > max(_LEAST_CHANGE, 1.3 * _SURE * error / np.sqrt(views))
    changes |= air.std() > max(_LEAST_CHANGE / 2, error * (1 + _SURE / np.sqrt(2 * len(air))))
    low, high = np.quantile(air, [0.02, 0.98])
    low = min(cubic.min() - 3 * blur, low + 2 * error)
    high = max(cubic.max() + 3 * blur, high - 2 * error)
    return bool(changes and low < _AIR and high > -_AIR)


def _window_paths(angles: np.ndarray) -> np.ndarray:
    """`[plate, view]`: the beam's path through plates of unit thickness, however they are held."""
    sines = np.sin(angles + _TURNS[:, None]) ** 2
    return np.concatenate([1 / np.sqrt(1 - slant * sines) for slant in _SLANTS])


def _is_a_window(air: np.ndarray, angles: np.ndarray, error: float, may_be_fringe: bool) -> bool:
    """Whether a thin plate that covers the detector explains the change, or any behind a fringe."""
    few = slice(None, None, 1 + len(air) // 400)
    through, air = _window_paths(angles[few]), air[few]
    if may_be_fringe:
        through, air = through - through.mean(axis=1, keepdims=True), air - air.mean()
    amounts = np.maximum(through @ air / (through**2).sum(axis=1), 0)
    lefts = air - amounts[:, None] * through
    left, change = lefts[lefts.std(axis=1).argmin()], air.var() - error**2
    return bool(_slow(left) < _IN_STEP**2 * change and left.var() - error**2 < _SHARED**2 * change)


def _is_shared(air: np.ndarray, rest: np.ndarray, error: float) -> bool:
    """Whether `rest` surely has the course of `air`, and little else."""
    (own, common), (_, others) = np.cov(air, rest)
    change = own - error**2
    sure = common > _SURE * error * np.sqrt(others / len(air))
    return bool(sure and change - 2 * common + others < _SHARED**2 * change)


def _jumps_alone(air: np.ndarray, rest: np.ndarray, error: float) -> bool:
    """Whether `air` has jumps that `rest` lacks, as when an edge sweeps by between two views."""
    own, others = np.diff(air), np.diff(rest)
    jumps = np.abs(own) > max(np.ptp(air) / 3, _SURE * error)
    return bool(jumps.any() and own[jumps] @ others[jumps] < _SHARED * own[jumps] @ own[jumps])


def _in_step(air: np.ndarray, close: float, attenuation: np.ndarray, columns: np.ndarray) -> bool:
    """Whether the change comes at once in several columns, which an edge would reach one by one."""
    apart = attenuation - air[:, None]
    if np.quantile(apart.min(axis=1), 0.05) < -np.ptp(air) / 2 - 4 * np.sqrt(_noise(apart).min()):
        return False  # at times other patches are clearer
    spread = apart.std(axis=0)
    quiet = (spread < max(2 * spread.min(), _SHARED * air.std())) | (_slow(apart) < 0.3 * spread**2)
    quiet &= spread < 3 * np.sort(spread)[_LEAST_PATCHES - 1] + _SHARED * air.std()
    each = [apart[:, quiet & (columns == at)].mean(axis=1) for at in np.unique(columns[quiet])]
    large = close > (_IN_STEP * _LEAST_SPREAD) ** 2
    # Between coarse views an edge comes and goes in one step, which is no noise either.
    each = [one for one in each if one.var() < close + 3 * np.median(np.abs(np.diff(one))) ** 2]
    return bool(large and sum(_slow(column) < close for column in each) >= _LEAST_COLUMNS)
