"""Settles by small solves what the views' agreement leaves in doubt.

The agreement proposes another geometry. That counts only if a volume fitted under it foretells the
held-out views surely better, and by a fair share of what can be foretold at all.
"""

import math
from typing import NamedTuple

import numpy as np

from nearhit.checks.geometry.agreement import lowest
from nearhit.checks.geometry.examiner import Ask, Floored, Foretell
from nearhit.checks.geometry.finding import Finding
from nearhit.checks.geometry.sampling import Sampling

_SURE, _SURE_IF_VAST = 4.0, 3.0  # standard errors
_VAST = 0.2  # of the views' energy. A lattice gains that in so few views that it is never sure
# Of the misfit, or of what is foretold if that is less:
_SHOWN_GAIN, _NEAR_GAIN, _FAR_GAIN = 0.01, 0.03, 0.2
_STEEPER_GAIN = 0.07  # a steeper tilt also makes up for what the model lacks, such as hardening
_CONFIRMED = 0.6  # of that energy may be left. A slab in the air leaves 0.8 or more
_LEAST_SHIFT, _STEP = 0.012, 0.025  # of the tilt's sine
_MOST_STEPS = 5
_MOST_AXIS_STEPS = 3
_LEAST_AXIS_DIP = 0.015  # of the misfit, a column to each side
_LEAST_SINE, _MOST_SINE = 0.07, 0.98


class Where(NamedTuple):
    """A tilt and a roll in degrees, and an axis in columns of the copy."""

    tilt: float
    roll: float
    axis: float


class SecondLook:
    """For the user's `tilt`, and a slab between these `rows` from the pivot's, if there is one."""

    def __init__(
        self, sampling: Sampling, ask: Ask, tilt: float, rows: tuple[float, float] | None
    ) -> None:
        self._ask, self._scan = ask, (tilt, rows)
        self._known: dict[Where, np.ndarray] = {}
        self._least_shift = max(2 * sampling.close / sampling.width, _LEAST_SHIFT)

    def prefers(self, one: Where, other: Where, gain: float = _FAR_GAIN) -> bool:
        """Whether `one` surely fits better, and by this `gain`."""
        better, worse = self._misfits([one, other])
        return _beats(better, worse, gain)

    def confirms(self, given: Where) -> bool:
        """Whether a volume in the given slab foretells much of what the views show.

        Noise can't be foretold, so it is enough to beat the tilt's other sign. A slab in the air
        does no better than that sign, but a band's whole depth may.
        """
        [own] = self._misfits([given])
        if len(own) and own.mean() < _CONFIRMED:
            return True
        _, slab = self._scan
        return slab is not None and self.prefers(given, given._replace(tilt=-given.tilt))

    def closer_axis(self, found: Where) -> float:
        """That of the least `floored_misfit` nearby, if it has a clear dip. Otherwise the found."""
        known: dict[int, float] = {}
        steps = np.arange(-1, 2)
        for _ in range(_MOST_AXIS_STEPS):
            new = [step for step in steps.tolist() if step not in known]
            tasks = (Floored(found.tilt, found.roll, found.axis + at, self._scan[1]) for at in new)
            known |= zip(new, (misfit for [misfit] in self._ask([*tasks])), strict=True)
            misfits = np.array([known[step] for step in steps.tolist()])
            if misfits.argmin() == 1:
                is_clear = misfits[::2].mean() > (1 + _LEAST_AXIS_DIP) * misfits[1]
                return found.axis + lowest(steps, misfits) if is_clear else found.axis
            steps += misfits.argmin() - 1
        return found.axis

    def nearby_tilt(self, given: Where, shown: float | None) -> Finding | None:
        """One that is also near the tilt at which the views agree best, if they have `shown` it."""
        hint = None if shown is None else _sine(given._replace(tilt=shown)) - _sine(given)
        if hint is not None and abs(hint) < self._least_shift / 2:
            return None
        best = self._descend(given)
        if best is None or abs(shift := _sine(best) - _sine(given)) <= self._least_shift:
            return None
        if hint is not None and hint / shift < 0.5:
            return None
        # A plain shape is just flatter or rounder under another tilt, so its misfit only slopes.
        sides = given, _with_sine(given, _sine(best) + shift)
        self._misfits([best, *sides])
        gain = _NEAR_GAIN if hint is None else _SHOWN_GAIN
        is_dip = all(self.prefers(best, each, gain) for each in sides)
        if abs(best.tilt) > abs(given.tilt):
            is_dip &= self.prefers(best, given, _STEEPER_GAIN)
        return self._finding(best, given) if is_dip else None

    def distant_tilt(self, given: Where, tilt: float) -> Finding | None:
        """One near `tilt`, which must also beat its other sign."""
        other = given._replace(tilt=tilt)
        if abs(_sine(other) - _sine(given)) < 2 * _STEP or not self.prefers(other, given):
            return None
        if tilt and not self.prefers(other, given._replace(tilt=-tilt)):
            return None
        return self._finding(self._descend(other) or other, given)

    def _finding(self, better: Where, given: Where) -> Finding:
        own, other = (float(each.mean()) for each in self._misfits([given, better]))
        is_legible = own - other > 0.01
        return Finding("tilt", round(better.tilt, 2), (own, other) if is_legible else None)

    def _descend(self, start: Where) -> Where | None:
        """The tilt of the least misfit near this one, unless the misfit only slopes."""
        steps = np.arange(-1, 2)
        for _ in range(_MOST_STEPS):
            sines = _sine(start) + _STEP * steps
            if abs(sines).min() < _LEAST_SINE or abs(sines).max() > _MOST_SINE:
                return None
            pairs = zip(steps, sines, strict=True)
            found = self._misfits([_with_sine(start, at) if step else start for step, at in pairs])
            if not len(found[0]):
                return None
            misfits = np.mean(found, axis=1)
            if misfits.argmin() == 1:
                return _with_sine(start, lowest(sines, misfits))
            steps += misfits.argmin() - 1
        return None

    def _misfits(self, geometries: list[Where]) -> list[np.ndarray]:
        if new := [each for each in dict.fromkeys(geometries) if each not in self._known]:
            results = self._ask([Foretell(*each, *self._scan) for each in new])
            self._known |= zip(new, map(np.array, results), strict=True)
        return [self._known[each] for each in geometries]


def _beats(better: np.ndarray, worse: np.ndarray, gain: float) -> bool:
    if not len(better):
        return False
    lead, left = worse - better, better.mean()
    sure = _SURE_IF_VAST if lead.mean() > _VAST else _SURE
    is_sure = lead.mean() > sure * lead.std() / math.sqrt(len(lead))
    return bool(is_sure and lead.mean() > gain * min(left, 1 - left))


def _sine(where: Where) -> float:
    return math.sin(math.radians(where.tilt))


def _with_sine(where: Where, sine: float) -> Where:
    return where._replace(tilt=math.degrees(math.asin(min(max(sine, -1), 1))))
