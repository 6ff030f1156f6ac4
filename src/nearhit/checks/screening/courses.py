"""Whether a rectangle that jumped once behaves like a part of the detector all through the scan.

A face that lines up with the beam casts sharp edges too, but they fade, or visit the next lines.
"""

from collections.abc import Callable

import numpy as np

from nearhit.checks.screening.jumps import Jump, sides

OFFSETS = (0, 1, -1)
"""The lines that are followed: the sides, and those just outside and inside them."""

_LEAST_RUN = 3  # views
_BLINKS = 12  # changes, more than a lattice has in lining up
_SURE = 6  # times the usual change from view to view
_THIN, _LONG = 2, 32  # pixels


class Course:
    """`sums[view, offset, side]` are those of the steps across the box's `sides`."""

    def __init__(self, jump: Jump, shape: tuple[int, ...], sums: np.ndarray) -> None:
        self._jump, self._shape = jump, shape
        self._thickness, self._length = sorted(side.stop - side.start for side in jump.box)
        self._steps, self._outside, self._inside = (
            self._long_sides(out, sums[:, at]) for at, out in enumerate(OFFSETS)
        )
        self.faulty = self._steps.min(axis=1) > (0.25 if jump.is_extreme else 0.4)
        on_rim = [(at.start == 0, at.stop == n) for at, n in zip(jump.box, shape, strict=True)]
        self._closed = all(first == last for first, last in on_rim)
        self._along_rim = any(
            any(ends) and at.stop - at.start <= _THIN < n
            for ends, at, n in zip(on_rim, jump.box, shape, strict=True)
        )

    def _long_sides(self, out: int, sums: np.ndarray) -> np.ndarray:
        """`[view, side]`, in units of the jump."""
        lengths = np.array([side.length for side in sides(self._jump.box, self._shape, out)])
        steps = sums[:, : len(lengths)] / lengths / self._jump.step
        return steps[:, lengths >= lengths.max(initial=0) / 2]

    def is_outage(self, sound: int, first: int, stands_alone: Callable[[int, int], bool]) -> bool:
        """The box jumped between those two views. `stands_alone` judges a pair more strictly."""
        if self.faulty[sound] or not self.faulty[first] or self._may_creep():
            return False
        if not (self._jump.is_extreme or self._has_two_states()):
            return False
        faulty, at = self.faulty, min(sound, first)
        changes, flips = np.abs(np.diff(self._steps, axis=0)), faulty[1:] != faulty[:-1]
        usual = 0 if flips.all() else np.median(changes[~flips])
        abrupt = changes.min(axis=1) > max(_SURE * usual, 1 / 4)
        if flips.sum() >= _BLINKS and self._has_two_states():
            return bool(np.median(changes[flips].min(axis=1)) > max(_SURE * usual, 1 / 2) / 1.5)
        if not abrupt[at]:
            return False
        ends = np.r_[-1, np.flatnonzero(~faulty), len(faulty)]
        after = int(np.searchsorted(ends, first))
        before, beyond = ends[after - 1 : after + 1].tolist()
        if beyond - before > _LEAST_RUN:
            near = np.s_[max(at - _LEAST_RUN + 1, 0) : at + _LEAST_RUN]
            calm = changes[near][~flips[near]].mean(axis=0) < changes[at] / 4
            stays = calm.all() and (~flips[near]).sum() > _LEAST_RUN
            return bool(stays) or stands_alone(sound, first)
        pairs = [(before, before + 1), (beyond, beyond - 1)]
        within = [pair for pair in pairs if 0 <= pair[0] < len(faulty)]
        # A plate or a lattice that lines up with the beam is as brief and as sharp.
        large = self._thickness > _THIN or self._length >= min(_LONG, *self._shape)
        return self._jump.is_extreme and large and all(stands_alone(*pair) for pair in within)

    def with_spreading(self) -> np.ndarray:
        """The `faulty` views, and those after or before them in which it has spread past a side."""
        partly = self.faulty | (self._jump.is_extreme & (self._steps.max(axis=1) > 2 / 3))
        runs = np.cumsum(~partly)
        spread = partly & np.isin(runs, runs[self.faulty])
        return self.faulty if spread.all() else spread

    def _has_two_states(self) -> bool:
        """Whether the sides are there in full or not at all, and the next lines don't care."""
        on, off = self._steps[self.faulty], self._steps[~self.faulty]
        if not (on.std(axis=0).max() < 1 / 4 > off.std(axis=0).max()):
            return False
        lines = [self._outside, self._inside] if self._thickness > _THIN else [self._outside]
        beside = np.concatenate(lines, axis=1)
        shared = np.abs(beside[self.faulty].mean(axis=0) - beside[~self.faulty].mean(axis=0))
        apart = on.mean(axis=0) - off.mean(axis=0)
        return bool(apart.min() > 2 / 3 and shared.max(initial=0) < 1 / 4)

    def _may_creep(self) -> bool:
        """Whether it may be a slow wire or edge, which covers a whole line at a time."""
        jump, gone = self._jump, ~self.with_spreading()
        beside = np.abs(self._outside - np.median(self._outside[gone], axis=0))[gone]
        if jump.is_extreme:  # other outages may hit the next lines at other times
            count = min(_LEAST_RUN * int(self.faulty.sum()), len(gone) // 2 - 1)
            beside *= (np.convolve(self.faulty, np.ones(2 * count + 1), "same") > 0)[gone, None]
        visits = bool((beside > np.maximum(1 / 2, _SURE * np.median(beside, axis=0))).any())
        if self._thickness <= _THIN:
            whole = len(sides(jump.box, self._shape)) == 1 and jump.is_extreme
            return visits or (self._along_rim and not whole)
        return not self._closed and visits
