"""The projector: line integrals through a volume, its adjoint, and their product."""

import math
from collections.abc import Callable, Iterator
from concurrent.futures import Executor
from contextlib import contextmanager
from functools import partial
from types import EllipsisType
from typing import Any

import msgspec
import numpy as np
from numpy.typing import ArrayLike
from scipy.sparse.linalg import LinearOperator

from nearhit.arrays.geometry import Geometry
from nearhit.arrays.workers import shared_workers
from nearhit.checking import BadArgument, count, finite_stack
from nearhit.lamino import geometry as model
from nearhit.lamino.native.fft import Fft
from nearhit.lamino.operators import spectra
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.lamino.scratch import scratch
from nearhit.once import cached_property
from nearhit.parallel import parallel_map, split, threads_of
from nearhit.spans import length

_GUARD = 4  # pixels between the detector and the shadow's next periodic copy
_LEAST_PIXELS, _MOST_PIXELS = 1 << 17, 1 << 20  # in a task
_PAGE, _SKEW = 1024, 144  # floats; so the same pixels of all planes fall in different cache sets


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
        angles = np.array(self._model.angles)
        self._aliased = [self._planes.aliased(p, angles) for p in range(self._model.planes)]

    def forward(self, volume: ArrayLike) -> np.ndarray:
        """The frames of `volume`."""
        g, frames = self._model, np.zeros(self.frames_shape, np.float32)
        nyquist = np.flatnonzero(spectra.misfit_weights(g) == 0)  # which `backproject` leaves out

        def project(p: int) -> None:
            self._planes.project(p, planes[p], lines[p])[:, nyquist] = 0
            lines[p].put(self._aliased[p], 0)

        def finish(views: slice) -> None:
            padded = spectra.from_spectra(g, lines[:, views], self._padded(views), at_once=True)
            spectra.unpad(g, padded, frames[views])

        with self._working() as (pool, planes, lines):
            self._z.forward(self._rows_of(volume, pool), self._every_plane, planes, pool)
            parallel_map(project, range(g.planes), pool)
            parallel_map(finish, self._batches(pool), pool)
        return frames

    def adjoint(self, frames: ArrayLike | EllipsisType = ...) -> Any:
        """The backprojection of `frames`, unfiltered. Without them, the operator `A.H`."""
        if frames is ...:
            return super().adjoint()
        g = self._model

        def begin(views: slice) -> None:
            padded = spectra.pad(g, stack[views], self._padded(views))
            spectra.to_spectra(g, padded, lines[:, views], at_once=True)

        def backproject(p: int) -> None:
            lines[p].put(self._aliased[p], 0)
            self._planes.backproject(p, lines[p], planes[p])

        with self._working() as (pool, planes, lines):
            stack = finite_stack("frames", frames, self.frames_shape, "[angle, row, col]", pool)
            parallel_map(begin, self._batches(pool), pool)
            parallel_map(backproject, range(g.planes), pool)
            return self._volume_of(planes, pool)

    def normal(self, volume: ArrayLike) -> np.ndarray:
        """`adjoint(forward(volume))` by convolution, for a sample that fits the detector.

        It also counts rays that pass beside the detector. The first call makes the kernels.
        """
        with self._working() as (pool, planes, _):
            self._z.forward(self._rows_of(volume, pool), self._every_plane, planes, pool)
            kernels = self._kernels
            parallel_map(
                lambda p: self._planes.apply(kernels[p], planes[p]), self._every_plane, pool
            )
            return self._volume_of(planes, pool)

    def torch(self) -> Callable[[Any], Any]:
        """`forward` as a differentiable function of a PyTorch tensor `[..., z, y, x]`."""
        from nearhit.arrays.autograd import product

        return partial(product, self.forward, self.adjoint)

    def __reduce__(self) -> tuple:
        return Projector, (self.geometry, self.volume_shape[1])  # kernels suit one processor

    def _matvec(self, x: np.ndarray) -> np.ndarray:
        return self.forward(np.asanyarray(x).reshape(self.volume_shape)).ravel()

    def _rmatvec(self, y: np.ndarray) -> np.ndarray:
        return self.adjoint(np.asanyarray(y).reshape(self.frames_shape)).ravel()

    @cached_property
    def _kernels(self) -> np.ndarray:
        shape = self._model.planes, *self._planes.kernel_shape
        kernels = np.empty((shape[0] if self._model.tilt else 1, *shape[1:]), np.float32)
        pool = shared_workers().pool
        parallel_map(
            lambda p: self._planes.kernel(p, kernels[p], aliases=False), range(len(kernels)), pool
        )
        return np.broadcast_to(kernels, shape)

    @contextmanager
    def _working(self) -> Iterator[tuple[Executor, np.ndarray, np.ndarray]]:
        """Threads, planes and spectra. A plane shares its memory with its spectrum."""
        g = self._model
        self._workers = workers = shared_workers()  # they last while a projector refers to them
        shapes = (g.n, 2, g.n), (len(g.angles), 2 * g.padded_width)
        size = max(map(math.prod, shapes))
        with workers.borrow(g.planes * (size + -size % _PAGE + _SKEW)) as memory:
            each = memory.reshape(g.planes, -1)
            planes, lines = (each[:, : math.prod(s)].reshape(-1, *s) for s in shapes)
            yield workers.pool, planes, lines.view(np.complex64)

    def _batches(self, pool: Executor) -> list[slice]:
        """Of views. They are large, since threads queue for the interpreter between calls."""
        pixels, views, threads = self.shape[0], self.frames_shape[0], threads_of(pool)
        rounds = math.ceil(pixels / _MOST_PIXELS / threads)
        return split(views, min(views, rounds * threads, math.ceil(pixels / _LEAST_PIXELS)))

    def _padded(self, views: slice) -> np.ndarray:
        """This thread's room for their frames. Threads would queue for fresh pages."""
        g = self._model
        return scratch("padded", (length(views), g.padded_height, g.padded_width))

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
    g = msgspec.structs.replace(g, n=size, padded_width=Fft.next_length(width))
    if not g.tilt:
        return g
    seen = min(down, rows / 2 + 1)
    period = Fft.next_length(math.ceil((down + seen) / math.cos(g.tilt))) * math.cos(g.tilt)
    return msgspec.structs.replace(g, padded_height=math.floor(2 * seen), period=period)
