"""Outside mpi4py solvers, timed without the cache, with private caches, and through a cluster.

    nearhit cluster up FOLDER --nodes 4
    mpirun -n 4 python -m mpi4py -m benchmarks.cache.mpi_fista FOLDER [--moving|--chip|--os-sart]

They solve parallel-beam tomography of 256 by 256 slices in double precision, so a chunk is 0.5 MB.
FISTA's normal operator is a padded convolution, and is declared. OS-SART transforms an eighth of
the angles at a time, and can reuse next to nothing. All ranks meet in every iteration.
With `--chip`, each rank instead solves a noisy laminography scan of a chip, as one chunk.
"""

import argparse
import logging
import time
import uuid
from contextlib import ExitStack
from functools import partial

import numpy as np
from mpi4py import MPI
from scipy import fft

import nearhit
from benchmarks.reuse.trials import Case, Trial
from examples.radial import blobs
from nearhit.cluster.handle import Cluster

N, SUBSETS = 256, 8
WAYS = "none", "alone", "cluster"
world = MPI.COMM_WORLD
_KY, _KX = fft.fftfreq(2 * N)[:, None], fft.rfftfreq(2 * N)
_RESPONSE = 0.25 / np.hypot(0.25, 2 * N * np.hypot(_KY, _KX))
_WEDGES = [
    (np.arctan2(_KY, _KX) * 64 // np.pi % SUBSETS == s) & (np.hypot(_KY, _KX) < 0.4)
    for s in range(SUBSETS)
]


def normal(x):
    return fft.irfft2(fft.rfft2(x, (2 * N, 2 * N)) * _RESPONSE)[:N, :N].copy()


def repeated(function, repeats, x):
    """Only to take longer, it is computed so many times."""
    for _ in range(repeats):
        y = function(x)
    return y


def project(x, location):
    return fft.rfft2(x, (2 * N, 2 * N))[_WEDGES[location[1]]]


def backproject(values, location):
    spectrum = np.zeros(_RESPONSE.shape, complex)
    spectrum[_WEDGES[location[1]]] = values
    return fft.irfft2(spectrum)[:N, :N].copy()


def fista(wrap, truth, first, options):
    """Yields after each iteration. With `--moving`, each rank then passes its slices on."""
    function = partial(repeated, options.normal, options.repeat_work)
    transform = wrap("normal", function, "plain-fista")
    state = np.array([0 * truth, 0 * truth, options.data])
    for i in range(options.iterations):
        for k, (x, ahead, data) in enumerate(state.swapaxes(0, 1)):
            new = ahead - transform(ahead, location=first + k)
            new += data
            np.maximum(new, 0, out=new)
            np.subtract(new, x, out=ahead)
            ahead *= i / (i + 3)
            ahead += new
            x[:] = new
        yield state[0]
        if options.moving:
            ranks = {"dest": (world.rank + 1) % world.size, "source": (world.rank - 1) % world.size}
            world.Sendrecv_replace(state, **ranks)
            first = (first - len(truth)) % (world.size * len(truth))


def os_sart(wrap, truth, first, options):
    forward, adjoint = wrap("A", project, "fixed-step"), wrap("AH", backproject, "fixed-step")
    data = [[project(each, (0, s)) for s in range(SUBSETS)] for each in truth]
    xs = np.zeros_like(truth)
    for _ in range(options.iterations):
        for k, x in enumerate(xs):
            for s in range(SUBSETS):
                residual = data[k][s] - forward(x, location=(first + k, s))
                np.maximum(x + 0.5 * adjoint(residual, location=(first + k, s)), 0, out=x)
        yield xs


def timed(way, truth, options):
    """The seconds, which include connecting and closing, the solution, and the cache's counts."""
    job, nodes = world.bcast(str(uuid.uuid4())), Cluster.open(options.cluster).members()
    world.Barrier()
    began, cache = time.perf_counter(), None

    def wrap(name, function, solver):
        if cache:
            return cache.operator(name, linear=True, solver=solver, detail=0.1).wrap(function)
        return function if options.os_sart else lambda x, location: function(x)

    with ExitStack() as stack:
        if way != "none":
            connecting = nearhit.connect(
                options.cluster if way == "cluster" else None,
                job=job,
                geometry={},
                tolerance=0.1,
                iterations=None if options.unannounced else options.iterations,
                node=nodes[world.rank % len(nodes)].name if way == "cluster" else None,
            )
            cache = stack.enter_context(connecting)
        solve = os_sart if options.os_sart else fista
        for x in solve(wrap, truth, world.rank * len(truth), options):
            if cache:
                cache.next_iteration()
            world.allreduce(float(np.vdot(x[0], x[0])))
        stats = cache.stats() if cache else {}
    world.Barrier()
    counts = [stats.get(name, 0) for name in ("hits_local", "hits_remote", "lookups", "bypassed")]
    return time.perf_counter() - began, x, world.allreduce(np.array(counts))


def phantom(z, flat):
    if not flat:
        return blobs(N, z).reshape(N, N).astype(float)
    random, (v, u) = np.random.default_rng(z), np.mgrid[-1 : 1 : N * 1j, -1 : 1 : N * 1j]
    discs = random.uniform((-0.5, -0.5, 0.03, 0.1), (0.5, 0.5, 0.25, 0.6), (12, 4))
    image = sum(c * (np.hypot(u - a, v - b) < r) for a, b, r, c in discs)
    return image + 0.3 * (np.hypot(u, v) < 0.9) + 0.01 * random.standard_normal((N, N))


def chip(size, seed):
    """The normal operator and the data term of a scan, both times the step."""
    trial = Trial(Case("chip", size, seed=seed, iterations=1))
    probe = np.random.default_rng(seed).random(trial.data_term.shape, np.float32)
    for _ in range(15):
        probe = trial.operator.normal(probe / np.linalg.norm(probe))
    step = 0.95 / np.linalg.norm(probe)
    return lambda x: step * trial.operator.normal(x), step * trial.data_term[None]


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add = parser.add_argument
    add("cluster", help="a folder or an etcd URL")
    add("--chunks", type=int, default=16, help="of each rank")
    add("--iterations", type=int, default=80)
    add("--repeats", type=int, default=3)
    add("--ways", nargs="+", default=WAYS, choices=WAYS)
    add("--repeat-work", type=int, default=1, help="make each transform so many times as long")
    add("--moving", action="store_true", help="every chunk changes rank in every iteration")
    add("--unannounced", action="store_true", help="don't pass `iterations`")
    add("--flat", action="store_true", help="discs without texture")
    add("--chip", type=int, nargs="?", const=128, metavar="SIZE", help="laminography")
    add("--os-sart", action="store_true")
    options = parser.parse_args()
    logging.getLogger("nearhit").setLevel(logging.ERROR)

    # Once a large block has been freed, malloc keeps the transforms' buffers, for every way alike.
    np.empty(24 << 20, np.uint8)
    if options.chip:
        options.normal, options.data = chip(options.chip, 700 + world.rank)
        truth = np.zeros_like(options.data)  # FISTA takes only its shape
    else:
        slices = range(world.rank * options.chunks, (world.rank + 1) * options.chunks)
        truth = np.array([phantom(z, options.flat) for z in slices])
        options.normal = normal
        options.data = [normal(each) for each in truth]
    seconds, drift, counts = {way: [] for way in options.ways}, dict.fromkeys(WAYS, 0.0), {}
    for way in list(options.ways) * options.repeats:
        took, x, counts[way] = timed(way, truth, options)
        seconds[way].append(took)
        if way == "none":
            exact = x
        off, size = world.allreduce(np.array([np.sum((x - exact) ** 2), np.sum(exact**2)]))
        drift[way] = max(drift[way], np.sqrt(off / size))
    for way in options.ways if world.rank == 0 else ():
        gain = np.median(seconds["none"]) / np.median(seconds[way])
        local, remote, _, bypassed = counts[way] / max(sum(counts[way][2:]), 1)
        print(
            f"{way}: {np.round(seconds[way], 2)} s, {gain:.3f}x, drift {drift[way]:.2%},"
            f" hits {local:.0%} + {remote:.0%} remote, bypassed {bypassed:.0%}"
        )


if __name__ == "__main__":
    main()
