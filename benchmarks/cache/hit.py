"""What one hit costs, by size and by where its payload is.

    python -m benchmarks.cache.hit [--sockets]
    python -m benchmarks.cache.hit --cluster etcd://HOST:PORT --run NAME --rank 0|1    two machines

The first lines time whole calls as their caller sees them, with inputs as large as the results. In
the others the time runs from the finished key to the verified payload. Lookups go round 256 MB, so
payloads come from memory and not from the CPU's caches. The last size is a 2560² plane. Another
node's entries are also searched for and fetched with no deadline, to show what each step takes,
and under the cost rule, to show how many it chooses to fetch when recomputing takes 2 or 20 ms.
"""

import argparse
import time
from functools import partial

import numpy as np

import nearhit
from benchmarks.cache import lockstep
from nearhit.cache.store import DEADLINE, EntryStore, StoreUsage

SIZES = (64 << 10, 512 << 10, 4 << 20, 2560 * 2560 * 8)


class Results:
    def __init__(self, size: int, owner: int) -> None:
        random = np.random.default_rng([size, owner])
        self.payloads = random.integers(0, 1 << 62, ((256 << 20) // size, size // 8))
        self.keys = random.standard_normal((len(self.payloads), 512), np.float32)
        self.scopes = [random.bytes(16) for _ in self.keys]

    def look_up(
        self, store: EntryStore, patience: float = DEADLINE, cost: float = 0.0
    ) -> np.ndarray:
        """The seconds of each search and each whole lookup; NaN for a miss."""
        out, seconds, usage = np.ones_like(self.payloads[0]), [], StoreUsage(recompute=cost)
        for i in np.arange(200 if out.nbytes < 1e7 else 15) % len(self.scopes):
            began = time.monotonic()
            deadline = began + patience
            found = store.find(self.scopes[i], self.keys[i], 0.1, 1, deadline, usage, "paying")
            searched = time.monotonic() - began
            good = found and store.read(found[0], out, deadline, usage)
            seconds.append((searched, time.monotonic() - began if good else np.nan))
            assert not good or np.array_equal(out, self.payloads[i])
            time.sleep(0 if good else cost or 0.01)
        return np.array(seconds)


def summary(seconds: np.ndarray) -> str:
    hits = seconds[np.isfinite(seconds[:, 1]), 1] * 1e3
    times = "{:.2f}/{:.2f} ms".format(*np.percentile(hits, [50, 99])) if len(hits) else "-"
    return f"{times} {len(hits) / len(seconds):.0%} hit"


def whole_calls(size: int) -> str:
    """Of an input that has just been written, as a solver's has."""
    inputs = np.random.default_rng(size).standard_normal(
        (min((256 << 20) // size, 256), size // 4), np.float32
    )
    x, line = inputs[0].copy(), f"{size / 2**20:.3f} MB, key included, p50/p99:"
    with nearhit.connect(None, job="hit", geometry={}, tolerance=0.01, cost_rule=False) as cache:
        op, wrapped = cache.operator("stored"), cache.operator("wrapped").wrap(np.negative)
        for location, each in enumerate(inputs):
            op.put(each, -each, location)
        calls = {
            "lookup": op.lookup,
            "lookup without a copy": partial(op.lookup, copy=False),
            "wrap": wrapped,
        }
        for name, call in calls.items():
            seconds = []
            for location in list(range(len(inputs))) * 5:
                x[:], began = inputs[location], time.perf_counter()
                y = call(x, location=location)
                seconds.append(time.perf_counter() - began)
                assert y is None or np.array_equal(y, -x)
                seconds[-1] = np.inf if y is None else seconds[-1]
            p50, p99 = np.percentile(seconds[len(inputs) :], [50, 99], method="lower") * 1e3
            line += f" {name} {p50:.3f}/{p99:.3f} ms;"
    return line.rstrip(";")


def client(team: lockstep.Team, options: argparse.Namespace) -> None:
    def reader() -> EntryStore:
        return EntryStore(
            team.cluster, options.run, team.node, memory=0
        )  # keeps nothing it fetches

    for size in SIZES:
        mine, store = Results(size, team.rank), EntryStore(team.cluster, options.run, team.node)
        store.put_many(mine.scopes, mine.keys, mine.payloads)
        store.flush(30)
        team.meet()
        if team.rank == 0:
            theirs, own, other = Results(size, 1), mine.look_up(store), reader()
            search, whole = np.nanmedian(theirs.look_up(other, patience=2.0), 0) * 1e3
            line = f"own {summary(own)}; other node {summary(theirs.look_up(other))}"
            line += f" (unhurried: search {search:.2f}, fetch {whole - search:.2f} ms); cost rule"
            for cost in (0.002, 0.02):
                other.close()
                hits = np.isfinite(theirs.look_up(other := reader(), cost=cost)[:, 1])
                line += f" {hits.mean():.0%}"
            other.close()
            print(f"{size / 2**20:.2f} MB, p50/p99: {line}", flush=True)
        team.meet()
        store.close()


def main() -> None:
    options = lockstep.parser(__doc__, clients=2, nodes=2).parse_args()
    for size in (1 << 10, *SIZES[:-1]) if not options.rank else ():
        print(whole_calls(size), flush=True)
    with lockstep.cluster_for(options) as cluster:
        lockstep.run(client, options, cluster)


if __name__ == "__main__":
    main()
