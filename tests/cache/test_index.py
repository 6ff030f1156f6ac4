import asyncio
import gc
import socket
import sys
import threading
import time

import numpy as np
import pytest

from nearhit.cache.local import cells
from nearhit.cache.local.entry import Entry, Holder
from nearhit.cache.local.index import Index
from nearhit.cache.remote.shard_ring import Ring
from nearhit.cache.remote.transport.addresses import Addresses
from nearhit.cache.remote.transport.peers import Peer
from nearhit.cache.remote.transport.pool import LinkPool
from nearhit.cache.server.quotas import fair_level
from nearhit.cache.server.scheduler import FairScheduler
from nearhit.cache.server.shard import Shard
from tests.cache.storage_rig import floats, scope


def entry_of(number, bucket, key):
    return Entry(number, b"", key.tobytes(), b"", 0, Holder("n", 1, 1, 1), bucket)


def ids(entries):
    return [entry.id for entry in entries]


@pytest.mark.parametrize("width", [3, 16, 100])
def test_the_index_agrees_with_an_exact_scan_as_keys_come_and_go(width):
    random, index, held = np.random.default_rng(width), Index(), {}
    for step in range(6000):
        if random.random() < (0.7 if step < 4000 else 0.1):
            held[step] = int(random.integers(3) ** 9 if step % 2 else step), floats(step, width)
            assert index.add(entry_of(step, *held[step]))
        elif held and step % 3:
            gone = int(random.choice(list(held)))
            assert (index.pop(gone).id, index.pop(gone)) == (gone, None)
            del held[gone]
        elif held:
            assert index.pop_oldest().id == min(held)
            del held[min(held)]
        if step % 100 == 0:
            key, radius = floats(step + 1, width), 1.3 * width**0.5
            apart = {i: np.linalg.norm(k - key) for i, (b, k) in held.items() if b in (1, 512)}
            expected = sorted((i for i in apart if apart[i] <= radius), key=apart.get)[:5]
            assert ids(*index.find([[1, 512]], key, [radius], 5)) == expected
            assert (len(index), ids(index.items(None, 10**6))) == (len(held), list(held))


@pytest.mark.parametrize("count", [10, 300])
def test_the_index_gives_the_newest_of_equal_keys_and_releases_what_it_held(count):
    entries, index = [entry_of(i // 2, 0, floats(0)) for i in range(count)], Index()
    before = list(map(sys.getrefcount, entries))
    assert sum(map(index.add, entries)) == count // 2
    assert ids(*index.find([[0]], floats(0), [0.0], 3)) == [count // 2 - i for i in (1, 2, 3)]
    index.pop(0)
    del index
    assert list(map(sys.getrefcount, entries)) == before


def test_the_garbage_collector_has_next_to_nothing_to_follow_in_an_index():
    def references():
        gc.collect()
        return len(gc.get_referents(*gc.get_objects()))

    index, before, key = Index(), references(), floats(0, 4)
    for i in range(50_000):
        index.add(entry_of(i, i if i % 2 else 0, key))
    assert references() - before < 5000


def test_keys_without_a_direction_still_have_a_bucket():
    keys = np.array([[0, 0], [np.nan, 1], [np.inf, 1], [3, 4]], "f")
    homes = cells.homes([scope(0)] * 4, keys, 0.01)
    assert cells.probes([scope(0)] * 4, keys, [0.0, np.nan, -1.0, 0.0], 0.01) == [
        [h] for h in homes
    ]
    everywhere = cells.probes([scope(0)] * 4, keys, [np.inf] * 4, 0.01)
    assert [each[0] for each in everywhere] == homes


@pytest.mark.parametrize("spread", [0.0007, 0.007, 0.07])
@pytest.mark.parametrize("change", ["noise", "one float", "scale"])
def test_probes_reach_the_cell_of_a_key_at_the_accepted_distance(spread, change):
    keys = floats(0, 2000 * 512).reshape(-1, 512)
    directions = {
        "noise": floats(1, keys.size).reshape(keys.shape),
        "one float": np.eye(512, dtype="f")[np.arange(2000) % 512],
        "scale": keys,
    }[change]
    radii, scopes = spread * np.linalg.norm(keys, axis=1), [scope(0)] * len(keys)
    near = keys + directions * (radii / np.linalg.norm(directions, axis=1))[:, None]
    homes = cells.homes(scopes, keys, spread)
    probes = cells.probes(scopes, near, radii.tolist(), spread)
    assert np.mean([cell in each for cell, each in zip(homes, probes, strict=True)]) >= 0.95
    assert np.mean([len(each) for each in probes]) < 8
    assert len(set(homes)) > 1500


def test_only_the_buckets_of_a_lost_shard_move():
    peers = [Peer(f"node{i}", ("127.0.0.1", 1), Addresses(), b"", LinkPool()) for i in range(20)]
    buckets = np.random.default_rng(0).integers(0, 2**63, 20_000).tolist()
    before, after = Ring(peers).owners(buckets), Ring(peers[1:]).owners(buckets)
    assert all(was is now or was is peers[0] for was, now in zip(before, after, strict=True))
    assert max(map(before.count, peers)) < 1500
    assert len({now for was, now in zip(before, after, strict=True) if was is peers[0]}) > 12


def test_a_full_shard_evicts_from_the_job_that_holds_most():
    def entry(i):
        return Entry(i, scope(i), floats(i).tobytes(), b"", 0, Holder("n", 1, 1, 1), i)

    removed = []
    shard = Shard(100 * entry(0).overhead, lambda job, gone: removed.append(job))
    shard.add("modest", map(entry, range(30)))
    for i in range(1000):
        shard.add("greedy", [entry(i)])
    assert shard.keys_by_job() == {"modest": 30, "greedy": 70}
    assert removed == ["greedy"] * 930


def test_what_one_does_not_want_goes_to_the_others():
    assert fair_level(100, [10, 100, 100]) == 45
    assert fair_level(100, [10, 20]) > 100


def test_a_job_with_a_backlog_does_not_delay_another():
    order = []

    def task(job):
        time.sleep(0.0005)
        order.append(job)
        yield from ()

    async def run():
        scheduler = FairScheduler()
        for job in ["flood"] * 50 + ["modest"]:
            scheduler.submit(job, task(job))
        while len(order) < 51:
            await asyncio.sleep(0)

    asyncio.run(run())
    assert order.index("modest") <= 1


def test_a_slow_name_server_holds_nobody_past_a_deadline(monkeypatch):
    answering = threading.Event()
    monkeypatch.setattr(socket, "gethostbyname", lambda _: answering.wait(60) and "127.0.0.1")
    addresses = Addresses()
    addresses.expect(["slow", "127.0.0.2"])
    with pytest.raises(TimeoutError):
        addresses.of("slow", time.monotonic() + 0.005)
    assert addresses.of("127.0.0.2", 0) == "127.0.0.2"
    answering.set()
    assert addresses.of("slow", time.monotonic() + 60) == "127.0.0.1"
    addresses.close()
