"""An iteration on one GPU, exact and with the planes taking turns, on a random data term.

    python -m benchmarks.gpu 1024 2048

It needs a GPU and CuPy. Each size is a grid of SIZE × SIZE × SIZE/4 at 20°, from 1,500 views.
"""

import math
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from itertools import product
from pathlib import Path

import numpy as np

from nearhit.backends.choice import backend_for
from nearhit.backends.cuda.gridding import gains_bytes
from nearhit.backends.host.hardware import Hardware
from nearhit.cache.turns.ungated import strict_turns
from nearhit.cluster.resources import machine_cores
from nearhit.engine.backend import Step
from nearhit.engine.budget import Budget
from nearhit.engine.store import BandStore
from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.solver.momentum import momentum
from nearhit.team.alone import Alone


@contextmanager
def random_backend(n: int, cached: bool, views: int = 1500) -> Iterator:
    height = math.ceil(n * math.sin(math.radians(20)) + n / 4 * math.cos(math.radians(20)))
    g = make_geometry(np.arange(views) * 2 * np.pi / views, 20, height, n, None, n // 4, 0.5)
    team, cores = Alone(), machine_cores()
    store = BandStore(Budget.unlimited(cores), Path())
    with closing(backend_for("cuda", team, [""])(g, team, store, Hardware([cores]))) as backend:
        backend.allocate(1)
        row = np.random.default_rng(0).random((g.nz, 2 * n), np.float32)
        for y in range(n):
            backend.data_term[y] = row[:, y : y + n]
        backend.prepare(cached)
        yield backend


def report(name: str, iteration: Callable[[int], object], moved: float) -> None:
    """Each step waits for its sums, so the host's clock follows the card."""
    ends = []
    for done in range(2, 14):
        iteration(done)
        ends.append(time.perf_counter())
    least, median, most = np.percentile(1e3 * np.diff(ends[2:]), [0, 50, 100])
    rate = f"{moved / 1e9:.0f} GB at {moved / median / 1e9:.2f} TB/s"
    print(f"  {name:16}{median:8.1f} ms ({least:.1f} to {most:.1f}), {rate}", flush=True)


def time_iterations(backend, cached: bool) -> None:
    g, step = backend.geometry, Step(1 / backend.lipschitz, 0.01 / backend.lipschitz, True)
    volume, planes = 4 * g.n**2 * g.nz, 8 * g.n**2 * g.convolved_planes
    missed = 11 * planes + g.convolved_planes * gains_bytes(backend.planes.operator)
    passes = backend.cached(0, step) if cached else backend.exact(0, step)
    plans = dict(strict_turns(g.convolved_planes, range(2, 14), 8, momentum))

    def exact(done: int) -> None:
        passes.convolve()
        passes.step(done, 1.0)

    def with_hits(done: int) -> None:
        passes.convolve(plans[done])
        passes.step(done, 1.0, None)

    if cached:
        report("half hit", with_hits, 15 * volume + 2 * planes + (missed + 8 * planes) / 2)
    else:
        report("exact", exact, 11 * volume + planes + missed)


if __name__ == "__main__":
    for size, cached in product(map(int, sys.argv[1:]), (False, True)):
        with random_backend(size, cached) as backend:
            if not backend.node.placement.holds_all:
                sys.exit(f"{size} does not fit this GPU")
            print(f"{size}²×{size // 4}: kernels {backend.timer.seconds['kernels']:.1f} s")
            time_iterations(backend, cached)
