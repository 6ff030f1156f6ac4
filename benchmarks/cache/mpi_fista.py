"""An outside mpi4py solver, timed without the cache, with it alone, and through a cluster.

    nearhit cluster up FOLDER --nodes 4
    mpirun -n 4 python -m mpi4py -m benchmarks.cache.mpi_fista FOLDER

It removes a blur from 0.5 MB chunks by FISTA. Each rank keeps its own chunks, and all sum their
progress in every iteration. A call of the normal operator is padded to `--seconds`.
"""

import argparse
import time
import uuid
from contextlib import ExitStack

import numpy as np
from mpi4py import MPI
from scipy import fft, ndimage

import nearhit
from nearhit.cluster.handle import Cluster

SHAPE = 256, 512
WAYS = "none", "alone", "cluster"
world = MPI.COMM_WORLD
_FREQUENCY = np.hypot(fft.fftfreq(SHAPE[0])[:, None], fft.rfftfreq(SHAPE[1]))
_RESPONSE = (1 / (1 + 100 * _FREQUENCY)).astype(np.float32)


def blur(x):
    return fft.irfft2(fft.rfft2(x) * _RESPONSE, SHAPE)


def solve(normal, data, iterations, end_iteration):
    x, ahead = np.zeros_like(data), np.zeros_like(data)
    for i in range(iterations):
        change = 0.0
        for k in range(len(data)):
            new = ahead[k] - normal(ahead[k], location=(world.rank, k))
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


def timed(way, normal, data, options):
    """The seconds include connecting and closing."""
    job, nodes = world.bcast(str(uuid.uuid4())), Cluster.open(options.cluster).members()
    world.Barrier()
    began, end_iteration = time.perf_counter(), lambda: None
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
            operator = stack.enter_context(cache).operator("blur", True, solver="plain-fista")
            normal, end_iteration = operator.wrap(normal), cache.next_iteration
        x = solve(normal, data, options.iterations, end_iteration)
    world.Barrier()
    return time.perf_counter() - began, x


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("cluster", help="a folder or an etcd URL")
    parser.add_argument("--chunks", type=int, default=16, help="of each rank")
    parser.add_argument("--iterations", type=int, default=80)
    parser.add_argument("--seconds", type=float, default=0.003, help="of CPU time for one call")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()

    def normal(x, location):
        until, y = time.thread_time() + options.seconds, blur(x)
        while time.thread_time() < until:
            fft.rfft(x[0])
        return y

    noise = np.random.default_rng(world.rank).standard_normal((options.chunks, *SHAPE))
    data = np.array([blur(np.float32(ndimage.gaussian_filter(each, 6) > 0.02)) for each in noise])
    seconds, drift = {way: [] for way in WAYS}, dict.fromkeys(WAYS, 0.0)
    for way in WAYS * options.repeats:
        took, x = timed(way, normal, data, options)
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
