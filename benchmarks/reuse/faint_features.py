"""How far reuse moves features that lie far under the noise, on grids that are cached by default.

    python -m benchmarks.reuse.faint_features [--scans 36] [--seed 100] [--grid 320] [--command]

It draws so many scans of each of `scan_families.FAINT_FAMILIES`, with TV weights 1 and 3 and 40 to
200 iterations. Each is solved in this process: exactly, and as a default job is on one machine and
between machines. Such a job is exact at a weight of 3, so `--tv 1` tries the cache on all scans.
With `--command`, `nearhit recon` solves it on one machine, over sockets and under `--memory`, and
every other pair of scans as a `--region`. Fails if a scan is off course.
"""

import argparse
import sys
from dataclasses import replace

import numpy as np

from benchmarks.reuse.jobs import through_recon
from benchmarks.reuse.one_node import one_node
from benchmarks.reuse.scan_families import FAINT_FAMILIES, draw
from benchmarks.reuse.trials import Case, Outcome, Trial, on_each_core
from nearhit.engine.error_limits import default_tolerance
from nearhit.engine.form import Form
from nearhit.engine.payoff import choose_form
from nearhit.scans.volumes.drift import CONTRAST_LIMIT

_THICKNESSES = (0.075, 0.1, 0.15)  # of the grid's width


def case_of(family: str, grid: int, seed: int) -> Case:
    """A wide sample's grid is a quarter wider than its detector."""
    size = 4 * grid // 5 if "width" in FAINT_FAMILIES[family] else grid
    return replace(draw(family, size, seed), slices=2 * round(_THICKNESSES[seed % 3] * grid / 2))


def in_process(case: Case) -> list[Outcome]:
    trial, outcomes = Trial(case), []
    asked = trial.problem(default_tolerance(case.iterations), auto=True)
    for fastest in Form.INCREMENTS, Form.LEDGERS:
        volume, hits = trial.exact, 0.0
        if choose_form(asked, trial.survey, fastest) is not Form.EXACT:
            is_near = fastest is Form.INCREMENTS
            problem = trial.problem(asked.tolerance, auto=is_near)
            with one_node(problem, trial.survey, trial.data_term, not is_near) as engine:
                hits, volume = engine.run().hit_rate, trial.output(engine.backend.volumes[0])
        outcomes.append(trial.judge(volume, hits, seconds=0))
    return outcomes


def by_command(case: Case) -> list[Outcome]:
    region = slice(3 * case.size // 10, case.size // 2) if case.seed // 2 % 2 else None
    return [run.outcome for run in through_recon(case, region=region)]


def _row(family: str, scans: list[list[Outcome]]) -> str:
    hits, _, sample, contrast, _, local = np.max(scans, axis=1).T
    cells = [family, len(scans), f"{np.median(hits):.0%}", f"{sample.max():.2%}"]
    cells += [f"{contrast.max():.1%}", np.count_nonzero(contrast > CONTRAST_LIMIT / 2)]
    cells += [f"{1e6 * np.median(local):.0f} ({1e6 * local.max():.0f})"]
    return "| " + " | ".join(map(str, cells)) + " |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scans", type=int, default=36, help="in each family")
    parser.add_argument("--seed", type=int, default=100, help="of each family's first scan")
    parser.add_argument("--grid", type=int, default=320)
    parser.add_argument("--tilt", type=float, help="in place of the drawn 15 to 40 degrees")
    parser.add_argument("--tv", type=float, help="in place of the drawn weight")
    parser.add_argument("--command", action="store_true")
    parser.add_argument("--at-once", type=int, help="scans; by default one for each core")
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.scans)
    scans = [(f, case_of(f, options.grid, seed)) for seed in seeds for f in FAINT_FAMILIES]
    given = {name: value for name in ("tilt", "tv") if (value := vars(options)[name]) is not None}
    scans = [(family, replace(case, **given)) for family, case in scans]
    measure = by_command if options.command else in_process
    results = on_each_core(measure, [case for _, case in scans], options.at_once)
    found: dict[str, list[list[Outcome]]] = {}
    for (family, case), outcomes in zip(scans, results, strict=True):
        print(f"{family}: {case}", *outcomes, sep="\n    ", flush=True)
        found.setdefault(family, []).append(outcomes)
    print(
        "| Family | Scans | Median hits | Worst over the sample | In faint contrast | Over 5% "
        "| Local change in millionths: median (most) |\n" + "|---" * 7 + "|"
    )
    print("\n".join(_row(family, each) for family, each in found.items()))
    sys.exit(not all(o.on_course for each in found.values() for scan in each for o in scan))


if __name__ == "__main__":
    main()
