"""A beam's change where no patch is air and no view repeats: all patches change alike, with time.

A plate or a window that turns also changes all patches alike, so the two explanations are compared.
A beam falls between abrupt refills, or only rises. A plate repeats every half turn.
"""

import numpy as np

from nearhit.scans.screening.beam import unexplained

_LEAST_VIEWS, _LEAST_PATCHES = 12, 4
_LEAST_CHANGE = 0.02  # in attenuation
_ALIKE = 2.5  # how much more the patches must change together than apart
_BETTER = 2  # and how much better a beam must fit than a sample
_AS_WELL = 1.3
_CLEAR = 0.015  # attenuation too small for anything to cover the detector
_REFILL = 6  # times the usual step
_SLANTS = (0.1, 0.3, 0.5, 0.6, 0.7, 0.75, 0.8, 0.85, 0.9, 0.97, 0.9999)  # the largest sin²
_REPEATS = np.radians(200)  # from this arc on, half a turn's repeats tell any sample from a beam


def from_shared_change(
    attenuation: np.ndarray, times: np.ndarray, angles: np.ndarray
) -> np.ndarray | None:
    """What the beam adds to each projection, but for a constant."""
    if len(times) < _LEAST_VIEWS or attenuation.shape[1] < _LEAST_PATCHES:
        return None
    ordered = np.sort(attenuation, axis=1)
    # Structure that only moves about leaves the light, middling and dark patches as they were.
    levels = np.stack([part.mean(axis=1) for part in np.array_split(ordered, 3, axis=1)], axis=1)
    shared = levels @ [0.5, 0.3, 0.2]
    apart = float((levels - shared[:, None]).std(axis=0).mean())
    if np.ptp(shared) < _LEAST_CHANGE or shared.std() < _ALIKE * apart:
        return None
    beam = min(_falling(shared), _monotone(shared, False), key=lambda way: (shared - way).std())
    left = max(float((shared - beam).std()), apart / 2, 1e-3)
    covered = np.abs(ordered[[0, -1], 0]).min() > _CLEAR
    by_sample = _left_by_sample(shared, angles) if covered else shared.std()
    if covered and np.ptp(angles) > _REPEATS:
        behind, rest = _behind_sample(shared, times, angles)
        if 2 * _BETTER * (rest := max(rest, apart / 2, 1e-3)) < min(by_sample, 2 * left):
            beam, left = behind, rest
    elif covered:
        behind, rest = _behind_plate(shared, levels[:, 0], times, angles)
        floor = max(apart / 2, 1e-3)
        rest = max(rest, floor)
        rivals = min(by_sample, max(left, _left_by_smooth_beam(shared, times)))
        # Enough plates fit any decay on a short arc, so they win only by fitting better.
        if _BETTER * rest < rivals and rest < _AS_WELL * max(
            floor, _left_by_plates(shared, angles)
        ):
            beam, left = behind, rest
    return beam if by_sample > _BETTER * left and np.ptp(beam) > _LEAST_CHANGE else None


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


def _behind_plate(
    shared: np.ndarray, lightest: np.ndarray, times: np.ndarray, angles: np.ndarray
) -> tuple[np.ndarray, float]:
    """The steady decay that explains the most together with a plate, and their misfit."""
    course = (times - times.mean()) / times.std()
    paths = _paths(angles)
    both = np.vstack([shared, paths])
    slopes = both @ course / len(course)
    bends = both - both.mean(axis=1, keepdims=True) - slopes[:, None] * course
    amounts = bends[1:] @ bends[0] / np.maximum((bends[1:] ** 2).sum(axis=1), 1e-12)
    # A plate absorbs, and no more than the lightest part of any view shows.
    amounts = amounts.clip(0, np.maximum((lightest / paths).min(axis=1), 0) + _CLEAR)
    rates = slopes[0] - amounts * slopes[1:]
    rests = np.where(rates > 0, (bends[0] - amounts[:, None] * bends[1:]).std(axis=1), np.inf)
    return rates[rests.argmin()] * course, float(rests.min())


def _left_by_smooth_beam(shared: np.ndarray, times: np.ndarray) -> float:
    """The misfit of a beam that settles towards a level, at the best pace."""
    passed, course = np.exp(-shared), (times - times[0]) / np.ptp(times)
    ways = (np.exp(-pace * course) for pace in (0.01, 0.5, 1, 1.5, 2, 3, 4, 6, 9, 14))
    return min(float((np.polyval(np.polyfit(x, passed, 1), x) / passed).std()) for x in ways)


def _left_by_plates(shared: np.ndarray, angles: np.ndarray) -> float:
    """The misfit of any number of plates, such as a sample's own and a window."""
    from scipy.optimize import nnls  # slow to import, and seldom needed

    few = slice(None, None, 1 + len(shared) // 200)
    paths = _paths(angles[few])[::3]
    model = np.vstack([paths, np.ones(paths.shape[1])]).T
    return float(nnls(model, shared[few] + _CLEAR, maxiter=10_000)[1] / np.sqrt(len(model)))


def _paths(angles: np.ndarray) -> np.ndarray:
    """`[plate, view]`: the beam's path through plates of unit thickness, however they are held."""
    sines = np.sin(angles + np.radians(np.arange(0, 180, 1))[:, None]) ** 2
    return np.concatenate([1 / np.sqrt(1 - slant * sines) for slant in _SLANTS])


def _left_by_sample(shared: np.ndarray, angles: np.ndarray) -> float:
    """The misfit of the best plate, or over a long arc of anything that turns with the stage."""
    values, paths = shared - shared.mean(), _paths(angles)
    paths -= paths.mean(axis=1, keepdims=True)
    explained = (paths @ values) ** 2 / np.maximum((paths**2).sum(axis=1), 1e-12)
    left = float(np.sqrt(max(values @ values - explained.max(), 0) / len(values)))
    if np.ptp(angles) > _REPEATS:
        left = min(left, float(unexplained(shared, angles).std()))
    return left
