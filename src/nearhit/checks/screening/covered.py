"""Scans in which no air shows the beam. The nodes fit it, and screening only says where to start.

`attenuation` is `[projection, patch]`, after all that the flats and the monitor recorded.
"""

import numpy as np

from nearhit.checks.screening.chosen_range import has_air
from nearhit.checks.screening.levels import thirds
from nearhit.scans.source import LEAST_FITTED_TILT, ScanSource

_BESIDE, _NEAR = 0.02, 6  # of the scan, and views: those that lie beside the flats
_MOST = 12  # views of known beam
_PARTS = 8
_LIGHT, _CLEAR = 0.25, 0.001  # of the mean attenuation, and in attenuation: air shows less
_SAME = 0.005  # in attenuation
_CLEARLY = 3  # times its own unevenness, and the steps around it
_MATTERS = 0.02  # of the mean attenuation


def may_fit(source: ScanSource, tilt: float | None) -> bool:
    """Whether a job under this tilt fits a beam that nothing shows. None means no job."""
    if tilt is None or source.beam == "steady":
        return False
    return abs(tilt) >= LEAST_FITTED_TILT or source.beam == "changing"


def always_has_air(attenuation: np.ndarray) -> bool:
    """The lightest parts of a light plate are no air, however little they absorb."""
    most = max(_LIGHT * float(attenuation.mean()), _CLEAR)
    parts = np.array_split(attenuation, min(_PARTS, len(attenuation)))
    return all(has_air(part, most) for part in parts)


def fails_to_close(attenuation: np.ndarray, angles: np.ndarray, tilt: float) -> float:
    """What the beam has surely changed when the first view comes again, or 0 if that is harmless.

    Half an untilted turn mirrors that view, which leaves the levels of its parts.
    """
    order = np.argsort(angles, kind="stable")
    if len(turned := angles[order] - angles[order[0]]) < 2 * _NEAR:
        return 0.0
    step, period = max(turned[1], turned[-1] - turned[-2]), 2 * np.pi if tilt else np.pi
    again = (turned[-1] + 1.5 * step) // period * period
    if (last := int(np.searchsorted(turned, again + step / 4))) < 2 * _NEAR:
        return 0.0
    views = attenuation[order[np.r_[last - _NEAR : last, :_NEAR]]]
    steps = np.diff(np.quantile(views, [0.1, 0.3, 0.5, 0.7, 0.9], axis=1))
    jump, others = steps[:, _NEAR - 1], np.delete(steps, _NEAR - 1, axis=1)
    chance = _CLEARLY * max(np.ptp(jump), np.abs(others.mean(axis=0)).max())
    size = abs(float(jump.mean()))
    return size if size > max(chance, _MATTERS * attenuation.mean(), 2 * _SAME) else 0.0


def views_beside(times: np.ndarray, means: np.ndarray, flats_at: np.ndarray) -> tuple[int, ...]:
    """For some of the times at which the beam was measured, a view that had the same.

    Of the nearest views, that is the one whose mean attenuation a flicker has moved the least.
    """
    count = max(_NEAR, round(_BESIDE * len(times)))
    apart = np.abs(flats_at - flats_at.clip(times[0], times[-1]))
    flats_at = flats_at[apart <= apart.min() + count]
    found = set()
    for time in flats_at[:: -(-len(flats_at) // _MOST)]:
        near = np.argsort(np.abs(times - time), kind="stable")[:count]
        line = np.vander(times[near] - times[near[0]], 2)
        there = np.linalg.lstsq(line, means[near], rcond=None)[0][1]
        found.add(int(near[np.abs(means[near] - there).argmin()]))
    return tuple(sorted(found))


def change_before(
    attenuation: np.ndarray, chosen: np.ndarray, times: np.ndarray, flats_at: np.ndarray
) -> float:
    """What the beam may have added between the nearest flats and the `chosen` range, or 0.

    Frames that are darker than the chosen ones, or show no sample, are what users cut off. Dark
    ones count only if those beside several groups of flats are alike.
    """
    apart = np.abs(times - flats_at[:: -(-len(flats_at) // _MOST), None])
    near = np.argsort(apart, axis=1, kind="stable")
    if not chosen.any() or chosen[near[:, 0]].any() or np.isin(times[chosen], flats_at).any():
        return 0.0
    light, nearest = thirds(attenuation)[:, 0], apart[:, chosen].min(axis=1).argmin()
    beside, order = np.median(light[near[:, :3]], axis=1), near[nearest]
    change = float(np.median(light[order[chosen[order]][:3]]) - beside[nearest])
    is_clearer = 4 * _SAME < beside[nearest] < np.quantile(light[chosen], 0.1) - _SAME
    are_alike = len(beside) > 1 and np.ptp(beside) < 4 * _SAME
    return change if (is_clearer or are_alike) and abs(change) > 2 * _SAME else 0.0
