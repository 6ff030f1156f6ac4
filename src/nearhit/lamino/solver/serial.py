"""The whole solver in one process, made of the same pieces as the distributed one."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from contextlib import AbstractContextManager, nullcontext
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.lipschitz import is_doubtful
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.operators.spectra import from_spectra, to_spectra
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.lamino.solver import step_size
from nearhit.lamino.solver.fista import Fista, Gradient, Item
from nearhit.lamino.solver.state import State
from nearhit.parallel import parallel_map

Compute = Callable[[np.ndarray], None]
PlaneStage = Callable[[np.ndarray, np.ndarray, Compute], None]
"""`stage(v, out, compute)` fills `out` with the planes' results for the volume `v`.

`compute(planes)` writes the exact `out[planes]`; a cache supplies the others.
"""

_ROWS_PER_TASK = 8


class Operator:
    """The projector on whole `[y, z, x]` volumes and padded `[angle, row, col]` projections.

    It is also the `fista.Domain` of a solve in one process.
    """

    def __init__(self, geometry: Geometry, pool: Executor | None = None) -> None:
        self.geometry = geometry
        self.pool = pool
        self.rows = slice(0, geometry.n)
        self.cuts = [self.rows]
        self.planes = Planes(geometry)
        self.z = ZTransform(geometry)
        self.every_plane = np.arange(geometry.planes)
        self.work = np.zeros((geometry.planes, geometry.n, 2, geometry.n), np.float32)
        self._blocks = [slice(y, y + _ROWS_PER_TASK) for y in range(0, geometry.n, _ROWS_PER_TASK)]

    @cached_property
    def kernels(self) -> np.ndarray:
        """Every plane's kernel."""
        kernels = np.empty((self.geometry.planes, *self.planes.kernel_shape), np.float32)
        self._each(lambda p: self.planes.kernel(p, kernels[p]), self.every_plane)
        return kernels

    def project(self, volume: np.ndarray) -> np.ndarray:
        """Line integrals through `volume`, on the padded detector."""
        self._to_planes(volume, self.every_plane)
        spectra = self._each(lambda p: self.planes.project(p, self.work[p]), self.every_plane)
        return from_spectra(self.geometry, np.stack(spectra, axis=0))

    def backproject(self, padded: np.ndarray) -> np.ndarray:
        """The adjoint of `project`, applied to the weighted projections."""
        spectra = to_spectra(self.geometry, padded)
        self._each(lambda p: self.planes.backproject(p, spectra[p], self.work[p]), self.every_plane)
        return self._to_volume()

    def normal(self, volume: np.ndarray) -> np.ndarray:
        """`backproject(project(volume))`, by convolution."""
        self.convolve(volume, self.every_plane)
        return self._to_volume()

    def convolve(self, volume: np.ndarray, planes: np.ndarray) -> None:
        """Write the normal operator's result for the given planes of `volume` to `work`."""
        kernels = self.kernels
        self._to_planes(volume, planes)
        self._each(lambda p: self.planes.apply(kernels[p], self.work[p]), planes)

    def array(self, name: str, shape: tuple[int, ...], dtype: DTypeLike) -> np.ndarray:
        return np.zeros(shape, dtype)

    def each_tile(self, task: Callable[..., Any], planes: Any, volumes: list[np.ndarray]) -> list:
        def run(ys: slice) -> Any:
            return task(*([] if planes is None else [planes[:, ys]]), *(v[ys] for v in volumes))

        return self._each(run, self._blocks)

    def stream(
        self, items: Sequence[Item], views_of: Callable[[Item], list[np.ndarray]]
    ) -> Iterator[Item]:
        return iter(items)

    def holding(self, views: list[np.ndarray]) -> AbstractContextManager[None]:
        return nullcontext()

    def allreduce(self, values: np.ndarray) -> np.ndarray:
        return values

    def timed(self, phase: str) -> AbstractContextManager[None]:
        return nullcontext()

    def _to_planes(self, volume: np.ndarray, planes: np.ndarray) -> None:
        self._each(lambda ys: self.z.forward(volume[ys], planes, self.work[:, ys]), self._blocks)

    def _to_volume(self) -> np.ndarray:
        volume = np.empty((self.geometry.n, self.geometry.nz, self.geometry.n), np.float32)
        self._each(lambda ys: self.z.adjoint(self.work[:, ys], volume[ys]), self._blocks)
        return volume

    def _each(self, function: Callable, items: Iterable) -> list:
        return parallel_map(function, items, self.pool)


class Solver:
    """FISTA on `|A x - d|² / 2 + threshold * lipschitz * TV(x)`, one `step` at a time."""

    def __init__(
        self,
        operator: Operator,
        data_term: np.ndarray,
        threshold: float,
        nonnegative: bool = True,
        stage: PlaneStage | None = None,
    ) -> None:
        self.operator, self.data_term, self.stage = operator, data_term, stage
        self.iteration = 0
        self.shortening: float | None = None
        """The factor on the step, once the operator's norm has been measured."""
        size = 1 / operator.planes.lipschitz
        state = State(data_term.shape, False, operator.array)
        self._fista = Fista(operator, state, size, threshold, nonnegative)
        self.v, self.x, self.dual = state.arrays.values()

    def step(self) -> tuple[float, float]:
        """Run one iteration. Returns the squared norms of the change in `x` and of `x`.

        If the step proves too long, the solve goes back to `iteration` 0.
        """
        operator = self.operator
        if self.stage:
            self.stage(self.v, operator.work, lambda planes: operator.convolve(self.v, planes))
        else:
            self.exact_planes(self.v)
        gradient = Gradient(lambda _: iter([(operator.work, None)]), self.data_term)
        sums = self._fista.step(self.iteration, gradient, self.shortening or 1.0)
        self.iteration += 1
        doubtful = self.iteration == 1 and is_doubtful(operator.geometry)
        if self.shortening is None and (doubtful or step_size.turned_back(sums)):
            norm = step_size.measure_norm(
                operator, self.data_term, self.exact_planes, (self.v, self.x)
            )
            self.shortening = step_size.shortening(operator.planes.lipschitz, norm, doubtful)
            for array in (self.v, self.x, self.dual):
                array[...] = 0
            self.iteration = 0
        return sums.change, sums.size

    def run(self, iterations: int) -> np.ndarray:
        """The volume after this many iterations in all."""
        while self.iteration < iterations:
            self.step()
        return self.x

    def exact_planes(self, volume: np.ndarray) -> np.ndarray:
        self.operator.convolve(volume, self.operator.every_plane)
        return self.operator.work


def solve(
    geometry: Geometry,
    padded: np.ndarray,
    threshold: float,
    iterations: int = 80,
    nonnegative: bool = True,
    stage: PlaneStage | None = None,
    pool: Executor | None = None,
) -> np.ndarray:
    """The uncropped `[y, z, x]` volume. `threshold` is the `weight` of `tv.Prox`."""
    operator = Operator(geometry, pool)
    data_term = operator.backproject(padded)
    return Solver(operator, data_term, threshold, nonnegative, stage).run(iterations)
