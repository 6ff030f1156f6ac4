"""What membership costs each node as a cluster grows, with real processes on one machine.

    python benchmarks/cluster_scale.py --nodes 64
    python benchmarks/cluster_scale.py --cache-nodes 16 64 256 1000
    python benchmarks/cluster_scale.py --cache-nodes 256 --alone
    NEARHIT_SECRET=... python benchmarks/cluster_scale.py --cache-nodes 256 --etcd etcd://HOST:PORT

It starts the cluster, lets it idle, then kills and pauses 5% of the nodes. It fails if a node is
wrongly found dead, if a failed one is missed, or if an idle cache node takes more than 60 MB.
Counts are the agents' own, for each node: the mean, and in brackets the largest.
"""

import argparse
import gc
import json
import os
import pkgutil
import random
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from functools import partial
from http.client import HTTPConnection
from pathlib import Path

import psutil

from nearhit.cluster.agent import children
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local, node, running
from nearhit.cluster.membership import control
from nearhit.cluster.options import NodeOptions, Programs
from nearhit.state.ledger import list_jobs
from nearhit.state.records import JobRecord

MEMORY_TARGET = 60e6
COUNTERS = {
    "registry operations": "registry_operations_total",
    "messages answered": "requests_total",
    "connections opened": "connections_accepted_total",
}
QUIET = {"check": True, "stdout": subprocess.DEVNULL}

Counts = dict[str, dict[str, int]]


@contextmanager
def launched(folder: Path, nodes: int, cache_nodes: int) -> Iterator[Cluster]:
    try:
        yield local.up(folder, nodes, cache_nodes)
    finally:
        local.down(folder)


@contextmanager
def joined_alone(place: str, folder: Path, nodes: int, cache_nodes: int) -> Iterator[Cluster]:
    """Every node joins by itself, as under `nearhit node`. They are forked only to save time.

    So this script's modules count in their memory, and it must not import NumPy.
    """

    def serve(index: int) -> None:
        os.dup2(os.open(folder / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), 2)
        options = NodeOptions(
            name=f"n{index}",
            data_dir=str(folder / f"n{index}"),
            cores=1,
            cache_memory=1 << 26,
            cache_only=index >= nodes,
        )
        node.run(Cluster.open(place), options)

    cluster = Cluster.open(place, create=True)
    pkgutil.resolve_name(Programs().cache)
    gc.freeze()
    agents = [children.fork(partial(serve, index)) for index in range(nodes + cache_nodes)]
    try:
        wait_until(lambda: sum(m.up for m in cluster.members()) == len(agents), "every node")
        yield cluster
    finally:
        local.down(place)
        for agent in agents:
            agent.wait(10)


def wait_until(condition: Callable[[], bool], what: str) -> float:
    started = time.monotonic()
    while not condition():
        if time.monotonic() - started > 300:
            raise SystemExit(f"gave up waiting for {what}")
        time.sleep(0.05)
    return time.monotonic() - started


def read_counts(cluster: Cluster) -> Counts:
    members = [member for member in cluster.members() if member.up]
    healths = control.for_each(members, lambda member: control.probe(member, cluster.secret, 60))
    assert all(healths), "a node that is listed as up does not answer"
    return {health.name: health.counters for health in healths}


def report(title: str, before: Counts, after: Counts, seconds: float = 1) -> None:
    """The probe that read the counters is itself a message and a connection, and is left out."""
    parts = []
    for label, counter in COUNTERS.items():
        own = counter != "registry_operations_total"
        each = [
            (now[counter] - before.get(name, {}).get(counter, 0) - own)
            for name, now in after.items()
        ]
        parts.append(f"{label} {statistics.mean(each) / seconds:.2f} ({max(each) / seconds:.2f})")
    print(f"  {title}: {', '.join(parts)}")


