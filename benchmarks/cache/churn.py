"""Memory and pauses over 2.4 million inserts into a cache that is full nearly from the start.

    python -m benchmarks.cache.churn

Locations come and go, so that entries are evicted and withdrawn from the index all along. One
further client times a lookup at a shard every millisecond, to see pauses of the cache processes.
"""

import argparse
import time

import numpy as np
import psutil

import nearhit
from benchmarks.cache import lockstep
from nearhit.cache.local.entry import DEADLINE
from nearhit.cache.operator import Operator

_STAGES = 8
_LIFE = 4  # versions of a location before it is retired


def client(team: lockstep.Team, options: argparse.Namespace) -> None:
    inserters, noise = team.size - 1, np.random.default_rng(0).standard_normal(1 << 20, np.float32)
    count = options.inserts // inserters // _STAGES
    with nearhit.connect(
        team.cluster.spec, job=options.run, geometry={}, tolerance=0.01, node=team.node
    ) as cache:
        operator = cache.operator("copy", solver="unchecked")
        for stage in range(_STAGES):
            team.meet()
            seconds, working, hits = np.zeros(count), np.zeros(count), 0
            if team.rank == 0:
                seconds = probe(team, operator, f"churn/{options.run}/{stage}")
            for i in range(count if team.rank else 0):
                version, place = divmod(stage * count + i, options.locations)
                location = team.rank, place, (version + place) // _LIFE
                y = noise[(place + 4099 * version) % 1_000_000 :][: options.floats]
                began, cpu = time.perf_counter(), time.thread_time()
                stored = operator.put(y[:128], y, location)
                seconds[i], working[i] = time.perf_counter() - began, time.thread_time() - cpu
                if stored and i % 64 == 0:
                    found = operator.lookup(y[:128], location)
                    assert found is None or np.array_equal(found, y)
                    hits += found is not None
                if place == 0:
                    cache.next_iteration()
            if team.rank == 1:
                team.cluster.registry.post(f"churn/{options.run}/{stage}", b"done")
            figures = [seconds.max(), working.max(), (seconds > DEADLINE).sum(), hits]
            evicted = cache.stats()["store"]["evicted"]
            memory = psutil.Process().memory_info().rss
            everyone = team.meet([team.rank, *map(float, figures), evicted, memory])
            if team.rank == 0:
                show(team, (stage + 1) * count * inserters, np.array(sorted(everyone)))


def probe(team: lockstep.Team, operator: Operator, end: str) -> np.ndarray:
    seconds, x = [], np.ones(128, np.float32)
    while len(seconds) % 100 or not (seconds and team.cluster.registry.peek(end)):
        began = time.perf_counter()
        assert operator.lookup(x, (end, len(seconds))) is None
        seconds.append(time.perf_counter() - began)
        time.sleep(0.001)
    return np.array(seconds)


def show(team: lockstep.Team, inserts: int, figures: np.ndarray) -> None:
    prober, inserters = figures[0], figures[1:]
    shards = sum(psutil.Process(m.pids.cache).memory_info().rss for m in team.cluster.members())
    print(
        f"{inserts:9,} inserts, {inserters[:, 5].sum():9,.0f} evicted:"
        f" clients {inserters[:, 6].sum() / 2**20:.0f} MB, shards {shards / 2**20:.0f} MB;"
        f" longest put {inserters[:, 1].max() * 1e3:.1f} ms"
        f" ({inserters[:, 2].max() * 1e3:.1f} of CPU, {inserters[:, 3].sum():.0f} over 5),"
        f" lookup {prober[1] * 1e3:.1f} ms; {inserters[:, 4].sum():.0f} hits checked",
        flush=True,
    )


def main() -> None:
    parser = lockstep.parser(__doc__, clients=9, nodes=4)
    parser.set_defaults(cache_memory=256 << 20)
    parser.add_argument("--inserts", type=int, default=2_400_000)
    parser.add_argument("--locations", type=int, default=3750, help="of a client, at a time")
    parser.add_argument("--floats", type=int, default=4096, help="of a result")
    options = parser.parse_args()
    with lockstep.cluster_for(options) as cluster:
        lockstep.run(client, options, cluster)


if __name__ == "__main__":
    main()
