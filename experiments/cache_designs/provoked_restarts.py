"""Provoke a falsely declared solver's restart with a few large errors, instead of waiting for it.

    python -m experiments.cache_designs.provoked_restarts

It lost to giving exact results near a restart: see
journal/decisions/reuse/solvers-we-know-nothing-about.md.
"""

import logging
from itertools import product

import numpy as np

from benchmarks.reuse.families import Setting, measure
from nearhit.cache.policy import reuse

STEPS, HITS = 4.0, 24
usual = reuse.ReusePolicy._allowances


def provoking(policy, path, iteration, travel, size, pace):
    """Widen the allowances for the first hits whose steps are far under the cap."""
    allowances, gates = usual(policy, path, iteration, travel, size, pace), policy._gates_of(path)
    path.provoked = getattr(path, "provoked", 0)
    if gates.lag and path.provoked < HITS and STEPS * path.step < gates.blend_stride * size:
        path.provoked += bool(path.reused)
        allowances[:2] = STEPS * allowances[0], STEPS * allowances[1]
    return allowances


def report(design):
    problems = product(("ramp-weighted", "undersampled"), range(20, 30))
    settings = [Setting("FISTA with restarts", *each, 0.1, False, False) for each in problems]
    outcomes = [measure(setting, misdeclare="plain-fista") for setting in settings]
    silent = sum(not (outcome.on_course or outcome.refused) for outcome in outcomes)
    drift = np.mean([outcome.drift for outcome in outcomes])
    print(f"{design}: mean drift {drift:.1%}, {silent} of {len(outcomes)} off course in silence")


if __name__ == "__main__":
    logging.getLogger("nearhit").setLevel(logging.ERROR)
    report("exact near a restart")
    reuse.nears_a_restart, reuse.ReusePolicy._allowances = lambda *_: False, provoking
    report("provoked")
