"""Time the phases of one iteration in memory, on one node with every core.

    python -m benchmarks.iteration 1024 --exact

The first is an incremental one. With `--turns` all planes take them, without a gate, so no figure
depends on a scan. Each is the median of some iterations, in milliseconds.
"""

import os
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from threadpoolctl import threadpool_limits

from nearhit.backends.cpu.backend import CpuBackend
from nearhit.backends.host.hardware import Hardware
from nearhit.cache.policy.rounding import WHOLE
from nearhit.cache.turns.ungated import strict_turns
from nearhit.engine.backend import Step
from nearhit.engine.budget import Budget
from nearhit.engine.incremental import IncrementalSolve, stiff_planes
from nearhit.engine.store import BandStore
from nearhit.lamino.geometry import Geometry, make_geometry
from nearhit.lamino.solver.momentum import momentum
from nearhit.team.alone import Alone

_AFTER_REFRESHES = 64


def prepared(geometry: Geometry, cached: bool) -> tuple[CpuBackend, Step]:
    cores = len(os.sched_getaffinity(0))
    store = BandStore(Budget.unlimited(cores), Path())
    backend = CpuBackend(geometry, Alone(), store, Hardware([cores]))
    backend.allocate(1)
    row = np.random.default_rng(0).standard_normal((geometry.nz, geometry.n), np.float32)
    backend.local.each_tile(lambda rows: np.copyto(rows, row), None, [backend.data_term])
    backend.prepare(cached=cached)
    print(f"kernels {1e3 * backend.timer.seconds['kernels']:.0f}")
    return backend, Step(0.1 / backend.lipschitz, 1e-3 / backend.lipschitz, True)


def report(name: str, backend: CpuBackend, iterate: Callable[[int], None], repeats: int) -> None:
    phases = []
    for done in range(1, 1 + repeats):
        backend.timer.seconds.clear()
        began = time.perf_counter()
        iterate(done)
        phases.append({"all": time.perf_counter() - began, **backend.timer.seconds})
    medians = [f"{key} {1e3 * np.median([each[key] for each in phases]):.0f}" for key in phases[0]]
    print(f"{name}: {', '.join(medians)}", flush=True)


def time_exact(geometry: Geometry, repeats: int) -> None:
    backend, step = prepared(geometry, cached=False)
    passes = backend.exact(0, step)

    def iterate(done: int) -> None:
        passes.convolve()
        passes.step(done, 1.0)

    with closing(backend):
        iterate(0)
        report("exact", backend, iterate, repeats)


def time_incremental(geometry: Geometry, repeats: int) -> None:
    backend, step = prepared(geometry, cached=True)
    solve = IncrementalSolve(backend.incremental(0, step, stiff_planes(geometry)), 1, 80)

    def iterate(done: int, from_zero: bool = False) -> None:
        solve.step(_AFTER_REFRESHES + done, 1.0, from_zero)
        solve.judge(solve.measure(), _AFTER_REFRESHES + done + 1, 80)

    with closing(backend):
        iterate(-1, from_zero=True)
        iterate(0)
        report("incremental", backend, iterate, repeats)
        assert solve.counts.near_misses == repeats


def time_cached(geometry: Geometry, repeats: int) -> None:
    backend, step = prepared(geometry, cached=True)
    passes = backend.cached(0, step)
    plans = strict_turns(geometry.convolved_planes, range(2 + repeats), WHOLE, momentum)

    def iterate(_: int) -> None:
        done, plan = next(plans)
        passes.convolve(plan)
        with backend.timer.timed("cache"):
            assert passes.are_sound()
        passes.step(done, 1.0, None)
        with backend.timer.timed("cache"):
            assert np.isfinite(passes.measure().keys).all()

    with closing(backend):
        iterate(0)
        iterate(1)
        report("half hit", backend, iterate, repeats)


def main(
    size: int,
    slices: Annotated[int, typer.Option(help="By default a quarter of the size.")] = 0,
    exact: Annotated[bool, typer.Option(help="Also time an exact iteration.")] = False,
    turns: Annotated[bool, typer.Option(help="Also time one in which half hit.")] = False,
    repeats: int = 5,
) -> None:
    threadpool_limits(1)
    angles = np.arange(size) * 2 * np.pi / size
    geometry = make_geometry(angles, 20, size, size, slices=slices or size // 4, weighting=0.5)
    print(f"{size}²x{geometry.nz}, {geometry.convolved_planes} planes")
    time_incremental(geometry, repeats)
    if turns:
        time_cached(geometry, repeats)
    if exact:
        time_exact(geometry, repeats)


if __name__ == "__main__":
    typer.run(main)
