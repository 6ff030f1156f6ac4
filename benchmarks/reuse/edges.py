"""A search for wrong volumes at the edges of the ranges in which a solve may be approximated.

    python -m benchmarks.reuse.edges [--draws 300] [--seed 0]

Each draw combines a hard sample with extreme options and one of `bead_plates`' routes. Draws that
a user's job would solve exactly are skipped. The others are judged at every plain spot of the
finished volume. Fails if a feature of 0.03% could change by over 10% at any.
"""

import argparse
import sys

import numpy as np

from benchmarks.reuse.bead_plates import solve_on_route
from benchmarks.reuse.trials import Case, Trial, on_each_core
from benchmarks.reuse.worst_spots import risks_in
from nearhit.engine.coverage import HALF_FLOATS, ROUNDING, first_outside, values_of
from nearhit.scans.volumes.drift import CONTRAST_LIMIT

_HALVES = ("incremental", "forgetful")
_ROUTES = ("resumed", "offloaded", "fast", "damaged", *_HALVES)
_SAMPLES = ("pins", "pins", "specks", "specks", "beads", "wall", "well", "grains", "chip")


def draw(seed: int) -> tuple[Case, str]:
    rng = np.random.default_rng(seed)

    def between(least: float, most: float) -> float:
        return float(f"{least * (most / least) ** rng.random():.2g}")

    def one_of(*values):
        return values[rng.integers(len(values))]

    sample, route, size = one_of(*_SAMPLES), one_of(*_ROUTES), one_of(160, 192, 256)
    drawn = {"dose": between(200, 3e6), "angles": round(size * between(0.3, 1)) + 1, "seed": seed}
    drawn["arc"] = one_of(360, 180)
    if sample in ("pins", "specks"):
        drawn |= {"bright": one_of(between(10, 250), between(10, 250), 1e6)}  # the last is in air
        drawn |= {"markers": round(between(1, 60)), "marker_radius": between(0.5, 2.5) / size}
    elif sample in ("beads", "wall"):
        drawn |= {"bright": between(5, 50), "contrast": 0}
    elif sample == "well":
        drawn["contrast"] = between(0.02, 0.5)
    if route in _HALVES:
        drawn |= {"tilt": one_of(10, 20, 35), "slices": 64, "iterations": one_of(60, 80, 120)}
        drawn["angles"] = max(drawn["angles"], size // 2)
    else:
        drawn |= {"tilt": one_of(5, 8, 12, 20, 30, 45), "slices": one_of(32, 48, 64)}
        drawn |= {"tv": one_of(1, 1, 0.3), "iterations": one_of(80, 80, 120, 200)}
        drawn["nonnegative"] = one_of(True, False)
    return Case(sample, size, **drawn), route


def risk(seed: int) -> float | None:
    case, route = draw(seed)
    trial, covered = Trial(case), HALF_FLOATS if route in _HALVES else ROUNDING
    if first_outside(covered, values_of(trial.problem(), trial.survey)):
        return None
    truth = trial.simulator.truth() + 1e-12  # air is plain too
    return float(risks_in(solve_on_route(trial, route)[0], trial.exact, truth).max())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--draws", type=int, default=300)
    parser.add_argument("--seed", type=int, default=0, help="of the first draw")
    parser.add_argument("--at-once", type=int, help="scans; by default one for each core")
    options = parser.parse_args()
    seeds, found = range(options.seed, options.seed + options.draws), {}
    for seed, worst in zip(seeds, on_each_core(risk, seeds, options.at_once), strict=True):
        case, route = draw(seed)
        if worst is not None:
            found.setdefault(route, []).append(worst)
            print(f"{case}, {route}: {worst:.1%}", flush=True)
    print("| Route | Scans | Median | Worst |\n" + "|---" * 4 + "|")
    for route, each in found.items():
        print(f"| {route} | {len(each)} | {np.median(each):.1%} | {max(each):.1%} |")
    sys.exit(any(max(each) > CONTRAST_LIMIT for each in found.values()))


if __name__ == "__main__":
    main()
