"""Air that is plainly seen beside the sample, and the beam that it shows.

`attenuation` is `[projection, patch]`, in the order taken. Whatever is not plain counts as no air,
and then the user is asked. See journal/decisions/reading/asking-about-the-beam.md.
"""

from typing import NamedTuple

import numpy as np

from nearhit.checks.screening.levels import Places

AIR = 0.01
"""The most attenuation that air shows under the flats' beam."""
_LEAST_VIEWS = 12
_LEAST_PATCHES = 3
_LEAST_COLUMNS = 3  # of patches: an edge that comes into view would reach them one by one
_MOST_APART = 1e-3  # in attenuation, beside noise: how far patches of air stray from one another
_MOST_APART_SHARE = 0.1  # or this share of the beam's change, since its shape changes a little too
_MOST_UNSHARED = 0.25  # of that change: how far the rest of the frame may stray from the air
_MOST_SAMPLE_CHANGE = 0.1  # of what a sample absorbs that fits the view
_SURE = 4  # standard errors
_TREND_ERROR = 0.004  # in attenuation
_END_OF_A_LINE = 2  # times the error of a mean
_MOST_IN_A_TREND = 0.5  # of the views


class Air(NamedTuple):
    """The air's attenuation in each projection, and the noise of that."""

    attenuation: np.ndarray
    noise: float
    is_crossed: bool = False
    """Whether its patches stray from one another by more than a wandering beam makes them."""

    @property
    def smoothed(self) -> np.ndarray:
        """Without the quick changes that its noise explains."""
        times = np.arange(count := len(self.attenuation))
        slow = np.polynomial.Polynomial.fit(times, self.attenuation, min(3, count - 1))(times)
        quick = self.attenuation - slow
        return np.asarray(
            slow + quick * (beyond_noise(quick, self.noise) / (quick.std() or 1)) ** 2
        )

    @property
    def changes(self) -> bool:
        return self.differs_from(0 * self.attenuation, _MOST_APART)

    def differs_from(self, recorded: np.ndarray, least: float) -> bool:
        """Whether it changes against that course by over `least` and by more than its noise."""
        left, count = self.smoothed - recorded, len(recorded)
        return bool(np.ptp(left) > least and left.std() > _SURE * self.noise / np.sqrt(count))


def beyond_noise(values: np.ndarray, noise: float) -> float:
    """The least standard deviation that the values have beside white noise of this size."""
    chance = 1 + _SURE * np.sqrt(2 / len(values))
    return float(np.sqrt(max(values.var() - chance * noise**2, 0)))


def flicker_of(values: np.ndarray) -> float:
    """The deviation of a course from view to view, which neither a drift nor a few jumps raise."""
    # Half of the second differences of normal values lie within 1.65 deviations.
    return float(np.median(np.abs(np.diff(values, 2)))) / 1.65 if len(values) > 2 else 0.0


class Trend(NamedTuple):
    """A course's value at some time, without the flicker of any one view."""

    value: float
    error: float
    """The standard error that the flicker leaves."""
    near: np.ndarray
    """The views that it rests on, the nearest first."""

    @classmethod
    def at(cls, time: float, times: np.ndarray, values: np.ndarray, fewest: int) -> "Trend":
        """From a line through the `fewest` nearest views, or as many as a flicker needs."""
        flicker = flicker_of(values)
        needed = (_END_OF_A_LINE * flicker / _TREND_ERROR) ** 2
        count = max(fewest, round(min(needed, len(times) * _MOST_IN_A_TREND)))
        near = np.argsort(np.abs(times - time), kind="stable")[:count]
        line = np.vander(times[near] - times[near[0]], 2)
        value, mean = np.linalg.lstsq(line, values[near], rcond=None)[0][1], values[near].mean()
        error = flicker / np.sqrt(len(near))
        if count > fewest and abs(value - mean) < _SURE * error:  # its slope may be chance
            return cls(float(mean), error, near)
        return cls(float(value), min(_END_OF_A_LINE * error, flicker), near)


def has_air(attenuation: np.ndarray, most: float = np.inf) -> bool:
    """Whether the clearest patches match the flats, both early and late."""
    halves = np.array_split(attenuation, min(2, len(attenuation)))
    clearest = np.sort([np.median(half, axis=0) for half in halves])[:, :_LEAST_PATCHES]
    levels = clearest.mean(axis=1)
    return bool(np.abs(levels).max() < AIR and levels.max() < most)


def mean_of(patches: np.ndarray) -> Air:
    """Of patches that are taken for air. What they don't share is their noise."""
    air, count = patches.mean(axis=1), patches.shape[1]
    steps = np.diff(patches - air[:, None], axis=0)
    return Air(air, float(np.sqrt(np.mean(steps**2) / 2 / max(count - 1, 1))) if steps.size else 0)


