"""The solver's work on a GPU: planes that visit it, or a whole solve that stays on it.

This has run only on NumPy, never on a GPU. `make_planes` is a drop-in for a worker's `Planes`.
"""

import threading
from concurrent.futures import Executor
from contextlib import nullcontext

import numpy as np

from experiments.solver.gpu import portable
from experiments.solver.gpu.portable import Array
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.scratch import release
from nearhit.lamino.solver import fista
from nearhit.lamino.solver.serial import Operator

_BATCH_PIXELS = 1 << 24  # of the planes that are convolved at once


def make_planes(geometry: Geometry, device: str) -> Planes:
    """The planes' operator for a worker, whose arrays are in the host's memory."""
    return Planes(geometry) if device == "cpu" else DevicePlanes(geometry, device)


class DevicePlanes(Planes):
    """`Planes` whose `apply` sends the plane and its kernel to a device, and back."""

    def __init__(self, geometry: Geometry, device: str) -> None:
        super().__init__(geometry)
        self.xp = portable.library(device)
        self._layout = self.xp.asarray(self.kernel_layout())
        self._threads = threading.local()

    def gains(self, kernel: np.ndarray) -> Array:
        """A kernel on the device, as `portable.convolve` takes it."""
        return self.xp.asarray(kernel).take(self._layout)

    def apply(self, kernel: np.ndarray, plane: np.ndarray) -> None:
        if self.xp is not np and not hasattr(self._threads, "stream"):
            self._threads.stream = self.xp.cuda.Stream()  # so that threads' transfers overlap
            release("grid", "quadrant", "work")
        with getattr(self._threads, "stream", nullcontext()):
            visitor = self.xp.asarray(plane)
            portable.convolve(self.xp, self.gains(kernel), visitor)
            if visitor is not plane and plane.flags.c_contiguous:
                visitor.get(out=plane)
            elif visitor is not plane:
                plane[...] = visitor.get()


class DeviceSolver:
    """`serial.Solver` with all of its state on the device. `x` is the `[y, z, x]` volume there."""

    def __init__(
        self,
        geometry: Geometry,
        padded: np.ndarray,
        threshold: float,
        nonnegative: bool = True,
        device: str = "cuda",
        pool: Executor | None = None,
    ) -> None:
        planes, host = DevicePlanes(geometry, device), Operator(geometry, pool)
        self.xp = xp = planes.xp
        self.threshold, self.nonnegative, self.iteration = threshold, nonnegative, 0
        self.lipschitz = planes.lipschitz
        self.matrix = xp.asarray(host.z.matrix)
        self.data_term = xp.asarray(host.backproject(padded))
        self.gains = xp.stack([planes.gains(kernel) for kernel in host.kernels])
        self.x, self.v = xp.zeros_like(self.data_term), xp.zeros_like(self.data_term)
        self.dual = xp.zeros((3, *self.x.shape), xp.float32)

    def step(self) -> None:
        """Run one iteration."""
        xp, batch = self.xp, max(1, _BATCH_PIXELS // len(self.x) ** 2)
        planes = portable.z_forward(xp, self.matrix, self.v)
        for first in range(0, len(planes), batch):
            portable.convolve(xp, self.gains[first : first + batch], planes[first : first + batch])
        self.v -= (portable.z_adjoint(xp, self.matrix, planes) - self.data_term) / self.lipschitz
        momentum = fista.momentum(self.iteration)
        portable.prox_step(
            xp, self.v, self.x, self.dual, self.threshold, momentum, self.nonnegative
        )
        self.iteration += 1
