"""The cache's promises on a large cluster of small machines, of which 5% fail.

On each of N machines, beside a running `nearhit node --cache-only`, from the repository's root:

    python -m benchmarks.cache.large --cluster etcd://HOST:PORT --run NAME --clients N --rank R

Or do all of that on imitation machines, which get a share of this one's cores each:

    python -m benchmarks.cache.large --clients 30 --gbit 2 --round-trip-ms 3

First every client records its lookups, and checks its own record. A third of the way through, the
failing machines kill or pause their own nodes, which then stay down. After that the users' load is
replayed with and without the cache: with inputs that never repeat; with chunks that stay with their
client, drift slowly and take 5 ms; and with eight jobs of skewed, moving chunks of up to 4 MB, also
in private caches. Rank 0 prints the verdict, and `--out` gets the stories of the slow calls.
With 1,000 machines it takes about three minutes.
"""

import argparse
import json
import logging
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from contextlib import ExitStack, suppress
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks import imitation
from benchmarks.cache import lateness, lockstep, replay, workload
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cluster.handle import Cluster
from tests.faults import check_cache, history, load

PROMPT_SHARE = 0.999
LOADS = {
    "useless": {"useless": 1.0},
    "useful": {"drift": 0.1, "moves": 0.0, "recompute": 0.005, "plain": True},
    "skewed": {"zipf": 0.8, "largest": 4 << 20, "iterations": 12},
}
LIMITS = {"useless": 1.03, "useful": 1.0, "skewed": 1 / 1.3}
"""Of the time through `wrap`, over the time without the cache."""
_SKEWED_LOOKUPS, _SKEWED_JOBS = 30_000 // 64, 8  # the first for each client and iteration
_STARTING = 5.0  # seconds for a recording client to connect
_STORIES = 20  # of slow misses, that each client keeps; it keeps those of all slow hits


def client(team: lockstep.Team, options: argparse.Namespace) -> bool:
    logging.getLogger("nearhit.cache").setLevel(logging.ERROR)
    progress(team, f"{len(team.meet())} clients have met")
    with ExitStack() as stack:
        records = team.meet(record(team, options, stack))
        progress(team, f"{len(records)} clients have recorded their lookups")
        runs = {name: compare(team, options, name) for name in LOADS}
        team.meet()
    return team.rank > 0 or judge(records, runs, options)


def progress(team: lockstep.Team, text: str) -> None:
    if team.rank == 0:
        print(time.strftime("%X"), text, flush=True)


