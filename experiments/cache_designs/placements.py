"""Counts what four placements of the index cost on 1,000 nodes, if every first call searches.

python -m experiments.cache_designs.placements
"""

from collections import Counter

import numpy as np

from nearhit.cache.keys.scope import digest
from nearhit.cache.local import cells
from nearhit.cache.remote.shard_ring import Ring, ShardRing
from nearhit.cluster.membership.member import Member

NODES, CHUNKS, ITERATIONS = 1000, 30, 80
MEMBERS = [Member(name=f"n{i}", cache=("127.0.0.1", 1)) for i in range(NODES)]


def shards_of(job: str, locations: int, tenth: bool, striped: bool) -> np.ndarray:
    placement = ShardRing(MEMBERS, b"", "n0", job)
    ring = placement.ring if tenth else Ring(placement.ranked)
    # A stripe is every eighth location of a block of 256, and is kept on one shard.
    scopes = [digest(job, (p // 256, p % 8) if striped else p) for p in range(locations)]
    return np.array([peer.name for peer in ring.owners(cells.homes(scopes, np.zeros(1), None))])


def count(jobs: int, skewed: bool, tenth: bool, striped: bool) -> str:
    random, clients, asked, links = np.random.default_rng(0), NODES // jobs, Counter(), []
    for job in range(jobs):
        chunks = np.arange(clients * CHUNKS)
        if skewed:
            weights = np.arange(1, len(chunks) // 4 + 1) ** -0.8
            chunks = random.choice(len(weights), len(chunks), p=weights / weights.sum())
        shards, used = shards_of(str(job), len(chunks), tenth, striped), [set()] * clients
        for _ in range(ITERATIONS):
            moving = np.flatnonzero(random.random(len(chunks)) < 0.2 * skewed)
            chunks[moving] = random.permutation(chunks[moving])
            for client, own in enumerate(chunks.reshape(clients, -1)):
                asked.update(names := shards[np.unique(own)].tolist())
                used[client] = used[client] | set(names)
        links += map(len, used)
    busiest = max(asked.values()) / ITERATIONS
    return f"{np.mean(links):.0f} shards a client, {busiest:.0f} searches an iteration at most"


if __name__ == "__main__":
    for jobs, skewed in [(8, True), (1, True), (1, False)]:
        for tenth, striped in [(False, False), (False, True), (True, False), (True, True)]:
            print(f"{jobs=} {skewed=} {tenth=} {striped=}:", count(jobs, skewed, tenth, striped))
