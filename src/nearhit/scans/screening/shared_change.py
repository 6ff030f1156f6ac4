"""A beam's change where no patch is air and no view repeats: all patches change alike, with time.

A plate or a window that turns also changes all patches alike, so the two explanations are compared.
A beam falls between abrupt refills, or only rises. A plate repeats every half turn, or every
turn if it leans under a tilt.
"""

from typing import NamedTuple

import numpy as np

from nearhit.scans.screening import plates
from nearhit.scans.screening.beam import REPEATS, beside_smooth_beam, unexplained

_LEAST_VIEWS, _LEAST_PATCHES = 12, 4
_LEAST_CHANGE = 0.02  # in attenuation
_ALIKE = 2.5  # how much more the patches must change together than apart
_BETTER = 2  # and how much better a beam must fit than a sample
_A_LITTLE, _AS_WELL, _CLEARLY = 1.1, 1.3, 1.5  # other ratios of misfits
_SAME = 0.007  # the root mean square between two courses of the beam
_PACES = (-0.6, -0.25, 0.01, 0.3, 0.6, 1, 1.5, 2, 2.5, 3, 4, 5, 7, 10, 14)  # e-folds in the scan
_REFILL = 6  # times the usual step


class Change(NamedTuple):
    """What the beam adds to each projection, but for a constant."""

    added: np.ndarray
    proven: bool = True
    like_lean: bool = False  # a leaning plate fits about as well


def from_shared_change(
    attenuation: np.ndarray, times: np.ndarray, angles: np.ndarray
) -> Change | None:
    if len(times) < _LEAST_VIEWS or attenuation.shape[1] < _LEAST_PATCHES:
        return None
    levels = thirds(attenuation)
    shared = levels @ [0.5, 0.3, 0.2]
    apart = float((levels - shared[:, None]).std(axis=0).mean())
    if np.ptp(shared) < _LEAST_CHANGE or shared.std() < _ALIKE * apart:
        return None
    beam = min(_falling(shared), _monotone(shared, False), key=lambda way: (shared - way).std())
    left = max(float((shared - beam).std()), apart / 2, 1e-3)
    covered = np.abs(attenuation[[0, -1]].min(axis=1)).min() > plates.CLEAR
    by_sample = _left_by_sample(shared, angles) if covered else shared.std()
    if covered and np.ptp(angles) > REPEATS:
        behind, rest = _behind_sample(shared, times, angles)
        if 2 * _BETTER * (rest := max(rest, apart / 2, 1e-3)) < min(by_sample, 2 * left):
            beam, left = behind, rest
    elif covered:
        behind, rest = _behind_plate(shared, levels[:, 0], times, plates.paths(angles))
        floor = max(apart / 2, 1e-3)
        rest = max(rest, floor)
        rivals = min(by_sample, max(left, float(beside_smooth_beam(shared, times).std())))
        # Enough plates fit any decay on a short arc, so they win only by fitting better.
        if _BETTER * rest < rivals and rest < _AS_WELL * max(
            floor, plates.left_by_plates(shared, angles)
        ):
            beam, left = behind, rest
    found = by_sample > _BETTER * left and np.ptp(beam) > _LEAST_CHANGE
    if covered and (leaning := _behind_leaning_plate(shared, times, angles, left)) is not None:
        # A sag is much like a lean, and a fall in an S like a lean with a straight decay.
        gap = (beam - leaning).std() if found and np.ptp(angles) > REPEATS else 0
        by_beam = _behind_sample(shared, times, angles)[1]
        by_lean = _beside_lean(shared, leaning, angles)[1]
        like_s = leaning.any() and 2 * _BETTER * _left_by_s(shared, times, angles) < gap
        if gap <= _SAME or (by_beam > _BETTER * by_lean and not like_s):
            return Change(leaning) if np.ptp(leaning) > _LEAST_CHANGE else None
        if _A_LITTLE * by_beam > by_lean:
            return Change(beam, proven=False, like_lean=True)
    if not covered:
        return Change(beam) if found else None
    fits = _decays_behind_plate(shared, levels[:, 0], times, angles)
    smooth = float(beside_smooth_beam(shared, times).std())
    best, proven = min(smooth, fits[0][1]), True
    two = plates.left_by_two_plates(shared, angles) if np.ptp(angles) <= REPEATS else np.inf
    if not found:
        beam, left = fits[0][0], max(fits[0][1], apart / 2, 1e-3)
        if min(by_sample, two) <= _BETTER * left or np.ptp(beam) <= _LEAST_CHANGE:
            return None
    if two < _BETTER * left:
        # A monotone course fits whatever only darkens, so plates are held against smooth beams.
        if _A_LITTLE * two < best:
            return None
        proven = two > _CLEARLY * best
    near = [course for course, rest in fits if rest <= _AS_WELL * best]
    noise = np.diff(shared, 2).std() / np.sqrt(6)
    # What was taken for the beam alone, or for a straight decay, may hold a part of the plate.
    is_behind = near and smooth > max(_CLEARLY * best, apart) and best < _BETTER * max(left, noise)
    if is_behind and (not found or (beam - near[0]).std() > _SAME):
        beam = near[0]
        proven &= all((beam - course).std() < _BETTER * _SAME for course in near)
    return Change(beam, bool(proven))


