"""The cache's promises on a large cluster in which 5% of the nodes fail.

On each of N machines, beside a running `nearhit node --cache-only`, from the repository's root:

    python -m benchmarks.cache.large --cluster etcd://HOST:PORT --run NAME --clients N --rank R \\
        --out HISTORY

Then gather each machine's HISTORY in a subfolder of one folder, and judge the whole:

    python -m benchmarks.cache.large --judge FOLDER

Or do all of that on imitation machines:

    python -m benchmarks.cache.large --clients 20 --gbit 2 --round-trip-ms 2 --out FOLDER

First every client records its lookups. A third of the way through, the failing machines kill or
pause their own nodes, which then stay down. After that the users' load is replayed with and without
the cache, once with inputs that never repeat, and once with chunks that stay with their client,
drift slowly and take 5 ms.
"""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np

from benchmarks import imitation
from benchmarks.cache import lockstep, replay, workload
from nearhit.cluster.handle import Cluster
from tests.faults import check, check_cache, clocks, history

PROMPT_SHARE = 0.999
LOADS = {"useless": {"useless": 1.0}, "useful": {"drift": 0.1, "moves": 0.0, "recompute": 0.005}}
LIMITS = {("useless", "wrap"): 1.03, ("useful", "wrap"): 1.0, ("useful", "lookup"): 1.0}
"""Of the time over the uncached time, for each load and way to use the cache."""


def client(team: lockstep.Team, options: argparse.Namespace) -> None:
    note, home = history.Writer(options.out), team.cluster.local_member()
    if home is None:
        sys.exit("this machine runs no node of the cluster")
    with ExitStack() as stack:
        if team.rank == 0:
            host, port = stack.enter_context(clocks.reference((home.agent[0], options.clock_port)))
            team.cluster.registry.post(f"benchmark/{options.run}-clock", f"{host}:{port}".encode())
        team.meet()
        host, _, port = (
            team.cluster.registry.peek(f"benchmark/{options.run}-clock").decode().rpartition(":")
        )
        clocks.measure((host, int(port)), note)
        team.meet()
        with subprocess.Popen(load_command(options, team.rank, home.name)) as load:
            time.sleep(options.seconds / 3)
            fail(team, options, home.pids, note, stack)
        note("load exited", code=load.returncode)
        for name, changes in LOADS.items():
            compare(team, argparse.Namespace(**vars(options) | changes), name, note)
        clocks.measure((host, int(port)), note)
        team.meet()


def load_command(options: argparse.Namespace, rank: int, node: str) -> list[str]:
    """Neighbours share locations and put only some results, so they have use for each other's."""
    given = {"cluster": options.cluster, "rank": rank, "ranks": options.clients, "node": node}
    given |= {"out": options.out, "seconds": options.seconds, "lookups": options.calls}
    given |= {"visits": 12, "keep": 0.5, "seed": options.seed}
    return [sys.executable, "-m", "tests.faults.load", *(f"--{k}={v}" for k, v in given.items())]


def fail(team, options, pids, note, stack) -> None:
    """To other nodes, a paused one is like one that is cut off."""
    count = int(np.ceil(options.failing * team.size))
    failing = np.random.default_rng(options.seed).permutation(range(1, team.size))[:count].tolist()
    if team.rank in failing:
        how = [signal.SIGSTOP, signal.SIGKILL][failing.index(team.rank) % 2]
        note("fault", what=[how.name])
        for pid in filter(None, (pids.agent, pids.cache)):
            send(pid, how)
            if how == signal.SIGSTOP:
                stack.callback(send, pid, signal.SIGCONT)


def send(pid: int, how: signal.Signals) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, how)


def compare(team: lockstep.Team, options: argparse.Namespace, name: str, note) -> None:
    """The ways run forwards and backwards, so that a steady change of speed favours none."""
    ways = ["none", *(way for load, way in LIMITS if load == name)]
    for number, way in enumerate((ways + ways[::-1]) * options.repeats):
        run = replay.replay(team, options, way, f"{options.run}-{name}-{number}")
        if team.rank == 0:
            counts = {each: int(run[each]) for each in ("hits", "lookups", "wrong", "clients")}
            seconds, links = float(run["seconds"].sum()), run["connections"] / run["clients"]
            note("replay", load=name, way=way, seconds=seconds, links=links, **counts)


