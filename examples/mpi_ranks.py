"""An mpi4py FISTA whose planes move between ranks. Their results and plans follow them.

nearhit cluster up /tmp/cache --nodes 4
mpirun -n 4 python -m mpi4py examples/mpi_ranks.py /tmp/cache [SIZE]
nearhit cluster down /tmp/cache

Each rank holds some rows of the volume, and transforms some whole planes. In every iteration a
fifth of the planes go to another rank, as under a load balancer.
"""

import sys
import time
import uuid

import numpy as np
from mpi4py import MPI
from planes import DETAIL, STEP, Scan, fista, report

import nearhit
from nearhit.cluster.handle import Cluster

world = MPI.COMM_WORLD
ROWS = (int(sys.argv[2]) if len(sys.argv) > 2 else 256) // world.size
ITERATIONS = 80

scan = Scan(ROWS * world.size)


def normal_operator(transform, end_iteration=lambda: None):
    """On this rank's rows, given a `transform` of a list of whole planes and their numbers."""
    owners, random = np.arange(scan.planes) % world.size, np.random.default_rng(0)

    def normal(rows):
        moved = random.choice(scan.planes, scan.planes // 5, replace=False)
        moved = moved[np.argsort(owners[moved], kind="stable")]
        owners[moved] = np.roll(owners[moved], len(moved) // 2)
        mine, pieces = np.flatnonzero(owners == world.rank).tolist(), scan.to_planes(rows)
        wholes = np.empty((len(mine), scan.n, scan.n), np.complex64)
        swap(world.Isend, world.Irecv, pieces, wholes, mine)
        results = transform(wholes, mine)
        end_iteration()
        swap(world.Irecv, world.Isend, pieces, results, mine)
        return scan.to_volume(pieces)

    def swap(on_piece, on_whole, pieces, wholes, mine):
        requests = [on_piece(pieces[p], owner, p) for p, owner in enumerate(owners)]
        for p, whole in zip(mine, wholes, strict=True):
            parts = enumerate(np.split(whole, world.size))
            requests += [on_whole(part, rank, p) for rank, part in parts]
        MPI.Request.Waitall(requests)

    return normal


def without_cache(wholes, numbers):
    return list(map(scan.normal, wholes, numbers))


without_cache(np.zeros((scan.planes, scan.n, scan.n), np.complex64), range(scan.planes))  # plans
data_term = normal_operator(without_cache)(scan.board()[:, world.rank * ROWS :][:, :ROWS])

began = time.perf_counter()
exact = fista(normal_operator(without_cache), data_term, ITERATIONS)
between = time.perf_counter()
# On several machines, leave `node` out: each rank then uses the node on its own machine.
nodes = Cluster.open(sys.argv[1]).members()
with nearhit.connect(
    sys.argv[1],
    job=world.bcast(f"board-{uuid.uuid4()}"),
    geometry={"n": scan.n},
    tolerance=0.1,
    iterations=ITERATIONS,
    node=nodes[world.rank % len(nodes)].name,
) as cache:
    normal = cache.linear(scan.normal, step=STEP, momentum=True, detail=DETAIL)
    volume = fista(normal_operator(normal.many, cache.next_iteration), data_term, ITERATIONS)
    stats = cache.stats()
ended = time.perf_counter()

local, remote = (world.allreduce(stats[name]) for name in ("hits_local", "hits_remote"))
error, exact = world.gather(volume - exact), world.gather(exact)
if world.rank == 0:
    hits = (local + remote) / (scan.planes * ITERATIONS)
    report(ended - between, between - began, hits, np.array(error), np.array(exact))
    print(f"{local} local hits and {remote} remote hits")
