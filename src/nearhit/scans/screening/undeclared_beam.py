"""A beam's change that no later flat or monitor recorded, read from the projections themselves.

`attenuation` is `[projection, patch]`, in the order of `times`. A change of beam adds the same to
every patch, which tells it from a sample that moves or a plate that turns.
"""

import numpy as np

_LEAST_DECAY = 0.01  # in attenuation
_AIR = 0.01  # the most attenuation that air shows next to the flats
_LEAST_AIR_PATCHES = 3
_LEAST_VIEWS = 12
_SURE = 8  # standard errors


def from_air(attenuation: np.ndarray, times: np.ndarray) -> np.ndarray | None:
    """What the beam adds to each projection, if patches that only ever see air show a change."""
    if len(times) < _LEAST_VIEWS or attenuation.shape[1] < _LEAST_AIR_PATCHES:
        return None
    clearest = attenuation[:, np.argsort(attenuation.mean(axis=0), kind="stable")]
    apart = clearest - np.median(clearest[:, :_LEAST_AIR_PATCHES], axis=1, keepdims=True)
    noise = np.median(np.abs(np.diff(clearest[:, 0] - clearest[:, 1]))) / 1.35
    alike = (apart.std(axis=0) < 2 * noise + 1e-3) & (apart.mean(axis=0) < 2 * noise + _AIR / 2)
    if alike.sum() < _LEAST_AIR_PATCHES:
        return None
    air = clearest[:, alike].mean(axis=1)
    ends = np.polynomial.Polynomial.fit(times, air, 3)(times[[0, -1]])
    error = 4 * noise / np.sqrt(alike.sum() * len(times))
    # A plate that covers the detector absorbs at both ends of the scan. Air matches the flats.
    if np.abs(ends).min() > _AIR + 3 * error or np.ptp(ends) < max(_LEAST_DECAY, _SURE * error):
        return None
    return air


def from_repeats(attenuation: np.ndarray, times: np.ndarray, angles: np.ndarray) -> float | None:
    """What a steady decay adds for each unit of time, if like views were taken far apart in time.

    They are where a full turn closes, and everywhere in an interlaced scan.
    """
    if len(times) < _LEAST_VIEWS:
        return None
    order = np.argsort(angles % (2 * np.pi), kind="stable")
    after = np.diff(angles[order], append=angles[order[0]]) % (2 * np.pi)
    before = np.roll(after, 1)
    span = np.maximum(before + after, 1e-9)
    close = span <= min(8 * np.pi / len(times), np.pi / 4)

    def bends(values: np.ndarray) -> np.ndarray:
        """How far each view is from the line between its neighbours in angle."""
        values, share = values[order], (after / span)[:, None]
        between = share * np.roll(values, 1, axis=0) + (1 - share) * np.roll(values, -1, axis=0)
        return (values - between)[close]

    late, changed = bends(times[:, None].astype(float))[:, 0], bends(attenuation)
    if np.abs(late).max(initial=0) < np.ptp(times) / 8:
        return None
    rates = late @ changed / (late @ late)
    rate = float(np.median(rates))
    error = (changed.mean(axis=1) - rates.mean() * late).std() / np.linalg.norm(late)
    agree = np.mean(np.abs(rates - rate) < rate / 2) >= 0.75
    return rate if agree and rate > max(_LEAST_DECAY / np.ptp(times), _SURE * error) else None
