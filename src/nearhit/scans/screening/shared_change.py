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
_CLEAR = 0.015  # attenuation too small for anything to cover the detector
_REFILL = 6  # times the usual step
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


def _left_by_sample(shared: np.ndarray, angles: np.ndarray) -> float:
    """The misfit of the best plate, or over a long arc of anything that turns with the stage."""
    values = shared - shared.mean()
    left = float(values.std())
    sines = np.sin(angles + np.radians(np.arange(0, 180, 1))[:, None]) ** 2
    for slant in (0.1, 0.5, 0.7, 0.8, 0.9, 0.97, 0.9999):
        paths = 1 / np.sqrt(1 - slant * sines)
        paths -= paths.mean(axis=1, keepdims=True)
        explained = (paths @ values) ** 2 / np.maximum((paths**2).sum(axis=1), 1e-12)
        left = min(left, np.sqrt(max(values @ values - explained.max(), 0) / len(values)))
    if np.ptp(angles) > _REPEATS:
        left = min(left, float(unexplained(shared, angles).std()))
    return left