def measure_idle(cluster: Cluster, seconds: float) -> None:
    members = cluster.members()
    processes = running.of_members(members)
    before, started = read_counts(cluster), time.monotonic()
    cpu_before, cpu_started = cpu_seconds(processes), time.monotonic()
    time.sleep(seconds)
    cpu = (cpu_seconds(processes) - cpu_before) / (time.monotonic() - cpu_started)
    after = read_counts(cluster)
    report("idle, a second", before, after, time.monotonic() - started)
    held = [counts["connections"] - 1 for counts in after.values()]
    resident = sum(process.memory_info().rss for process in processes) / len(members)
    shared = sum(process.memory_full_info().pss for process in processes) / len(members)
    print(
        f"  idle: {statistics.mean(held):.2f} ({max(held)}) connections held, "
        f"{100 * cpu / len(members):.3f}% of a core, {resident / 1e6:.1f} MB resident, "
        f"{shared / 1e6:.1f} MB with shared pages divided"
    )
    if all(member.cache_only for member in members):
        assert resident <= MEMORY_TARGET, "an idle cache node takes too much memory"


def measure_command(cluster: Cluster, folder: Path) -> None:
    """One more cache node from the real command, which shares no parent with the others."""
    options = [f"--cluster={cluster.spec}", "--name=late", f"--data-dir={folder / 'late'}"]
    command = [sys.executable, "-m", "nearhit", "node", "--cache-only", *options]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as agent:
        try:
            wait_until(lambda: "late" in cluster.roster.refresh().members, "`nearhit node`")
            time.sleep(2 * cluster.poll_interval)
            processes = running.of_members([cluster.roster.view.members["late"]])
            resident = sum(process.memory_info().rss for process in processes)
        finally:
            agent.terminate()
    print(f"  one more from `nearhit node`: {resident / 1e6:.1f} MB resident")
    assert len(processes) == 2 and resident <= MEMORY_TARGET


def cpu_seconds(processes: list[psutil.Process]) -> float:
    """From the scheduler's nanoseconds; clock ticks are too coarse for an idle process."""
    threads = (t for process in processes for t in Path(f"/proc/{process.pid}/task").iterdir())
    total = 0
    for thread in threads:
        with suppress(OSError):
            total += int((thread / "schedstat").read_text().split()[0])
    return total / 1e9


