"""Hits under memory pressure, as a share of the offline optimum's, with every hit checked.

python -m benchmarks.cache.eviction [--policies MODULE:CLASS ...]
"""

import argparse
import os
from concurrent.futures import ProcessPoolExecutor

import numpy as np

import nearhit
from benchmarks.cache import traces
from benchmarks.cache.lockstep import load

SHARES = (0.25, 0.5, 0.75)
_FLOATS = 4096


def share_of_optimum(trace: traces.Trace, room: int, policy: str, placed: bool = True) -> float:
    noise = np.random.default_rng(0).standard_normal(1 << 20, np.float32)
    settings = {"job": "eviction", "geometry": {}, "tolerance": 0.01}
    with nearhit.connect(None, **settings) as cache:
        cache.operator("copy").put(noise[:128], noise[:_FLOATS], location=0)
        size = cache.stats()["store"]["bytes"]
    hits = 0
    with nearhit.connect(None, **settings, memory=room * size) as cache:
        cache._context.store._own_entries.policy = load(policy)()
        operator = cache.operator("copy", solver="unchecked")
        for iteration in trace:
            for location, version in iteration:
                y = noise[location + 5003 * version :][:_FLOATS]
                if (found := operator.lookup(y[:128], location * placed)) is None:
                    operator.put(y[:128], y, location * placed)
                else:
                    assert np.array_equal(found, y)
                    hits += 1
            cache.next_iteration()
    return hits / traces.optimal_hits(trace, room)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--policies", nargs="+", default=["nearhit.cache.local.eviction:CyclePolicy"]
    )
    parser.add_argument("--locations", type=int, default=1000)
    parser.add_argument("--iterations", type=int, default=80)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--one-scope", action="store_true", help="give all inputs one location")
    options = parser.parse_args()
    placed = not options.one_scope
    print(f"with memory for {', '.join(f'{share:.0%}' for share in SHARES)} of the working set")
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        rows = {}
        for make in traces.TRACES:
            trace = make(options.locations, options.iterations, np.random.default_rng(options.seed))
            rooms = [int(share * options.locations) for share in SHARES]
            for policy in options.policies:
                name = f"{make.__name__:14} {policy.rpartition(':')[2]:12}"
                rows[name] = [
                    pool.submit(share_of_optimum, trace, r, policy, placed) for r in rooms
                ]
        for name, futures in rows.items():
            print(name, *(f"{future.result():7.1%}" for future in futures), flush=True)


if __name__ == "__main__":
    main()
