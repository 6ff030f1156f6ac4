"""The cache's promises on a large cluster in which 5% of the nodes fail.

On each of N machines, beside a running `nearhit node --cache-only`, from the repository's root:

    python -m benchmarks.cache.large --cluster etcd://HOST:PORT --run NAME --clients N --rank R \\
        --out FOLDER

Rank 0 gathers all histories in its FOLDER and judges them, as `--judge FOLDER` does again. It needs
2 MB of memory for each client. Or do all of that on imitation machines:

    python -m benchmarks.cache.large --clients 20 --gbit 2 --round-trip-ms 2 --out FOLDER

First every client records its lookups. A third of the way through, the failing machines kill or
pause their own nodes, which then stay down. After that the users' load is replayed with and without
the cache, once with inputs that never repeat, and once with chunks that stay with their client,
drift slowly and take 5 ms.
"""

import argparse
import gc
import os
import signal
import struct
import subprocess
import sys
import tempfile
import time
import zlib
from collections import Counter
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks import imitation
from benchmarks.cache import lockstep, meetings, replay, workload
from nearhit.cluster.handle import Cluster
from nearhit.wire import Address, WireError
from nearhit.wire.connection import Connection
from nearhit.wire.server import Server
from tests.faults import check, check_cache, clocks, history

PROMPT_SHARE = 0.999
LOADS = {"useless": {"useless": 1.0}, "useful": {"drift": 0.1, "moves": 0.0, "recompute": 0.005}}
LIMITS = {("useless", "wrap"): 1.03, ("useful", "wrap"): 1.0, ("useful", "lookup"): 1.0}
"""Of the time over the uncached time, for each load and way to use the cache."""
_STARTING = 10.0  # seconds for a recording client to connect
_QUIET = 2.0  # seconds after the last recorded lookup, before histories travel


def client(team: lockstep.Team, options: argparse.Namespace) -> None:
    """Whatever reaches rank 0 or the registry from all machines is spread over time."""
    folder, home = Path(options.out, str(team.rank)), team.cluster.local_member()
    note, turn = history.Writer(folder), options.stagger * team.rank
    with ExitStack() as stack:
        if team.rank == 0:
            host, keep = home.agent[0], partial(keep_history, Path(options.out))
            clock = stack.enter_context(clocks.reference((host, 0)))
            server = stack.enter_context(Server(host, team.cluster.secret, keep))
            meetings.post(team.cluster, f"{options.run}-clock", clock)
            meetings.post(team.cluster, f"{options.run}-histories", server.address)
        clock = meetings.posted(team.cluster, f"{options.run}-clock")
        measure_clock(clock, note)
        progress(team, f"{len(team.meet())} clients have met")
        begin = time.time() + options.stagger * team.size + _STARTING
        time.sleep(turn)
        with subprocess.Popen(load_command(options, team.rank, folder, begin)) as load:
            time.sleep(max(begin + options.seconds / 3 - time.time(), 0))
            if home is not None:
                fail(team, options, home.pids, note, stack)
            with suppress(subprocess.TimeoutExpired):
                load.wait(options.seconds + options.stragglers)
            load.kill()
        note("load exited", code=load.returncode)
        time.sleep(_QUIET + turn / 2)
        measure_clock(clock, note)
        if team.rank:
            send_history(team, f"{options.run}-histories", folder)
        progress(team, f"{len(team.meet())} clients have recorded their lookups")
        for name, changes in LOADS.items():
            compare(team, argparse.Namespace(**vars(options) | changes), name, note)
        team.meet()


def progress(team: lockstep.Team, text: str) -> None:
    if team.rank == 0:
        print(time.strftime("%X"), text, flush=True)


def measure_clock(clock: Address, note: history.Writer) -> None:
    """Without a measurement the checker goes by the machine's own clock."""
    with suppress(OSError, struct.error):
        clocks.measure(clock, note)


def send_history(team: lockstep.Team, name: str, folder: Path) -> None:
    """If it fails, the verdict says that a history is missing."""
    files = {path.name: zlib.compress(path.read_bytes(), 1) for path in folder.iterdir()}
    with suppress(WireError), meetings.reach(team.cluster, name) as link:
        link.send((team.rank, files))
        link.receive(bool)


