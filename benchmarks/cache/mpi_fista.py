"""An outside mpi4py solver, timed without the cache, with it alone, and through a cluster.

    nearhit cluster up FOLDER --nodes 4
    mpirun -n 4 python -m mpi4py -m benchmarks.cache.mpi_fista FOLDER

It solves parallel-beam tomography of 256 by 256 slices by FISTA, with the normal operator as a
padded convolution. Each rank keeps its own slices, and all sum their progress in every iteration.
"""

import argparse
import time
import uuid
from contextlib import ExitStack

import numpy as np
from mpi4py import MPI
from scipy import fft

import nearhit
from examples.radial import blobs
from nearhit.cluster.handle import Cluster

N = 256
WAYS = "none", "alone", "cluster"
world = MPI.COMM_WORLD
_RESPONSE = 0.25 / np.hypot(
    0.25, 2 * N * np.hypot(fft.fftfreq(2 * N)[:, None], fft.rfftfreq(2 * N))
)


def normal(x, location):
    return fft.irfft2(fft.rfft2(x, (2 * N, 2 * N)) * _RESPONSE)[:N, :N].copy()


def solve(transform, data, iterations, end_iteration):
    x, ahead = np.zeros_like(data), np.zeros_like(data)
    for i in range(iterations):
        change = 0.0
        for k in range(len(data)):
            new = ahead[k] - transform(ahead[k], location=(world.rank, k))
            new += data[k]
            np.maximum(new, 0, out=new)
            step = np.subtract(new, x[k], out=ahead[k])
            change += float(np.vdot(step, step))
            step *= i / (i + 3)
            step += new
            x[k] = new
        end_iteration()
        world.allreduce(change)
    return x


def timed(way, data, options):
    """The seconds include connecting and closing."""
    job, nodes = world.bcast(str(uuid.uuid4())), Cluster.open(options.cluster).members()
    world.Barrier()
    began, transform, end_iteration = time.perf_counter(), normal, lambda: None
    with ExitStack() as stack:
        if way != "none":
            cache = nearhit.connect(
                options.cluster if way == "cluster" else None,
                job=job,
                geometry={},
                tolerance=0.1,
                iterations=options.iterations,
                node=nodes[world.rank % len(nodes)].name if way == "cluster" else None,
            )
            operator = stack.enter_context(cache).operator("normal", True, solver="plain-fista")
            transform, end_iteration = operator.wrap(normal), cache.next_iteration
        x = solve(transform, data, options.iterations, end_iteration)
    world.Barrier()
    return time.perf_counter() - began, x


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("cluster", help="a folder or an etcd URL")
    parser.add_argument("--chunks", type=int, default=16, help="of each rank")
    parser.add_argument("--iterations", type=int, default=80)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()

    # Once a large block has been freed, malloc keeps the transforms' buffers, for every way alike.
    np.empty(24 << 20, np.uint8)
    slices = range(world.rank * options.chunks, (world.rank + 1) * options.chunks)
    data = np.array([normal(blobs(N, z).reshape(N, N), z) for z in slices])
    seconds, drift = {way: [] for way in WAYS}, dict.fromkeys(WAYS, 0.0)
    for way in WAYS * options.repeats:
        took, x = timed(way, data, options)
        seconds[way].append(took)
        if way == "none":
            exact = x
        off, size = world.allreduce(np.array([np.sum((x - exact) ** 2), np.sum(exact**2)]))
        drift[way] = max(drift[way], np.sqrt(off / size))
    for way in WAYS if world.rank == 0 else ():
        gain = np.median(seconds["none"]) / np.median(seconds[way])
        print(f"{way}: {np.round(seconds[way], 2)} s, {gain:.2f}x, drift {drift[way]:.2%}")


if __name__ == "__main__":
    main()
