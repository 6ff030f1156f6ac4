"""Remedies for a solve that ends unsettled, and rings at the most that the gates allow.

    python -m experiments.cache_designs.ringing [--size 256] [--seeds 423 431]

Prints mean hits and each seed's change in a faint feature's contrast, on the streamed route.
`journal/decisions/reuse/ringing-at-the-cap.md` has the results.
"""

import argparse
from unittest import mock

import numpy as np

from benchmarks.reuse.trials import Case, Outcome, Trial, on_each_core
from nearhit.cache.policy.gates import Gates
from nearhit.cache.split import planner

DESIGNS = {
    "no ceiling": Gates(ceiling=None),
    "step gate of 2": Gates(step=2, ceiling=None),
    "0.85 of the cap": Gates(stride=0.0023, ceiling=None),
    "straightness to the 8th": Gates(wobble=8, ceiling=None),
    **{f"gain gate of {gain}": Gates(gain=gain, ceiling=None) for gain in (0.35, 0.25)},
    **{f"ceiling of {share}": Gates(ceiling=share) for share in (0.16, 0.2, 0.22, 0.26)},
    "ceiling, step gate of 4": Gates(step=4),
}


def measure(case: Case) -> list[Outcome]:
    trial, outcomes = Trial(case), []
    for gates in DESIGNS.values():
        with mock.patch.object(planner, "Gates", return_value=gates):
            outcomes.append(trial.in_recon(streamed=True)[0])
    return outcomes


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=int, default=256)
    parser.add_argument("--seeds", type=int, nargs=2, default=(423, 431), help="a range")
    options = parser.parse_args()
    cases = [Case("particles", options.size, 45, width=2.5, seed=s) for s in range(*options.seeds)]
    for name, *outcomes in zip(DESIGNS, *on_each_core(measure, cases), strict=True):
        contrasts = " ".join(f"{outcome.contrast:5.1%}" for outcome in outcomes)
        print(f"{name:24} hits {np.mean([outcome.hits for outcome in outcomes]):.1%}  {contrasts}")
