"""The speed that a free and perfect cache would give the load of `replay`, by counting.

    python -m benchmarks.cache.ceiling --clients 32 --jobs 8 --lookups 15000

An iteration lasts as long as its slowest client. Shared results are computed once in a job, and
spread evenly over its clients. `--hit` and `--miss` add a real cache's costs.
"""

import argparse
from collections import defaultdict

import numpy as np

from benchmarks.cache import workload


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    workload.add_options(parser)
    parser.add_argument("--clients", type=int, default=64)
    parser.add_argument("--own", type=float, default=2e-4, help="the caller's seconds for a call")
    parser.add_argument("--hit", type=float, default=0.0, help="seconds")
    parser.add_argument("--miss", type=float, default=0.0, help="seconds beyond the computing")
    options = parser.parse_args()
    loads = [workload.Workload(options, rank) for rank in range(options.clients)]
    calls, computed = options.lookups / options.clients, defaultdict(list)
    for _ in range(options.iterations):
        jobs = defaultdict(list)
        for load in loads:
            jobs[load.job].append(set(load.next_locations()))
        computed["private"].append(max(len(own) for job in jobs.values() for own in job))
        computed["shared"].append(max(len(set.union(*job)) / len(job) for job in jobs.values()))
    for way, counts in computed.items():
        misses = np.mean(counts) / calls
        seconds = misses * (options.recompute + options.miss) + (1 - misses) * options.hit
        speed = (options.own + options.recompute) / (options.own + seconds)
        print(f"identical inputs, {way}: {1 - misses:.0%} hits at the slowest client, {speed:.2f}x")


if __name__ == "__main__":
    main()
