"""Seconds from asking for a local cluster until every node has a worker with its imports done.

    python benchmarks/launch_time.py --nodes 8 64

Three ways are timed: a private cluster, which forks everything from one launcher; the same under a
memory limit, where each worker is a new interpreter; and a separate `nearhit node` for each node.
"""

import argparse
import os
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

import psutil

from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local, running


def forked(folder: str, nodes: int) -> AbstractContextManager[Cluster]:
    return local.private(folder, nodes)


def limited(folder: str, nodes: int) -> AbstractContextManager[Cluster]:
    return local.private(folder, nodes, memory=1 << 30)


@contextmanager
def separate(folder: str, nodes: int) -> Iterator[Cluster]:
    cluster = Cluster.open(folder, create=True)
    command = [sys.executable, "-m", "nearhit", "node", "--cluster", folder, "--name"]
    agents = [
        subprocess.Popen([*command, f"n{i}"], stderr=subprocess.DEVNULL) for i in range(nodes)
    ]
    try:
        wait_until(lambda: len(cluster.members()) == nodes)
        yield cluster
    finally:
        local.down(folder)
        for agent in agents:
            agent.wait(10)


def wait_until(condition) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, "the cluster did not start"
        time.sleep(0.003)


def awaits_its_job(worker: psutil.Process) -> bool:
    return "pipe_read" in Path(f"/proc/{worker.pid}/wchan").read_text()


def measure(way, nodes: int) -> tuple[float, float, float, float]:
    with tempfile.TemporaryDirectory() as folder:
        cpu, started = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]), time.monotonic()
        with way(folder, nodes) as cluster:
            members = cluster.members()
            assert len(members) == nodes and all(m.up and m.cache for m in members)
            asked = time.monotonic()
            processes = running.of_members(members)
            serving = {pid for m in members for pid in (m.pids.agent, m.pids.cache)}
            workers = [process for process in processes if process.pid not in serving]
            assert len(workers) == nodes
            if all(map(awaits_its_job, workers)):
                ready = asked
            else:
                wait_until(lambda: all(map(awaits_its_job, workers)))
                ready = time.monotonic()
            memory = sum(process.memory_full_info().pss for process in processes)
            stopping = time.monotonic()
        cpu = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - cpu
        return ready - started, time.monotonic() - stopping, cpu, memory / nodes / 1e6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--nodes", type=int, nargs="+", default=[8, 64])
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    print(f"{len(os.sched_getaffinity(0))} cores, medians of {arguments.repeats}")
    for nodes in arguments.nodes:
        for way in (forked, limited, separate):
            runs = [measure(way, nodes) for _ in range(arguments.repeats)]
            start, stop, cpu, memory = map(statistics.median, zip(*runs, strict=True))
            print(
                f"{nodes:3} nodes {way.__name__:9} start {start:.2f} s, stop {stop:.2f} s, "
                f"{cpu:.2f} CPU s, {memory:.0f} MB a node"
            )


if __name__ == "__main__":
    main()
