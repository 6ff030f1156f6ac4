"""Scans in which no air shows the beam: whether it could matter, and where the nodes' fit starts.

`attenuation` is `[projection, patch]`, after all that the flats and the monitor recorded.
"""

from collections.abc import Callable

import numpy as np

from nearhit.checks.screening.air import Trend, beyond_noise, mean_of
from nearhit.checks.screening.levels import thirds

MATTERS = 0.02
"""The share of the sample's mean attenuation from which a change of the beam is asked about."""
_LEAST_CHANGE = 1e-3  # in attenuation
_BESIDE = 0.02  # of the scan: the views that lie beside the flats
_LEAST_BESIDE = 6  # views
_MOST_KNOWN = 12  # views of known beam
_PROBES = 16  # views
_LIGHTEST = 0.02  # of a view's pixels
_SAME = 0.005  # in attenuation


def least_that_matters(attenuation: np.ndarray) -> float:
    """The smallest change of the beam, as an attenuation, that would change the volume."""
    return max(MATTERS * abs(float(attenuation.mean())), _LEAST_CHANGE)


def common_change(attenuation: np.ndarray, angles: np.ndarray) -> float:
    """How far the beam can have changed, as the range of an even drift of the same variance.

    It changes a view's mean and its light, middling and dark patches alike, so the steadiest of
    those bounds it.
    """
    noise = mean_of(attenuation[np.argsort(angles, kind="stable")]).noise
    courses = attenuation.mean(axis=1), *thirds(attenuation).T
    return float(np.sqrt(12) * min(beyond_noise(course, noise) for course in courses))


def lightest_change(means: np.ndarray, frame: Callable[[int], np.ndarray]) -> float:
    """Another such bound, from the lightest pixels of a few views. `frame` reads one of them.

    Between its parts a plate absorbs alike from all sides, though its views' `means` differ.
    """

    def lightest(view: int) -> float:
        pixels = frame(view)
        rows, columns = (size // 2 for size in pixels.shape)
        binned = pixels[: 2 * rows, : 2 * columns].reshape(rows, 2, columns, 2).mean(axis=(1, 3))
        return float(np.quantile(binned, _LIGHTEST)) if binned.size else 0.0

    spread = np.linspace(0, len(means) - 1, _PROBES).astype(int)
    levels = [
        lightest(view) for view in np.unique([*spread, means.argmin(), means.argmax()]).tolist()
    ]
    is_clipped = len(set(levels)) < len(levels) / 2
    return np.inf if is_clipped else float(np.sqrt(12) * np.std(levels))


def views_beside(times: np.ndarray, means: np.ndarray, flats_at: np.ndarray) -> tuple[int, ...]:
    """For some of the times at which the beam was measured, a view that had the same.

    Of the nearest views, that is the first whose mean attenuation no flicker has moved.
    """
    count = max(_LEAST_BESIDE, round(_BESIDE * len(times)))
    apart = np.abs(flats_at - flats_at.clip(times[0], times[-1]))
    flats_at = flats_at[apart <= apart.min() + count]
    found = set()
    for time in flats_at[:: -(-len(flats_at) // _MOST_KNOWN)]:
        there, _, near = Trend.at(time, times, means, count)
        found.add(int(near[np.abs(means[near] - there).clip(_SAME).argmin()]))
    return tuple(sorted(found))


def change_before(
    attenuation: np.ndarray, chosen: np.ndarray, times: np.ndarray, flats_at: np.ndarray
) -> float:
    """What the beam may have added between the nearest flats and the `chosen` range, or 0.

    Frames that are darker than the chosen ones, or show no sample, are what users cut off. Dark
    ones count only if those beside several groups of flats are alike.
    """
    apart = np.abs(times - flats_at[:: -(-len(flats_at) // _MOST_KNOWN), None])
    near = np.argsort(apart, axis=1, kind="stable")
    if not chosen.any() or chosen[near[:, 0]].any() or np.isin(times[chosen], flats_at).any():
        return 0.0
    light, nearest = thirds(attenuation)[:, 0], apart[:, chosen].min(axis=1).argmin()
    beside, order = np.median(light[near[:, :3]], axis=1), near[nearest]
    change = float(np.median(light[order[chosen[order]][:3]]) - beside[nearest])
    is_clearer = 4 * _SAME < beside[nearest] < np.quantile(light[chosen], 0.1) - _SAME
    are_alike = len(beside) > 1 and np.ptp(beside) < 4 * _SAME
    return change if (is_clearer or are_alike) and abs(change) > 2 * _SAME else 0.0
