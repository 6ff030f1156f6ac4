"""One slice of a filtered backprojection (see `fbp`) for each of many candidate geometries."""

import math
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import Executor
from itertools import product
from typing import NamedTuple

import numpy as np
import scipy.fft

from nearhit.lamino.operators.fbp import ramp
from nearhit.parallel import parallel_map
from nearhit.trials import _trial_slices

LANES = 16
_FEWEST_LANES = 4  # fewer axes than this are quicker one by one
_ROWS_A_TASK = 64
FRAMES_AT_ONCE = 4


class Candidate(NamedTuple):
    """One geometry that a trial tries."""

    axis: float
    tilt: float
    """In radians, like `roll`."""
    roll: float = 0.0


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
        self._candidates, self._z, self._width = candidates, z, width
        self._n = width - width % 2
        self._centre_row = height // 2 - rows.start + 1  # filtered frames have a border of zeros
        reach = self._n / math.sqrt(2) + 2 + max(abs(z * math.sin(c.roll)) for c in candidates)
        self._first_column = min(0, math.floor(min(c.axis for c in candidates) - reach))
        stop = max(width, math.ceil(max(c.axis for c in candidates) + reach)) + LANES + 1
        self.filtered_shape = (len(rows) + 2, stop - self._first_column)
        self._length = scipy.fft.next_fast_len(max(self.filtered_shape[1], 2 * width), real=True)
        self._ramp = ramp(self._length)
        self._runs, self._places = _group(candidates)
        self._sums = [np.zeros((self._n, self._n, depth), np.float32) for _, depth in self._runs]

    @staticmethod
    def bytes_needed(candidates: Sequence[Candidate], width: int) -> int:
        return 4 * width**2 * sum(depth for _, depth in _group(candidates)[0])

    def filter(self, frame: np.ndarray, weight: float, out: np.ndarray) -> None:
        """Ramp-filter one frame into `out`, of `filtered_shape`. Thread-safe.

        Edge values are carried outwards, which spares a wide sample the bright rim.
        """
        first = (self._length - out.shape[1]) // 2
        before = first - self._first_column
        padded = np.pad(frame, ((0, 0), (before, self._length - self._width - before)), "edge")
        spectrum = scipy.fft.rfft(padded)
        spectrum *= self._ramp * np.float32(weight)
        out[0] = out[-1] = 0
        out[1:-1] = scipy.fft.irfft(spectrum, self._length)[:, first : first + out.shape[1]]

    def add(self, filtered: np.ndarray, angles: np.ndarray, pool: Executor) -> None:
        whole = len(angles) - len(angles) % FRAMES_AT_ONCE
        if whole < len(angles):
            filling = (0, -len(angles) % FRAMES_AT_ONCE)
            last = np.pad(filtered[whole:], (filling, (0, 0), (0, 0)))
            self.add(last, np.pad(angles[whole:], filling), pool)
        maps = [self._maps(candidate, angles[:whole]) for candidate, _ in self._runs]

        def add_rows(task: tuple[int, int]) -> None:
            y0, run = task
            rows = self._sums[run][y0 : y0 + _ROWS_A_TASK]
            _trial_slices.add(filtered[:whole], maps[run], rows, y0)

        parallel_map(add_rows, product(range(0, self._n, _ROWS_A_TASK), range(len(maps))), pool)

    def slice(self, index: int) -> np.ndarray:
        """Attenuation per pixel `[y, x]` under a candidate."""
        run, lane = self._places[index]
        return self._sums[run][:, :, lane] * np.float32(math.cos(self._candidates[index].tilt))

    def _maps(self, candidate: Candidate, angles: np.ndarray) -> np.ndarray:
        cos, sin, lean = np.cos(angles), np.sin(angles), math.sin(candidate.tilt)
        x, y = -(self._n // 2), self._n - 1 - self._n // 2  # X and Y of the first pixel
        across = np.stack([x * cos + y * sin, -sin, cos], 1)
        up = np.stack([y * cos - x * sin, -cos, -sin], 1) * lean
        up[:, 0] += self._z * math.cos(candidate.tilt)
        place = (across + 1j * up) * np.exp(1j * candidate.roll)
        place[:, 0] += complex(candidate.axis - self._first_column, self._centre_row)
        return np.hstack([place.real, place.imag]).astype(np.float32)


def _group(
    candidates: Sequence[Candidate],
) -> tuple[list[tuple[Candidate, int]], dict[int, tuple[int, int]]]:
    """Runs of axes a whole pixel apart, as (first, depth), and each candidate's run and lane."""
    families = defaultdict(list)
    for index in sorted(range(len(candidates)), key=lambda index: candidates[index]):
        axis, *leans = candidates[index]
        families[round(axis % 1, 6) % 1, *leans].append(index)
    runs: list[tuple[Candidate, int]] = []
    places: dict[int, tuple[int, int]] = {}
    for family in families.values():
        while family:
            first = candidates[family[0]]
            lanes = [round(candidates[index].axis - first.axis) for index in family[:LANES]]
            lanes = [lane for lane in lanes if lane < LANES]
            lanes = lanes if len(lanes) >= _FEWEST_LANES else [0]
            places |= {index: (len(runs), lane) for index, lane in zip(family, lanes, strict=False)}
            runs.append((first, LANES if len(lanes) > 1 else 1))
            family = family[len(lanes) :]
    return runs, places
