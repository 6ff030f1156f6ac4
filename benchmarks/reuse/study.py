"""Hits, drift and time against each setting of the reuse rule, beside cosine on pooled keys.

    python -m benchmarks.reuse.study [--size 128]

Each line is the mean hit rate, the worst drifts and the summed solve time over three scans, each
solved on one core. Fails if the default rule, or a reckless tolerance, leaves the drift limits.
"""

import argparse
import sys
from dataclasses import replace

import numpy as np

from benchmarks.reuse.staged import Compute
from benchmarks.reuse.trials import Case, Outcome, Trial, on_each_core
from nearhit.cache.policy.gates import Gates

SCANS = [Case("chip", seed=1), Case("tissue", tilt=30, seed=2), Case("particles", width=2.5)]
WEIGHTINGS = [0.5, 0.0, 1.0]
OPEN_LOOP = {"wobble": 0, "bend": np.inf, "stride": np.inf, "blend_stride": np.inf}
PROMISED = {
    "default": {},
    "blend of 2": {"blend": True},
    **{f"tolerance {t:g}": {"tolerance": t} for t in (0.003, 0.01, 0.03, 0.3, 1000)},
    "tolerance 1000, blend of 2": {"tolerance": 1000, "blend": True},
}
RULES = {
    **PROMISED,
    **{f"key of {128 * folds}": {"key_folds": folds} for folds in (1, 2, 8)},
    **{f"blend of {d}": {"blend": True, "gates": Gates(depth=d)} for d in (1, 3, 4)},
    "length of run not known": {"iterations": None},
    "open loop": {"gates": Gates(**OPEN_LOOP)},
    "open loop, tolerance 1000": {"gates": Gates(**OPEN_LOOP), "tolerance": 1000},
    "gates at 8 and 3": {"gates": Gates(step=8, gain=3)},
    "tolerance alone": {"gates": Gates(step=1e9, gain=1e9, **OPEN_LOOP)},
    "tolerance 0.01 alone": {"gates": Gates(step=1e9, gain=1e9, **OPEN_LOOP), "tolerance": 0.01},
}
COSINES = [0.92, 0.99, 0.999, 0.9999]


def by_cosine(trial: Trial, threshold: float) -> Outcome:
    """Keep a plane's last result while its input, pooled to 16 by 16, points the same way."""
    operator, hits = trial.operator, []
    bins = np.arange(operator.geometry.n) * 16 // operator.geometry.n
    pooling = (bins == np.arange(16)[:, None]).astype(np.float32)
    stored = np.zeros((operator.geometry.planes, 512))

    def stage(v: np.ndarray, out: np.ndarray, compute: Compute) -> None:
        pooled = (pooling @ (v @ pooling.T).swapaxes(0, 1)).reshape(-1, 256)
        keys = (operator.z.matrix @ pooled).reshape(stored.shape).astype(float)
        keys /= np.linalg.norm(keys, axis=1, keepdims=True) + 1e-300
        hits.append((keys * stored).sum(1) >= threshold)
        missed = np.flatnonzero(~hits[-1])
        stored[missed] = keys[missed]
        compute(missed)

    volume, seconds = trial.solve(stage)
    return trial.judge(volume, float(np.mean(hits)), seconds)


def measure(case: Case) -> dict[str, Outcome]:
    trial = Trial(case)
    return {
        "exact": trial.judge(trial.exact, 0, trial.exact_seconds),
        **{name: trial.cached(**options)[0] for name, options in RULES.items()},
        **{f"cosine {c:g} on pooled keys": by_cosine(trial, c) for c in COSINES},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=int, default=128)
    size = parser.parse_args().size
    cases = [replace(scan, size=size, weighting=w) for w in WEIGHTINGS for scan in SCANS]
    results, on_course = on_each_core(measure, cases), True
    for weighting in WEIGHTINGS:
        print(f"weighting {weighting:g}")
        scans = [next(results) for _ in SCANS]
        for name in scans[0]:
            table = np.array([scan[name] for scan in scans])
            outcome = Outcome(
                table[:, 0].mean(), *table[:, 1:4].max(0), table[:, 4].sum(), table[:, 5].max()
            )
            on_course &= outcome.on_course or name not in PROMISED
            print(f"  {name:30} {outcome}", flush=True)
    sys.exit(not on_course)


if __name__ == "__main__":
    main()
