"""One slice of a filtered backprojection (see `fbp`) for each of many candidate geometries."""

import math
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import Executor
from itertools import product
from typing import NamedTuple

import numpy as np

from nearhit.lamino.operators.ramp import Ramp
from nearhit.parallel import parallel_map
from nearhit.trials import _trial_slices

LANES = 16
_MOST_VECTORS, _SPARE_LANES = 8, 2  # in a run
_FEWEST_LANES = 4  # fewer axes than this in a vector are quicker one by one
_ROWS_A_TASK = 32
FRAMES_AT_ONCE = 8


class Candidate(NamedTuple):
    """One geometry that a trial tries."""

    axis: float
    tilt: float
    """In radians, like `roll`."""
    roll: float = 0.0


class _Run(NamedTuple):
    """Axes from that of the `first` candidate on, in so many `phases` a pixel."""

    first: Candidate
    phases: int = 1
    vectors: int = 1
    lanes: int = 1

    def shape(self, n: int) -> tuple[int, ...]:
        return self.phases, self.vectors, n, n, self.lanes


def rows_needed(candidates: Sequence[Candidate], z: float, height: int, width: int) -> range:
    """The detector rows that the slice at `z` reaches under any candidate."""
    ends = [
        height // 2
        + z * math.cos(tilt) * math.cos(roll)
        + side * math.hypot(math.sin(tilt), math.sin(roll)) * (width / math.sqrt(2) + 1)
        for _, tilt, roll in candidates
        for side in (-1, 1)
    ]
    return range(max(0, math.floor(min(ends))), min(height, math.ceil(max(ends)) + 1))


class TrialSlices:
    """Sums projections, in any order, into a slice for each candidate.

    Frames hold only the detector's `rows`; `height` and `width` are those of the whole detector.
    """

    def __init__(
        self, candidates: Sequence[Candidate], z: float, height: int, width: int, rows: range
    ) -> None:
        self._candidates, self._z = candidates, z
        self._n = width - width % 2
        self._centre_row = height // 2 - rows.start + 1  # filtered frames have a border of zeros
        reach = self._n / math.sqrt(2) + 2 + max(abs(z * math.sin(c.roll)) for c in candidates)
        self._first_column = min(0, math.floor(min(c.axis for c in candidates) - reach))
        stop = max(width, math.ceil(max(c.axis for c in candidates) + reach)) + LANES + _SPARE_LANES
        self.filtered_shape = (len(rows) + 2, stop - self._first_column)
        columns = range(self._first_column, stop)
        self._ramp = Ramp(width, columns, repeats_ends=True)
        self._runs, self._places = _group(candidates)
        self._sums = [np.zeros(run.shape(self._n), np.float32) for run in self._runs]

    @property
    def nbytes(self) -> int:
        return sum(each.nbytes for each in self._sums)

    @staticmethod
    def bytes_needed(candidates: Sequence[Candidate], width: int) -> int:
        return 4 * sum(math.prod(run.shape(width)) for run in _group(candidates)[0])

    def filter(self, frame: np.ndarray, weight: float, out: np.ndarray) -> None:
        """Ramp-filter one frame into `out`, of `filtered_shape`. Thread-safe.

        Edge values are carried outwards, which spares a wide sample the bright rim.
        """
        out[0] = out[-1] = 0
        self._ramp.filter(frame, weight, out[1:-1])

    def add(self, filtered: np.ndarray, angles: np.ndarray, pool: Executor) -> None:
        whole = len(angles) - len(angles) % FRAMES_AT_ONCE
        if whole < len(angles):
            filling = (0, -len(angles) % FRAMES_AT_ONCE)
            last = np.pad(filtered[whole:], (filling, (0, 0), (0, 0)))
            self.add(last, np.pad(angles[whole:], filling), pool)
        maps = [self._maps(run.first, angles[:whole]) for run in self._runs]

        def add_rows(task: tuple[int, int]) -> None:
            y0, run = task
            rows = self._sums[run][:, :, y0 : y0 + _ROWS_A_TASK]
            _trial_slices.add(filtered[:whole], maps[run], rows, y0)

        parallel_map(add_rows, product(range(0, self._n, _ROWS_A_TASK), range(len(maps))), pool)

    def slice(self, index: int) -> np.ndarray:
        """Attenuation per pixel `[y, x]` under a candidate."""
        run, halves = self._places[index]
        vector, lane = divmod(halves // 2, LANES)
        image = self._sums[run][halves % 2, vector, :, :, lane]
        return image * np.float32(math.cos(self._candidates[index].tilt))

    def _maps(self, candidate: Candidate, angles: np.ndarray) -> np.ndarray:
        cos, sin, lean = np.cos(angles), np.sin(angles), math.sin(candidate.tilt)
        x, y = -(self._n // 2), self._n - 1 - self._n // 2  # X and Y of the first pixel
        across = np.stack([x * cos + y * sin, -sin, cos], 1)
        up = np.stack([y * cos - x * sin, -cos, -sin], 1) * lean
        up[:, 0] += self._z * math.cos(candidate.tilt)
        place = (across + 1j * up) * np.exp(1j * candidate.roll)
        place[:, 0] += complex(candidate.axis - self._first_column, self._centre_row)
        return np.hstack([place.real, place.imag]).astype(np.float32)


def _group(candidates: Sequence[Candidate]) -> tuple[list[_Run], dict[int, tuple[int, int]]]:
    """The runs, and for each candidate its run and how many half pixels into that it lies."""
    families = defaultdict(list)
    for index in sorted(range(len(candidates)), key=lambda index: candidates[index]):
        axis, *leans = candidates[index]
        families[round(2 * axis % 1, 6) % 1, *leans].append(index)
    runs: list[_Run] = []
    places: dict[int, tuple[int, int]] = {}
    for family in families.values():
        while family:
            run = _Run(first := candidates[family[0]])
            halves = [round(2 * (candidates[index].axis - first.axis)) for index in family]
            halves = [at for at in halves if at // 2 + _SPARE_LANES < _MOST_VECTORS * LANES]
            vectors = (halves[-1] // 2 + _SPARE_LANES) // LANES + 1
            if len(halves) >= _FEWEST_LANES * vectors:
                run = _Run(first, 1 + any(at % 2 for at in halves), vectors, LANES)
            else:
                halves = [0]
            places |= {index: (len(runs), at) for index, at in zip(family, halves, strict=False)}
            runs.append(run)
            family = family[len(halves) :]
    return runs, places
