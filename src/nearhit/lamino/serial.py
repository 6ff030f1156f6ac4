"""The whole solver in one process, made of the same pieces as the distributed one."""

from collections.abc import Callable, Iterable
from concurrent.futures import Executor
from functools import cached_property

import numpy as np

from nearhit.lamino import fista, tv
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.planes import Planes
from nearhit.lamino.spectra import from_spectra, to_spectra
from nearhit.lamino.ztransform import ZTransform
from nearhit.parallel import parallel_map

Compute = Callable[[np.ndarray], None]
PlaneStage = Callable[[np.ndarray, np.ndarray, Compute], None]
"""`stage(v, out, compute)` fills `out` with the planes' results for the volume `v`.

`compute(planes)` writes the exact `out[planes]`; a cache supplies the others.
"""

_ROWS_PER_TASK = 8


class Operator:
    """The projector on whole `[y, z, x]` volumes and padded `[angle, row, col]` projections."""

    def __init__(self, geometry: Geometry, pool: Executor | None = None) -> None:
        self.geometry = geometry
        self.pool = pool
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

    def descend(self, data_term: np.ndarray, volume: np.ndarray) -> None:
        """Move `volume` one step down the gradient whose planes are in `work`."""
        step = 1 / self.planes.lipschitz
        self._each(
            lambda ys: self.z.descend(self.work[:, ys], data_term[ys], volume[ys], step),
            self._blocks,
        )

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
        self.operator = operator
        self.data_term = data_term
        self.threshold = threshold
        self.nonnegative = nonnegative
        self.stage = stage
        self.iteration = 0
        self.x = np.zeros_like(data_term)
        self.v = np.zeros_like(data_term)
        self.dual = np.zeros(tv.dual_shape(*data_term.shape), tv.DUAL_DTYPE)

    def step(self) -> tuple[float, float]:
        """Run one iteration. Returns the squared norms of the change in `x` and of `x`."""
        operator = self.operator
        if self.stage:
            self.stage(self.v, operator.work, lambda planes: operator.convolve(self.v, planes))
        else:
            operator.convolve(self.v, operator.every_plane)
        operator.descend(self.data_term, self.v)
        momentum = fista.momentum(self.iteration)
        self.iteration += 1
        return tv.prox_step(
            self.v,
            self.x,
            self.dual,
            None,
            None,
            self.threshold,
            momentum,
            self.nonnegative,
            operator.pool,
        )


def solve(
    geometry: Geometry,
    padded: np.ndarray,
    threshold: float,
    iterations: int = 80,
    nonnegative: bool = True,
    stage: PlaneStage | None = None,
    pool: Executor | None = None,
) -> np.ndarray:
    """The uncropped `[y, z, x]` volume. `threshold` is the `weight` of `tv.prox_step`."""
    operator = Operator(geometry, pool)
    solver = Solver(operator, operator.backproject(padded), threshold, nonnegative, stage)
    for _ in range(iterations):
        solver.step()
    return solver.x
