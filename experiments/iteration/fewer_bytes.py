"""Ways for an offloaded, cached solve to move fewer bytes, and what each does to the volume.

python -m experiments.iteration.fewer_bytes

Each rounding is applied to the state of a serial solve after every step. The last lines say how far
the dual can be compressed without loss, and how well an iteration's misses can be foreseen.

It runs at commit a86eac3, as `experiments/fewer_bytes.py`.
"""

import time

import numpy as np
from numcodecs import Blosc

from benchmarks.reuse.trials import Case, Trial, on_each_core
from nearhit.cache.local.rows import code_bytes, pack_rows, unpack_rows

FAINT = {"width": 3, "plate": 1.25}
CASES = [
    Case("chip", 128),
    Case("tissue", 128, contrast=0.05, dose=1e6, **FAINT),
    Case("tissue", 128, contrast=0.05, dose=1e7, tv=0.3, weighting=0, **FAINT),
    Case("chip", 128, tv=4),
]


def rounded(values, bits):
    codes = np.empty((*values.shape[:2], code_bytes(values.shape[2], bits)), np.uint8)
    pack_rows(values, codes, bits, np.arange(len(values)))
    unpack_rows(codes, bits, out := np.empty_like(values))
    return out


def whole(solver):
    pass


def step_in_16_bits(solver):
    solver.v[...] = solver.x + rounded(solver.v - solver.x, 16)


def step_in_8_bits(solver):
    solver.v[...] = solver.x + rounded(solver.v - solver.x, 8)


def dual_in_8_bits(solver):
    solver.dual[...] = np.rint(solver.dual / 258) * 258


def data_in_16_bits(solver):
    if solver.iteration == 1:
        solver.data_term = rounded(solver.data_term, 16)


def solve(trial, change):
    cache, split = trial.connect()
    with cache:
        solver = trial.solver(trial.stage(cache, split))
        while solver.iteration < trial.case.iterations:
            solver.step()
            change(solver)
        hits = np.array(split.stats()["streams"][0]["hits"], bool)
    return solver, hits


def compression(dual):
    for name in "lz4", "zstd":
        began = time.process_time()
        size = len(Blosc(name, 1, Blosc.SHUFFLE).encode(dual))
        rate = dual.nbytes / 1e9 / (time.process_time() - began)
        yield f"{name} leaves {size / dual.nbytes:.0%} of the dual, at {rate:.1f} GB/s"


def foresight(missed):
    """A guess spares the forward pass only if it names every miss."""
    for back in 1, 2, 4, 8:
        guesses = np.array([missed[i - back : i].any(0) for i in range(10, len(missed))])
        spared = (guesses >= missed[10:]).all(1).mean()
        yield f"misses of the last {back} steps, {guesses.mean():.0%} of all, do for {spared:.0%}"


def compare(case):
    trial, lines = Trial(case), [str(case)]
    for change in step_in_16_bits, step_in_8_bits, dual_in_8_bits, data_in_16_bits, whole:
        solver, hits = solve(trial, change)
        lines.append(f"{change.__name__:16} {trial.judge(trial.output(solver), hits.mean(), 0)}")
    return "\n  ".join([*lines, *compression(solver.dual), *foresight(~hits)])


if __name__ == "__main__":
    for text in on_each_core(compare, CASES):
        print(text, flush=True)
