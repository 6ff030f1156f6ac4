"""PyProximal's FISTA, unchanged, with the cache under its normal operator.

python examples/pyproximal_fista.py [SIZE]
"""

import sys
import time

import numpy as np
import pylops
import pyproximal
from radial import blobs, drift, spokes

import nearhit
from nearhit.cache.adapters import cached_linear_operator

N = int(sys.argv[1]) if len(sys.argv) > 1 else 256
ITERATIONS = 150

scan = spokes(N)
normal = scan.H @ scan
data_term = normal @ blobs(N)


def solve(operator):
    started = time.perf_counter()
    image = pyproximal.optimization.primal.ProximalGradient(
        pyproximal.Quadratic(pylops.aslinearoperator(operator), -data_term),
        pyproximal.Box(lower=0),
        np.zeros(N * N),
        tau=1.0,
        acceleration="fista",
        niter=ITERATIONS,
    )
    return image, time.perf_counter() - started


exact, exact_seconds = solve(normal)
with nearhit.connect(
    None, job="example", geometry={"n": N}, tolerance=0.1, iterations=ITERATIONS
) as cache:
    image, seconds = solve(
        cached_linear_operator(cache, "normal", normal, solver="plain-fista", detail=0.5)
    )
    hits = cache.stats()["hits_local"]

print(f"{exact_seconds:.2f} s exact, {seconds:.2f} s cached")
print(f"hits {hits} of {ITERATIONS}, drift {drift(image, exact):.2%}")
