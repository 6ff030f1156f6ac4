"""The roofline of a 4 MB hit and miss: their passes over memory, with no policy around them.

    python -m benchmarks.cache.floor [--clients 4]

Each client writes an input, gets its result in one of several ways, and reads that, as a solver
does. One chunk in five is always transformed. A way adds one pass to the way before it.
"""

import argparse
import multiprocessing
import time
from threading import Barrier

import numpy as np
import scipy.fft
from scipy.linalg.blas import caxpy
from threadpoolctl import threadpool_limits

from nearhit.cache.keys.key import Sketch
from nearhit.cache.local.arena import Arena
from nearhit.cache.local.entry import EXTENT, PIECE
from nearhit.cache.native import _copy

CHUNKS, ITERATIONS = 30, 10
WAYS = "no cache", "free hits", "key", "verify", "copy", "blend of 2", "miss, store"
_SKETCH = Sketch(1)


def answer(way: str, x: np.ndarray, stored: np.ndarray, other: np.ndarray) -> np.ndarray:
    if way == "no cache":
        return scipy.fft.fft(x)
    if way != "free hits":
        _SKETCH.of(x)
    if way == "miss, store":
        _SKETCH.digest(x)
        _move(stored, [y := scipy.fft.fft(x)])
        return y
    if way in ("verify", "copy", "blend of 2"):
        out = stored if way == "verify" else np.empty_like(stored)
        return _move(out, [stored, other] if way == "blend of 2" else [stored])
    return stored


def _move(out: np.ndarray, sources: list[np.ndarray]) -> np.ndarray:
    weights = None if len(sources) == 1 else [0.5, 0.5]
    _copy.run(out, None, [(None, each, None) for each in sources], weights, 0, PIECE)
    _SKETCH.digest(*(sources if weights else [out]))
    return out


def client(barrier: Barrier) -> np.ndarray:
    """For each way, the mean seconds of a whole step and of a call; then those of a first touch."""
    threadpool_limits(1)
    xs = np.random.default_rng(0).standard_normal((CHUNKS + 4, 512, 2048), "f4").view("c8")
    arena, began = Arena("", CHUNKS * PIECE), time.perf_counter()
    arena.make_resident(EXTENT.pack(0, CHUNKS * PIECE))
    seconds = np.zeros((len(WAYS) + 1, 2))
    seconds[-1] = (time.perf_counter() - began) / CHUNKS
    stored = np.frombuffer(arena.memory, "c8").reshape(CHUNKS, 512, 1024)
    for number in list(range(len(WAYS))) * ITERATIONS:
        barrier.wait()
        for p, x in enumerate(xs[:CHUNKS]):
            began = time.perf_counter()
            caxpy(xs[CHUNKS + p % 4].ravel(), x.ravel(), a=5e-4)
            called = time.perf_counter()
            y = answer(WAYS[number] if p % 5 else "no cache", x, stored[p], stored[p - 9])
            call = (time.perf_counter() - called) * 1.25 * bool(p % 5)
            np.vdot(y, y)
            seconds[number] += np.array([time.perf_counter() - began, call]) / CHUNKS / ITERATIONS
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=4)
    count = parser.parse_args().clients
    with multiprocessing.Manager() as manager, multiprocessing.Pool(count) as pool:
        *rows, touch = 1e3 * np.mean(pool.map(client, [manager.Barrier(count)] * count, 1), 0)
    for way, (step, call) in zip(WAYS, rows, strict=True):
        print(f"{way:12} a call {call:.2f} ms, a step {step:.2f} ms, {rows[0][0] / step:.2f}x")
    print(f"first touch of 4 MB: {touch[0]:.2f} ms")


if __name__ == "__main__":
    main()
