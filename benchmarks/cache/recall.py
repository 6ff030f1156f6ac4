"""How many of the keys within the accepted distance the partitioned index finds, among a million.

    python -m benchmarks.cache.recall [--tolerance 0.1]

The operator is the same at every location, so all keys share one scope. They come in families of
eight that lie close together, and the families in clusters. The truth is an exact scan of all keys.
"""

import argparse
import time

import numpy as np

from benchmarks.cache import lockstep
from nearhit.cache.keys.key import MARGIN
from nearhit.cache.store import DEADLINE, EntryStore, StoreUsage

_SCOPE = bytes(range(16))
_WIDTH, _BLOCK, _FAMILY, _CLUSTERS = 512, 4096, 8, 100


def block_of_keys(number: int, spread: float) -> np.ndarray:
    centres = np.random.default_rng(0).standard_normal((_CLUSTERS, _WIDTH), np.float32)
    random, families = np.random.default_rng([1, number]), _BLOCK // _FAMILY
    parents = centres[random.integers(0, _CLUSTERS, families)]
    parents += random.standard_normal(parents.shape, np.float32)
    keys = np.repeat(parents * 2 ** random.uniform(-1, 1, (families, 1)), _FAMILY, 0)
    return nudged(keys, 0.8 * spread, random)


def nudged(keys: np.ndarray, most: float, random: np.random.Generator) -> np.ndarray:
    change = random.standard_normal(keys.shape, np.float32)
    sizes = most * random.random(len(keys)) ** 0.5 * np.linalg.norm(keys, axis=1) / _WIDTH**0.5
    return (keys + change * sizes[:, None]).astype(np.float32)


def client(team: lockstep.Team, options: argparse.Namespace) -> None:
    spread, blocks = MARGIN * options.tolerance, -(-options.keys // _BLOCK)
    store, usage = EntryStore(team.cluster, options.run, team.node), StoreUsage(spread)
    random = np.random.default_rng(2)
    sources = [block_of_keys(int(n), spread)[::64] for n in random.integers(0, blocks, 32)]
    queries = nudged(np.concatenate(sources), 0.8 * spread, random)
    radii = spread * np.linalg.norm(queries, axis=1)
    true = []
    for number in range(team.rank - 1, blocks, team.size - 1) if team.rank else ():
        keys, names = block_of_keys(number, spread), number * _BLOCK + np.arange(_BLOCK)[:, None]
        assert all(store.put_many([_SCOPE] * _BLOCK, keys, names, usage=usage))
        assert store.flush(120)
        wide, asked = keys.astype(float), queries.astype(float)
        squares = (asked**2).sum(1)[:, None] - 2 * asked @ wide.T + (wide**2).sum(1)
        true += [(int(q), int(names[k, 0])) for q, k in np.argwhere(squares <= radii[:, None] ** 2)]
    truth = {tuple(pair) for part in team.meet(true) for pair in part}
    if team.rank == 0:
        found, seconds, name = set(), [], np.zeros(1, np.int64)
        for i, (query, radius) in enumerate(zip(queries, radii, strict=True)):
            began = time.monotonic()
            entries = store.find(_SCOPE, query, float(radius), 16, began + options.wait, usage)
            seconds.append(time.monotonic() - began)
            found |= {(i, int(name[0])) for e in entries if store.read(e, name, began + 1)}
        p50, p99 = np.percentile(seconds, [50, 99]) * 1e3
        print(
            f"{blocks * _BLOCK:,} keys: found {len(found & truth) / len(truth):.1%} of"
            f" {len(truth):,} matches of {len(queries):,} queries, and {len(found - truth)} others;"
            f" p50 {p50:.2f} p99 {p99:.2f} ms, {store.late} late,"
            f" {store.stats()['requests'] / len(queries):.1f} requests a query"
        )
    team.meet()
    store.close()


def main() -> None:
    parser = lockstep.parser(__doc__, clients=9)
    parser.set_defaults(cache_memory=2 << 30)
    parser.add_argument("--keys", type=int, default=1_000_000)
    parser.add_argument("--tolerance", type=float, default=0.1)
    parser.add_argument("--wait", type=float, default=DEADLINE, help="seconds for each search")
    options = parser.parse_args()
    with lockstep.cluster_for(options) as cluster:
        lockstep.run(client, options, cluster)


if __name__ == "__main__":
    main()
