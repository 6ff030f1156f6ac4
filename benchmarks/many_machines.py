"""How a job's time falls with its nodes, and what a lost machine costs, on a running cluster.

    benchmarks/separate_machines.sh nodes 8 etcd://HOST:PORT FOLDER      on every machine
    python -m benchmarks.many_machines etcd://HOST:PORT --nodes 256 1024 --lose-with 'COMMAND {}'

All need the same NEARHIT_SECRET. The nodes generate the scan from a recipe, which must have the
same path on all of them, and keep the volume. So no one machine's link or disk sets the pace.
`--lose-with` is run halfway through one more job on the largest team, with a machine for `{}`.
The volumes are named `nodes256`, `nodes1024` and `lost`, for `separate_machines.sh sketch`.
Targets: 1,000 nodes are 2.5 times as fast as 256, and a lost machine costs at most 1.25 times.
"""

import argparse
import json
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.cluster_scale import etcd_load, wait_until
from nearhit.cluster.handle import Cluster

RECIPE = Path(__file__).with_name("cube.json")
_SAME_MISFIT = 0.02


def run_job(cluster, arguments, nodes, lose_after=None):
    """The report, with the command's seconds."""
    with tempfile.TemporaryDirectory() as folder:
        report = Path(folder, "run.json")
        line = [sys.executable, "-m", "nearhit", "recon", arguments.recipe, "--nodes", nodes]
        volume = "lost.h5" if lose_after else f"nodes{nodes}.h5"
        line += ["--cluster", cluster.spec, "--out", volume, "--out-on-nodes"]
        line += ["--overwrite", "--report", report, "--lamino-angle", 20]
        line += ["--slices", json.loads(arguments.recipe.read_text())["slices"], *arguments.more]
        load, began = etcd_load(cluster.spec), time.monotonic()
        with subprocess.Popen(list(map(str, line)), stdout=subprocess.DEVNULL) as command:
            try:
                command.wait(lose_after)
            except subprocess.TimeoutExpired:
                name = workers(cluster)[nodes // 2].agent[0]
                subprocess.run([w.replace("{}", name) for w in arguments.lose_with], check=True)
        if command.returncode:
            sys.exit("the job failed")
        run = json.loads(report.read_text()) | {"seconds": time.monotonic() - began}
    calls, sent = (etcd_load(cluster.spec) - load) / len(workers(cluster))
    phases = ", ".join(f"{name} {s:.1f}" for name, s in run["phases"].items() if s >= 0.1)
    print(
        f"{run['nodes']} nodes: {run['seconds']:.1f} s, {len(run['recoveries'])} recoveries, "
        f"an iteration {statistics.median(run['iteration_seconds']):.2f} s, "
        f"{calls:.0f} etcd calls and {sent / 1e3:.0f} KB a node, misfit {run['misfit']:.4f}\n"
        f"  {phases}",
        flush=True,
    )
    return run


def workers(cluster):
    return [node for node in cluster.members() if node.up and not node.cache_only]


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("cluster", help="an etcd URL, or a shared folder")
    parser.add_argument("--nodes", type=int, nargs="+", default=[256, 1024])
    parser.add_argument("--recipe", type=Path, default=RECIPE)
    parser.add_argument("--lose-with", type=shlex.split, metavar="COMMAND")
    parser.add_argument("--more", type=shlex.split, default=[], help="more options for recon")
    arguments = parser.parse_args()
    cluster, sizes = Cluster.open(arguments.cluster), sorted(arguments.nodes)
    wait_until(lambda: len(workers(cluster)) >= sizes[-1], "every node")
    runs = [run_job(cluster, arguments, nodes) for nodes in sizes]
    fastest = runs[-1]["seconds"]
    print(f"{sizes[-1]} nodes are {runs[0]['seconds'] / fastest:.2f} times as fast as {sizes[0]}")
    if arguments.lose_with:
        runs.append(run_job(cluster, arguments, sizes[-1], lose_after=fastest / 2))
        if not runs[-1]["recoveries"]:
            sys.exit("the job lost no node")
        print(f"with a machine lost it takes {runs[-1]['seconds'] / fastest:.2f} times as long")
    if any(abs(run["misfit"] / runs[0]["misfit"] - 1) > _SAME_MISFIT for run in runs):
        sys.exit("WRONG: the volumes don't fit the scan equally well")


if __name__ == "__main__":
    main()
