"""FISTA on `|A x - d|² / 2 + weight TV(x)`: its state and its step, for any range of rows.

    v = v - size (AᴴA v - Aᴴd)        the gradient step
    x = prox(v)                       TV and non-negativity, in `tv`
    v = x + momentum (x - x_old)

A `Domain` says where the rows live. `serial` has one for a single process, and `recon` one for a
node of a job.
"""

import math
from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from contextlib import AbstractContextManager
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.typing import DTypeLike

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.lamino.solver import tv

_GOLDEN = 0.6180339887498949


def momentum(iteration: int) -> float:
    """The momentum applied at the end of `iteration`, counted from 0, for which it is 0."""
    previous, current = 1.0, 1.0
    for _ in range(iteration + 1):
        previous, current = current, (1 + math.sqrt(1 + 4 * current**2)) / 2
    return (previous - 1) / current


class Domain(Protocol):
    """A range of the volume's rows, and the means of working on them."""

    geometry: Geometry
    z: ZTransform
    rows: slice

    @property
    def pool(self) -> Executor | None: ...

    def array(self, name: str, shape: tuple[int, ...], dtype: DTypeLike) -> np.ndarray:
        """A zeroed array whose first axis is these rows."""

    def each_tile(self, task: Callable[..., Any], planes: Any, volumes: list[np.ndarray]) -> list:
        """The results of `task` on each few rows of `planes`, unless None, and of the volumes."""

    def each_window(self, arrays: list[np.ndarray]) -> Iterator[slice]:
        """Consecutive ranges of rows, each of which is in memory during its turn."""

    def allreduce(self, values: np.ndarray, /) -> np.ndarray:
        """The sum over all domains of the volume."""

    def timed(self, phase: str) -> AbstractContextManager[None]: ...


class Sums(NamedTuple):
    """What one step measured on a domain. They add up over domains."""

    change: float
    """The squared norm of the step."""
    size: float
    """The squared norm of the volume."""
    along_last: float
    """On a sample of voxels: the inner product of this step and the last."""
    last: float
    """On the same sample: the squared norm of the last step."""


Halos = Callable[[], tuple[tv.Halo | None, tv.Halo | None]]
"""Gives the neighbouring rows before and after a domain's, once its gradient step is taken."""


class Fista:
    """One solve's state on a domain. `threshold` is TV's weight for a step of `size`."""

    def __init__(
        self,
        domain: Domain,
        size: float,
        threshold: float,
        nonnegative: bool,
        name: str = "",
    ) -> None:
        self.domain = domain
        self._size, self._threshold, self._nonnegative = size, threshold, nonnegative
        self._name = name
        rows, nz, n = shape = (
            domain.rows.stop - domain.rows.start,
            domain.geometry.nz,
            domain.geometry.n,
        )
        self.ahead = domain.array(f"ahead{name}", shape, np.float32)
        """The extrapolated volume, at which the gradient is taken."""
        self.volume = domain.array(f"volume{name}", shape, np.float32)
        self.dual = domain.array(f"dual{name}", tv.dual_shape(rows, nz, n), tv.DUAL_DTYPE)
        # The sample is one line of each row, at heights that are spread evenly.
        heights = np.arange(domain.rows.start, domain.rows.stop) * _GOLDEN % 1 * nz
        self._heights = heights.astype(int)
        self._last_step = np.zeros((rows, n), np.float32)

    def arrays(self) -> dict[str, np.ndarray]:
        """The whole state, by name."""
        named = {"ahead": self.ahead, "volume": self.volume, "dual": self.dual}
        return {f"{name}{self._name}": array for name, array in named.items()}

    def reset(self) -> None:
        """Go back to before the first step."""

        def clear(*parts: np.ndarray) -> None:
            for part in parts:
                part[...] = 0

        self.domain.each_tile(clear, None, list(self.arrays().values()))
        self._last_step[...] = 0

    def step(
        self,
        iteration: int,
        planes: Any,
        data_term: np.ndarray,
        shortening: float = 1.0,
        halos: Halos | None = None,
    ) -> Sums:
        """Take step `iteration`, counted from 0, given the planes of `AᴴA ahead`."""
        domain, size = self.domain, shortening * self._size
        with domain.timed("descend"):
            domain.each_tile(
                lambda part, data, rows: domain.z.descend(part, data, rows, size),
                planes,
                [data_term, self.ahead],
            )
        with domain.timed("halo"):
            before, beyond = halos() if halos else (None, None)
        sums = np.zeros(4)
        with domain.timed("tv"):
            for rows in domain.each_window(list(self.arrays().values())):
                last = rows.stop == len(self.ahead)
                # The next window needs these rows as they were before this one's step.
                following = None if last else tuple(map(np.copy, self.halo_before(rows.stop)))
                after = beyond if last else self.halo_after(rows.stop)
                sums += self._prox(rows, before, after, shortening, momentum(iteration))
                before = following
        return Sums(*sums.tolist())

    def halo_before(self, row: int) -> tv.Halo:
        """What the rows from `row` on need of those before."""
        return tv.halo_before(*self._rows(slice(row)))

    def halo_after(self, row: int) -> tv.Halo:
        """What the rows before `row` need of the others."""
        return tv.halo_after(*self._rows(slice(row, None)))

    def _prox(
        self,
        rows: slice,
        before: tv.Halo | None,
        after: tv.Halo | None,
        shortening: float,
        push: float,
    ) -> Sums:
        ahead, volume, dual = self._rows(rows)
        sample = np.arange(len(volume)), self._heights[rows]
        old, threshold = volume[sample], shortening * self._threshold
        change, size = tv.prox_step(
            ahead, volume, dual, before, after, threshold, push, self._nonnegative, self.domain.pool
        )
        step, last = volume[sample] - old, self._last_step[rows].astype(np.float64)
        self._last_step[rows] = step
        return Sums(change, size, float((step * last).sum()), float((last * last).sum()))

    def _rows(self, rows: slice) -> list[np.ndarray]:
        return [array[rows] for array in self.arrays().values()]
