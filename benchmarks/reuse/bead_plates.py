"""How far reuse moves faint features beside dense beads, which is its hardest sample.

    python -m benchmarks.reuse.bead_plates [KIND=COUNT ...] [--seed 0] [--routes whole rounded]

Each seed draws the dose and the beads' density. The features have 300 millionths of the plate's
density. Each scan is solved in this process: exactly, and through the cache on each route.
`incremental` is one machine's default, `whole` its `--cache on`, `rounded` the route between
machines, and `fast` that within one. `resumed` is `rounded` going on from two saves, and
`damaged` the same without notice, which drops its debts as a damaged entry does. On a disk,
`offloaded` takes the place of `rounded`, and `forgetful` that of `incremental`.
`ended` is `rounded` too, but planned for 80 iterations and then told to end after `--iterations`,
and `cut-short` is told so as it goes on from a save.
Fails if a feature is over 10% off.
"""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

import msgspec
import numpy as np

from benchmarks.reuse.one_node import one_node
from benchmarks.reuse.trials import Case, Outcome, Trial, on_each_core
from nearhit.cache.policy.gates import DEFAULT_TOLERANCE
from nearhit.engine.error_limits import CLOSING_ITERATIONS
from nearhit.engine.settling import MOST_TO_SETTLE
from nearhit.jobs.worker.saving import NOTICE_STEPS
from nearhit.scans.volumes.drift import CONTRAST_LIMIT

KINDS = {
    "small": {"size": 128, "angles": 96, "slices": 24},
    "deep": {"size": 192, "angles": 144, "slices": 64},
    "cube": {"size": 128, "angles": 96, "slices": 128},
    "large-cube": {"size": 256, "angles": 192, "slices": 256},
    "medium": {"size": 384, "angles": 288, "slices": 96},
    "large": {"size": 512, "angles": 256, "slices": 128},
    "huge": {"size": 1024, "angles": 384, "slices": 256},
}
_NEAR = ("whole", "incremental", "forgetful")
ROUTES = (*_NEAR, "rounded", "fast", "offloaded", "resumed", "damaged")
ROUTES += ("ended", "cut-short", "auto")
_USUAL_COUNTS = ("small=400", "deep=120", "cube=60")
_CONTRAST = 3e-4
_RESUMED_AFTER = (23, 50)  # iterations


def plate(kind: str, seed: int) -> Case:
    dose, bright = np.random.default_rng([seed, *kind.encode()]).random(2).tolist()
    drawn = {"dose": round(1e4 * 1e3**dose), "bright": round(5 * 6**bright, 1), "seed": seed}
    return Case("beads", contrast=_CONTRAST, **drawn, **KINDS[kind])


def on_route(trial: Trial, route: str, cores: int = 1) -> Outcome:
    return trial.judge(*solve_on_route(trial, route, cores), seconds=0)


def solve_on_route(trial: Trial, route: str, cores: int = 1) -> tuple[np.ndarray, float]:
    """The cached volume, and its share of hits."""
    problem = trial.problem(auto=route in ("incremental", "forgetful"))
    banded = route in ("offloaded", "forgetful")
    if planned := {"ended": 80, "cut-short": 80, "auto": MOST_TO_SETTLE}.get(route):
        problem = msgspec.structs.replace(problem, iterations=planned, tolerance=DEFAULT_TOLERANCE)
    told_at = trial.case.iterations - CLOSING_ITERATIONS
    saves = {"resumed": _RESUMED_AFTER, "cut-short": (told_at,)}.get(route, ())
    way = route not in _NEAR, None, cores, banded, route == "fast"
    with one_node(problem, trial.survey, trial.data_term, *way) as engine:

        def disturb(iteration: int) -> None:
            if iteration + NOTICE_STEPS in saves:
                engine.clear_debts()
            if iteration in saves or (route == "damaged" and iteration in _RESUMED_AFTER):
                engine.stop()
            if planned and iteration == told_at:
                engine.set_length(0)

        hits = engine.run(disturb).hit_rate
        return trial.output(engine.backend.volumes[0]), hits


def measure(routes: list[str], cores: int, case: Case) -> list[Outcome]:
    with ThreadPoolExecutor(cores) as pool:
        trial = Trial(case, pool if cores > 1 else None)
    return [on_route(trial, route, cores) for route in routes]


def _row(kind: str, route: str, outcomes: list[Outcome]) -> str:
    hits, _, _, contrast, _, local = np.array(outcomes).T
    cells = [kind, route, len(outcomes), f"{np.median(hits):.0%}"]
    cells += [f"{1e6 * np.median(local):.0f} ({1e6 * local.max():.0f})", f"{contrast.max():.1%}"]
    cells += [np.count_nonzero(contrast > share * CONTRAST_LIMIT) for share in (0.5, 1)]
    return "| " + " | ".join(map(str, cells)) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("counts", nargs="*", default=_USUAL_COUNTS, help=f"of {', '.join(KINDS)}")
    parser.add_argument("--seed", type=int, default=0, help="of each kind's first scan")
    parser.add_argument("--routes", nargs="+", choices=ROUTES, default=[*ROUTES[:2], "rounded"])
    parser.add_argument("--at-once", type=int, help="scans; by default one for each core")
    parser.add_argument("--cores", type=int, default=1, help="for each scan")
    parser.add_argument("--contrast", type=float, default=_CONTRAST, help="of the features")
    parser.add_argument("--iterations", type=int, default=80)
    options = parser.parse_args()
    counts = [each.split("=") for each in options.counts]
    scans = [(k, plate(k, options.seed + i)) for k, count in counts for i in range(int(count))]
    asked = {"contrast": options.contrast, "iterations": options.iterations}
    cases, found = [replace(case, **asked) for _, case in scans], {}
    results = on_each_core(partial(measure, options.routes, options.cores), cases, options.at_once)
    for (kind, case), outcomes in zip(scans, results, strict=True):
        for route, outcome in zip(options.routes, outcomes, strict=True):
            found.setdefault((kind, route), []).append(outcome)
            if outcome.contrast > CONTRAST_LIMIT / 2:
                print(f"{case}, {route}: {outcome}", flush=True)
    print(
        "| Plates | Route | Scans | Median hits | Local change in millionths: median (most) "
        "| Worst contrast | Over 5% | Over 10% |\n" + "|---" * 8 + "|"
    )
    print("\n".join(_row(*key, outcomes) for key, outcomes in found.items()))
    sys.exit(not all(outcome.on_course for each in found.values() for outcome in each))


if __name__ == "__main__":
    main()
