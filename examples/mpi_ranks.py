"""An mpi4py solver whose slices move between ranks, which then reuse each other's results.

nearhit cluster up /tmp/cache --nodes 3
mpirun -n 3 python -m mpi4py examples/mpi_ranks.py /tmp/cache [SIZE]
nearhit cluster down /tmp/cache
"""

import sys
import uuid

import numpy as np
from mpi4py import MPI
from radial import blobs, drift, spokes

import nearhit
from nearhit.cluster.handle import Cluster

N = int(sys.argv[2]) if len(sys.argv) > 2 else 256
SLICES, ITERATIONS = 6, 120
world = MPI.COMM_WORLD
scans = [spokes(N, turn=z / SLICES) for z in range(SLICES)]


def normal(x, location):
    return scans[location].H @ (scans[location] @ x)


data_term = np.array([normal(blobs(N, z, noise=0.05), z) for z in range(SLICES)])


def solve(transform, end_iteration):
    x = ahead = np.zeros_like(data_term)
    for i in range(ITERATIONS):
        product = np.zeros_like(x)
        # Every fourth iteration the slices are dealt out afresh, as a load balancer might.
        for z in range((world.rank + i // 4) % world.size, SLICES, world.size):
            product[z] = transform(ahead[z], location=z)
        end_iteration()
        world.Allreduce(MPI.IN_PLACE, product)
        new = np.maximum(ahead - product + data_term, 0)
        x, ahead = new, new + i / (i + 3) * (new - x)
    return x


exact = solve(normal, lambda: None)

# On several machines, leave `node` out: each rank then uses the node on its own machine.
nodes = Cluster.open(sys.argv[1]).members()
with nearhit.connect(
    sys.argv[1],
    job=world.bcast(f"example-{uuid.uuid4()}"),
    geometry={"n": N, "slices": SLICES},
    tolerance=0.1,
    iterations=ITERATIONS,
    node=nodes[world.rank % len(nodes)].name,
) as cache:
    volume = solve(
        cache.operator("normal", linear=True, solver="plain-fista", detail=0.5).wrap(normal),
        cache.next_iteration,
    )
    stats = cache.stats()
    local, remote = (world.allreduce(stats[name]) for name in ("hits_local", "hits_remote"))

if world.rank == 0:
    print(f"of {SLICES * ITERATIONS} transforms, {local} local hits and {remote} remote hits")
    print(f"drift {drift(volume, exact):.2%}")
