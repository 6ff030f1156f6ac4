"""Bursts of lookups on one populated scope, timed from submission, with every answer checked.

    python -m benchmarks.cache.burst [--sockets] [--same-everywhere] [--fault kill] [--neighbour]
    python -m benchmarks.cache.burst --entries 1 --batch 1 --size 512K     all read one payload

An answer is real if it comes within 5 ms and is a hit where a match was stored, or a miss that
the index gave where none was. A tenth of the lookups have no match.
"""

import argparse
import multiprocessing
import os
import signal
import sys
import threading
import time
from contextlib import ExitStack

import numpy as np

from benchmarks.cache import lockstep
from nearhit.cache.local.entry import DEADLINE
from nearhit.cache.store import EntryStore
from nearhit.cluster.handle import Cluster
from nearhit.cluster.resources import parse_size

TOLERANCE = 0.01
_INPUT = 256  # floats
_FLOODERS = 8


def client(team: lockstep.Team, options: argparse.Namespace) -> bool:
    right = True
    for number, design in enumerate(options.designs):
        runs = team.meet(bursts(team, options, design, f"{options.run}-{number}"))
        if team.rank == 0:
            right &= show(design, np.array([run for run in runs if run]), options)
    return right


def bursts(team: lockstep.Team, options: argparse.Namespace, design: str, job: str) -> list:
    inputs = np.random.default_rng(0).standard_normal((options.entries, _INPUT), np.float32)
    random, floats = np.random.default_rng([1, team.rank]), options.size // 4
    record = []
    with lockstep.load(design)(
        team.cluster.spec, job=job, geometry={}, tolerance=TOLERANCE, node=team.node
    ) as cache:
        operator = cache.operator("copy", False, not options.same_everywhere, "unchecked")
        for x in inputs[team.rank :: team.size]:
            operator.put(x, np.resize(x, floats), location=0)
        cache.flush(60)
        team.meet()
        for burst in range(options.bursts):
            chosen = random.integers(0, len(inputs), options.batch)
            stored = random.random(options.batch) < (0.9 if options.batch > 1 else 1)
            noise = random.standard_normal((options.batch, _INPUT), np.float32)
            xs = inputs[chosen] + np.where(stored, 0.2 * TOLERANCE, 1).astype("f")[:, None] * noise
            late, locations = cache.stats()["late"], [0] * options.batch
            team.meet(lead=options.interval)
            if team.rank == 0 and options.fault and burst == options.bursts // 2:
                fail_busiest(team, options.fault)
            submitted = time.perf_counter()
            results = operator.lookup_many(xs, locations)
            seconds = time.perf_counter() - submitted
            time.sleep(0.02)  # checking must not take a core from those still looking up
            cache.next_iteration()
            hit = np.array([result is not None for result in results])
            wrong = sum(
                not match or not np.array_equal(result, np.resize(inputs[i], floats))
                for result, i, match in zip(results, chosen, stored, strict=True)
                if result is not None
            )
            unreal = max(int((stored & ~hit).sum()), cache.stats()["late"] - late)
            unreal = options.batch if seconds > DEADLINE else min(unreal, options.batch)
            record.append((seconds, unreal, int(wrong)))
        team.meet()
    return record


def fail_busiest(team: lockstep.Team, fault: str) -> None:
    """The scope's shard is the cache process that has grown most."""

    def pages(pid: int) -> int:
        with open(f"/proc/{pid}/statm") as file:
            return int(file.read().split()[1])

    pid = max((m.pids.cache for m in team.cluster.members(60) if m.pids.cache), key=pages)
    os.kill(pid, signal.SIGSTOP if fault == "pause" else signal.SIGKILL)


def flood(spec: str, stop: threading.Event) -> None:
    """Another job's client, which asks every shard about large batches of keys without rest."""
    store = EntryStore(Cluster.open(spec), "neighbour", memory=1 << 20)
    keys = np.random.default_rng(0).standard_normal((2048, 512), np.float32)
    scopes = [os.urandom(16) for _ in keys]
    while not stop.is_set():
        store.find_many(scopes, keys, 1.0, 1, time.monotonic() + 1)


def show(design: str, runs: np.ndarray, options: argparse.Namespace) -> bool:
    def line(part: np.ndarray) -> str:
        p50, p99, worst = np.percentile(part[..., 0], [50, 99, 100]) * 1e3
        real = 1 - part[..., 1].mean() / options.batch
        return f"real {real:.3%}, p50 {p50:.2f} p99 {p99:.2f} max {worst:.1f} ms"

    print(
        f"{design.rpartition(':')[2]}: {line(runs[:, options.warm_up :])};"
        f" first burst: {line(runs[:, :1])}; wrong {runs[..., 2].sum():.0f}",
        flush=True,
    )
    if options.timeline:
        print(np.round(1 - runs[..., 1].mean(0) / options.batch, 2))
    return not runs[..., 2].any()


def main() -> None:
    parser = lockstep.parser(__doc__)
    add = parser.add_argument
    add("--designs", nargs="+", default=["nearhit:connect"], help="each a MODULE:CONNECT")
    add("--service", help="MODULE:NAME of a context manager that another design needs running")
    add("--entries", type=int, default=4096)
    add("--batch", type=int, default=64, help="lookups of each client in a burst")
    add("--size", type=parse_size, default="1K", help="of a result")
    add("--bursts", type=int, default=120)
    add("--warm-up", type=int, default=20, help="bursts left out of the main figures")
    add("--interval", type=float, default=0.05, help="seconds of rest before a burst")
    add("--same-everywhere", action="store_true", help="declare the operator per_location=False")
    add("--fault", choices=["pause", "kill"], help="of the hot shard, as a burst starts")
    add("--neighbour", action="store_true", help="another job floods the shards meanwhile")
    add("--timeline", action="store_true", help="print the share of real answers in each burst")
    options = parser.parse_args()
    with ExitStack() as stack:
        cluster = stack.enter_context(lockstep.cluster_for(options))
        if options.service:
            stack.enter_context(lockstep.load(options.service)(cluster))
        if options.neighbour:
            context = multiprocessing.get_context("spawn")
            stop = context.Event()
            for _ in range(_FLOODERS):
                process = context.Process(target=flood, args=(cluster.spec, stop))
                process.start()
                stack.callback(process.join)
            stack.callback(stop.set)
        if not lockstep.run(client, options, cluster):
            sys.exit("a hit was wrong")


if __name__ == "__main__":
    main()
