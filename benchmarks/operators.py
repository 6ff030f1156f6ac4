"""Times each operator while every core runs it, as in a job, and checks the answers.

    python benchmarks/operators.py [--size 512] [--slices 128] [--nodes 8] [--threads 4]

Each node is a process with its share of the rows and planes. A figure is the time in which all of
them finish the whole volume's work, with no exchange between them.
"""

import argparse
import multiprocessing
import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from threadpoolctl import threadpool_limits

from nearhit.backends.cpu import tv
from nearhit.backends.host.state import State
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators import spectra
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.operators.ztransform import ZTransform
from nearhit.lamino.scratch import scratch
from nearhit.state.offload.pager import in_memory


def filled(name, *shape):
    array = scratch(name, shape)
    array[...] = np.random.default_rng(0).random(shape[-2:], np.float32)
    return array


def allocate(_, shape, dtype):
    return in_memory(shape, dtype)


def check(name, found, expected, tolerance):
    error = np.linalg.norm(found - expected) / np.linalg.norm(expected)
    assert error < tolerance, f"{name} is off by {error:.1e}"


def node(rank, options, geometry, barrier):
    threadpool_limits(1)
    n, nz, pool = geometry.n, geometry.nz, ThreadPoolExecutor(options.threads)
    rows, mine = n // options.nodes, range(rank, geometry.planes, options.nodes)
    tiles = [slice(y, y + 4) for y in range(0, rows, 4)]

    def timed(name, task, items=(None,), repeats=7):
        times = []
        for _ in range(repeats):
            barrier.wait(600)
            start = time.perf_counter()
            list((pool.map if len(items) > 1 else map)(task, items))
            barrier.wait(600)
            times.append(time.perf_counter() - start)
        if rank == 0:
            print(f"{name:24}{1e3 * np.median(times):9.1f} ms", flush=True)
        return np.median(times)

    planes, z, every = Planes(geometry), ZTransform(geometry), np.arange(geometry.planes)
    state, data_term = State((rows, nz, n), allocate), filled("data", rows, nz, n)
    v, x, _ = state.arrays.values()
    v[...] = x[...] = data_term
    spread, owned = filled("spread", len(every), rows, 2, n), filled("owned", len(mine), n, 2, n)
    kernels = filled("kernels", len(mine), *planes.kernel_shape)
    frame = filled("frame", 1, geometry.padded_height, geometry.padded_width)
    frames = range(len(geometry.angles) // options.nodes)
    detector = np.ones((len(every), len(frames), geometry.padded_width), np.complex64)
    spectrum = planes.project(mine[0], owned[0])
    slots = range(len(mine))

    timed("lipschitz", lambda _: Planes(geometry).lipschitz, repeats=1)
    timed(
        "to_spectra",
        lambda a: spectra.to_spectra(geometry, frame, detector[:, a : a + 1]),
        frames,
        3,
    )
    timed("backproject", lambda i: planes.backproject(mine[i], spectrum, owned[i]), slots, 3)
    timed("kernel", lambda i: planes.kernel(mine[i], kernels[i]), slots, 3)
    found = filled("found", n, 2, n)
    planes.apply(kernels[0], found)
    check("apply", found, owned[0], 1e-4)
    owned *= np.float32(1e-20)  # room to grow
    timed("apply", lambda i: planes.apply(kernels[i], owned[i]), slots)
    timed("forward, all planes", lambda ys: z.forward(v[ys], every, spread[:, ys]), tiles)
    check("forward", spread[:, 0], z.matrix @ v[0], 1e-5)
    timed("forward, a third", lambda ys: z.forward(v[ys], every[::3], spread[:, ys]), tiles)
    expected = v[0] - 7e-3 * (np.tensordot(z.matrix, spread[:, 0], ((0, 1), (0, 1))) - data_term[0])
    timed("descend", lambda ys: z.descend(spread[:, ys], data_term[ys], v[ys], 1e-3), tiles)
    check("descend", v[0], expected, 1e-5)
    prox = tv.Prox(state, 0.01, 0.5, True, pool=pool)
    timed("tv", lambda _: prox.step(slice(0, rows), None, {}))
    assert x.std() < data_term.std(), "TV did not smooth"
    seconds = timed("add two volumes", lambda ys: np.add(x[ys], data_term[ys], out=x[ys]), tiles)
    if rank == 0:
        print(f"  which moves {3 * options.nodes * x.nbytes / seconds / 1e9:.0f} GB/s")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=int, default=512)
    parser.add_argument("--slices", type=int, help="default: a quarter of the size")
    parser.add_argument("--threads", type=int, default=min(4, len(os.sched_getaffinity(0))))
    parser.add_argument("--nodes", type=int, help="default: as many as fill the cores")
    parser.add_argument("--uneven", action="store_true", help="angles with no symmetry")
    options = parser.parse_args()
    options.nodes = options.nodes or max(1, len(os.sched_getaffinity(0)) // options.threads)
    n = options.size
    angles = (np.arange(n) + 0.3 * options.uneven * np.arange(n) / n) * 2 * np.pi / n
    geometry = make_geometry(angles, 20, n, n, slices=options.slices or n // 4, weighting=0.5)
    print(f"{n}²x{geometry.nz}, {geometry.planes} planes", end=", ")
    print(f"{options.nodes} nodes x {options.threads} threads", flush=True)
    barrier = multiprocessing.Barrier(options.nodes)
    nodes = [
        multiprocessing.Process(target=node, args=(rank, options, geometry, barrier), daemon=True)
        for rank in range(options.nodes)
    ]
    for process in nodes:
        process.start()
    while nodes:
        nodes[0].join(0.1)
        if any(process.exitcode for process in nodes):
            raise SystemExit("a node failed")
        nodes = [process for process in nodes if process.exitcode is None]


if __name__ == "__main__":
    main()
