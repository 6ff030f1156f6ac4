"""Does it help to have some nodes in the gradient step, which reads, while others are in TV?

    python experiments/iteration/staggered_bands.py [SIZE]

There is a node for every four cores. Each takes the solver's step in bands, which odd and even
nodes cut differently. It prints the milliseconds in which all finish.

It runs at commit a86eac3, as `experiments/staggered_bands.py`.
"""

import multiprocessing
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from itertools import pairwise

import numpy as np

from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.lamino.solver.fista import Fista
from nearhit.state.offload.pager import in_memory

# The shares of its rows at which an even node cuts, and an odd one.
CUTS = {
    "one band": ([], []),
    "two, staggered": ([0.67], [0.33]),
    "three, staggered": ([0.4, 0.8], [0.2, 0.6]),
    "four, in step": ([0.25, 0.5, 0.75],) * 2,
    "four, staggered": ([0.286, 0.571, 0.857], [0.143, 0.429, 0.714]),
}


class Bands:
    def __init__(self, geometry, rows):
        self.geometry, self.z, self.rows = geometry, ZTransform(geometry), slice(0, rows)
        self.pool, self.cuts = ThreadPoolExecutor(4), []

    def array(self, name, shape, dtype):
        return in_memory(shape, dtype)

    def timed(self, phase):
        return nullcontext()

    def holding(self, views):
        return nullcontext()

    def each_band(self, planes, arrays):
        ends = (int(share * self.rows.stop) for share in (0, *self.cuts, 1))
        return ((slice(a, b), planes[:, a:b]) for a, b in pairwise(ends))


def node(rank, geometry, rows, barrier):
    domain, n = Bands(geometry, rows), geometry.n
    solve, data_term = Fista(domain, 1, 0.01, True), in_memory((rows, geometry.nz, n), "f")
    planes = in_memory((geometry.planes, rows * 2 * n + 80), "f")[:, :-80].reshape(-1, rows, 2, n)
    planes[...] = data_term[...] = 0
    for name, cuts in CUTS.items():
        domain.cuts, times = cuts[rank % 2], []
        for _ in range(5):
            barrier.wait(600)
            began = time.perf_counter()
            solve.step(5, planes, data_term)
            barrier.wait(600)
            times.append(time.perf_counter() - began)
        if not rank:
            print(f"{name:18}{1e3 * np.median(times):7.1f}")


if __name__ == "__main__":
    size, count = int(sys.argv[1]) if sys.argv[1:] else 1024, len(os.sched_getaffinity(0)) // 4
    geometry = make_geometry(np.arange(size) * 2 * np.pi / size, 20, size, size, slices=size // 4)
    shared = geometry, size // count, multiprocessing.Barrier(count)
    nodes = [multiprocessing.Process(target=node, args=(rank, *shared)) for rank in range(count)]
    for process in nodes:
        process.start()
    for process in nodes:
        process.join()