def candidates(
    attenuation: np.ndarray, angles: np.ndarray, places: Places
) -> list[tuple[Air, bool]]:
    """Groups of light patches that change as one, and as no sample would. The largest is first.

    With each comes whether it is too broad for a bright fringe. Only the flats can show whether
    such a group is air, or a plain plate.
    """
    if len(attenuation) < _LEAST_VIEWS or attenuation.shape[1] < _LEAST_PATCHES:
        return []
    found = []
    for patches in sorted(_groups_in_step(attenuation, angles), key=len, reverse=True):
        air = mean_of(attenuation[:, patches])
        if _is_the_beams(air, attenuation, places, patches):
            found.append((air, _is_broad(patches, attenuation.mean(axis=0), places)))
    return found


def level_of_all_air(found: Air, attenuation: np.ndarray, angles: np.ndarray) -> float:
    """What the air that was `found` absorbs beyond the usual patch that is as still and light.

    A group forms around the clearest patches, which the flats' noise or a fringe has made so.
    """
    left = (attenuation - found.attenuation[:, None])[np.argsort(angles, kind="stable")]
    levels, noises = left.mean(axis=0), np.diff(left, axis=0).std(axis=0) / np.sqrt(2)
    is_still = np.array(list(map(beyond_noise, left.T, noises))) < _MOST_APART
    alike = levels[is_still & (np.abs(levels) < 2 * AIR)]
    return -float(np.median(alike)) if len(alike) >= _LEAST_PATCHES else 0.0


def _groups_in_step(attenuation: np.ndarray, angles: np.ndarray) -> list[np.ndarray]:
    """Around the clearest patch, and around any that is within `AIR` of the flats or lighter."""
    levels = attenuation.mean(axis=0)
    by_angle = attenuation[np.argsort(angles, kind="stable")]  # in which a sample changes slowly
    apart, noise = _variances_apart(attenuation), _variances_apart(np.diff(by_angle, axis=0)) / 2
    left, groups = np.argsort(levels, kind="stable"), []
    np.fill_diagonal(noise, np.inf)
    floor = np.median(noise[left[: 2 * _LEAST_PATCHES]].min(axis=1))
    chance = 1.5 * floor * (1 + _SURE * np.sqrt(2 / len(angles)))
    seeds = np.flatnonzero(levels <= max(np.sort(levels)[_LEAST_PATCHES - 1], AIR))
    taken = np.zeros(len(levels), bool)
    for seed in seeds[np.argsort(levels[seeds], kind="stable")]:
        loose = max(_MOST_APART, _MOST_APART_SHARE * attenuation[:, seed].std())
        near, close = (
            (apart[seed] < chance + slack**2) & (np.abs(levels - levels[seed]) < most + floor**0.5)
            for slack, most in ((loose, AIR / 2), (0, _MOST_APART))
        )
        # A faint sample's patches are near too, so those count only if noise explains too few.
        alike = close if close.sum() >= _LEAST_PATCHES else near
        if not taken[seed] and alike.sum() >= _LEAST_PATCHES:
            groups.append(np.flatnonzero(alike))
            taken |= alike
    return groups


def _variances_apart(values: np.ndarray) -> np.ndarray:
    """Of the difference between each two columns."""
    shared = np.cov(values.T)
    return np.asarray(np.add.outer(np.diag(shared), np.diag(shared)) - 2 * shared).clip(0)


def _is_the_beams(air: Air, attenuation: np.ndarray, places: Places, patches: np.ndarray) -> bool:
    """Whether the patches hardly change, or else change with the whole frame or a wide part."""
    change = float(air.smoothed.std())
    if not air.changes:
        return True
    absorbed = attenuation.mean(axis=1) - air.attenuation
    left = beyond_noise(absorbed, air.noise)
    if left <= min(_MOST_UNSHARED * change, _MOST_SAMPLE_CHANGE * max(absorbed.mean(), 0)):
        return True
    columns = np.unique(places.columns[patches])
    if len(columns) < _LEAST_COLUMNS or not places.exceed_a_fringe(patches):
        return False
    if np.ptp(columns) == np.ptp(places.columns):  # a bar's two ends come into view together
        return bool(np.cov(air.smoothed, attenuation.mean(axis=1))[0, 1] > change**2 / 2)
    lightest = np.sort(attenuation, axis=1)[:, :_LEAST_PATCHES].mean(axis=1)
    return beyond_noise(air.attenuation - lightest, air.noise) < _MOST_UNSHARED * change


def _is_broad(patches: np.ndarray, levels: np.ndarray, places: Places) -> bool:
    """A fringe is uneven and thin, lies inside the frame, and borders on air."""
    own, columns = levels[patches], places.columns[patches]
    is_even = np.ptp(own) < -own.mean() / 2
    at_side = np.isin(columns, [places.columns.min(), places.columns.max()]).any()
    borders_air = np.count_nonzero(np.abs(levels) < min(AIR, -own.mean() / 3)) >= _LEAST_PATCHES
    return bool(is_even and at_side and not borders_air and places.exceed_a_fringe(patches))
