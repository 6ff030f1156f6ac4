"""Drift with whole entries, and with missed planes and their results rounded as on disk.

python -m experiments.sixteen_bits
"""

import numpy as np

from benchmarks.reuse.trials import Case, Trial, on_each_core
from nearhit.cache.local.packed import Packing

FAINT = {"width": 3, "plate": 1.25}
CASES = [
    Case("tissue", 128, contrast=0.05, dose=1e5, **FAINT),
    Case("tissue", 128, contrast=0.01, dose=1e7, **FAINT),
    Case("tissue", 128, contrast=0.002, dose=1e8, **FAINT),
    Case("tissue", 128, contrast=0.01, dose=1e7, tv=0, weighting=0, **FAINT),
    Case("tissue", 128, contrast=0.01, dose=1e7, tv=0.3, **FAINT),
    Case("tissue", 128, contrast=0.01, dose=1e7, tv=0.3, weighting=0, **FAINT),
    Case("tissue", 128, contrast=0.002, dose=1e8, tv=0.3, weighting=0, **FAINT),
    Case("tissue", 128, contrast=0.002, dose=1e8, weighting=0, **FAINT),
    Case("tissue", 128, contrast=0.01, dose=1e9, **FAINT),
    Case("chip", 128, iterations=300),
    Case("chip", 128, iterations=300, tv=0),
]


def rounded(plane):
    packing = Packing(plane[0].size, damped=True)
    codes = np.empty((1, len(plane), packing.row_bytes), np.uint8)
    packing.pack(plane[None], codes, np.arange(1))
    packing.unpack(codes, plane[None])


def compare(case):
    trial = Trial(case)
    operator, (cache, split) = trial.operator, trial.connect()

    def stage(v, out, _):
        def compute(missed):
            operator.z.forward(v, missed, out)
            for p in missed:
                rounded(out[p])
                operator.planes.apply(operator.kernels[p], out[p])
                rounded(out[p])

        split.apply(split.keys(v, operator.z.matrix), out, compute)
        cache.next_iteration()

    with cache:
        volume, seconds = trial.solve(stage)
        hits = np.mean(split.stats()["streams"][0]["hits"])
    return f"{case}\n  whole   {trial.cached()[0]}\n  rounded {trial.judge(volume, hits, seconds)}"


if __name__ == "__main__":
    print(*on_each_core(compare, CASES), sep="\n")
