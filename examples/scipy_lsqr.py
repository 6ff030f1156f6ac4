"""SciPy's LSQR transforms a fresh direction every time, so the cache steps aside and says why.

python examples/scipy_lsqr.py [SIZE]
"""

import sys
import time

from radial import blobs, drift, spokes
from scipy.sparse.linalg import lsqr

import nearhit
from nearhit.cache.adapters import cached_linear_operator

N = int(sys.argv[1]) if len(sys.argv) > 1 else 256

scan = spokes(N)
data = scan @ blobs(N)


def solve(operator):
    started = time.perf_counter()
    return lsqr(operator, data, atol=0, btol=0, iter_lim=300)[0], time.perf_counter() - started


exact, exact_seconds = solve(scan)
with nearhit.connect(None, job="example", geometry={"n": N}, tolerance=0.1) as cache:
    image, seconds = solve(cached_linear_operator(cache, "scan", scan))
    stats = cache.stats()

print(f"{exact_seconds:.2f} s exact, {seconds:.2f} s cached, drift {drift(image, exact):.2%}")
print(f"lookups {stats['lookups']}, bypassed {stats['bypassed']}")
print("why:", stats["operators"]["scan"]["stepped_aside"])
