"""A client and its node: finding one late, sharing its memory, and a truthful `flush`."""

import copy
import os
import resource
import signal
import threading
import time
import tracemalloc
from contextlib import closing

import numpy as np
import psutil
import pytest

from nearhit.cache.local.arena import Arena
from nearhit.cache.local.entry import EXTENT, Entry, Holder, StoreUsage
from nearhit.cache.remote import membership, publisher
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.protocol import Listing, Report
from nearhit.cache.server.quotas import Tenants, fair_shares
from nearhit.cache.server.shard import Shard
from nearhit.cache.store import EntryStore
from nearhit.cluster.launch import local
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.wire.connection import Connection
from tests.cache.joining import joining
from tests.cache.remote_rig import COUNT, MB, fill, hits, paused
from tests.cache.storage_rig import costing, eventually, floats, scope, scrape, soon


@pytest.fixture
def pair(tmp_path, monkeypatch):
    """A cluster of two nodes of 64 MB each, and a way to join them."""
    with joining(tmp_path, monkeypatch, 2) as both:
        yield both


@pytest.mark.parametrize("hangs", [False, True])
def test_a_client_starts_without_the_registry_and_shares_once_that_is_back(
    pair, monkeypatch, hangs
):
    cluster, join = pair
    user, members, back = join(1), cluster.members, threading.Event()

    def failing(max_age=0.0):
        if not back.wait(30 * hangs):
            raise RegistryUnavailable("down")
        return members(max_age)

    monkeypatch.setattr(cluster, "members", failing)
    monkeypatch.setattr(membership, "_FIRST_WAIT", 0.1)
    maker = join(0)
    assert maker.put(scope(0), floats(0), floats(1, COUNT))
    assert hits(maker, [0]) == 1 and not maker.flush(0.1)
    back.set()
    eventually(maker.flush)
    eventually(lambda: hits(user, [0]) == 1)


def test_flush_is_false_until_a_node_serves_what_was_published(pair, monkeypatch):
    cluster, join = pair
    user = join(1, "late")
    with monkeypatch.context() as patch:
        patch.setattr(membership, "local_among", lambda _: None)
        maker = EntryStore(cluster, "late")
        fill(maker, [9], 10)  # small results need no node
        assert maker.put(scope(0), floats(0), floats(1, COUNT))
        assert not maker.flush(20)
        members = cluster.members
        patch.setattr(membership, "local_among", lambda each: each[0])
        patch.setattr(cluster, "members", lambda *_: members()[:1] + members())  # a change
        eventually(maker.flush)
    eventually(lambda: hits(user, [0]) == 1 and maker.capacity <= 64 * MB)
    maker.close()


def test_flush_is_false_if_the_node_cannot_open_the_clients_memory(pair, monkeypatch, caplog):
    monkeypatch.setattr("nearhit.cache.local.arena.Holder", lambda n, a, _, f: Holder(n, a, 0, f))
    store = pair[1](0)
    assert store.put(scope(0), floats(0), floats(1, COUNT))
    assert not store.flush(20)
    assert "can't open this process's memory" in caplog.text


def test_shards_hear_from_a_client_that_puts_nothing_more(pair, monkeypatch):
    cluster, join = pair
    monkeypatch.setattr(publisher, "RENEWAL", 0.0)
    fill(maker := join(0), range(40), 10)
    other, before = maker._remote.placement.peers["node1"], scrape(cluster.members()[1])
    asked = other.requests
    eventually(lambda: other.requests > asked + 3)
    assert scrape(cluster.members()[1])["keys_published"] == before["keys_published"]


def test_a_renewal_keeps_a_jobs_keys(monkeypatch):
    now, shard = [0.0], Shard(MB, lambda *_: None)
    monkeypatch.setattr(
        "nearhit.cache.server.shard.time", type("Clock", (), {"monotonic": lambda: now[0]})
    )
    for job in ("running", "gone"):
        shard.add(job, [Entry(1, scope(1), b"", b"", 0, Holder("n", 1, 1, 1), 1)])
    for _ in range(20):
        now[0] += protocol.RENEWAL
        shard.add("running", [])
        shard.expire(10)
    assert shard.keys_by_job() == {"running": 1}


