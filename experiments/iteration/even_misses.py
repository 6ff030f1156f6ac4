"""Evening out the misses among the planes' owners, by moving refreshes an iteration either way.

    python -m experiments.iteration.even_misses [SIZE [OWNERS]]

An owner with fewer misses than the mean refreshes planes whose load is over `early`, and one with
more keeps those whose load is under `late`. A round is one plane for each of four threads.

It runs at commit a86eac3, as `experiments/even_misses.py`.
"""

import sys

import numpy as np

from benchmarks.reuse import trials
from benchmarks.reuse.trials import Case, Trial, on_each_core
from nearhit.cache.split import owners

SIZE, OWNERS = map(int, [*sys.argv[1:], *("256", "8")[len(sys.argv) - 1 :]])
RULES = [(1, 1), (0.7, 1), (0.5, 1), (1, 1.3), (0.7, 1.3), (0.6, 1.6)]


def measure(case):
    trials.OWNERS = OWNERS
    trial, lines = Trial(case), []
    for rule in RULES:
        owners._EARLY, owners._LATE = rule
        outcome, stats = trial.cached(near=True)
        missed = 1 - np.array(stats["streams"][0]["hits"])[1:]
        each = np.array([missed[:, owner::OWNERS].sum(1) for owner in range(OWNERS)])
        lines.append(
            f"{case!s:32} early, late {rule!s:10} mean {each.mean():.2f}, busiest "
            f"{each.max(0).mean():.2f}, rounds {np.ceil(each.max(0) / 4).mean():.2f}, {outcome}"
        )
    return "\n".join(lines)


if __name__ == "__main__":
    cases = [Case("chip", size=SIZE), Case("tissue", size=SIZE), Case("chip", size=SIZE, tilt=30)]
    print(*on_each_core(measure, cases), sep="\n")
