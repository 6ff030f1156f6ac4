"""Drift and hits under the default tolerance and gates, on varied scans.

    python -m benchmarks.reuse.drift [--scale 2] [--seed 11] [--hard]

Each scan is solved exactly, and by `recon`'s own solver in two ways: with its misses stacked, as on
one machine, and streamed, as between machines. The hard scans also go through `nearhit recon` on
one machine, between machines and offloaded. Fails if any of the three drift limits is broken.
The head scans need NEARHIT_TEST_DATA.
"""

import argparse
import sys
from collections.abc import Iterable
from dataclasses import replace

from benchmarks.reuse.jobs import WAYS, through_recon
from benchmarks.reuse.samples import HIDDEN_SAMPLES, Case, head_file
from benchmarks.reuse.trials import Outcome, Trial, on_each_core

CASES = [
    Case("chip"),
    Case("tissue"),
    Case("particles"),
    Case("head"),
    Case("chip", tilt=0),
    Case("tissue", tilt=0),
    Case("head", tilt=0),
    Case("particles", tilt=5),
    Case("tissue", tilt=-30),
    Case("chip", tilt=45),
    Case("tissue", dose=100),
    Case("chip", dose=300, tilt=30),
    Case("particles", dose=1e6),
    Case("chip", width=2.5),
    Case("tissue", width=2.5),
    Case("tissue", width=1.5, dose=300, tilt=30),
    Case("particles", width=2.5, tilt=45),
    Case("chip", tv=5),
    Case("tissue", tv=5),
    Case("chip", tv=0.1),
    Case("tissue", tv=0, dose=1000),
    Case("chip", angles=32),
    Case("tissue", tv=0, nonnegative=False, tilt=30),
    Case("chip", tv=0.3, nonnegative=False, dose=1e7, tilt=30),
    Case("tissue", nonnegative=False),
    Case("chip", iterations=15),
    Case("tissue", iterations=40),
    Case("particles", iterations=250),
    Case("chip", weighting=1),
    Case("chip", weighting=0),
    Case("tissue", weighting=0, tilt=30),
    Case("particles", weighting=0, tilt=45),
    Case("head", weighting=0),
    Case("tissue", weighting=0, width=2.5),
    Case("tissue", weighting=0, dose=300, tv=0.1),
    Case("chip", weighting=0, tilt=0),
]
# Weak structure in a uniform plate, and so few angles that the solve is still moving at its end.
HARD_CASES = [
    Case("tissue", width=3, contrast=0.05, plate=1.25, dose=1e5),
    Case("tissue", width=3, contrast=0.01, plate=1.25, dose=1e7),
    Case("particles", width=2, contrast=0.02, dose=1e5, tilt=30),
    Case("chip", width=2.5, contrast=0.03, dose=1e6, weighting=0),
    Case("tissue", width=3, contrast=0.05, plate=1.25, dose=1e5, tv=0, weighting=0),
    Case("tissue", contrast=0.05, dose=1e5),
    Case("chip", contrast=0.01, dose=1e6),
    Case("chip", angles=3),
    Case("particles", angles=6),
    Case("tissue", angles=4, tilt=0),
    Case("chip", angles=2, tilt=30),
    # Noise or small dense parts hide how faint these are.
    Case("chip", width=3, contrast=0.05, plate=1.25, dose=1e5),
    Case("chip", width=3, contrast=0.13, plate=1.25),
    Case("particles", width=3, contrast=0.1, plate=1.25, dose=1e5),
    Case("particles", width=3, contrast=0.15, plate=1.25, dose=1e5),
    Case("tissue", width=3, contrast=0.03, plate=1.25, dose=1e3),
    Case("tissue", width=3, contrast=0.05, plate=1.25, tv=0.3, weighting=0),
    Case("tissue", width=3, contrast=0.5, plate=1.25, dose=1e5),
    Case("chip", width=3, contrast=0.05, plate=1.25, dose=1e3),
    Case("chip", width=3, contrast=0.07, plate=1.25, dose=4e3),
    # Noise as strong as the structure, and TV under which a faint feature hardly moves the dual.
    *(
        Case("tissue", width=3, contrast=contrast, plate=1.25, dose=dose)
        for contrast, dose in ((0.03, 100), (0.1, 100), (0.1, 1e3), (0.3, 100), (0.3, 1e3))
    ),
    *(Case(phantom, tv=tv) for phantom in ("chip", "tissue") for tv in (10, 30)),
    # Markers that make up most of the norm, on scans that leave the solve unsettled.
    *(
        Case("tissue", contrast=0.33, dose=1e7, bright=bright, **scan)
        for bright in (10, 60, 300, 10_000)
        for scan in (
            {"arc": 120},
            {"angles": 32},
            {"arc": 150, "tilt": 35, "nonnegative": False, "markers": 6},
            {"arc": 180, "markers": 25, "marker_radius": 0.05},
        )
    ),
    *(Case("tissue", tilt=30, contrast=0.33, dose=1e8, substrate=s, angles=48) for s in (20, 50)),
    # No projection shows how plain or light the part around these features is.
    *(
        Case(phantom, contrast=contrast, dose=dose, blur=1, **scan)
        for phantom in HIDDEN_SAMPLES
        for contrast, dose in ((0.003, 2e7), (0.02, 2e5))
        for scan in ({"tilt": 0, "arc": 180}, {})
    ),
]
ROUTES = ("stacked", "streamed")


def measure(case: Case) -> list[Outcome]:
    return Trial(case).on_both_routes()


def measure_jobs(case: Case) -> list[Outcome]:
    return [run.outcome for run in through_recon(case)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=1, help="of the 128-pixel detector")
    parser.add_argument("--seed", type=int, default=11)
    parser.add_argument(
        "--hard", action="store_true", help="only weak structure, few angles, strong TV, markers"
    )
    options = parser.parse_args()
    cases = [case for case in CASES if case.phantom != "head" or head_file()]
    cases = [] if options.hard else cases
    size = round(128 * options.scale)
    scaled = [replace(case, angles=round(case.angles * options.scale)) for case in cases]
    scaled = [
        replace(case, size=size, seed=options.seed + i)
        for i, case in enumerate(scaled + HARD_CASES)
    ]
    cases += HARD_CASES
    found: dict[str, list[Outcome]] = {}

    def show(cases: list[Case], ways: tuple[str, ...], results: Iterable) -> None:
        for case, each in zip(cases, results, strict=True):
            for way, outcome in zip(ways, each, strict=True):
                verdict = "" if outcome.on_course else "OFF COURSE"
                print(f"{case!s:70} {way:16} {outcome}  {verdict}", flush=True)
                found.setdefault(way, []).append(outcome)

    show(cases, ROUTES, on_each_core(measure, scaled))
    show(HARD_CASES, WAYS, on_each_core(measure_jobs, scaled[-len(HARD_CASES) :]))
    for way, outcomes in found.items():
        _, drift, sample, contrast, *_ = map(max, zip(*outcomes, strict=True))
        print(
            f"{way}, {len(outcomes)} scans of width {size}: worst drift {drift:.2%}, "
            f"over the sample {sample:.2%}, contrast {contrast:.1%}"
        )
    sys.exit(not all(outcome.on_course for each in found.values() for outcome in each))


if __name__ == "__main__":
    main()
