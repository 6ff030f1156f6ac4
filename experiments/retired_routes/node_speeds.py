"""How fast each node of a team works on rows, so that a slow one can be given fewer.

It runs at a86eac3, in `nearhit.recon.solve`.
"""

import statistics
import time

import numpy as np

from nearhit.lamino.solver import tv
from nearhit.parallel import parallel_map
from nearhit.recon.comm.mesh import Mesh

_WORTH_TIMING = 1 << 24  # voxels a node; a smaller job would not win the time back
_PROBE = (8, 128, 1024)  # for each thread; too large for a core's cache
_STEPS = 30
_MOST_THREADS = 16


def node_speeds(mesh: Mesh, cores: int, voxels: int) -> np.ndarray:
    """Collective. Each node's speed, in one unit, for a volume of this many `voxels`."""
    speeds = np.zeros(mesh.size)
    speeds[mesh.rank] = cores
    if voxels >= _WORTH_TIMING * mesh.size:
        threads = min(cores, _MOST_THREADS)
        speeds[mesh.rank] /= statistics.mean(parallel_map(_time_a_step, range(threads), threads))
    return mesh.allreduce(speeds)


def _time_a_step(_: int) -> float:
    """In this thread's own time, which the node's other start-up work doesn't add to."""
    ahead, volume = np.ones((2, *_PROBE), np.float32)
    dual, times = np.zeros(tv.dual_shape(*_PROBE), tv.DUAL_DTYPE), []
    for _ in range(_STEPS):
        began = time.thread_time()
        tv.prox_step(ahead, volume, dual, None, None, 1.0, 0.5, True)
        times.append(time.thread_time() - began)
    return max(statistics.median(times), 1e-6)
