"""Replays the users' load in lockstep, with and without the cache, and checks every answer.

    python -m benchmarks.cache.replay [--largest 512K] [--jobs 8] [--sockets]

On a cluster that is up, with one client on each of N machines:

    python -m benchmarks.cache.replay --cluster etcd://HOST:PORT --run NAME --clients N --rank R

Ways to use the cache, for --ways: `wrap` is `op.wrap`; `lookup` is `op.lookup`, and `op.put` after
a miss; `none` computes everything. `wrap-in-place` and `lookup-in-place` copy no result.
With `private-` before a way, each client has a cache of its own, of the same memory.
`lookup=MODULE:CONNECT` uses another design's `connect`.
"""

import argparse
import os
import signal
import sys
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from typing import Any

import numpy as np

from benchmarks.cache import lockstep, slow_nodes, workload
from nearhit.cache.local.entry import DEADLINE

_WAIT = 0.002  # a call that takes this much longer than its computing counts as waiting


def client(team: lockstep.Team, options: argparse.Namespace) -> bool:
    uncached, right = None, True
    for number, way in enumerate(options.ways):
        figures = replay(team, options, way, f"{options.run}-{number}")
        if team.rank == 0:
            uncached = figures["seconds"] if way == "none" else uncached
            show(way, figures, uncached, options)
            right &= not figures["wrong"]
    return right


def replay(team: lockstep.Team, options: argparse.Namespace, way: str, name: str) -> dict[str, Any]:
    load = workload.Workload(options, team.rank)
    how, _, design = way.partition("=")
    connect = lockstep.load(design or "nearhit:connect")
    if options.announce:
        connect = partial(connect, iterations=options.iterations)
    if how.startswith("private-"):
        connect = partial(connect, memory=options.cache_memory * options.nodes // options.clients)
    job, counts, waits, sticky = f"{name}-{load.job}", Counter[str](), [], []
    extras: dict[bool, list[float]] = {True: [], False: []}  # of hits, and of other calls
    cache, operator, busy, cpu = None, None, [], []
    with ExitStack() as stack:
        began = time.perf_counter()
        if how != "none":
            cluster = team.cluster.spec if design else team.cluster
            cluster, node = (None, None) if how.startswith("private-") else (cluster, team.node)
            cache = connect(cluster, job=job, geometry={}, tolerance=workload.TOLERANCE, node=node)
            operator = stack.enter_context(cache).operator(
                "double",
                linear=True,
                solver="plain-fista" if "wrap" in how else "unchecked",
                detail=1.0 if "wrap" in how else None,
            )
        call = way_to_call(how.removeprefix("private-"), operator, load)
        ends = time.perf_counter() - began
        team.meet()
        marks = [time.perf_counter()]
        for iteration in range(options.iterations):
            if team.rank == 0 and how != "none" and iteration == options.iterations // 2:
                sticky = inflict(options.fault, team)
            waited, used = 0.0, time.process_time()
            for location in load.next_locations():
                x = load.input(location, iteration)
                computed, before = load.computed, time.perf_counter() - load.compute_seconds
                y = call(x, location=location)
                extra = time.perf_counter() - load.compute_seconds - before
                extras[load.computed == computed].append(extra)
                waited += extra if extra > _WAIT else 0.0
                counts["lookups"] += 1
                counts["hits"] += load.computed == computed
                counts["wrong"] += not (
                    load.is_right(y) or ("wrap" in how and load.is_right_blend(y))
                )
            waits.append(waited)
            if cache:
                cache.next_iteration()
            busy.append(time.perf_counter() - marks[-1])
            cpu.append(time.process_time() - used)
            team.meet()
            marks.append(time.perf_counter())
        stats, began = cache.stats() if cache else {}, time.perf_counter()
    ends += time.perf_counter() - began
    counts.update({each: stats.get(each, 0) for each in ("hits_remote", "late", "bypassed")})
    counts.update({n: stats.get("store", {}).get(n, 0) for n in ("connections", "prefetched")})
    everyone = team.meet((counts, waits, busy, ends, cpu))
    for pid in sticky:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)
    totals = sum((Counter(each) for each, *_ in everyone), Counter[str]())
    longest, slowest, ends, most_cpu = (
        np.max([each[column] for each in everyone] or [0], 0) for column in (1, 2, 3, 4)
    )
    return Counter(
        {**totals, "seconds": np.diff(marks), "waits": longest, "clients": len(everyone)}
        | {"busy": float(slowest.sum()), "ends": float(ends), "cpu": float(most_cpu.sum())}
        | {"hit": np.median(extras[True] or 0), "miss": np.median(extras[False] or 0)}
    )


