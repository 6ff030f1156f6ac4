"""What four TV weights solved in lockstep gain by sharing their entries.

    python -m benchmarks.reuse.sweep [--size 256]

The solves share one process and all its cores, so a miss costs no exchange here.
"""

import argparse
import os
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.reuse.trials import Case, Trial

WEIGHTS = [1 / 1.5, 1.0, 1.5, 2.25]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=int, default=256)
    threadpool_limits(1)
    pool = ThreadPoolExecutor(len(os.sched_getaffinity(0)))
    trial = Trial(Case("tissue", size=parser.parse_args().size, seed=5), pool)
    exact, seconds = zip(*(trial.solve(None, weight) for weight in WEIGHTS), strict=True)
    print(f"exact: {sum(seconds):.2f} s")
    on_course = True
    for name, blend in [("each in place", False), ("shared and blended", True)]:
        cache, split = trial.connect(len(WEIGHTS), blend)
        stages = [trial.stage(cache, split, stream) for stream in range(len(WEIGHTS))]
        with cache:
            volumes, took = trial.solve_all(WEIGHTS, stages)
            print(f"{name}: {took:.2f} s")
            streams = split.stats()["streams"]
        for weight, volume, stream, wanted in zip(WEIGHTS, volumes, streams, exact, strict=True):
            outcome = trial.judge(trial.output(volume), np.mean(stream["hits"]), 0, wanted)
            on_course &= outcome.on_course
            print(f"  weight {weight:.2f}  hits {outcome.hits:.0%}  drift {outcome.drift:.2%}")
    sys.exit(not on_course)


if __name__ == "__main__":
    main()
