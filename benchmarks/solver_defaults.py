"""Error from the truth against data weighting and TV weight, over phantoms, doses and tilts.

    python -m benchmarks.solver_defaults --size 128

An iteration costs the same under every weighting, so time to an error is counted in iterations.
The goal for each scan and TV weight is 5% above the least detail error that any weighting has
after 80 iterations.
"""

import os
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np
import typer
from threadpoolctl import threadpool_limits

from benchmarks.exact import solve_padded
from benchmarks.truth import Case
from nearhit.lamino.simulation.scan import Simulation, Simulator

CONDITIONS = {
    "dose 300": {"dose": 300},
    "dose 1e4": {},
    "dose 1e6": {"dose": 1e6},
    "tilt 0": {"tilt": 0},
    "tilt 45": {"tilt": 45},
    "wide": {"sample_width": 2.5},
}
STRIDE, ITERATIONS = 4, 80


def histories(simulation: Simulation, weightings: list[float], tv: list[float]) -> np.ndarray:
    """Errors as [weighting, TV weight, every STRIDE iterations, whole or detail or faint]."""
    threadpool_limits(1)
    case, found = Case(Simulator(simulation)), []

    def note(iteration: int, volume: np.ndarray) -> None:
        if iteration % STRIDE == 0 and iteration <= ITERATIONS:
            found.append(case.truth.errors(volume))

    for weighting in weightings:
        padded = case.padded(geometry := case.geometry(weighting))
        for weight in tv:
            solve_padded(geometry, padded, case.survey, weight, ITERATIONS, each=note)
    return np.reshape(found, (len(weightings), len(tv), -1, 3))


def main(
    size: int = 128,
    seed: int = 0,
    phantoms: str = "chip,tissue,particles",
    weightings: str = "0,.25,.5,.75,1",
    tv_weights: str = ".5,1,2",
    conditions: str = ",".join(CONDITIONS),
) -> None:
    names = conditions.split(",")
    powers, tv = ([float(word) for word in text.split(",")] for text in (weightings, tv_weights))
    scans = [
        Simulation(phantom=phantom, size=size, seed=seed, **CONDITIONS[name])
        for name in names
        for phantom in phantoms.split(",")
    ]
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        errors = np.array(list(pool.map(partial(histories, weightings=powers, tv=tv), scans)))
    errors = errors.reshape(len(names), -1, *errors.shape[1:])
    last, detail = errors[..., -1, :], errors[..., 1]
    reached = detail <= 1.05 * detail[..., -1:].min(axis=2, keepdims=True)
    needed = np.where(reached.any(axis=-1), STRIDE * (reached.argmax(axis=-1) + 1), np.inf)

    print("Each cell: detail error after 80 iterations, faint contrast kept; means over phantoms")
    print("weighting   TV " + "".join(f"{name:>11}" for name in names), end="")
    print("   whole  detail faint  median iterations to the goal (scans that miss it)")
    for w, power in enumerate(powers):
        for t, weight in enumerate(tv):
            cells = "".join(f"  {d:.3f} {f:3.0%}" for _, d, f in last[:, :, w, t].mean(axis=1))
            whole, fine = np.exp(np.log(last[:, :, w, t, :2]).mean(axis=(0, 1)))
            kept, counts = last[:, :, w, t, 2].mean(), needed[:, :, w, t]
            print(
                f"{power:9g} {weight:4g} {cells}   {whole:.3f}   {fine:.3f}  {kept:4.0%}  "
                f"{np.median(counts):3.0f} ({np.isinf(counts).sum()})"
            )
    if not np.isfinite(errors).all() or last[..., 0].max() >= 1:
        sys.exit("a solve diverged")


if __name__ == "__main__":
    typer.run(main)
