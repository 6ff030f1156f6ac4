"""An offloaded job with and without cache-only nodes, on imitation machines with capped disks.

    python -m benchmarks.state.cache_nodes --disk-gb-s 1 --gbit 25

Targets, at those rates and with state four times `--memory`: 1.3 times as fast with the cache-only
nodes, and a third of the hits from them. The volume must be the same to the bit, also in the runs
of `--faults`, which kill or pause every cache-only node half way.

Each node's reads, and its writes, are capped by a control group, so this needs root.
It runs at a86eac3, as `benchmarks/state/cache_nodes.py`.
"""

import argparse
import json
import os
import signal
import statistics
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psutil

from benchmarks import imitation
from benchmarks.main_job import Job, run
from benchmarks.state.meter import Meter
from nearhit.cluster.handle import Cluster
from nearhit.cluster.resources import parse_size
from nearhit.recon.job.memory import size_text
from nearhit.scans.volumes.drift import measure_drift
from nearhit.scans.volumes.reading import open_volume

ALONE = "disks alone"
SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}


class Machines(imitation.Machines):
    """The last ones are cache-only. They have a quarter of the cores, even when they are off."""

    def cores(self, machine):
        cores, nodes = sorted(os.sched_getaffinity(0)), self._arguments.nodes
        working = len(cores) - len(cores) // 4
        if machine >= nodes:
            return cores[working:] or cores
        return cores[machine * working // nodes : (machine + 1) * working // nodes] or cores

    def signal_caches(self, number):
        for machine in range(self._arguments.nodes, self._count):
            root = psutil.Process(self._nodes[machine][0].pid)
            for process in [root, *root.children(recursive=True)]:
                process.send_signal(number)


@contextmanager
def capped_disk(name, folder, rate):
    """Gives the prefix that runs a command with its use of the folder's disk capped."""
    device = folder.stat().st_dev
    device = f"{os.major(device)}:{os.minor(device)}"
    if (top := Path("/sys/fs/cgroup/blkio")).exists():
        limits = {f"blkio.throttle.{way}_bps_device": f"{rate}" for way in ("read", "write")}
    else:
        top, limits = top.parent, {"io.max": f"rbps={rate} wbps={rate}"}
    (group := top / f"nearhit-{os.getpid()}-{name}").mkdir()
    try:
        for file, limit in limits.items():
            (group / file).write_text(f"{device} {limit}")
        yield ["sh", "-c", f'echo $$ > {group}/cgroup.procs && exec "$@"', "-"]
    finally:
        while (group / "cgroup.procs").read_text():  # the node's children end just after it
            time.sleep(0.05)
        group.rmdir()


@contextmanager
def cluster(arguments, folder, caches):
    count = arguments.nodes + caches
    with ExitStack() as stack:
        place = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=folder)))
        machines = Machines(count, arguments, stack)
        stack.enter_context(imitation.built(count, place, machines)).shape()
        log = stack.enter_context(open(place / "nodes.log", "w"))
        for machine in range(count):
            name = f"n{machine:03d}"
            line = [sys.executable, "-m", "nearhit", "node", "--cluster", place / "cluster"]
            line += ["--name", name, "--listen", "0.0.0.0"]
            if machine >= arguments.nodes:
                line += ["--cache-only", "--cache-memory", str(arguments.cache_memory)]
            else:
                line += ["--memory", str(arguments.memory)]
                rate = round(arguments.disk_gb_s * 1e9)
                line[:0] = stack.enter_context(capped_disk(name, folder, rate))
            machines.start(machine, line, place / "disks" / name, log)
        machines.wait_for_nodes()
        yield machines, place / "cluster"


def measure(job, arguments, name, caches, fault=None, after=0.0):
    with cluster(arguments, job.folder, caches) as (job.machines, place):
        job.words = ["--cluster", place, "--iterations", arguments.iterations, *arguments.more]
        if fault:
            threading.Timer(after, job.machines.signal_caches, [SIGNALS[fault]]).start()
        meter = Meter(Cluster.open(str(place)))
        with ThreadPoolExecutor(1) as pool:
            running = pool.submit(job.recon, "volume")  # the same job has the same keys
            while not wait([running], 0.1).done:
                meter()
        report = running.result()
        job.path("volume").rename(job.path(name))
        if fault == "pause":
            job.machines.signal_caches(signal.SIGCONT)
    hits, times = report["hits_local"] + report["hits_remote"], report["iteration_seconds"]
    print(
        f"{name}: {report['seconds']:.1f} s, iterations {sum(times):.1f} s (median "
        f"{statistics.median(times):.2f}, longest {max(times):.2f}), "
        f"{hits / max(report['lookups'] + report['bypassed'], 1):.0%} hits, "
        f"{report['hits_remote'] / max(hits, 1):.0%} of them from other nodes, "
        f"peak {meter.memory / arguments.memory:.0%} of the limit",
        flush=True,
    )
    if arguments.verbose:
        print("  " + " ".join(f"{phase} {s:.1f}" for phase, s in report["phases"].items()))
        print("  " + " ".join(f"{seconds:.2f}" for seconds in times))
    with open_volume(job.path(name)) as volume, open_volume(job.path(ALONE)) as expected:
        distance = measure_drift(volume, expected).whole
    if meter.memory > arguments.memory:
        print("OVER THE LIMIT")
        arguments.over = True
    if report["recoveries"] or distance:
        sys.exit(f"WRONG: recoveries {report['recoveries']}, volume off by {distance}")
    return report["seconds"]


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--size", type=int, default=768, help="the output is size² by size/4")
    parser.add_argument("--seed", type=int, default=7)
    parser.add_argument("--iterations", type=int, default=80)
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--memory", type=parse_size, help="by default a quarter of a node's state")
    parser.add_argument("--cache-nodes", type=int, default=4)
    parser.add_argument("--cache-memory", type=parse_size, default=1 << 30)
    parser.add_argument("--disk-gb-s", type=float, default=1)
    parser.add_argument("--faults", nargs="*", choices=SIGNALS, default=[])
    parser.add_argument("--folder", help="a place on the disk to be capped")
    parser.add_argument("--verbose", action="store_true")
    parser.add_argument("more", nargs="*", help="after --, more options for recon")
    imitation.add_arguments(parser)
    parser.set_defaults(over=False, gbit=25, phantom="chip", sample_width=None, weighting=None)
    arguments = parser.parse_args()
    arguments.slices, arguments.python = arguments.size // 4, sys.executable
    return arguments


def main():
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(dir=arguments.folder) as folder:
        job = Job(arguments, Path(folder))
        simulator = job.simulator
        line = ["plan", "--shape", len(simulator.angles), simulator.height, simulator.width]
        line += [*job.geometry, "--nodes", arguments.nodes, "--sample-fits", "--no-cache", "--json"]
        state = json.loads(run(sys.executable, "-m", "nearhit", *line))["state"]
        arguments.memory = arguments.memory or state // 4
        print(f"each node: state {size_text(state)}, limit {size_text(arguments.memory)}")
        alone = measure(job, arguments, ALONE, 0)
        helped = measure(job, arguments, "with cache nodes", arguments.cache_nodes)
        for fault in arguments.faults:
            measure(job, arguments, fault, arguments.cache_nodes, fault, helped / 2)
        print(f"{alone / helped:.2f} times as fast with cache nodes")
    sys.exit(arguments.over)


if __name__ == "__main__":
    main()
