"""The size of the solved grid and of the coarse solve, against the error of a wide sample.

    python -m experiments.solver.margin_options --size 192

A grid of two detector widths, and a larger or longer coarse solve, cost time and gain little.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import typer
from threadpoolctl import threadpool_limits

from benchmarks.truth import Case
from benchmarks.wide_samples import solve
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.solver import margin
from nearhit.lamino.solver.margin import Effort

OPTIONS = [
    (1.25, {}),
    (1.125, {}),
    (1.5, {}),
    (2.0, {}),
    (1.25, {"columns": 16}),
    (1.25, {"columns": 64, "views": 97}),
    (1.25, {"iterations": 10}),
    (1.25, {"iterations": 200}),
]


def main(size: int = 192, phantom: str = "tissue", lamino_angle: float = 20) -> None:
    threadpool_limits(1)
    simulation = Simulation(phantom=phantom, size=size, tilt=lamino_angle, sample_width=2.5)
    case = Case(Simulator(simulation), ThreadPoolExecutor(len(os.sched_getaffinity(0))))
    print(f"grid  {'coarse solve':32}detail  seconds")
    for widths, changes in OPTIONS:

        def pad(case, geometry, changes=changes):
            effort = Effort(**changes)
            coarse = margin.solve_coarse(geometry, case.scan, pool=case.pool, effort=effort)
            return margin.fill(geometry, coarse, case.scan)

        began = time.perf_counter()
        volume = solve(case, round(widths * size), pad)
        seconds, detail = time.perf_counter() - began, case.truth.errors(volume).detail
        print(f"{len(volume):4}  {changes or 'default'!s:32} {detail:.3f}  {seconds:7.1f}")


if __name__ == "__main__":
    typer.run(main)
