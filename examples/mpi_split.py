"""An mpi4py FISTA for a stack of radial scans, timed with and without a split operator.

mpirun -n 4 python -m mpi4py examples/mpi_split.py [SIZE [ista]]

Each rank holds some rows of every slice, and the transform needs whole slices. With `ista`
there is no momentum, and in place of the declaration the operator blends its results.
"""

import sys
import time

import numpy as np
from mpi4py import MPI
from radial import blobs, spokes

import nearhit

N = int(sys.argv[1]) if len(sys.argv) > 1 else 192
SLICES, ITERATIONS = 12, 100
ISTA = sys.argv[2:] == ["ista"]
OPTIONS = {"solver": "fixed-step" if ISTA else "plain-fista", "detail": 0.5, "blend": True}
world = MPI.COMM_WORLD
N, rows = N - N % world.size, N // world.size
mine = slice(world.rank * rows, (world.rank + 1) * rows)
scans = [spokes(N, turn=z / SLICES) for z in range(SLICES)]


def normal(image, z):
    """The normal operator of slice z."""
    product = scans[z].H @ (scans[z] @ image.ravel().astype(float))
    return product.reshape(N, N).astype(np.float32)


def without_cache(x):
    """Each rank gathers whole slices, transforms them, and hands the rows back."""
    result = np.empty_like(x)
    for first in range(0, SLICES, world.size):
        z, count = first + world.rank, min(world.size, SLICES - first)
        sent = np.zeros((world.size, rows, N), np.float32)
        sent[:count] = x[first : first + count]
        whole = np.empty((N, N), np.float32)
        world.Alltoall(sent, whole)
        world.Alltoall(normal(whole, z) if z < SLICES else whole, sent)
        result[first : first + count] = sent[:count]
    return result


def fista(apply):
    x, ahead = np.zeros((2, *data_term.shape), np.float32)
    for i in range(ITERATIONS):
        ahead -= apply(ahead)
        ahead += data_term
        new = np.maximum(ahead, 0)
        x, ahead = new, new + np.float32(0 if ISTA else i / (i + 3)) * (new - x)
    return x


truth = np.array([blobs(N, z, noise=0.05).reshape(N, N)[mine] for z in range(SLICES)], np.float32)
data_term = without_cache(truth)

began = time.perf_counter()
exact = fista(without_cache)
between = time.perf_counter()
with nearhit.connect(
    None, job="radial", geometry={"n": N}, tolerance=0.1, iterations=ITERATIONS
) as cache:
    volume = fista(cache.split_operator("normal", world, **OPTIONS).wrap(normal))
    stats = cache.stats()
ended = time.perf_counter()

error, size = (world.allreduce(float(np.square(a).sum())) for a in (volume - exact, exact))
if world.rank == 0:
    print(f"without the cache {between - began:.2f} s, with it {ended - between:.2f} s")
    print(
        f"of {SLICES * ITERATIONS} transforms, {stats['hits_local']} hits "
        f"and {stats['near_misses']} near misses"
    )
    print(f"drift {(error / size) ** 0.5:.2%}")
