"""What renewing results in shared iterations is worth to clients in lockstep.

    python -m experiments.cache_designs.renewing_together --clients 128 --lookups 3840 \\
        --iterations 48 --zipf 0 --moves 0 --drift 0.1 --recompute 0.005 --largest 256K

Each client replays its part of the users' load by itself. The cache's time is its thread's, and the
computing is only counted. An iteration then lasts as long as it did on the slowest client.
"""

import argparse
import logging
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

import nearhit
from benchmarks.cache import workload
from nearhit.cache import operator_entries
from nearhit.cache.solve import admission


def client(options, load_borne, rank):
    admission._REFRESH_LOAD, operator_entries.DEADLINE = load_borne, 10.0
    load = workload.Workload(argparse.Namespace(**vars(options) | {"recompute": 0}), rank)
    time.perf_counter = clock = lambda: time.thread_time() + load.computed * options.recompute
    solve = {"tolerance": workload.TOLERANCE, "iterations": options.iterations}
    with nearhit.connect(None, job="j", geometry={}, **solve) as cache:
        call, marks = (
            cache.operator("double", linear=True, solver="plain-fista", channels=None).wrap(
                load.compute
            ),
            [clock()],
        )
        for iteration in range(options.iterations):
            for location in load.next_locations():
                call(load.input(location, iteration), location=location)
            cache.next_iteration()
            marks.append(clock())
    return np.diff(marks)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=16)
    workload.add_options(parser)
    options = parser.parse_args()
    logging.disable(logging.WARNING)
    uncached = options.lookups / options.clients * options.iterations * options.recompute
    for name, load_borne in (("together", admission._REFRESH_LOAD), ("each when it must", 1.0)):
        with ProcessPoolExecutor(8) as pool:
            each = partial(client, options, load_borne)
            seconds = np.array(list(pool.map(each, range(options.clients))))
        gains = [f"{uncached / seconds[:n].max(0).sum():.2f}" for n in (4, 16, options.clients)]
        mean = uncached / seconds.mean(0).sum()
        print(f"{name}: {mean:.2f}x alone; {', '.join(gains)} among 4, 16 and all clients")
