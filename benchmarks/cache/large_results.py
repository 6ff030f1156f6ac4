"""Large results that are cheap to compute: 4 MB in and out of an FFT, with clients in lockstep.

    python -m benchmarks.cache.large_results [--clients 4] [--ways wrap wrap-in-place lookup]

The operator is linear, and nothing is said of the solver. Four chunks in five drift by 0.05% an
iteration, along lines that `--bend` may curve, and the rest jump by 30%. The caller writes each
input just before its call and reads the whole result just after, and that reading checks it: the
result's product with a fixed array must be that of the exact result, within the tolerance.
"""

import argparse
import logging
import multiprocessing
import time
from contextlib import nullcontext
from threading import Barrier

import numpy as np
import scipy.fft
from scipy.linalg.blas import caxpy
from threadpoolctl import threadpool_limits

import nearhit
from benchmarks.cache.replay import way_to_call

CHUNKS, SHAPE, TOLERANCE = 30, (512, 1024), 0.1


class Transform:
    computed = 0

    def compute(self, x: np.ndarray, out: np.ndarray | None = None) -> np.ndarray:
        self.computed += 1
        if out is None:
            return scipy.fft.fft(x, norm="ortho")
        out[...] = x
        return scipy.fft.fft(out, norm="ortho", overwrite_x=True)


def solve(way: str, arrays: np.ndarray, barrier: Barrier, options: argparse.Namespace) -> list:
    """The seconds of the whole loop, the share of hits, and the worst error along the drift."""
    xs, drift, side, jump = arrays[:CHUNKS].copy(), *arrays[CHUNKS:]
    probe = scipy.fft.fft(drift, norm="ortho") / np.vdot(drift, drift).real
    exact = np.array([np.vdot(drift, x) for x in xs]) / np.vdot(drift, drift).real
    parts = [np.vdot(drift, each) / np.vdot(drift, drift).real for each in (side, jump)]
    transform, worst, operator = Transform(), 0.0, None
    barrier.wait()
    began = time.perf_counter()
    settings = {"job": "large", "geometry": {}, "iterations": options.iterations}
    client = None if way == "none" else nearhit.connect(None, tolerance=TOLERANCE, **settings)
    with client or nullcontext():
        operator = (
            client.operator("fft", linear=True, solver="fixed-step", detail=1.0) if client else None
        )
        call = way_to_call(way, operator, transform)
        for i in range(options.iterations):
            heading = drift + np.float32(options.bend * i) * side if options.bend else drift
            for p, x in enumerate(xs):
                step = 5e-4 if p % 5 else 0.3 * np.exp(1j * i * i)
                caxpy((heading if p % 5 else jump).ravel(), x.ravel(), a=step)
                exact[p] += step * (1 + options.bend * i * parts[0] if p % 5 else parts[1])
                worst = max(worst, abs(np.vdot(probe, call(x, location=p)) - exact[p]))
            if client:
                client.next_iteration()
            barrier.wait()
    return [time.perf_counter() - began, 1 - transform.computed / CHUNKS / (i + 1), worst]


def client(barrier: Barrier, options: argparse.Namespace) -> list:
    threadpool_limits(1)
    logging.getLogger("nearhit").setLevel(logging.ERROR)
    shape = CHUNKS + 3, SHAPE[0], 2 * SHAPE[1]
    arrays = np.random.default_rng().standard_normal(shape, np.float32).view(np.complex64)
    ways = ["none", *options.ways]
    return [[solve(way, arrays, barrier, options) for way in ways] for _ in range(options.repeats)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=4)
    parser.add_argument("--iterations", type=int, default=80)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--bend", type=float, default=0.0, help="radians an iteration")
    parser.add_argument("--ways", nargs="+", default=["wrap", "wrap-in-place"])
    options = parser.parse_args()
    with multiprocessing.Manager() as manager, multiprocessing.Pool(options.clients) as pool:
        tasks = [(manager.Barrier(options.clients), options)] * options.clients
        runs = np.array(pool.starmap(client, tasks, 1))  # by client, repeat, way and figure
    seconds, hits, errors = (
        runs[..., 0].max(0).T,
        runs[..., 1].mean((0, 1)),
        runs[..., 2].max((0, 1)),
    )
    for number, way in enumerate(["none", *options.ways]):
        gain = np.median(seconds[0]) / np.median(seconds[number])
        print(
            f"{way}: {seconds[number].round(2)} s, {gain:.2f}x, hits {hits[number]:.0%},"
            f" worst error {errors[number]:.2%}"
        )
    assert errors.max() < TOLERANCE


if __name__ == "__main__":
    main()
