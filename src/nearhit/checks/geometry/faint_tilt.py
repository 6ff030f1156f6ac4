"""The tilt of a scan whose views agree too little to show it, about an axis that is known.

The agreement compares a sample of pairs, about every axis. Bringing the views into focus uses all
pairs about one axis, so it sees fainter structure. And a round rim, which looks the same in every
view, shows the tilt if the slab is given. Both cost far more for each tilt.
"""

from collections.abc import Callable

import numpy as np

from nearhit.checks.geometry.examiner import Ask, Outline, Sharpness
from nearhit.checks.geometry.shadow import Plate

_STEP = 1.2  # the ratio of the sines of the tilts that are tried
_FAR, _NEAR = _STEP ** np.array([-3, -2, -1, 1, 2, 3]), _STEP ** np.linspace(-0.75, 0.75, 7)
_FROM_LEVEL = np.sin(np.radians(7)) * _STEP ** np.arange(12)  # the sines tried for a tilt of 0
_MOST_SINE = 0.98
_NO_PLATE = Plate(unexplained=1, blocks=0, left_out=0)
_LUCK = 3.0  # the strength that the best depth has in mere noise
_PROMISING, _BETTER = 1.5, 2.3  # times the given tilt's strength


def sharper_tilt(tilt: float, roll: float, axis: float, ask: Ask) -> float | None:
    """One under which the structure is far stronger. The arguments are those of `Sharpness`."""

    def strengths(tilts: list[float]) -> list[float]:
        return [strength for [strength] in ask([Sharpness(each, roll, axis) for each in tilts])]

    if tilt:
        tilts = [tilt, -tilt, *_around(tilt, _FAR)]
    else:
        tilts = [*_around(90, _FROM_LEVEL), *_around(-90, _FROM_LEVEL)]
    found = strengths(tilts)
    # Untilted, nothing has a depth of focus, and the other sign stands in for the given tilt.
    own = max(found[tilts.index(tilt or -tilts[np.argmax(found)])], _LUCK)
    if max(found) < _PROMISING * own:
        return None
    tilts = _around(tilts[np.argmax(found)], _NEAR)
    strength, best = max(zip(strengths(tilts), tilts, strict=True))
    # Straight edges agree under some wrong tilts, but under both of their signs.
    return best if strength > _BETTER * max(own, *strengths([-best])) else None


def rounder_tilt(tilt: float, outline: Callable[[float, bool], Outline], ask: Ask) -> float | None:
    """One under which a plate in the slab casts a shadow that nothing does under `tilt`."""
    tilts = _around(tilt, _FAR)
    rings, *plates = ask([outline(tilt, False), *(outline(each, True) for each in tilts)])
    if not rings:
        return None
    plate, best = _best_plate(plates, tilts)
    if plate.unexplained > _PROMISING * rings[0]:
        return None
    tilts = _around(best, _NEAR)
    plate, best = _best_plate(ask([outline(each, True) for each in tilts]), tilts)
    is_far = not 1 / _STEP < best / tilt < _STEP
    return best if is_far and plate.beats(*rings) and not plate.passes_the_slab else None


def _best_plate(results: list[list[float]], tilts: list[float]) -> tuple[Plate, float]:
    plates = (Plate(*each) if each else _NO_PLATE for each in results)
    return min(zip(plates, tilts, strict=True))


def _around(tilt: float, ratios: np.ndarray) -> list[float]:
    sines = (np.sin(np.radians(tilt)) * ratios).clip(-_MOST_SINE, _MOST_SINE)
    return list(np.degrees(np.arcsin(sines)).tolist())