def test_keys_that_lapsed_in_a_long_pause_are_sent_again(pair):
    cluster, join = pair
    maker = join(0)
    entry = maker.put(scope(0), floats(0), floats(1, COUNT))
    assert maker.flush(20)
    for member in cluster.members():
        with Connection.open(member.cache, cluster.secret) as link:
            link.send(protocol.Publish("job", [], [(b"", entry.id)]))
            link.receive(protocol.Done)
    heard = maker._remote.publisher._heard_at
    heard.update(dict.fromkeys(heard, time.monotonic() - 2 * protocol.LINGER))
    assert maker.flush(20)
    assert hits(join(1), [0]) == 1


def test_results_too_cheap_to_pay_for_publishing_are_listed_and_sent_in_the_end(pair, monkeypatch):
    _, join = pair
    monkeypatch.setattr(publisher, "_WAITING_WORTH", 0.0)
    maker = join(0)
    for i in range(20):
        maker.put(scope(i), floats(i), floats(i + 1, 10), usage=costing(1e-6))
    eventually(lambda: len(maker._remote.tenancy._listed) == 20)
    monkeypatch.setattr(publisher, "_WAITING_WORTH", 1.0)
    user = join(1)
    eventually(lambda: hits(user, range(20), 10) == 20)


def test_idle_jobs_leave_a_busy_one_its_entries_until_they_need_room(pair):
    _, join = pair
    busy = join(0, "busy")
    eventually(lambda: busy.capacity == 64 * MB)
    fill(busy, range(50), MB // 4)
    idle = [join(0, f"idle{i}") for i in range(3)]
    eventually(lambda: busy.capacity < 64 * MB)
    assert busy.flush(20) and hits(busy, range(50), MB // 4) == 50
    eventually(lambda: idle[0].put(scope(0), floats(0), np.zeros(10 * MB, np.uint8)))


def test_shares_never_exceed_the_whole():
    assert fair_shares(100, [100, 2, 2], [100] * 3) == [96, 2, 2]
    assert fair_shares(100, [2, 2], [100, 10]) == [90, 10]
    assert fair_shares(100, [90, 70], [100, 100]) == [50, 50]


def test_clients_of_a_paused_cache_process_take_little(pair):
    cluster, join = pair
    with paused(cluster.members()[0].pids.cache):
        store = join(0)
        assert 0 < store.capacity <= 4 * MB
    eventually(lambda: store.capacity == 64 * MB)


def test_a_client_whose_node_had_just_died_gets_its_own_limit_back(pair):
    cluster, join = pair
    pids = cluster.members()[0].pids
    with paused(pids.agent), paused(pids.cache):
        store = join(0)
        eventually(lambda: not cluster.members()[0].up, 60)
        eventually(lambda: store.capacity == 64 * MB)


def test_a_shard_counts_the_tables_of_partitioned_scopes():
    shard = Shard(MB, lambda *_: None)
    scope(0), floats(0, 64)  # or the modules that these import at first would be counted
    tracemalloc.start()
    try:
        for i in range(1000):
            entry = Entry(
                i, scope(i), floats(i, 64).tobytes(), b"", 0, Holder("n", 1, 1, 1), i, True
            )
            shard.add("job", [entry])
        taken = tracemalloc.get_traced_memory()[0]
    finally:
        tracemalloc.stop()
    assert shard.evicted and taken < 1.25 * MB


def test_mirrors_take_few_descriptors_and_the_cache_process_may_take_all(tmp_path):
    soft, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    low = psutil.Process().num_fds() + 128
    resource.setrlimit(resource.RLIMIT_NOFILE, (low, hard))
    try:
        with local.private(tmp_path, 3, cache_memory=64 * MB) as cluster:
            process = psutil.Process(cluster.members()[0].pids.cache)
            store, usage = EntryStore(cluster, "job", "node0"), StoreUsage(spread=0.07)
            keys = np.array([floats(i) for i in range(16)])
            for i in range(64):
                store.find_many([scope(i)] * 16, keys, 0.0, 1, soon(), usage)
            mirrors = len(store._remote._mirrors.scopes)
            store.close()
            assert 0 < 3 * mirrors <= low // 8
            assert process.rlimit(resource.RLIMIT_NOFILE)[0] == hard
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, (soft, hard))


def test_any_number_of_clients_of_a_paused_cache_process_keep_its_limit(pair, monkeypatch):
    cluster, join = pair
    monkeypatch.setattr("nearhit.cache.remote.cluster_side._FIRST_QUOTA", 0.01)
    with paused(cluster.members()[0].pids.cache):
        assert sum(join(0).capacity for _ in range(20)) <= 64 * MB


def test_clients_that_end_or_want_little_leave_provisional_quotas_to_others(pair, monkeypatch):
    cluster, join = pair
    monkeypatch.setattr("nearhit.cache.remote.cluster_side._FIRST_QUOTA", 0.01)
    cache = cluster.members()[0].pids.cache
    with paused(cache):
        stores = [join(0, memory=4 * MB) for _ in range(17)]
        stores.pop(0).close()
        assert join(0, memory=4 * MB).capacity == 4 * MB
    eventually(lambda: all(store._remote.tenancy.is_served and store.capacity for store in stores))
    for store in stores[:2]:  # which leaves 15 clients, with 60 MB
        store.close()
    with paused(cache):
        assert join(0).capacity == 4 * MB


def test_departed_clients_leave_a_cache_process_descriptors_to_serve_with(tmp_path):
    with local.private(tmp_path, 1, cache_memory=512 * MB) as cluster:
        psutil.Process(cluster.members()[0].pids.cache).rlimit(resource.RLIMIT_NOFILE, (64, 64))
        for i in range(70):
            with closing(EntryStore(cluster, "job", "node0")) as store:
                fill(store, [i], 2048)
        with closing(EntryStore(cluster, "job", "node0")) as store:
            eventually(lambda: hits(store, [69], 2048) == 1)


def test_new_clients_of_a_paused_cache_process_leave_room_for_earlier_ones(pair, monkeypatch):
    cluster, join = pair
    first = join(0)
    eventually(lambda: first.capacity == 64 * MB)
    monkeypatch.setattr("nearhit.cache.remote.cluster_side._FIRST_QUOTA", 0.01)
    with paused(cluster.members()[0].pids.cache):
        assert join(0).capacity + first.capacity <= 64 * MB


@pytest.mark.parametrize("node", [0, 1])
def test_flush_notices_a_restarted_cache_process_without_the_registry(pair, monkeypatch, node):
    cluster, join = pair
    fill(maker := join(0), range(40))
    members, old = cluster.members, cluster.members()[node].pids.cache

    def down(max_age=0.0):
        raise RegistryUnavailable("down")

    monkeypatch.setattr(maker._remote._membership, "cluster", stale := copy.copy(cluster))
    monkeypatch.setattr(stale, "members", down)
    eventually(lambda: maker._remote._membership._error)
    os.kill(old, signal.SIGKILL)
    eventually(lambda: members()[node].pids.cache not in (old, None) and members()[node].cache)
    eventually(lambda: not maker.flush() and maker._remote.publisher.flush(2))
    user = join(1)
    eventually(lambda: hits(user, range(40)) == 40)
    maker.close()
    heir = join(0)
    eventually(lambda: len(heir._remote.tenancy.inherited) == 40)


def test_listings_that_are_dropped_make_room_for_the_newest_results():
    tenants, arenas = Tenants(), [Arena("node", 4 * MB) for _ in range(3)]
    for arena in arenas:
        entry = Entry(1, b"", bytes(MB), b"", 8, arena.holder, 0, extents=EXTENT.pack(0, 64))
        entry.seal = entry.description_sum()
        for leaving in False, True:
            tenants.update(Report("j", arena.holder, 4 * MB, 0, True, leaving, {}), 64 * MB)
            tenants.note(Listing(arena.holder.arena, [entry], []))
    tenants.sweep(4 * MB - tenants.listed)
    holders = [arena.holder for arena in arenas]
    assert [*tenants.absent(holders)] == [each.arena for each in holders[:2]]