def way_to_call(how: str, operator: Any, load: Any) -> Callable[..., np.ndarray]:
    def lookup(x: np.ndarray, location: int) -> np.ndarray:
        if (y := operator.lookup(x, location=location)) is None:
            operator.put(x, y := load.compute(x), location=location)
        return y

    def lookup_in_place(x: np.ndarray, location: int) -> np.ndarray:
        if (y := operator.lookup(x, location, copy=False)) is None:
            with operator.putting(x, x.shape, x.dtype, location) as y:
                load.compute(x, y)
        return y

    if how.startswith("wrap"):
        options = {"copy": False} if how == "wrap-in-place" else {}
        return operator.wrap(load.compute, **options)
    others = {"lookup": lookup, "lookup-in-place": lookup_in_place}
    return (others | {"none": lambda x, location: load.compute(x)})[how]


def inflict(fault: str | None, team: lockstep.Team) -> list[int]:
    """Pause or kill the cache process of this client's node. Returns what is left paused."""
    named = (member for member in team.cluster.members() if member.name == team.node)
    member = next(named, None) or team.cluster.local_member()
    if fault is None or member is None or member.pids.cache is None:
        return []
    os.kill(member.pids.cache, signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
    return [member.pids.cache] if fault == "pause" else []


def show(
    way: str, run: dict[str, Any], uncached: np.ndarray | None, options: argparse.Namespace
) -> None:
    seconds, half = run["seconds"], options.iterations // 2
    line = f"{way.replace('experiments.cache_designs.', '')}: {seconds.sum():.2f} s"
    if way != "none":
        if uncached is not None:
            whole, late = (
                uncached.sum() / seconds.sum(),
                uncached[half:].sum() / seconds[half:].sum(),
            )
            line += f", {whole:.3f}x ({late:.2f}x in the second half)"
        lookups = run["lookups"]
        line += (
            f"; hits {run['hits'] / lookups:.1%} ({run['hits_remote'] / max(run['hits'], 1):.1%}"
            f" remote), late (>{DEADLINE * 1e3:.0f} ms) {run['late'] / lookups:.2%},"
            f" a hit {run['hit'] * 1e3:.2f} ms, a miss +{run['miss'] * 1e3:.2f} ms,"
            f" bypassed {run['bypassed'] / lookups:.0%},"
            f" prefetched {run['prefetched'] / lookups:.1%},"
            f" links/client {run['connections'] / run['clients']:.0f},"
            f" connecting and closing {run['ends'] * 1e3:.0f} ms"
        )
    line += f"; slowest client's CPU {run['cpu']:.2f} s"
    line += f"; wrong {run['wrong']} of {run['lookups']}"
    if run["clients"] < options.clients:
        line += f"; {run['clients']} clients finished"
    if options.fault and way != "none":
        waits = run["waits"] * 1e3
        line += (
            f"\n  longest that a client waited in one iteration:"
            f" {np.median(waits[half // 2 : half]):.0f} ms (median) before the {options.fault},"
            f" {waits[half:].max():.0f} ms (worst) after"
        )
    print(line, *([np.round(seconds, 2)] if options.timeline else []), flush=True)


def main() -> None:
    parser = lockstep.parser(__doc__)
    workload.add_options(parser)
    add = parser.add_argument
    add("--ways", nargs="+", default=["none", "wrap", "lookup"])
    add("--fault", choices=["pause", "kill"], help="of one cache process, half way")
    add("--timeline", action="store_true", help="print the seconds of each iteration")
    add("--slow", type=float, default=0.0, help="share of nodes that answer slowly")
    add("--delay", type=float, default=0.004, help="seconds added to a slow node's answers")
    add("--rate", type=float, default=125e6, help="bytes a second from a slow node")
    add("--service", help="MODULE:NAME of a context manager that another design needs running")
    options = parser.parse_args()
    options.sockets |= options.slow > 0
    slow = round(options.slow * options.nodes)
    os.environ[slow_nodes.SETTING] = f"{slow} {options.delay} {options.rate}"
    with ExitStack() as stack:
        cluster = stack.enter_context(lockstep.cluster_for(options, f"{slow_nodes.__name__}:serve"))
        if options.service:
            stack.enter_context(lockstep.load(options.service)(cluster))
        if not lockstep.run(client, options, cluster):
            sys.exit("a hit was wrong")


if __name__ == "__main__":
    main()
