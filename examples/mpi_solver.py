"""A whole mpi4py solver: the cache makes it faster, and its saves outlive a lost node.

nearhit cluster up /tmp/saves --nodes 3
mpirun -n 3 python -m mpi4py examples/mpi_solver.py /tmp/saves [SIZE [ITERATION TO DIE IN]]
nearhit cluster down /tmp/saves

Kill it, or one of the nodes, and run it again on any number of ranks. Once it is done, it solves
again without the cache and without saves, to print the gain and the drift.
"""

import os
import signal
import sys
import time

import numpy as np
from mpi4py import MPI
from planes import DETAIL, STEP, Scan, fista, report

import nearhit

N = int(sys.argv[2]) if len(sys.argv) > 2 else 256
DIES_IN = int(sys.argv[3]) if len(sys.argv) > 3 else None
ITERATIONS, SAVE_EVERY = 80, 20
world, scan = MPI.COMM_WORLD, Scan(N)
job = {"job": "board", "geometry": {"n": N}}


def normal_operator(cache):
    """On this rank's rows of the volume. Under a tolerance of 0, it only does the exchange."""
    split = cache.split_operator("normal", world, step=STEP, momentum=True, detail=DETAIL)
    on_planes = split.wrap(scan.normal)
    return lambda rows: scan.to_volume(on_planes(scan.to_planes(rows)))


with (
    nearhit.open_state(sys.argv[1], world, iterations=ITERATIONS, **job) as state,
    nearhit.connect(None, tolerance=0, **job) as no_cache,
):
    volume, ahead = (state.array(name, (scan.slices, N, N), "f4", axis=1) for name in "va")
    exact_normal = normal_operator(no_cache)
    data_term = exact_normal(scan.board()[:, state.rows(volume)])
    left = range(state.resume(), ITERATIONS)

    began = time.perf_counter()
    with nearhit.connect(None, tolerance=0.1, iterations=left, **job) as cache:
        normal = normal_operator(cache)
        for k in left:
            if k == DIES_IN and world.rank == world.size - 1:
                os.kill(os.getpid(), signal.SIGKILL)
            new = np.maximum(ahead - normal(ahead) + data_term, 0)
            ahead[...], volume[...] = new + k / (k + 3) * (new - volume), new
            if (k + 1) % SAVE_EVERY == 0 and k + 1 < ITERATIONS:
                state.save(k + 1)
        hits = cache.stats()["hits_local"] / (scan.planes * len(left))
    between = time.perf_counter()
    exact = fista(exact_normal, data_term, ITERATIONS)
    exact_seconds = (time.perf_counter() - between) * len(left) / ITERATIONS

    error, exact = world.gather(volume - exact), world.gather(exact)
    if world.rank == 0:
        print(f"from iteration {left.start} on:")
        report(between - began, exact_seconds, hits, np.hstack(error), np.hstack(exact))
    state.finish()
