"""An mpi4py FISTA for a laminography scan, timed with and without a split operator.

mpirun -n 4 python -m mpi4py examples/mpi_split.py [SIZE]

Each rank holds some rows of every plane, and the transform needs whole planes.
"""

import sys
import time

import numpy as np
from mpi4py import MPI
from planes import DETAIL, STEP, Scan, fista, report

import nearhit

world = MPI.COMM_WORLD
ROWS = (int(sys.argv[1]) if len(sys.argv) > 1 else 256) // world.size
ITERATIONS = 80

scan = Scan(ROWS * world.size)


def by_alltoall(planes):
    """Each rank gathers whole planes, transforms them, and hands the rows back."""
    for first in range(0, scan.planes, world.size):
        some, number = planes[first : first + world.size], first + world.rank
        pieces = np.zeros((world.size, ROWS, scan.n), np.complex64)
        pieces[: len(some)], whole = some, np.empty((scan.n, scan.n), np.complex64)
        world.Alltoall(pieces, whole)
        world.Alltoall(scan.normal(whole, number) if number < scan.planes else whole, pieces)
        some[...] = pieces[: len(some)]
    return planes


def on_rows(on_planes):
    return lambda rows: scan.to_volume(on_planes(scan.to_planes(rows)))


data_term = on_rows(by_alltoall)(scan.board()[:, world.rank * ROWS :][:, :ROWS])

began = time.perf_counter()
exact = fista(on_rows(by_alltoall), data_term, ITERATIONS)
between = time.perf_counter()
with nearhit.connect(
    None, job="board", geometry={"n": scan.n}, tolerance=0.1, iterations=ITERATIONS
) as cache:
    split = cache.split_operator("normal", world, step=STEP, momentum=True, detail=DETAIL)
    volume = fista(on_rows(split.wrap(scan.normal)), data_term, ITERATIONS)
    hits = cache.stats()["hits_local"] / (scan.planes * ITERATIONS)
ended = time.perf_counter()

error, exact = world.gather(volume - exact), world.gather(exact)
if world.rank == 0:
    report(ended - between, between - began, hits, np.array(error), np.array(exact))
