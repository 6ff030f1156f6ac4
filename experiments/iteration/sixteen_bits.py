"""Drift with whole entries, and with missed planes and their results rounded.

They are rounded as on disk, and as in shared memory, where the convolution's work array is too.
No guard is applied. The last column is the least contrast that a guard would see after five steps.

python -m experiments.iteration.sixteen_bits

It runs at commit a86eac3, as `experiments/sixteen_bits.py`.
"""

import numpy as np

from benchmarks.reuse.trials import Case, Trial, on_each_core
from nearhit.cache.keys.contrast import contrast_of_rows, share_of_cap
from nearhit.cache.local.packed import Packing
from nearhit.lamino.operators import rounded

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
    Case("tissue", 128, contrast=0.03, dose=1e7, **FAINT),
    Case("tissue", 128, contrast=0.03, dose=1e7, tv=0.3, weighting=0, **FAINT),
    Case("tissue", 128, contrast=0.05, dose=1e7, tv=0.3, weighting=0, **FAINT),
    Case("tissue", 128, contrast=0.1, dose=1e7, tv=0.3, weighting=0, iterations=300, **FAINT),
    Case("chip", 128, iterations=300),
    Case("chip", 128, iterations=300, tv=0),
]


def round_as_on_disk(plane):
    packing = Packing(plane[0].size, damped=True)
    codes = np.empty((1, len(plane), packing.row_bytes), np.uint8)
    packing.pack(plane[None], codes, np.arange(1))
    packing.unpack(codes, plane[None])


def on_disk(operator, v, missed, out):
    operator.z.forward(v, missed, out)
    for p in missed:
        round_as_on_disk(out[p])
        operator.planes.apply(operator.kernels[p], out[p])
        round_as_on_disk(out[p])


def in_memory(operator, v, missed, out):
    words = rounded.view(np.empty_like(out))
    operator.z.forward(v, missed, words)
    for p in missed:
        operator.planes.apply(operator.kernels[p], words[p])
        out[p] = rounded.values(words[p], v.shape[2])


def solve(trial, way):
    operator, (cache, split), contrasts = trial.operator, trial.connect(), []

    def stage(v, out, _):
        keys = split.keys(v, operator.z.matrix)
        split.apply(keys, out, lambda missed: way(operator, v, missed, out))
        contrasts.append(share_of_cap(contrast_of_rows(v, 0)))
        cache.next_iteration()

    with cache:
        volume, seconds = trial.solve(stage)
        hits = np.mean(split.stats()["streams"][0]["hits"])
    return f"{way.__name__:9} {trial.judge(volume, hits, seconds)}  {min(contrasts[5:]):.3f}"


def compare(case):
    trial = Trial(case)
    rows = f"whole     {trial.cached()[0]}", solve(trial, on_disk), solve(trial, in_memory)
    return "\n  ".join([str(case), *rows])


if __name__ == "__main__":
    print(*on_each_core(compare, CASES), sep="\n")
