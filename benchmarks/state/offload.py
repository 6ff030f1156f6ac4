"""A job whose state is four times `--memory`: in memory, offloaded, and offloaded with the cache.

It fails unless the node's processes stay within the limit and the exact volume is the same. Times
depend on how many cores share the disk; choose them with `--cores`.

The page cache can't flatter the result: offloaded state is moved by direct I/O or dropped from the
cache after use. To check that, the cache counts as the node's memory (see `meter.py`), and the
bytes that the nodes really read and write are printed.
"""

import statistics

from meter import Meter
from runs import ROUNDING, bench, options

from nearhit.cluster.resources import parse_size, size_text

LIMITED = {"offloaded": ["--no-cache"], "cached": []}
DRIFT = 0.01


def main():
    parser = options(__doc__, size=768, nodes=2, iterations=80)
    parser.add_argument("--ratio", type=float, default=4, help="state over --memory")
    parser.add_argument("--memory", type=parse_size, help="the limit, in place of --ratio")
    parser.add_argument("--modes", nargs="+", choices=LIMITED, default=list(LIMITED))
    arguments = parser.parse_args()
    with bench(arguments) as run:
        state = run.plan("--no-cache")["state"]
        limit = arguments.memory or int(state / arguments.ratio)
        print(f"each node: state {size_text(state)}, limit {size_text(limit)}, {run.cores} cores")
        measure(run, "in memory", None, "--no-cache")
        for name in arguments.modes:
            peak = measure(run, name, limit, *LIMITED[name])
            distance = run.distance(name, "in memory", DRIFT if name == "cached" else ROUNDING)
            print(f"  {peak / limit:.0%} of the limit, volume off by {distance:.1e}")
            if peak > limit:
                raise SystemExit("OVER THE LIMIT")


def measure(run, name, memory, *flags):
    """Returns the peak memory of a node."""
    with run.cluster(memory) as cluster:
        meter = Meter(cluster)
        report = run.recon(cluster, name, *flags, watch=meter)
    print(
        f"{name}: {report.seconds:.1f} s, {statistics.median(report.iteration_seconds):.2f} s an "
        f"iteration, {report.hits_local / max(report.lookups + report.bypassed, 1):.0%} hits, "
        f"{len(report.saved)} saves, peak {meter.memory >> 20} MiB, "
        f"read {size_text(sum(meter.read.values()))}, "
        f"wrote {size_text(sum(meter.written.values()))}\n  "
        + " ".join(f"{phase} {time:.1f}" for phase, time in report.phases.items()),
        flush=True,
    )
    return meter.memory


if __name__ == "__main__":
    main()
