"""What a plane and an iteration cost on a GPU, beside the CPU and beside the least a hit can cost.

python -m experiments.solver.gpu.costs

It needs a GPU and CuPy, and has not yet been run.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from threadpoolctl import threadpool_limits

from experiments.solver.gpu import portable
from experiments.solver.gpu.device import DevicePlanes, DeviceSolver
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.solver import serial

cupy = portable.library("cuda")
CORES = len(os.sched_getaffinity(0))


def timed(name, task, count=1, repeats=5):
    times = []
    for _ in range(repeats + 1):
        start = time.perf_counter()
        task()
        cupy.cuda.Device().synchronize()
        times.append(time.perf_counter() - start)
    print(f"  {name:52}{1e3 * np.median(times[1:]) / count:9.3f} ms", flush=True)


def check(name, found, expected, tolerance):
    error = np.linalg.norm(cupy.asnumpy(found) - expected) / np.linalg.norm(expected)
    print(f"  {name} differs from the CPU's by {error:.1e}")
    assert error < tolerance


def scan(n):
    return make_geometry(np.arange(n) * 2 * np.pi / n, 20, n, n, slices=n // 4, weighting=0.5)


def plane_costs(n, pool):
    print(f"Each plane of {n}²")
    host, device, count = Planes(scan(n)), DevicePlanes(scan(n), "cuda"), 2 * CORES
    kernel = np.empty(host.kernel_shape, np.float32)
    host.kernel(9, kernel)
    kernel /= host.norm
    planes = np.random.default_rng(0).random((count, n, 2, n), np.float32)
    planes[1] = planes[0]
    host.apply(kernel, planes[0])
    device.apply(kernel, planes[1])
    check("The plane", planes[1], planes[0], 1e-5)
    for name, operator in ("CPU", host), ("GPU, from the host's memory", device):

        def apply(plane, operator=operator):
            operator.apply(kernel, plane)

        timed(f"{name}, 1 thread", lambda: list(map(apply, planes[:4])), 4)
        timed(f"{name}, {CORES} threads", lambda: list(pool.map(apply, planes)), count)

    held, gains = cupy.asarray(planes), cupy.stack([device.gains(kernel)] * count)
    timed("GPU, held there", lambda: portable.convolve(cupy, gains, held), count)
    first, second, out = held.copy(), held.copy(), held.copy()
    timed(
        "least hit held there: read the input, add two entries",
        lambda: (cupy.vdot(held, held), cupy.add(first, second, out=out)),
        count,
    )
    timed("least hit from the host: upload one entry", lambda: held.set(planes), count)


def iteration_costs(n, pool):
    geometry = scan(n)
    print(f"Each iteration of {n}²x{geometry.nz}, {geometry.planes} planes")
    operator, truth = serial.Operator(geometry, pool), np.zeros((n, n // 4, n), np.float32)
    truth[n // 4 : -n // 3, n // 16 : -n // 16, n // 3 : -n // 4] = 1
    padded = operator.project(truth)
    host = serial.Solver(operator, operator.backproject(padded), 0.002)
    device = DeviceSolver(geometry, padded, 0.002, pool=pool)
    timed(f"CPU, {CORES} threads", host.step, repeats=19)
    timed("GPU, held there", device.step, repeats=19)
    check("The volume", device.x, host.x, 1e-3)
    operator.planes = DevicePlanes(geometry, "cuda")
    timed("CPU, with planes sent to the GPU", host.step)


if __name__ == "__main__":
    threadpool_limits(1)
    print(cupy.cuda.runtime.getDeviceProperties(0)["name"].decode(), f"and {CORES} cores")
    with ThreadPoolExecutor(CORES) as pool:
        for size in (512, 1024, 2560):
            plane_costs(size, pool)
        for size in (512, 1024):
            iteration_costs(size, pool)
