"""PyProximal's FISTA, unchanged, with the cache inside its normal operator.

python examples/pyproximal_fista.py [SIZE]
"""

import sys
import time

import numpy as np
import pylops
import pyproximal
from planes import DETAIL, STEP, Scan, report

import nearhit

N = int(sys.argv[1]) if len(sys.argv) > 1 else 160
ITERATIONS = 80

scan = Scan(N)
board = scan.board()


def operator(on_planes):
    def normal(x):
        volume = x.reshape(board.shape).astype(np.float32)
        return scan.to_volume(on_planes(scan.to_planes(volume))).ravel()

    return pylops.FunctionOperator(normal, normal, board.size, board.size, dtype="float32")


def solve(normal):
    return pyproximal.optimization.primal.ProximalGradient(
        pyproximal.Quadratic(normal, -data_term),
        pyproximal.Box(lower=0),
        np.zeros(board.size, np.float32),
        tau=1.0,
        acceleration="fista",
        niter=ITERATIONS,
    )


without_cache = operator(lambda planes: [scan.normal(x, p) for p, x in enumerate(planes)])
data_term = without_cache @ board.ravel()

began = time.perf_counter()
exact = solve(without_cache)
between = time.perf_counter()
with nearhit.connect(
    None, job="board", geometry={"n": N}, tolerance=0.1, iterations=ITERATIONS
) as cache:
    volume = solve(
        operator(cache.linear(scan.normal, step=STEP, momentum=True, detail=DETAIL).many)
    )
    hits = cache.stats()["hits_local"] / (scan.planes * ITERATIONS)
ended = time.perf_counter()

report(ended - between, between - began, hits, volume - exact, exact)
