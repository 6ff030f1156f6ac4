"""Whether exact and cached solves agree when the estimated norm is near the edge of stability.

python -m experiments.solver.step_check

It runs at commit a86eac3, as `experiments/step_check.py`.
"""

from benchmarks.reuse.trials import Case, Trial, on_each_core
from nearhit.lamino.solver import serial, step_size
from nearhit.lamino.solver.fista import Fista

CASES = [
    Case("chip", 96),
    Case("tissue", 96, nonnegative=False),
    Case("particles", 96, angles=12),
    Case("tissue", 96, width=2.5),
    Case("chip", 96, weighting=0),
    Case("chip", 96, tilt=0),
]
SHARES = [0.3, 0.5, 0.6, 0.65, 0.68, 0.7, 0.72, 0.74, 0.76, 0.8]


def measure(case: Case) -> str:
    trial, lines = Trial(case), [str(case)]
    operator = trial.operator
    solve = Fista(operator, 1, 0, True)
    exact = serial.Solver(operator, trial.data_term, 0).exact_planes
    norm = step_size.measure_norm(solve, trial.data_term, exact)
    strength = trial.threshold * operator.planes.lipschitz
    for share in SHARES:
        operator.planes.lipschitz, trial.threshold = share * norm, strength / (share * norm)
        trial.exact, _ = trial.solve(None)
        first, outcome = trial.shortening, trial.cached()[0]
        lines.append(f"  {share:4} exact {first!s:5} cached {trial.shortening!s:5} {outcome}")
    return "\n".join(lines)


if __name__ == "__main__":
    for text in on_each_core(measure, CASES):
        print(text)