def thirds(attenuation: np.ndarray) -> np.ndarray:
    """Each view's light, middling and dark patches, which don't change as structure moves."""
    parts = np.array_split(np.sort(attenuation, axis=1), min(3, attenuation.shape[1]), axis=1)
    return np.stack([part.mean(axis=1) for part in parts], axis=1)


def _monotone(values: np.ndarray, increasing: bool) -> np.ndarray:
    from scipy.optimize import isotonic_regression  # slow to import, and seldom needed

    return isotonic_regression(values, increasing=increasing).x


def _falling(added: np.ndarray) -> np.ndarray:
    """The closest attenuation that only grows, but for abrupt refills of the beam."""
    steps = np.diff(added)
    sizes = np.pad(np.abs(steps), 1)
    beside = np.maximum(np.maximum(sizes[:-2], sizes[2:]), np.median(sizes))
    refills = np.flatnonzero(-steps > np.maximum(_LEAST_CHANGE, _REFILL * beside)) + 1
    return np.concatenate([_monotone(part, True) for part in np.split(added, refills)])


def _behind_sample(
    shared: np.ndarray, times: np.ndarray, angles: np.ndarray
) -> tuple[np.ndarray, float]:
    """The smooth change of beam that best explains what doesn't repeat, and its misfit."""
    courses = np.vander((times - times[0]) / np.ptp(times), 3)[:, :2]
    own, wanted = unexplained(courses, angles), unexplained(shared, angles)
    amounts = np.linalg.lstsq(own, wanted, rcond=1e-2)[0]
    return courses @ amounts, float((wanted - own @ amounts).std())


def _behind_leaning_plate(
    shared: np.ndarray, times: np.ndarray, angles: np.ndarray, left: float
) -> np.ndarray | None:
    """The decay, or zeros, behind a plate that isn't level. None if nothing suggests that plate.

    `left` is the misfit of the best beam without it.
    """
    if np.ptp(angles) <= REPEATS:
        rest = _beside_lean(shared, np.zeros(len(times)), angles)[1]
        smooth = beside_smooth_beam(shared, times).std()
        return np.zeros(len(times)) if rest < min(_BETTER * left, smooth / _CLEARLY) else None
    passed = (times - times[0]) / np.ptp(times)
    courses = [-np.expm1(-pace * passed) / pace for pace in sorted(_PACES, key=abs)]
    fits = [_beside_lean(shared, course, angles) for course in (0 * passed, *courses)]
    best = min(rest for _, rest in fits)
    wanted, own = unexplained(shared, angles), unexplained(np.transpose(courses), angles)
    by_decay = (wanted[:, None] - own * (wanted @ own) / (own**2).sum(axis=0)).std(axis=0).min()
    if best > _AS_WELL * min(left, _behind_sample(shared, times, angles)[1]):
        return None
    if by_decay < min(_CLEARLY * best, fits[0][1]):
        return None
    # A curved decay is much like a lean, so the plainest course that fits is taken.
    at = next(at for at, (_, rest) in enumerate(fits) if rest <= _AS_WELL * best)
    only_falls = unexplained(shared - _falling(shared), angles).std() < _CLEARLY * best
    return None if at > 1 and only_falls else fits[at][0]


