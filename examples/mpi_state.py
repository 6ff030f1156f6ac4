"""An mpi4py FISTA that outlives a crash. Kill it, and run it again on any number of ranks.

nearhit cluster up /tmp/saves --nodes 3
mpirun -n 3 python -m mpi4py examples/mpi_state.py /tmp/saves [SIZE [ITERATION TO DIE IN]]
nearhit cluster down /tmp/saves
"""

import os
import signal
import sys
import zlib

import numpy as np
from mpi4py import MPI
from radial import blobs, spokes

import nearhit

N = int(sys.argv[2]) if len(sys.argv) > 2 else 256
DIES_IN = int(sys.argv[3]) if len(sys.argv) > 3 else None
SLICES, ITERATIONS, SAVE_EVERY = 6, 80, 10
world = MPI.COMM_WORLD
scans = [spokes(N, turn=z / SLICES) for z in range(SLICES)]


def normal(x, location):
    return scans[location].H @ (scans[location] @ x)


job = {"job": "discs", "geometry": {"size": N, "slices": SLICES}, "iterations": ITERATIONS}
with nearhit.open_state(sys.argv[1], world, memory="1G", **job) as state:
    x, ahead = (state.array(name, (SLICES, N * N), "f8") for name in ("x", "ahead"))
    data_term = state.array("data_term", (SLICES, N * N), "f8", save="once")
    mine = np.r_[state.rows(x)]

    if not (start := state.resume()):
        state.values["t"] = 1.0
        for rows in state.bands(data_term):
            data_term[rows] = [normal(blobs(N, z, noise=0.05), z) for z in mine[rows]]

    for i in range(start, ITERATIONS):
        if i == DIES_IN and world.rank == world.size - 1:
            os.kill(os.getpid(), signal.SIGKILL)
        t = state.values["t"]
        state.values["t"] = later = (1 + (1 + 4 * t * t) ** 0.5) / 2
        for rows in state.bands(x, ahead, data_term):
            product = [normal(*each) for each in zip(ahead[rows], mine[rows], strict=True)]
            new = np.maximum(ahead[rows] - product + data_term[rows], 0)
            ahead[rows] = new + (t - 1) / later * (new - x[rows])
            x[rows] = new
        if (i + 1) % SAVE_EVERY == 0:
            state.save(i + 1)

    checksum = world.allreduce(sum(zlib.crc32(image) for image in x))
    if world.rank == 0:
        print(f"began at iteration {start}; the volume's checksum is {checksum}")
    state.finish()