def measure_job(cluster: Cluster, folder: Path) -> None:
    """A job over sockets that saves every fifth iteration, and again with a worker killed."""
    nearhit = [sys.executable, "-m", "nearhit"]
    scan, volume, figures = (str(folder / name) for name in ("scan.h5", "volume.h5", "run.json"))
    subprocess.run([*nearhit, "simulate", scan, "--size=255", "--slices=16"], **QUIET)
    command = [*nearhit, "recon", scan, f"--out={volume}", "--overwrite", f"--report={figures}"]
    command += [f"--cluster={cluster.spec}", "--lamino-angle=20", "--slices=16"]
    agents = [psutil.Process(m.pids.agent) for m in cluster.members() if not m.cache_only]
    for kills in (0, 1):
        before, load, threads, victim = read_counts(cluster), etcd_load(cluster.spec), 0, kills
        line = [*command, "--iterations=15", "--save-every=5"]
        with subprocess.Popen(line, stdout=subprocess.DEVNULL) as process:
            while process.poll() is None:
                with suppress(psutil.Error):
                    sample = [worker for a in agents[:: len(agents) // 4] for worker in workers(a)]
                    threads = max([threads, *(worker.num_threads() for worker in sample)])
                    if victim and any(r.saved and r.needs_state for r in job_records(cluster)):
                        workers(agents[victim])[0].kill()
                        victim = 0
                time.sleep(0.2)
        assert process.returncode == 0, "the job failed"
        run = json.loads(Path(figures).read_text())
        assert len(run["recoveries"]) == kills, f"the job recovered from {run['recoveries']}"
        title = f"job on {run['nodes']} with {kills} recoveries in {run['seconds']:.1f} s"
        title += f", at most {threads} threads in a worker"
        if not cluster.folder:
            calls, sent = etcd_load(cluster.spec, load, len(before))
            title += f", {calls:.0f} etcd calls and {sent / 1e3:.1f} KB a node"
        report(title, before, read_counts(cluster))


def workers(agent: psutil.Process) -> list[psutil.Process]:
    children = Path(f"/proc/{agent.pid}/task/{agent.pid}/children").read_text().split()
    return [p for p in map(psutil.Process, map(int, children)) if p.name() == "nearhit-worker"]


def job_records(cluster: Cluster) -> list[JobRecord]:
    return list(list_jobs(cluster.registry).values())


def etcd_load(url: str, since: Sequence[float] = (0, 0), nodes: int = 1) -> list[float]:
    """The transactions that etcd's members have handled and the bytes they sent, as they count."""
    text = ""
    patterns = (
        r'^grpc_server_handled_total\{.*grpc_method="Txn".*\} (\S+)$',
        r"^etcd_network_client_grpc_sent_bytes_total (\S+)$",
    )
    members = url.removeprefix("etcd://").partition("/")[0].split(",")
    for member in members if url.startswith("etcd://") else ():
        with closing(HTTPConnection(member, timeout=30)) as connection:
            connection.request("GET", "/metrics")
            text += connection.getresponse().read().decode()
    totals = (sum(map(float, re.findall(each, text, re.MULTILINE))) for each in patterns)
    return [(total - earlier) / nodes for total, earlier in zip(totals, since, strict=True)]


def measure_failures(cluster: Cluster, rng: random.Random) -> None:
    for label, number in (("killed", signal.SIGKILL), ("paused", signal.SIGSTOP)):
        live = [member for member in cluster.members() if member.up]
        victims = rng.sample(live, max(1, len(live) // 40))
        before = read_counts(cluster)
        for victim in victims:
            os.kill(victim.pids.agent, number)
        expected = {member.life for member in live} - {victim.life for victim in victims}
        seconds = wait_until(
            lambda expected=expected: {m.life for m in cluster.members() if m.up} == expected,
            "exactly the failed nodes to be found dead",
        )
        report(
            f"{len(victims)} {label}, all found in {seconds:.2f} s", before, read_counts(cluster)
        )
    for victim in victims:
        os.kill(victim.pids.agent, signal.SIGCONT)
    seconds = wait_until(lambda: sum(m.up for m in cluster.members()) == len(live), "their return")
    print(f"  resumed nodes were back in {seconds:.2f} s")


def run(nodes: int, cache_nodes: int, arguments: argparse.Namespace) -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        if arguments.etcd:
            starting = joined_alone(f"{arguments.etcd}/{folder.name}", folder, nodes, cache_nodes)
        elif arguments.alone:
            starting = joined_alone(str(folder / "cluster"), folder, nodes, cache_nodes)
        else:
            starting = launched(folder, nodes, cache_nodes)
        started, load = time.monotonic(), etcd_load(arguments.etcd)
        with starting as cluster:
            seconds = time.monotonic() - started
            print(f"{nodes} full and {cache_nodes} cache nodes: up in {seconds:.2f} s")
            report("start", {}, read_counts(cluster))
            time.sleep(arguments.settle)
            if arguments.etcd:
                calls, sent = etcd_load(arguments.etcd, load, nodes + cache_nodes)
                print(
                    f"  to join and settle: {calls:.0f} etcd calls and {sent / 1e3:.1f} KB a node"
                )
            measure_idle(cluster, arguments.idle)
            if nodes and arguments.job:
                measure_job(cluster, folder)
            verdicts = sum(counts["verdicts_total"] for counts in read_counts(cluster).values())
            assert verdicts == 0, "a healthy node was found dead"
            assert all(m.up and m.cache for m in cluster.members()), "a node or a cache is down"
            measure_failures(cluster, random.Random(0))
            measure_command(cluster, folder)
            started = time.monotonic()
        print(f"  down in {time.monotonic() - started:.2f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--nodes", type=int, nargs="*", default=[])
    parser.add_argument("--cache-nodes", type=int, nargs="*", default=[])
    parser.add_argument("--alone", action="store_true", help="each node joins by itself")
    parser.add_argument("--job", action="store_true", help="also run a job on the full nodes")
    parser.add_argument(
        "--etcd", metavar="URL", default="", help="each node joins this etcd by itself"
    )
    parser.add_argument(
        "--settle", type=float, default=12, help="seconds before idling is measured"
    )
    parser.add_argument("--idle", type=float, default=20, help="seconds of idling")
    arguments = parser.parse_args()
    os.environ["NEARHIT_SOCKETS_ONLY"] = "1"
    cache_only = arguments.cache_nodes or ([] if arguments.nodes else [16, 64, 256])
    for size in [*((n, 0) for n in arguments.nodes), *((0, n) for n in cache_only)]:
        # A process for each size, or forked nodes would inherit the memory of earlier runs.
        child = children.fork(partial(run, *size, arguments))
        child.wait(3600)
        if child.poll() != 0:
            sys.exit(1)


if __name__ == "__main__":
    main()
