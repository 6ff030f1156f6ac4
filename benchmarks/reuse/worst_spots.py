"""How far reuse moves faint features that lie just where it errs most.

    python -m benchmarks.reuse.worst_spots [SAMPLE ...] [--scans 6] [--size 256] [--seed 0]

A first solve on each route shows where in the sample's plain parts a feature would fare worst.
Features of 300 millionths of the 99th percentile are put there, and the scan is solved again.
`bead_plates` describes the routes. Fails if a feature is over 10% off.
"""

import argparse
import sys
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np
from scipy import ndimage, signal

from benchmarks.reuse.bead_plates import ROUTES, solve_on_route
from benchmarks.reuse.trials import Case, Trial, local_change, on_each_core
from nearhit.scans.volumes.drift import CONTRAST_LIMIT

SAMPLES = ("well", "wall", "beads")
_CONTRAST = 3e-4
_SPOTS = 20
_REACH = 4  # voxels from a feature's centre to the end of its shell
_DISTANCES = np.linalg.norm(np.indices([2 * _REACH + 1] * 3) - _REACH, axis=0)
_FEATURE = _DISTANCES <= 2
_SHELL = (_DISTANCES > 2.7) & (_DISTANCES < 4.5)
_CONTRAST_FILTER = _FEATURE / _FEATURE.sum() - _SHELL / _SHELL.sum()


class Worst(NamedTuple):
    hits: float
    local: float
    foreseen: float  # a bound on the change of contrast, from the solve without features
    measured: float


def case_of(sample: str, size: int, slices: int, seed: int) -> Case:
    dose, tilt, strength = np.random.default_rng([seed, *sample.encode()]).random(3).tolist()
    drawn = {"dose": round(1e3 * 1e4**dose), "tilt": round(12 + 28 * tilt), "seed": seed}
    if sample == "well":
        return Case(sample, size, slices=slices, contrast=round(0.5 * 0.1**strength, 2), **drawn)
    return Case(sample, size, slices=slices, bright=round(5 * 6**strength), contrast=0, **drawn)


def worst_spots(case: Case, route: str) -> Worst:
    """The sample must fit the detector."""
    trial = Trial(case)
    contrast = _CONTRAST * float(np.quantile(trial.exact, 0.99))
    volume, hits = solve_on_route(trial, route)
    local, background = local_change(volume, trial.exact), _contrasts(trial.exact)
    risks = risks_in(volume, trial.exact, trial.truth.volume.swapaxes(0, 1))
    spots, features = _peaks(risks), np.zeros_like(trial.exact)
    for spot in spots:  # against the background, which leaves the least exact contrast
        features[_around(spot, _REACH)] = -np.copysign(contrast, background[spot]) * _FEATURE
    trial.data_term = trial.data_term + trial.operator.normal(features.swapaxes(0, 1).copy())
    exact, volume = trial.solve(None)[0], solve_on_route(trial, route)[0]
    changes = np.abs(_contrasts(volume - exact))
    changes /= np.maximum(np.abs(_contrasts(exact)), contrast / 4)
    measured = max((float(changes[spot]) for spot in spots), default=0.0)
    return Worst(hits, local, float(risks.max()), measured)


def risks_in(volume: np.ndarray, exact: np.ndarray, truth: np.ndarray) -> np.ndarray:
    """For each plain spot, the most by which these errors would change a feature's contrast."""
    contrast = _CONTRAST * float(np.quantile(exact, 0.99))
    least_left = np.maximum(np.abs(_contrasts(exact)) - contrast, contrast / 4)
    return np.abs(_contrasts(volume - exact)) * _is_plain(truth) / least_left


def _contrasts(volume: np.ndarray) -> np.ndarray:
    """The contrast of a feature at each voxel."""
    return signal.oaconvolve(volume.astype(float), _CONTRAST_FILTER, "same")


def _is_plain(truth: np.ndarray) -> np.ndarray:
    """Whether a feature at each voxel would lie, with its shell, within one material."""
    least = ndimage.minimum_filter(truth, 2 * _REACH + 1, mode="constant")
    return ndimage.maximum_filter(truth, 2 * _REACH + 1) < 1.001 * least


def _peaks(risks: np.ndarray) -> list[tuple[int, ...]]:
    """The worst spots whose shells don't meet."""
    risks, spots = risks.copy(), []
    while len(spots) < _SPOTS and risks.any():
        spots.append(np.unravel_index(risks.argmax(), risks.shape))
        risks[_around(spots[-1], 2 * _REACH)] = 0
    return spots


def _around(spot: tuple[int, ...], reach: int) -> tuple[slice, ...]:
    return tuple(slice(max(at - reach, 0), at + reach + 1) for at in spot)


def _row(sample: str, results: list[Worst]) -> str:
    hits, local, foreseen, measured = np.array(results).T
    cells = [sample, len(results), f"{np.median(hits):.0%}"]
    cells += [f"{1e6 * np.median(local):.0f} ({1e6 * local.max():.0f})"]
    cells += [f"{foreseen.max():.1%}", f"{measured.max():.1%}"]
    return "| " + " | ".join(map(str, cells)) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("samples", nargs="*", default=SAMPLES, help=f"of {', '.join(SAMPLES)}")
    parser.add_argument("--scans", type=int, default=6, help="of each sample")
    parser.add_argument("--size", type=int, default=256)
    parser.add_argument("--slices", type=int, default=48)
    parser.add_argument("--seed", type=int, default=0, help="of each sample's first scan")
    parser.add_argument("--route", choices=ROUTES, default="rounded")
    parser.add_argument("--at-once", type=int, help="scans; by default one for each core")
    parser.add_argument("--iterations", type=int, default=80)
    options = parser.parse_args()
    seeds, shape = range(options.seed, options.seed + options.scans), (options.size, options.slices)
    cases = [case_of(sample, *shape, seed) for sample in options.samples for seed in seeds]
    cases = [replace(case, iterations=options.iterations) for case in cases]
    results = on_each_core(partial(worst_spots, route=options.route), cases, options.at_once)
    found: dict[str, list[Worst]] = {}
    for case, worst in zip(cases, results, strict=True):
        print(f"{case}: foreseen {worst.foreseen:.1%}, measured {worst.measured:.1%}", flush=True)
        found.setdefault(case.phantom, []).append(worst)
    print(
        "| Sample | Scans | Median hits | Local change in millionths: median (most) "
        "| Worst spot: foreseen | Measured |\n" + "|---" * 6 + "|"
    )
    print("\n".join(_row(sample, each) for sample, each in found.items()))
    sys.exit(any(worst.measured > CONTRAST_LIMIT for each in found.values() for worst in each))


if __name__ == "__main__":
    main()