def judge(folder: str) -> bool:
    record = history.Reader(folder).refresh()
    violations, figures = check.check(record)
    for name, figure in figures.items():
        print(f"{figure:>12,} {name}")
    print(check.summary(violations) or "no promise was broken")
    times = np.array([call[1] for event in record.of("lookups") for call in event.calls])
    runs, exits = record.of("replay"), record.of("load exited")
    if not len(times) or not runs:
        sys.exit(f"{folder} lacks the lookups, or rank 0's replays")
    prompt = np.mean(times <= check_cache.DEADLINE)
    p50, p99, p999 = np.percentile(times, [50, 99, 99.9]) / 1000
    verdicts = {
        "the checker passes": not violations,
        f"{len(exits)} clients ran to the end, with {len(record.of('fault'))} nodes failing": (
            not any(event.code for event in exits) and all(r.clients == len(exits) for r in runs)
        ),
        f"{prompt:.3%} of calls within 5 ms (p50 {p50:.2f}, p99 {p99:.2f}, p99.9 {p999:.2f} ms)": (
            prompt >= PROMPT_SHARE
        ),
        "every replayed answer is right": not any(run.wrong for run in runs),
    }
    for (name, way), limit in LIMITS.items():
        none, cached = ([r for r in runs if (r.load, r.way) == (name, w)] for w in ("none", way))
        ratio = sum(run.seconds for run in cached) / sum(run.seconds for run in none)
        seconds = [[round(run.seconds, 2) for run in each] for each in (cached, none)]
        line = (
            f"{way}, {name} load: {ratio:.3f} of the uncached time ({seconds[0]} s, {seconds[1]} s"
        )
        last = cached[-1]
        line += f"; {last.hits / last.lookups:.0%} hits, {last.links:.1f} links a client)"
        verdicts[line] = ratio <= limit
    for line, met in verdicts.items():
        print("met   " if met else "MISSED", line)
    return all(verdicts.values())


def imitate(options: argparse.Namespace) -> None:
    node = ["--cache-only", "--cache-memory", str(options.cache_memory)]
    with (
        tempfile.TemporaryDirectory() as folder,
        imitation.cluster(options.clients, options, Path(folder), node_options=node) as machines,
        ExitStack() as stack,
    ):
        clients = []
        for rank in range(options.clients):
            line = [*machines.on(rank), "taskset", "-c", ",".join(map(str, machines.cores(rank)))]
            line += [sys.executable, "-m", __spec__.name, *sys.argv[1:], f"--run={options.run}"]
            line += [f"--cluster={folder}/cluster", f"--rank={rank}", f"--out={options.out}/{rank}"]
            clients.append(stack.enter_context(subprocess.Popen(line)))
            stack.callback(clients[-1].kill)
        while None in (codes := [each.poll() for each in clients]) and not any(codes):
            time.sleep(0.5)
        if any(codes):
            sys.exit("a client failed")


def main() -> None:
    parser = lockstep.parser(__doc__)
    workload.add_options(parser)
    imitation.add_arguments(parser)
    add = parser.add_argument
    add("--out", help="this machine's history, or with --gbit a new folder for all of them")
    add("--judge", metavar="FOLDER", help="only judge the gathered histories")
    add("--failing", type=float, default=0.05, help="share of the nodes")
    add("--seconds", type=float, default=60, help="of recorded lookups")
    add("--calls", type=int, default=42, help="recorded lookups of each client in a second")
    add("--repeats", type=int, default=1, help="of each pair of replays")
    add("--clock-port", type=int, default=0, help="where rank 0 tells the time")
    parser.set_defaults(lookups=None, iterations=80, largest=256 << 10, fault=None, stragglers=30)
    parser.set_defaults(cache_memory=512 << 20, zipf=0)
    options = parser.parse_args()
    options.lookups = options.lookups or 30 * options.clients
    if not options.judge and not (options.out and (options.rank is not None or options.gbit)):
        parser.error("give --out with --rank or --gbit, or else --judge")
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
    if options.rank is not None:
        lockstep.run(client, options, Cluster.open(options.cluster))
        return
    if not options.judge:
        imitate(options)
    sys.exit(not judge(options.judge or options.out))


if __name__ == "__main__":
    main()
