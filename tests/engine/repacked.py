"""The operator on whole arrays, with the planes that a solve convolves."""

from contextlib import closing
from pathlib import Path

import numpy as np

from nearhit.backends.cpu.backend import CpuBackend
from nearhit.backends.host.hardware import Hardware
from nearhit.engine.budget import Budget
from nearhit.engine.store import BandStore
from nearhit.lamino.operators.whole import Operator
from nearhit.team.alone import Alone


def solves_operator(g):
    """It convolves, but can't project or backproject."""
    operator, store = Operator(g), BandStore(Budget.unlimited(1), Path())
    with closing(CpuBackend(g, Alone(), store, Hardware([1]))) as backend:
        backend.make_kernels()
        operator.z, operator.kernels = backend.local.z, np.array([*backend.planes.kernels.values()])
    operator.every_plane = np.arange(g.convolved_planes)
    operator.work = operator.work[: g.convolved_planes]
    return operator
