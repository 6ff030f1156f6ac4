"""A laminography solver of your own: FISTA, with the cache under the transform of each plane.

python examples/laminography_fista.py [SIZE]
"""

import sys
import time

from planes import DETAIL, STEP, Scan, fista, report

import nearhit

N = int(sys.argv[1]) if len(sys.argv) > 1 else 160
ITERATIONS = 80

scan = Scan(N)


def without_cache(volume):
    return scan.to_volume([scan.normal(x, p) for p, x in enumerate(scan.to_planes(volume))])


data_term = without_cache(scan.board())

began = time.perf_counter()
exact = fista(without_cache, data_term, ITERATIONS)
between = time.perf_counter()
with nearhit.connect(
    None, job="board", geometry={"n": N}, tolerance=0.1, iterations=ITERATIONS
) as cache:
    normal = cache.linear(scan.normal, step=STEP, momentum=True, detail=DETAIL)
    volume = fista(lambda v: scan.to_volume(normal.many(scan.to_planes(v))), data_term, ITERATIONS)
    hits = cache.stats()["hits_local"] / (scan.planes * ITERATIONS)
ended = time.perf_counter()

report(ended - between, between - began, hits, volume - exact, exact)
