"""Parts of a sample that cross the detector's edge between two of the survey's views.

A sample that fits absorbs as much in every view. Where two views differ in that, the view between
them that has half the difference shows the part on the edge.
"""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from nearhit.lamino.solver.survey import Survey, survey, views_to_survey

_STEPS = 4  # a part may leave and return at both edges
_LEAST_STEP = 0.002  # of a view's mean attenuation


def with_crossings(
    found: Survey,
    views: np.ndarray,
    angles: np.ndarray,
    tilt: float,
    read: Callable[[int], np.ndarray],
) -> Survey:
    """`found` is the survey of `views`, which are those of `views_to_survey`."""
    if {"left", "right"} <= set(found.cut_at):
        return found
    more = _on_an_edge(views, angles, read)
    again = survey(np.concatenate([views, more]), tilt) if more else found
    if not set(again.cut_at) > set(found.cut_at):
        return found
    return replace(found, grid=again.grid, cut_at=again.cut_at, is_barely_cut=again.is_barely_cut)


def _on_an_edge(
    views: np.ndarray, angles: np.ndarray, read: Callable[[int], np.ndarray]
) -> list[np.ndarray]:
    """A view from the middle of each of the largest steps."""
    turned = np.mod(angles, 2 * np.pi)
    order = np.argsort(turned, kind="stable")
    gaps = np.diff(turned[order], append=turned.min() + 2 * np.pi)
    order = np.roll(order, -1 - int(gaps.argmax()))
    surveyed = np.argsort(order)[views_to_survey(angles)].tolist()
    means = dict(zip(surveyed, views.mean(axis=(1, 2)).tolist(), strict=True))
    for end in {0, len(order) - 1} - means.keys():
        means[end] = float(read(int(order[end])).mean())
    places = sorted(means)
    steps = np.abs(np.diff([means[place] for place in places]))
    least, found = _LEAST_STEP * abs(float(np.mean([*means.values()]))), []
    for at in np.argsort(-steps, kind="stable")[:_STEPS]:
        low, high = places[at : at + 2]
        half, view = (means[low] + means[high]) / 2, None
        while steps[at] > least and high - low > 1:
            view = read(int(order[middle := (low + high) // 2]))
            means[middle] = float(view.mean())
            if abs(means[middle] - half) < steps[at] / 4:
                break
            is_past = (means[middle] > half) == (means[high] > half)
            low, high = (low, middle) if is_past else (middle, high)
        if view is not None:
            found.append(view)
    return found