def keep_history(out: Path, link: Connection) -> None:
    (rank, files), _ = link.receive(tuple[int, dict[str, bytes]])
    (out / str(rank)).mkdir(exist_ok=True)
    for name, packed in files.items():
        (out / str(rank) / Path(name).name).write_bytes(zlib.decompress(packed))
    link.send(True)


def load_command(options: argparse.Namespace, rank: int, folder: Path, begin: float) -> list[str]:
    """Neighbours share locations and put only some results, so they have use for each other's."""
    given = {"cluster": options.cluster, "rank": rank, "ranks": options.clients, "begin": begin}
    given |= {"out": folder, "seconds": options.seconds, "lookups": options.calls}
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
            times = {"seconds": seconds, "busy": run["busy"], "ends": run["ends"]}
            note("replay", load=name, way=way, links=links, **times, **counts)
            progress(team, f"{name} load, {way}: {seconds:.2f} s")


def show_slow_calls(lookups: list) -> None:
    """Where and when calls were over the deadline, and whether they were waiting for a core."""
    machines, moments, waiting = Counter[str](), Counter[int](), 0
    for event in lookups:
        for _, whole, without_core, *_ in event.calls:
            if whole > check_cache.DEADLINE:
                machines[event.machine] += 1
                moments[int(event.t - lookups[0].t) // 5 * 5] += 1
                waiting += whole - without_core <= check_cache.DEADLINE
    print(f"{machines.total()} slow calls on {len(machines)} machines; {waiting} lacked a core")
    print("by rank:", dict(machines.most_common(10)), "by second:", dict(sorted(moments.items())))


def judge(folder: str) -> bool:
    gc.disable()  # millions of lists, all of which stay
    record = history.Reader(folder).refresh()
    violations, figures = check.check(record)
    for name, figure in figures.items():
        print(f"{figure:>12,} {name}")
    print(check.summary(violations) or "no promise was broken")
    times = np.array([call[1] for event in record.of("lookups") for call in event.calls])
    runs, exits = record.of("replay"), record.of("load exited")
    if not len(times):
        sys.exit(f"{folder} records no lookup")
    show_slow_calls(record.of("lookups"))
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
        if not (none and cached):
            verdicts[f"{way}, {name} load: not run"] = False
            continue
        ratio = sum(run.seconds for run in cached) / sum(run.seconds for run in none)
        seconds = [[round(run.seconds, 2) for run in each] for each in (cached, none)]
        line = (
            f"{way}, {name} load: {ratio:.3f} of the uncached time ({seconds[0]} s, {seconds[1]} s"
        )
        last = cached[-1]
        line += f"; {last.hits / last.lookups:.0%} hits, {last.links:.1f} links a client"
        busy = sum(run.busy for run in cached) / sum(run.busy for run in none)
        line += f"; {busy:.3f} without the barrier; {last.ends:.2f} s to connect and close)"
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
        while None in (codes := [each.poll() for each in clients]) and not any(codes[1:]):
            time.sleep(0.5)
        if any(codes):
            sys.exit("a client failed, or a target was missed")


def main() -> None:
    parser = lockstep.parser(__doc__)
    workload.add_options(parser)
    imitation.add_arguments(parser)
    add = parser.add_argument
    add("--out", help="a new folder for the histories")
    add("--judge", metavar="FOLDER", help="only judge the gathered histories")
    add("--failing", type=float, default=0.05, help="share of the nodes")
    add("--seconds", type=float, default=60, help="of recorded lookups")
    add("--calls", type=int, default=42, help="recorded lookups of each client in a second")
    add("--repeats", type=int, default=1, help="of each pair of replays")
    parser.set_defaults(lookups=None, iterations=80, largest=256 << 10, fault=None, stragglers=60)
    parser.set_defaults(cache_memory=512 << 20, zipf=0)
    options = parser.parse_args()
    options.lookups = options.lookups or 30 * options.clients
    if not options.judge and not (options.out and (options.rank is not None or options.gbit)):
        parser.error("give --out with --rank or --gbit, or else --judge")
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
    if options.judge:
        sys.exit(not judge(options.judge))
    if options.rank is None:
        return imitate(options)
    lockstep.run(client, options, Cluster.open(options.cluster))
    sys.exit(options.rank == 0 and not judge(options.out))


if __name__ == "__main__":
    main()
