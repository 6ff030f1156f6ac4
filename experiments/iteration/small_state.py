"""Drift with a wide and a narrow state, with no guard, beside the contrast that the guard measures.

python -m experiments.iteration.small_state [SIZE] [SEED]
"""

import sys
from dataclasses import replace
from unittest import mock

from benchmarks.reuse.drift import CASES, HARD_CASES
from benchmarks.reuse.trials import Trial, on_each_core
from nearhit.engine import error_limits


def measure(case):
    trial, seen = Trial(case), {}
    wide = trial.in_recon(streamed=True, narrow=False)[0]
    with mock.patch.object(
        error_limits, "must_widen", lambda share, steps: seen.update({steps: share})
    ):
        narrow = trial.in_recon(streamed=True, narrow=True)[0]
    shares = " ".join(f"{seen[n]:.2f}" for n in (2, 4, 6, 10, 20, 40, 79) if n in seen)
    both = (
        f"{o.hits:3.0%} {o.drift:5.2%} {o.sample_drift:5.2%} {o.contrast:5.1%}"
        for o in (wide, narrow)
    )
    return " | ".join([*both, shares])


if __name__ == "__main__":
    size, seed = map(int, [*sys.argv[1:], *("128", "11")[len(sys.argv) - 1 :]])
    cases = [case for case in CASES + HARD_CASES if case.tv >= error_limits.DAMPING_TV_WEIGHT]
    scaled = [replace(case, size=size, seed=seed + i) for i, case in enumerate(cases)]
    for case, line in zip(cases, on_each_core(measure, scaled), strict=True):
        print(f"{case!s:56} {line}", flush=True)
