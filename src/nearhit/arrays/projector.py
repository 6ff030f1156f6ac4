"""The projector: line integrals through a volume, its adjoint, and their product."""

import math
import os
from collections.abc import Callable
from concurrent.futures import Executor, ThreadPoolExecutor
from functools import cached_property
from typing import Any

import msgspec
import numpy as np
from numpy.typing import ArrayLike
from scipy.sparse.linalg import LinearOperator

from nearhit.arrays.geometry import Geometry
from nearhit.checking import BadArgument, count, finite_stack
from nearhit.lamino import geometry as model
from nearhit.lamino.native.fft import Fft, fast_length
from nearhit.lamino.operators import spectra
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.parallel import parallel_map, split

_GUARD = 4  # pixels between the detector and the shadow's next periodic copy
_PIXELS_PER_TASK = 1 << 18


class Projector(LinearOperator):
    """The linear map `A` from a volume `[z, y, x]` to its frames `[angle, row, col]`.

    A frame holds line integrals in pixels, through the smooth volume of which the voxels are
    samples. The volume is `size` voxels wide in y and in x: by default the detector's columns,
    rounded down to an even number. Rays beside the detector are left out.

    As a SciPy `LinearOperator` it takes flat vectors: `A @ x` and `A.H @ y`. Results are float32.
    Each call uses all cores, and threads may share a projector.
    """

    def __init__(self, geometry: Geometry, size: int | None = None) -> None:
        if not isinstance(geometry, Geometry):
            raise BadArgument(f"geometry must be a nearhit.Geometry, not {type(geometry).__name__}")
        size = geometry.detector[1] // 2 * 2 if size is None else count("size", size)
        if size % 2:
            raise BadArgument(f"size must be even, not {size}")
        self.geometry = geometry
        self.volume_shape = geometry.slices, size, size
        self.frames_shape = geometry.frames_shape
        super().__init__(np.float32, (math.prod(self.frames_shape), math.prod(self.volume_shape)))
        self._model = periodic_model(geometry, size)
        self._planes, self._z = Planes(self._model), ZTransform(self._model)
        self._every_plane = np.arange(self._model.planes)
        views = len(geometry.angles)
        self._batches = split(views, min(views, -(-self.shape[0] // _PIXELS_PER_TASK)))

    def forward(self, volume: ArrayLike) -> np.ndarray:
        """The frames of `volume`."""
        g, frames = self._model, np.empty(self.frames_shape, np.float32)
        planes, lines = self._planes_and_spectra()
        kept = spectra.misfit_weights(g).astype(np.float32)  # all but the Nyquist frequency

        def project(p: int) -> None:
            np.multiply(self._planes.project(p, planes[p]), kept, out=lines[p])

        def finish(views: slice) -> None:
            frames[views] = spectra.unpad(g, spectra.from_spectra(g, lines[:, views]))

        with _all_cores() as pool:
            self._z.forward(self._rows_of(volume, pool), self._every_plane, planes, pool)
            parallel_map(project, range(g.planes), pool)
            parallel_map(finish, self._batches, pool)
        return frames

    def adjoint(self, frames: ArrayLike | None = None) -> Any:
        """The backprojection of `frames`, unfiltered. Without them, the operator `A.H`."""
        if frames is None:
            return super().adjoint()
        g, (planes, lines) = self._model, self._planes_and_spectra()

        def begin(views: slice) -> None:
            spectra.to_spectra(g, spectra.pad(g, stack[views]), lines[:, views])

        def backproject(p: int) -> None:
            self._planes.backproject(p, lines[p], planes[p])

        with _all_cores() as pool:
            stack = finite_stack("frames", frames, self.frames_shape, "[angle, row, col]", pool)
            parallel_map(begin, self._batches, pool)
            parallel_map(backproject, range(g.planes), pool)
            return self._volume_of(planes, pool)

    def normal(self, volume: ArrayLike) -> np.ndarray:
        """`adjoint(forward(volume))` by convolution, for a sample that fits the detector.

        It also counts rays that pass beside the detector. The first call makes the kernels.
        """
        g, kernels = self._model, self._kernels
        planes = np.empty((g.planes, g.n, 2, g.n), np.float32)
        with _all_cores() as pool:
            self._z.forward(self._rows_of(volume, pool), self._every_plane, planes, pool)
            parallel_map(
                lambda p: self._planes.apply(kernels[p], planes[p]), self._every_plane, pool
            )
            return self._volume_of(planes, pool)

    def torch(self) -> Callable[[Any], Any]:
        """`forward` as a differentiable function of a PyTorch tensor `[..., z, y, x]`."""
        from nearhit.arrays.autograd import differentiable

        return differentiable(self.forward, self.adjoint)

    def __reduce__(self) -> tuple:
        return Projector, (self.geometry, self.volume_shape[1])  # kernels suit one processor

    def _matvec(self, x: np.ndarray) -> np.ndarray:
        return self.forward(np.asarray(x).reshape(self.volume_shape)).ravel()

    def _rmatvec(self, y: np.ndarray) -> np.ndarray:
        return self.adjoint(np.asarray(y).reshape(self.frames_shape)).ravel()

    @cached_property
    def _kernels(self) -> np.ndarray:
        shape = self._model.planes, *self._planes.kernel_shape
        kernels = np.empty((shape[0] if self._model.tilt else 1, *shape[1:]), np.float32)
        with _all_cores() as pool:
            parallel_map(lambda p: self._planes.kernel(p, kernels[p]), range(len(kernels)), pool)
        return np.broadcast_to(kernels, shape)

    def _planes_and_spectra(self) -> tuple[np.ndarray, np.ndarray]:
        """Each plane shares its memory with its spectrum, which takes its place."""
        g = self._model
        plane, spectrum = (g.n, 2, g.n), (len(g.angles), 2 * g.padded_width)
        memory = np.empty((g.planes, max(math.prod(plane), math.prod(spectrum))), np.float32)
        planes, lines = (memory[:, : math.prod(s)].reshape(-1, *s) for s in (plane, spectrum))
        return planes, lines.view(np.complex64)

    def _rows_of(self, volume: ArrayLike, pool: Executor) -> np.ndarray:
        return finite_stack("volume", volume, self.volume_shape, "[z, y, x]", pool).swapaxes(0, 1)

    def _volume_of(self, planes: np.ndarray, pool: Executor) -> np.ndarray:
        volume = np.empty(self.volume_shape, np.float32)
        self._z.descend(planes, None, volume.swapaxes(0, 1), 0.0, pool=pool)
        return volume


def periodic_model(geometry: Geometry, size: int) -> model.Geometry:
    """The shortest periods at which no copy of the volume's shadow falls on the detector."""
    rows, columns = geometry.detector
    tilt, axis = geometry.lamino_angle, geometry.rotation_axis
    g = model.make_geometry(np.radians(geometry.angles), tilt, rows, columns, axis, geometry.slices)
    across = size / math.sqrt(2) + _GUARD  # from the shadow's centre to its edge
    down = size / math.sqrt(2) * abs(math.sin(g.tilt)) + g.nz / 2 * math.cos(g.tilt) + _GUARD
    width = math.ceil(across + min(across, max(g.axis, columns - g.axis) + 1))
    g = msgspec.structs.replace(g, n=size, padded_width=fast_length(width))
    if not g.tilt:
        return g
    seen = min(down, rows / 2 + 1)
    period = Fft.next_length(math.ceil((down + seen) / math.cos(g.tilt))) * math.cos(g.tilt)
    return msgspec.structs.replace(g, padded_height=math.floor(2 * seen), period=period)


def _all_cores() -> ThreadPoolExecutor:
    return ThreadPoolExecutor(len(os.sched_getaffinity(0)), "projector")
