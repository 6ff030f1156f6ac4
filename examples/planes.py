"""The problem that the FISTA examples solve: a circuit board from a laminography scan.

A transform along z turns the volume `[z, y, x]` into one complex plane for each vertical frequency
of the detector. Projecting and backprojecting is then a 2-D NUFFT and its adjoint on each plane.
"""

from collections.abc import Callable, Sequence
from functools import cache

import finufft
import numpy as np

TILT = np.radians(25)
DETAIL = 0.2  # the faintest contrast that matters: the board against the air
STEP = 1.3  # the solvers step by 1, and the transforms along z scale a volume by up to 1.27


class Scan:
    """A full turn of views, `n` pixels wide. The normal operator's norm is just under 1."""

    def __init__(self, n: int, slices: int = 0, views: int = 0) -> None:
        self.n, self.slices, self.views = n, slices or n // 6, views or n
        self.planes = int(n * np.sin(TILT) + self.slices * np.cos(TILT)) // 2
        self._heights = np.arange(self.planes) / (2 * self.planes)
        angles = np.outer(self._heights * np.cos(TILT), 2 * np.pi * np.arange(self.slices))
        waves = np.stack([np.cos(angles), np.sin(angles)], 1) * np.sqrt(np.cos(TILT) / self.planes)
        self._waves = waves.astype(np.float32)
        self._plan, self._weight = cache(self._make_plan), 1.0
        probe = np.ones((n, n), np.complex64)
        for _ in range(8):  # the first plane is the strongest
            probe = self.normal(probe / np.linalg.norm(probe), 0)
        self._weight = 0.95 / float(np.linalg.norm(probe))

    def to_planes(self, volume: np.ndarray) -> np.ndarray:
        """It takes any of the rows, as `to_volume` does."""
        planes = np.empty((self.planes, *volume.shape[1:]), np.complex64)
        planes.real, planes.imag = np.tensordot(self._waves, volume, 1).swapaxes(0, 1)
        return planes

    def to_volume(self, planes: Sequence[np.ndarray] | np.ndarray) -> np.ndarray:
        parts = np.array([(plane.real, plane.imag) for plane in planes])
        return np.tensordot(self._waves, parts, ((0, 1), (0, 1)))

    def normal(self, plane: np.ndarray, number: int) -> np.ndarray:
        """Project a whole plane, and backproject it. This takes nearly all of a solve's time."""
        plan, weight = self._plan(number), self._weight * (1 if number else 0.5)
        return plan.execute_adjoint(plan.execute(plane) * np.float32(weight))

    def board(self) -> np.ndarray:
        """Tracks of density 1, in three layers of a round board of 0.2."""
        n, random = self.n, np.random.default_rng(0)
        board, (y, x) = np.zeros((self.slices, n, n), np.float32), np.indices((n, n))
        board[1:-1, np.hypot(y - n / 2, x - n / 2) < 0.45 * n] = 0.2
        for track in range(n // 2):
            z, (y, x) = (1 + track % 3) * self.slices // 4, random.integers(n // 5, 2 * n // 3, 2)
            height, width = random.permutation([3, n // 8])
            board[z - 1 : z + 1, y : y + height, x : x + width] = 1
        return board

    def _make_plan(self, number: int) -> finufft.Plan:
        turns = np.exp(2j * np.pi * np.arange(self.views) / self.views)
        seen = np.outer(turns, np.fft.fftfreq(self.n) + 1j * self._heights[number] * np.sin(TILT))
        seen = 2 * np.pi * seen[np.abs(seen) < 0.5].astype(np.complex64)
        plan = finufft.Plan(2, (self.n, self.n), eps=1e-4, dtype="complex64", nthreads=1)
        plan.setpts(seen.imag.copy(), seen.real.copy())
        return plan


def fista(normal: Callable[..., np.ndarray], data_term: np.ndarray, iterations: int) -> np.ndarray:
    """With a step of 1, and no negative densities."""
    volume = ahead = np.zeros_like(data_term)
    for k in range(iterations):
        last, volume = volume, np.maximum(ahead - normal(ahead) + data_term, 0)
        ahead = volume + np.float32(k / (k + 3)) * (volume - last)
    return volume


def report(
    seconds: float, exact_seconds: float, hits: float, error: np.ndarray, exact: np.ndarray
) -> None:
    gain, drift = exact_seconds / seconds, np.linalg.norm(error) / np.linalg.norm(exact)
    print(f"{exact_seconds:.1f} s exact, {seconds:.1f} s cached: {gain:.2f} times as fast")
    print(f"hits {hits:.0%}, drift {drift:.2%}")
    print(f"the largest change is {np.abs(error).max() / DETAIL:.1%} of the detail")