def record(team: lockstep.Team, options: argparse.Namespace, stack: ExitStack) -> dict:
    """Neighbours share locations and put only some results, so they have use for each other's."""
    home, slow, figures = team.cluster.local_member(), [], Counter[str]()
    pids = {"agent": home.pids.agent, "cache process": home.pids.cache} if home else {}
    given = {"rank": team.rank, "ranks": team.size, "begin": time.time() + _STARTING}
    given |= {"seconds": options.seconds, "lookups": options.calls, "seed": options.seed}
    given |= {"period": 1.0, "locations": 4 * team.size, "visits": 12, "keep": 0.5, "tenants": 3}
    given |= {"sizes": [1000, 16 << 10, 64 << 10, 256 << 10], "memory": 32 << 20}
    count = int(np.ceil(options.failing * team.size))
    failing = np.random.default_rng(options.seed).permutation(range(1, team.size))[:count].tolist()
    if team.rank in failing:  # to other nodes, a paused one is like one that is cut off
        how = [signal.SIGSTOP, signal.SIGKILL][failing.index(team.rank) % 2]
        threading.Timer(_STARTING + options.seconds / 3, send, [pids, how]).start()
        if how == signal.SIGSTOP:
            stack.callback(send, pids, signal.SIGCONT)
    with (
        tempfile.TemporaryDirectory() as folder,
        patch.object(load, "Client", lateness.explaining(lateness.Machine(pids), slow)),
        patch.object(Cluster, "open", lambda _: team.cluster),  # which has read the roster
        patch.object(time, "monotonic", time.monotonic),  # the recorder replaces it
    ):
        settings = argparse.Namespace(cluster=None, node=None, **given)
        load.run(settings, history.Writer(folder), threading.Event())
        recorded = history.Reader(folder).refresh()
        violations = [
            f"{rule}: {evidence}" for rule, evidence in check_cache.check(recorded, figures)
        ]
    times = [call[1] for event in recorded.of("lookups") for call in event.calls]
    figures["failing nodes"] = team.rank in failing
    slow.sort(key=lambda story: (not story.get("hit"), -story["ms"]))
    return {
        "rank": team.rank,
        "figures": figures,
        "violations": violations[:_STORIES],
        "causes": Counter(story["cause"] for story in slow),
        "stories": slow[: max(_STORIES, sum("hit" in story for story in slow))],
        "tenths of a millisecond": Counter(str(each // 100) for each in times),
    }


def send(pids: dict[str, int | None], how: signal.Signals) -> None:
    for pid in filter(None, pids.values()):
        with suppress(ProcessLookupError):
            os.kill(pid, how)


def compare(team: lockstep.Team, options: argparse.Namespace, name: str) -> dict[str, list]:
    """The ways run forwards and backwards, so that a steady change of speed favours neither."""
    settings, runs = argparse.Namespace(**vars(options) | LOADS[name]), defaultdict(list)
    ways = ["none", "wrap", "wrap", "none"]
    if name == "skewed":  # which is too long for that
        settings.lookups = _SKEWED_LOOKUPS * options.clients
        settings.jobs = min(_SKEWED_JOBS, max(options.clients // 4, 1))
        ways = ["none", "private-wrap", "wrap"]
    for number, way in enumerate(ways * options.repeats):
        runs[way].append(
            run := replay.replay(team, settings, way, f"{options.run}-{name}-{number}")
        )
        progress(team, f"{name} load, {way}: {run['seconds'].sum():.2f} s")
    return runs


def judge(records: list[dict], runs: dict[str, dict], options: argparse.Namespace) -> bool:
    def total(part: str) -> Counter:
        return sum((Counter(each[part]) for each in records), Counter())

    figures, tenths = total("figures"), total("tenths of a millisecond")
    violations = [line for each in records for line in each["violations"]]
    stories = [story | {"rank": each["rank"]} for each in records for story in each["stories"]]
    if options.out:
        kept = {"figures": figures, "violations": violations, "slow calls": stories}
        Path(options.out).write_text(json.dumps(kept))
    for name, figure in figures.items():
        print(f"{figure:>12,} {name}")
    print("causes of slow calls:", dict(total("causes").most_common()), *violations[:10], sep="\n")
    for kind in (True, False):
        for story in sorted((s for s in stories if ("hit" in s) == kind), key=lambda s: -s["ms"])[
            :3
        ]:
            print(story)
    times = np.repeat([int(each) / 10 for each in tenths], list(tenths.values()))
    prompt = 1 - figures["calls over 5 ms by the wall clock"] / len(times)
    p50, p99, p999 = np.percentile(times, [50, 99, 99.9])
    replays = [run for ways in runs.values() for each in ways.values() for run in each]
    verdicts = {
        "the checker passes": not violations,
        f"all {options.clients} clients ran to the end": all(
            count == options.clients for count in [len(records), *(r["clients"] for r in replays)]
        ),
        f"{prompt:.3%} of calls within 5 ms (p50 {p50:.1f}, p99 {p99:.1f}, p99.9 {p999:.1f} ms)": (
            prompt >= PROMPT_SHARE
        ),
        "every replayed answer is right": not any(run["wrong"] for run in replays),
    }
    for name, ways in runs.items():
        seconds = {way: [round(float(r["seconds"].sum()), 2) for r in ways[way]] for way in ways}
        busy = [sum(r["busy"] for r in ways[way]) for way in ("none", "wrap")]
        none, cached, last = seconds["none"], seconds["wrap"], ways["wrap"][-1]
        line = (
            f"{name} load: {sum(cached) / sum(none):.3f} times uncached ({seconds} s;"
            f" {last['hits'] / last['lookups']:.0%} hits,"
            f" {last['hits_remote'] / max(last['hits'], 1):.1%} of them remote;"
            f" {busy[1] / busy[0]:.3f} without the barrier;"
            f" {last['ends']:.2f} s to connect and close)"
        )
        verdicts[line] = sum(cached) / sum(none) <= LIMITS[name]
    for line, met in verdicts.items():
        print("met   " if met else "MISSED", line)
    return all(verdicts.values())


def imitate(options: argparse.Namespace) -> None:
    program = sys.modules["__main__"].__spec__.name
    node = ["--cache-only", "--cache-memory", str(options.cache_memory)]
    with (
        tempfile.TemporaryDirectory() as folder,
        imitation.cluster(options.clients, options, Path(folder), node_options=node) as machines,
        ExitStack() as stack,
    ):
        clients = []
        for rank in range(options.clients):
            line = [*machines.on(rank), "taskset", "-c", ",".join(map(str, machines.cores(rank)))]
            line += [sys.executable, "-m", program, *sys.argv[1:], f"--run={options.run}"]
            line += [f"--cluster={folder}/cluster", f"--rank={rank}"]
            clients.append(stack.enter_context(subprocess.Popen(line)))
            stack.callback(clients[-1].kill)
        while None in (codes := [each.poll() for each in clients]) and not any(codes[1:]):
            time.sleep(0.5)
        if any(codes):
            sys.exit("a client failed, or a target was missed")


def main() -> None:
    parser = lockstep.parser(__doc__)
    workload.add_options(parser)
    imitation.add_arguments(parser)
    add = parser.add_argument
    add("--out", help="a JSON file on rank 0's machine, of at most a few kilobytes for each client")
    add("--failing", type=float, default=0.05, help="share of the nodes")
    add("--seconds", type=float, default=40, help="of recorded lookups")
    add("--calls", type=int, default=42, help="recorded lookups of each client in a second")
    add("--repeats", type=int, default=1, help="of the four replays of each load")
    parser.set_defaults(lookups=None, iterations=48, largest=256 << 10, fault=None, stragglers=30)
    parser.set_defaults(cache_memory=512 << 20, zipf=0, stagger=0.025)
    options = parser.parse_args()
    options.lookups = options.lookups or 30 * options.clients
    options.nodes = options.clients  # so that a private cache gets a node's memory
    os.environ[SOCKETS_ONLY_VARIABLE] = "1"  # imitation machines could map each other's memory
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
    if options.rank is not None:
        sys.exit(not lockstep.run(client, options, Cluster.open(options.cluster)))
    if not options.gbit:
        parser.error("give --rank or --gbit")
    imitate(options)


if __name__ == "__main__":
    main()