def _left_by_s(shared: np.ndarray, times: np.ndarray, angles: np.ndarray) -> float:
    """The misfit of the best beam that changes fastest near the middle of the scan."""
    passed = (times - times[0]) / np.ptp(times)
    bends = [np.tanh(pace * (passed - at)) for pace in (3, 4, 6) for at in (0.4, 0.5, 0.6)]
    wanted, own = unexplained(shared, angles), unexplained(np.transpose(bends), angles)
    rests = (wanted[:, None] - own * (wanted @ own) / (own**2).sum(axis=0)).std(axis=0)
    return float(rests.min())


def _beside_lean(
    shared: np.ndarray, course: np.ndarray, angles: np.ndarray
) -> tuple[np.ndarray, float]:
    """The change along `course` that explains the most with a leaning plate, and their misfit."""

    def once(values: np.ndarray) -> np.ndarray:
        repeats = np.ptp(angles) > REPEATS
        return unexplained(values, angles) if repeats else values - values.mean(axis=0)

    model = once(np.c_[np.cos(angles), -np.sin(angles), course])
    real, imaginary, amount = np.linalg.lstsq(model, once(shared), rcond=1e-6)[0]
    # Its path, 1 / (1 + e cos θ), has harmonics that fall by a constant ratio.
    first = complex(real, imaginary) * np.exp(1j * angles)
    ratio = first / (2 * max(shared.mean(), abs(first[0]), plates.CLEAR))
    plate = (first / (1 - ratio)).real
    return amount * course, float(once(shared - plate - amount * course).std())


def _decays_behind_plate(
    shared: np.ndarray, lightest: np.ndarray, times: np.ndarray, angles: np.ndarray
) -> list[tuple[np.ndarray, float]]:
    """Decays of each pace with their misfits, the best first."""
    few = slice(None, None, 1 + len(times) // 400)
    paths, passed = plates.paths(angles[few]), (times - times[0]) / np.ptp(times)
    fits = []
    for pace in _PACES:
        course = -np.expm1(-pace * passed) / pace
        fitted, rest = _behind_plate(shared[few], lightest[few], course[few], paths)
        fits.append((course * fitted.std() / course[few].std(), rest))
    return sorted(fits, key=lambda fit: fit[1])


def _behind_plate(
    shared: np.ndarray, lightest: np.ndarray, course: np.ndarray, paths: np.ndarray
) -> tuple[np.ndarray, float]:
    """The decay along `course` that explains the most together with a plate, and their misfit."""
    course = (course - course.mean()) / course.std()
    both = np.vstack([shared, paths])
    slopes = both @ course / len(course)
    bends = both - both.mean(axis=1, keepdims=True) - slopes[:, None] * course
    amounts = bends[1:] @ bends[0] / np.maximum((bends[1:] ** 2).sum(axis=1), 1e-12)
    # A plate absorbs, and no more than the lightest part of any view shows.
    amounts = amounts.clip(0, np.maximum((lightest / paths).min(axis=1), 0) + plates.CLEAR)
    rates = slopes[0] - amounts * slopes[1:]
    rests = np.where(rates > 0, (bends[0] - amounts[:, None] * bends[1:]).std(axis=1), np.inf)
    return rates[rests.argmin()] * course, float(rests.min())


def _left_by_sample(shared: np.ndarray, angles: np.ndarray) -> float:
    """The misfit of the best plate, or over a long arc of anything that turns with the stage."""
    values, paths = shared - shared.mean(), plates.paths(angles)
    paths -= paths.mean(axis=1, keepdims=True)
    explained = (paths @ values) ** 2 / np.maximum((paths**2).sum(axis=1), 1e-12)
    left = float(np.sqrt(max(values @ values - explained.max(), 0) / len(values)))
    if np.ptp(angles) > REPEATS:
        left = min(left, float(unexplained(shared, angles).std()))
    return left
