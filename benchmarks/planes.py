"""Times the work on whole planes while every core does it, in nanoseconds a pixel on one core.

    python benchmarks/planes.py [--cores 32] [--lanes 8] SIZE[,RADIX...]:WORK ...

WORK is exact or change (the two convolutions), backproject, project, lags or kernel.
"""

import argparse
import multiprocessing
import os
import time

import numpy as np

from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.native import builds, fft
from nearhit.lamino.operators.planes import Planes
from nearhit.lamino.scratch import scratch

BYTES = 100 << 20  # of each core's planes, so that they come from memory
SECONDS = 1.0


def works(n, radices):
    if radices:
        plan = fft._plan
        fft._plan = lambda length, *more: (0, radices) if length == n else plan(length, *more)
    geometry = make_geometry(np.arange(n) * 2 * np.pi / n, 20, n, n, slices=n // 4)
    operator, count = Planes(geometry), min(BYTES // (12 * n * n) + 1, 8)
    kernels = scratch("kernels", (count, *operator.kernel_shape))
    planes = scratch("planes", (count, n, 2, n))
    kernels[...], planes[...] = 0.25 / n**2, np.random.default_rng(0).random((n, 2, n), np.float32)
    spectrum, p = np.ones((n, geometry.padded_width), np.complex64), geometry.planes // 2
    return count, {
        "exact": lambda i: operator.apply(kernels[i], planes[i]),
        "change": lambda i: operator.apply(kernels[i], planes[i], is_change=True),
        "backproject": lambda i: operator.backproject(p, spectrum, planes[i]),
        "project": lambda i: operator.project(p, planes[i], spectrum),
        "lags": lambda i: operator.lags(p, 0, planes[i, :, :1]),
        "kernel": lambda i: operator.kernel(p, kernels[i]),
    }


def run(core, n, radices, names, barrier, results):
    os.sched_setaffinity(0, [core])
    count, named = works(n, radices)
    for name in names:
        named[name](0)
        barrier.wait(100)
        start, calls = time.perf_counter(), 0
        while (seconds := time.perf_counter() - start) < SECONDS:
            named[name](calls % count)
            calls += 1
        results.put((name, calls / seconds))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--cores", type=int)
    parser.add_argument("--lanes", type=int, default=builds.widths()[-1])
    options = parser.parse_args()
    builds.operators = lambda: builds.build(options.lanes)
    cores = sorted(os.sched_getaffinity(0))[: options.cores]
    for case in options.cases:
        sizes, *names = case.split(":")
        n, *radices = map(int, sizes.split(","))
        shared = multiprocessing.Barrier(len(cores)), (results := multiprocessing.Queue())
        for core in cores:
            arguments = core, n, tuple(radices), names, *shared
            multiprocessing.Process(target=run, args=arguments, daemon=True).start()
        rates = dict.fromkeys(names, 0.0)
        for name, rate in (results.get(timeout=100) for _ in range(len(cores) * len(names))):
            rates[name] += rate / len(cores) / names.count(name)
        print(sizes, *(f"{1e9 / n**2 / rate:.1f}" for rate in rates.values()), end="; ", flush=True)
    print()


if __name__ == "__main__":
    main()
