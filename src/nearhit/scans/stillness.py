"""Whether a scan's image stays in place, though its file declares a slow move.

Neighbouring views can't tell a drift from the sample's turning. But the views at the scan's two
ends may show the same, and the shadow of a still sample has a centre that follows a cosine.
"""

import math
from collections.abc import Callable

import numpy as np

from nearhit.scans.frames import in_threads
from nearhit.scans.image_moves import detail, move_between

_CLOSE = 0.4  # pixels by which the ends may differ
_STEADY = 0.115  # pixels by which the centre may stray: the deviation of an even drift that far
_AIR = 0.05  # of the profile's height, by which its ends may differ
_VIEWS = 48

View = Callable[[int], np.ndarray]


def stays_in_place(view: View, angles: np.ndarray, tilt: float | None, drift: np.ndarray) -> bool:
    """False unless the views refute the `drift`, whether or not it turns with the stage.

    It is in their pixels. Without a `tilt`, in degrees, any that settles it is assumed.
    """
    order, spread = _in_order(angles)
    across, down = _centres_are_steady(view, spread, angles[spread], drift[spread])
    if across and down:
        return True
    looks = _looks(view, spread)
    if ends := _ends(order, angles, 2 * math.pi, drift):
        # What turns with the stage may lie along the beam there. A tilt still shows it.
        is_shown = tilt is None or np.ptp(drift) * abs(math.sin(math.radians(tilt))) > 2 * _CLOSE
        return (across or is_shown) and all(_turn_closes(look, angles, ends) for look in looks)
    if across and not tilt and (ends := _ends(order, angles, math.pi, drift)):
        return all(_mirror_is_level(look, ends) for look in looks)
    return False


def stays_sideways(
    view: View, angles: np.ndarray, tilt: float | None, steps: np.ndarray, seen_at: float
) -> bool:
    """Whether `steps` that lay across the beam at one angle do so at all, where that matters.

    They are undone in the views. Had they turned with the stage, the image would still move.
    """
    radians, turned = math.radians(tilt or 0), angles - seen_at
    ways = np.c_[np.cos(turned) - 1, -np.sin(turned) * math.sin(radians)]
    if np.abs((steps - np.median(steps))[:, None] * ways).max() < _CLOSE:
        return True
    order, spread = _in_order(angles)
    if _centres_are_steady(view, spread, angles[spread], steps[spread])[0]:
        return True
    if not (ends := _ends(order, angles, 2 * math.pi, steps)):
        return False
    is_shown = np.abs((steps[ends[1]] - steps[ends[2]]) * ways[ends[2]]).max() > 2 * _CLOSE
    return bool(is_shown) and all(_turn_closes(look, angles, ends) for look in _looks(view, spread))


def _in_order(angles: np.ndarray) -> tuple[np.ndarray, list[int]]:
    """All views by their angle, and some that are spread among them."""
    order = np.argsort(angles, kind="stable")
    return order, order[:: max(len(order) // _VIEWS, 1)].tolist()


def _looks(view: View, spread: list[int]) -> tuple[View, View]:
    """The views as they are, and less their mean, since a pattern on the detector never moves."""
    fixed = sum(map(view, spread)) / len(spread)
    return view, lambda index: view(index) - fixed


def _centres_are_steady(
    view: View, spread: list[int], angles: np.ndarray, drift: np.ndarray
) -> list[bool]:
    """Along the columns and the rows. A shadow that the frame cuts has no centre."""
    turns = np.c_[np.ones(len(spread)), np.cos(angles), np.sin(angles)]

    def stray(places: np.ndarray) -> np.ndarray:
        return np.asarray(places - turns @ np.linalg.lstsq(turns, places)[0])

    ways = stray(drift[:, None] * turns)  # beside the stage, or turning with it

    def profiles(index: int) -> list[np.ndarray]:
        frame = view(index)
        return [frame.mean(axis=axis, dtype=np.float64) for axis in (0, 1)]

    def is_steady(lines: np.ndarray) -> bool:
        ends = lines[:, [0, -1]]
        if not np.abs(ends).max() < _AIR * lines.max(axis=1).min():
            return False
        lines = lines - ends.mean(axis=1, keepdims=True)
        centres = stray(lines @ np.arange(lines.shape[1]) / lines.sum(axis=1))
        follows = np.abs(centres @ ways) > np.sum(ways**2, axis=0) / 2
        return bool(centres.std() < _STEADY and not follows.any())

    return [is_steady(np.array(each)) for each in zip(*in_threads(profiles, spread), strict=True)]


def _ends(order: np.ndarray, angles: np.ndarray, period: float, drift: np.ndarray) -> list[int]:
    """The two views before the first comes round for the last time, and the first two.

    Empty unless most of the `drift` lies between them.
    """
    turned = angles[order] - angles[order[0]]
    step = np.diff(turned).max(initial=0)
    again = (turned[-1] + 1.5 * step) // period * period
    if (last := int(np.searchsorted(turned, again + step / 4)) - 1) < 3:
        return []
    ends = order[[last - 1, last, 0, 1]]
    return ends.tolist() if abs(drift[ends[1]] - drift[ends[2]]) > np.ptp(drift) / 2 else []


def _turn_closes(view: View, angles: np.ndarray, ends: list[int]) -> bool:
    """Whether the image moves from the last view to the first as it does before and after."""
    a, b, c, d = (detail(view(index)) for index in ends)
    before, across, after = np.angle(np.exp(1j * np.diff(angles[ends])))
    if not (before and after):
        return False
    pace = (move_between(a, b) / before + move_between(c, d) / after) / 2
    return bool(np.abs(move_between(b, c) - across * pace).max() < _CLOSE)


def _mirror_is_level(view: View, ends: list[int]) -> bool:
    mirrored = [detail(view(index)[:, ::-1]) for index in ends[:2]]
    first = [detail(view(index)) for index in ends[2:]]
    return all(abs(move_between(one, other)[1]) < _CLOSE for one in mirrored for other in first)
