"""The operator on whole arrays in one process, for the checks and for measurements."""

from collections.abc import Callable, Iterable
from concurrent.futures import Executor

import numpy as np

from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.operators.spectra import from_spectra, to_spectra
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.once import cached_property
from nearhit.parallel import parallel_map


class Operator:
    """The projector on whole `[y, z, x]` volumes and padded `[angle, row, col]` projections."""

    def __init__(self, geometry: Geometry, pool: Executor | None = None) -> None:
        self.geometry = geometry
        self.pool = pool
        self.planes = Planes(geometry)
        self.z = ZTransform(geometry)
        self.every_plane = np.arange(geometry.planes)
        self.work = np.zeros((geometry.planes, geometry.n, 2, geometry.n), np.float32)

    @cached_property
    def kernels(self) -> np.ndarray:
        """Every plane's kernel."""
        kernels = np.empty((self.geometry.planes, *self.planes.kernel_shape), np.float32)
        self._each(lambda p: self.planes.kernel(p, kernels[p]), self.every_plane)
        return kernels

    def project(self, volume: np.ndarray) -> np.ndarray:
        """Line integrals through `volume`, on the padded detector."""
        self.z.forward(volume, self.every_plane, self.work, self.pool)
        spectra = self._each(lambda p: self.planes.project(p, self.work[p]), self.every_plane)
        return from_spectra(self.geometry, np.stack(spectra, axis=0))

    def backproject(self, padded: np.ndarray) -> np.ndarray:
        """The data term: `project`'s adjoint, after the misfit's weights. Without a weighting or an
        offset scan, those are all one."""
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
        self.z.forward(volume, planes, self.work, self.pool)
        self._each(lambda p: self.planes.apply(kernels[p], self.work[p]), planes)

    def _to_volume(self) -> np.ndarray:
        volume = np.empty((self.geometry.n, self.geometry.nz, self.geometry.n), np.float32)
        self.z.descend(self.work, None, volume, 0.0, pool=self.pool)
        return volume

    def _each(self, function: Callable, items: Iterable) -> list:
        return parallel_map(function, items, self.pool)
