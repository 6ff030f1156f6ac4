"""The rule that shares rows and planes anew, replayed on the speeds of real machines.

    python -m benchmarks.sharing --pair-mb-s 100 300

`step_times.json` has each virtual machine's time for its step in each iteration of real jobs, in
hundredths of the median's. Planes are taken to be as slow as rows, and a move to cost three
iterations and its bytes.
"""

import argparse
import json
from pathlib import Path

import numpy as np

from nearhit.engine.balance import MOVING_RATE, Balance, Freight, Work
from nearhit.engine.partition import Partition
from nearhit.lamino.geometry import make_geometry

TRACES = json.loads(Path(__file__).with_name("step_times.json").read_text())
PHASE_SECONDS = 0.5
"""The median machine's for its rows, and again for its planes."""
_COLD_ITERATIONS, _LAG = 3, 2


def replay(slowness, rate=3e8, rest=0.3, growth=1.3, slices=512, cores=()):
    """The time over that with the first shares, the iterations with a move, and the last shares.

    `slowness` is by iteration and node. The links take the `rest` seconds for an even share.
    """
    nodes = slowness.shape[1]
    g = make_geometry(np.linspace(0, 6, 1500), 20, 2048, 2048, slices, slices)
    first = partition = Partition.of(g, nodes, cores, growth)
    freight = Freight(18 * slices * g.n, 64 << 20)
    balance = Balance(first, growth, freight)

    def iterate(slow, partition):
        rows, planes = (c / c.mean() for c in (partition.row_counts, partition.plane_counts))
        work = PHASE_SECONDS * slow * rows, PHASE_SECONDS * slow * planes
        seconds = sum(map(max, work)) + rest * rows.max()
        transit = (2 * rest * rows).clip(1e-3)
        return seconds, Work(*work, partition.plane_counts, transit, rate * transit / MOVING_RATE)

    total, moves, due = 0.0, [], None
    for iteration, slow in enumerate(slowness, 1):
        seconds, work = iterate(slow, partition)
        total, left = total + seconds, len(slowness) - iteration
        balance.note(seconds, work)
        if due is None and balance.is_due(left):
            due = iteration + _LAG
        if due == iteration:
            if new := balance.decide(left):
                shifts = np.abs(np.cumsum(new.row_counts - partition.row_counts))
                moved = min(shifts.max(), new.row_counts.max()) * freight.row_bytes
                moved += (
                    np.abs(new.plane_counts - partition.plane_counts).max() * freight.plane_bytes
                )
                total += moved / rate + _COLD_ITERATIONS * iterate(slow, new)[0]
                partition, moves = new, [*moves, iteration]
            due = None
    return total / sum(iterate(slow, first)[0] for slow in slowness), moves, partition


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--pair-mb-s", type=float, nargs="+", default=[100, 300, 3000])
    for rate in parser.parse_args().pair_mb_s:
        for name, trace in TRACES.items():
            slices = 2048 if name.startswith("cube") else 512
            ratio, moves, _ = replay(np.array(trace) / 100, 1e6 * rate, slices=slices)
            print(f"{rate:5.0f} MB/s, {name}: {ratio:.2f} of the time, moves after {moves}")


if __name__ == "__main__":
    main()
