"""A job whose state is four times `--memory`, beside the same job in memory.

Targets: the node's processes stay within the limit, the volume is the same, and the time is at most
1.5 times as long. The last depends on how many cores share the disk; choose them with `--cores`.

The page cache can't flatter the result: offloaded state is moved by direct I/O or dropped from the
cache after use. To check that, the cache counts as the node's memory (see `meter.py`), and the
bytes that the nodes really read from the disk are printed.
"""

import statistics

from meter import Meter
from runs import bench, options

from nearhit.recon.job.memory import size_text


def main():
    parser = options(__doc__, size=1024, nodes=2, iterations=80)
    parser.add_argument("--ratio", type=float, default=4, help="state over --memory")
    arguments = parser.parse_args()
    with bench(arguments) as run:
        state = run.plan("--no-cache")["state"]
        limit = int(state / arguments.ratio)
        used = run.plan("--no-cache", "--memory", str(limit))["cores"]
        print(
            f"each node: state {size_text(state)}, limit {size_text(limit)}, "
            f"{run.cores} cores of which the limit leaves {used}"
        )
        jobs, iterations = [], []
        for name, memory in ("in memory", None), ("offloaded", limit):
            with run.cluster(memory) as cluster:
                meter = Meter(cluster)
                report = run.recon(cluster, name, "--no-cache", watch=meter)
            jobs.append(report.seconds)
            iterations.append(statistics.median(report.iteration_seconds))
            print(
                f"{name}: {jobs[-1]:.1f} s, {iterations[-1]:.2f} s an iteration, "
                f"{len(report.saved)} saves, peak {meter.memory >> 20} MiB, "
                f"read {size_text(sum(meter.read.values()))}\n  "
                + " ".join(f"{phase} {time:.1f}" for phase, time in report.phases.items())
            )
        distance = run.distance("offloaded", "in memory")
    print(
        f"job {jobs[1] / jobs[0]:.2f}×, iteration {iterations[1] / iterations[0]:.2f}×, "
        f"{meter.memory / limit:.0%} of the limit, volume off by {distance:.1e}"
    )
    if meter.memory > limit:
        raise SystemExit("OVER THE LIMIT")


if __name__ == "__main__":
    main()
