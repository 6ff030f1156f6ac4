"""A sample wider than the detector: the margin fill against a slow reference and edge padding.

    python -m benchmarks.wide_samples --size 96 --phantom tissue

The reference solves for the whole sample and crops to the real detector inside every iteration, so
its planes are coupled. Errors are `benchmarks.truth`'s detail error within a quarter and within
half of the detector's width from the axis. The exit status is 1 if the centre's is over 5% above
the reference's.
"""

import math
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import typer
from threadpoolctl import threadpool_limits

from benchmarks.exact import solve_padded
from benchmarks.truth import Case, Truth
from nearhit.backends.cpu import tv
from nearhit.backends.host.state import State, in_memory
from nearhit.lamino.geometry import Geometry
from nearhit.lamino.operators import spectra
from nearhit.lamino.operators.lipschitz import lipschitz
from nearhit.lamino.operators.whole import Operator
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.solver import survey
from nearhit.lamino.solver.momentum import momentum

CENTRE_SLACK = 1.05


def reference(case: Case, iterations: int) -> np.ndarray:
    """The same objective over the measured pixels alone, from a uniform slab."""
    grid = math.ceil(2 * case.simulator.phantom.radius) + 4
    geometry = case.geometry(survey.DEFAULT_WEIGHTING, grid)
    operator = Operator(msgspec.structs.replace(geometry, weighting=0.0), case.pool)
    width, norm = geometry.padded_width, lipschitz(geometry)
    weights = spectra.misfit_weights(geometry)[: width // 2 + 1].astype(np.float32)
    measured = spectra.pad(geometry, case.scan)
    mask = spectra.pad(geometry, np.ones_like(case.scan[:1]))
    threshold = survey.tv_threshold(geometry, case.survey, norm, survey.DEFAULT_TV_WEIGHT)
    state = State((geometry.n, geometry.nz, geometry.n), in_memory)
    v, x, _ = state.arrays.values()
    v[...] = x[...] = measured.sum() / (mask * operator.project(np.ones_like(v))).sum()
    for iteration in range(iterations):
        misfit = mask * operator.project(v) - measured
        v -= operator.backproject(mask * np.fft.irfft(np.fft.rfft(misfit) * weights, width)) / norm
        prox = tv.Prox(state, threshold, momentum(iteration), True, pool=case.pool)
        prox.step(slice(0, geometry.n), None, {})
    return x


def edge_padded(case: Case, geometry: Geometry) -> np.ndarray:
    rows = np.arange(geometry.padded_height) - geometry.row_offset
    cols = np.arange(geometry.padded_width) - geometry.column_offset
    return case.scan.take(rows, axis=1, mode="clip").take(cols, axis=2, mode="clip")


def solve(case: Case, grid: int | None = None, pad=Case.padded) -> np.ndarray:
    geometry = case.geometry(survey.DEFAULT_WEIGHTING, grid)
    return solve_padded(geometry, pad(case, geometry), case.survey, pool=case.pool)


def main(
    size: int = 96,
    phantom: str = "tissue",
    lamino_angle: float = 20,
    sample_width: float = 2.5,
    slices: int = 0,
    rows: int = 0,
    dose: float = 1e4,
    seed: int = 1,
    reference_iterations: int = 80,
) -> None:
    threadpool_limits(1)
    pool = ThreadPoolExecutor(len(os.sched_getaffinity(0)))
    shape = {"size": size, "slices": slices, "height": rows, "angles": 3 * size // 2}
    sample = {"phantom": phantom, "sample_width": sample_width, "seed": seed}
    simulator = Simulator(Simulation(tilt=lamino_angle, dose=dose, **shape, **sample))
    case = Case(simulator, pool)
    centre = Truth(simulator, pool, within=size / 4)
    methods = {
        "reference": lambda: reference(case, reference_iterations),
        "nearhit": lambda: solve(case),
        "nearhit, grid 2 W": lambda: solve(case, 2 * size),
        "edge padding, grid 2 W": lambda: solve(case, 2 * size, edge_padded),
    }
    print(f"{'':24}grid  centre  field  faint  seconds")
    found = {}
    for name, method in methods.items():
        began = time.perf_counter()
        volume = method()
        seconds, field = time.perf_counter() - began, case.truth.errors(volume)
        found[name] = centre.errors(volume).detail
        print(
            f"{name:24}{len(volume):4}   {found[name]:.3f}  {field.detail:.3f}  "
            f"{field.faint:5.0%}  {seconds:7.1f}"
        )
    if found["nearhit"] > CENTRE_SLACK * found["reference"]:
        sys.exit("the centre is worse than the reference's")


if __name__ == "__main__":
    typer.run(main)
