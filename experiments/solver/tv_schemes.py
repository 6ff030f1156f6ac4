"""Ways to combine FISTA's momentum with a few warm-started dual TV steps, in plain NumPy.

    python experiments/solver/tv_schemes.py [SIZE]

For each scan and scheme it prints the error from the truth after 20, 40 and 80 iterations, the
objective's excess over the best one seen, the last relative step, the drift that a 1e-5 change in
the data causes, and the mean contrast of the faint features.
"""

import sys
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from nearhit.lamino.geometry import make_geometry
from nearhit.lamino.operators import spectra
from nearhit.lamino.operators.whole import Operator
from nearhit.lamino.simulation.scan import Simulation, Simulator
from nearhit.lamino.solver import survey
from nearhit.lamino.solver.momentum import momentum


def averaging(iteration):
    """The share of the last iterate in the next one, when FISTA is written as a running mean."""
    return iteration / (iteration + 2)


# name: (dual steps, dual step size, anchor for an iteration, largest momentum)
SCHEMES = {
    "2 steps": (2, 1 / 12, lambda i: 0, 1),
    "8 steps": (8, 1 / 12, lambda i: 0, 1),
    "2 steps, momentum <= 0.8": (2, 1 / 12, lambda i: 0, 0.8),
    "2 steps, anchor 0.5": (2, 1 / 12, lambda i: min(0.5, averaging(i)), 1),
    "2 steps, anchor momentum": (2, 1 / 12, momentum, 1),
    "2 steps, anchor mean": (2, 1 / 12, averaging, 1),
    "1 step, anchor momentum": (1, 1 / 12, momentum, 1),
    "1 step, anchor mean": (1, 1 / 12, averaging, 1),
    "1 longer step, anchor mean": (1, 1 / 8, averaging, 1),
}
# phantom, tilt, weighting, dose, TV weight
SCANS = [
    ("chip", 20, 0.5, 1e4, 1),
    ("chip", 20, 0.5, 1e4, 10),
    ("chip", 0, 0, 1e4, 1),
    ("chip", 20, 0, 1e4, 1),
    ("tissue", 20, 0.5, 1e4, 1),
    ("tissue", 30, 0.75, 300, 8),
    ("particles", 20, 0.5, 1000, 1),
    ("particles", 20, 0.5, 1e4, 40),
]


def gradient(u):
    return np.stack([np.diff(u, axis=a, append=u.take([-1], a)) for a in range(3)])


def divergence(p):
    return sum(np.diff(p[a], axis=a, prepend=np.float32(0)) for a in range(3))


def iterates(operator, data_term, weight, steps, size, anchor, most):
    x, v = np.zeros_like(data_term), np.zeros_like(data_term)
    p = np.zeros((3, *x.shape), np.float32)
    for i in range(80):
        v -= (operator.normal(v) - data_term) / operator.planes.lipschitz
        for _ in range(steps):
            p += gradient(np.maximum(v + weight * divergence(p), 0) - anchor(i) * x) * (
                size / weight
            )
            p /= np.maximum(1, np.sqrt((p * p).sum(0)))
        old, x = x, np.maximum(v + weight * divergence(p), 0)
        v = x + min(most, momentum(i)) * (x - old)
        yield x


def study(scan):
    phantom, tilt, weighting, dose, tv_weight = scan
    size = int(sys.argv[1]) if sys.argv[1:] else 96
    sim = Simulator(Simulation(phantom=phantom, size=size, tilt=tilt, dose=dose))
    data, truth = sim.attenuation(), sim.truth_rows()
    geometry = make_geometry(sim.angles, tilt, sim.height, size, None, sim.slices, weighting)
    operator, norm = Operator(geometry), np.linalg.norm
    data_term, lipschitz = (
        operator.backproject(spectra.pad(geometry, data)),
        operator.planes.lipschitz,
    )
    weight = survey.tv_threshold(geometry, survey.survey(data, tilt), lipschitz, tv_weight)
    nudge = 1 + 1e-5 * np.random.default_rng(0).standard_normal(truth.shape, np.float32)
    rows = {}
    for name, scheme in SCHEMES.items():
        xs = list(iterates(operator, data_term, weight, *scheme))
        *_, nudged = iterates(operator, data_term * nudge, weight, *scheme)
        x = xs[-1]
        variation = norm(gradient(x), axis=0).sum(dtype=float)
        fit = np.sum(x * (operator.normal(x) / 2 - data_term), dtype=float) / lipschitz
        errors = " ".join(f"{norm(xs[i - 1] - truth) / norm(truth):.4f}" for i in (20, 40, 80))
        contrast = np.mean(sim.phantom.contrasts(x.swapaxes(0, 1))) / np.mean(
            sim.phantom.contrasts(truth.swapaxes(0, 1))
        )
        figures = (
            f"{norm(x - xs[-2]) / norm(x):8.1e} {norm(x - nudged) / norm(x):8.1e} {contrast:5.2f}"
        )
        rows[name] = errors, fit + weight * variation, weight * variation, figures
    best = min(row[1] for row in rows.values())
    return f"{scan}\n" + "\n".join(
        f"  {name:28} {errors} {(objective - best) / term:7.2%} {figures}"
        for name, (errors, objective, term, figures) in rows.items()
    )


if __name__ == "__main__":
    print(f"  {'':28} error at 20, 40, 80   excess     step    drift contrast")
    with ProcessPoolExecutor(4) as pool:
        for table in pool.map(study, SCANS):
            print(table, flush=True)
