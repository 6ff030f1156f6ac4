"""The plain cache's work and records stay bounded under many similar or fruitless calls."""

import asyncio
import gc
import sys
import time
from unittest.mock import Mock

import numpy as np
import pytest

import nearhit
from nearhit.cache.local.entry import Entry
from nearhit.cache.remote.publisher import Publisher
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.peers import Peer
from nearhit.cache.server.service import CacheService
from nearhit.cluster.launch import local
from tests.cache.storage_rig import eventually

ITERATIONS, CHUNKS = 60, 8
NOISE = np.random.default_rng(0).standard_normal(1 << 18, np.float32)


@pytest.fixture(autouse=True)
def patient(monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local.private(tmp_path_factory.mktemp("cluster"), 2, cache_memory=64 << 20) as up:
        yield up


def connect(cluster=None, job="j", **options):
    return nearhit.connect(cluster, job=job, geometry={}, tolerance=0.1, **options)


def test_a_search_compares_few_of_many_similar_keys_and_finds_the_equal_one(monkeypatch):
    patches, reads = 1 + 0.05 * np.random.default_rng(1).normal(size=(3000, 256)), []
    with connect(memory="64M") as cache:
        operator = cache.operator("f", per_location=False)
        for x in patches:
            operator.put(x, 2 * x)
        key = Entry.key_bytes
        monkeypatch.setattr(
            Entry, "key_bytes", property(lambda e: reads.append(1) or key.__get__(e))
        )
        np.testing.assert_array_equal(operator.lookup_many(patches[-32:]), 2 * patches[-32:])
    assert 32 < len(reads) < len(patches)


@pytest.mark.parametrize(
    ("solver", "is_told", "is_placed"),
    [("unchecked", True, True), (None, False, True), (None, True, False)],
)
def test_large_results_that_never_hit_are_soon_not_stored(solver, is_told, is_placed, monkeypatch):
    """Each look at the clock takes 1 ms, and the function 2 ms."""
    clock, stored = [0.0], 0

    def now():
        clock[0] += 0.001
        return clock[0]

    monkeypatch.setattr(time, "perf_counter", now)
    locations = range(CHUNKS) if is_placed else [None] * CHUNKS
    with connect(iterations=ITERATIONS if is_told else None, memory="64M") as cache:
        operator = cache.operator("f", solver=solver)
        for i in range(ITERATIONS):
            xs = [NOISE[CHUNKS * i + p :][: 1 << 17] for p in range(CHUNKS)]
            assert operator.lookup_many(xs, locations) == [None] * CHUNKS
            for x, location in zip(xs, locations, strict=True):
                clock[0] += 0.002
                stored += operator.put(x, 2 * x, location)
            if is_told:
                cache.next_iteration()
        assert cache.stats()["bypassed"] > 0.8 * ITERATIONS * CHUNKS
    assert stored < 0.1 * ITERATIONS * CHUNKS


def test_a_batch_without_locations_hits_on_what_its_puts_stored():
    xs = NOISE.reshape(-1, 64)[:4]
    with connect(iterations=5, cost_rule=False) as cache:
        operator = cache.operator("f")
        assert operator.lookup_many(xs) == [None] * len(xs)
        assert all(operator.put(x, 2 * x) for x in xs[::-1])
        np.testing.assert_array_equal(operator.lookup_many(xs), 2 * xs)


def test_few_of_the_locations_that_bypass_the_cache_are_remembered():
    with connect(memory="1M") as cache:
        cached = (operator := cache.operator("f")).wrap(lambda x: x + 1)
        cache.next_iteration()
        admission = operator._driver.admission
        admission._starts = 0
        for location in range(2000):
            cached(NOISE[:4], location=location)
        assert len(admission._unknown) < 200 < cache.stats()["bypassed"]


def test_no_queue_keeps_an_evicted_entry(cluster, monkeypatch):
    monkeypatch.setattr(Publisher, "_may_send", lambda _: False)
    with connect(cluster, "evicted", memory="1M", node="node0") as cache:
        operator = cache.operator("f", solver="unchecked")
        operator.put(NOISE[:64], NOISE[:64], location=0)
        (first,) = cache._context.store._own_entries.index.items(None, 1)
        for i in range(1, 50):
            operator.put(NOISE[64 * i :][:64], NOISE[:64], location=0)
            cache.next_iteration()
        assert not first.stored
        assert not [each for each in gc.get_referrers(first) if type(each).__name__ == "deque"]


def test_keys_for_silent_shards_wait_untouched_and_are_sent_in_the_end(cluster, monkeypatch):
    sent, send, ready = [], Publisher._send, Peer.ready

    def counted(publisher, ring, added, *rest):
        sent.extend(entry.id for entry in added)
        return send(publisher, ring, added, *rest)

    xs = NOISE.reshape(-1, 64)[:300]
    with connect(cluster, "silent", node="node0") as cache:
        monkeypatch.setattr(Publisher, "_send", counted)
        monkeypatch.setattr(Peer, "ready", lambda *_, **__: False)
        operator, publisher = cache.operator("f"), cache._context.store.remote.publisher
        for location, x in enumerate(xs):
            operator.put(x, 2 * x, location)
        eventually(lambda: len(sent) >= len(xs))
        rounds = publisher._rounds
        eventually(lambda: publisher._rounds > rounds + 2)
        assert len(sent) == len(xs) and not cache.flush(0.1)
        monkeypatch.setattr(Peer, "ready", ready)
        assert cache.flush(30)
        with connect(cluster, "silent", node="node1") as other:
            eventually(lambda: other.operator("f").lookup(xs[0], 0) is not None)


def test_keys_that_large_results_displace_are_freed_and_their_heap_is_returned(monkeypatch):
    trims = Mock()
    monkeypatch.setattr("nearhit.cache.local.own_entries.trim_heaps", trims, raising=False)
    with connect(memory="32M", cost_rule=False) as cache:
        small, large = (cache.operator(name, solver="unchecked") for name in "sl")
        for location in range(9000):
            small.put(NOISE[location:][:64], NOISE[:64], location)
        early = cache._context.store._own_entries.policy.entries[::100]
        for _ in range(400):
            for location in range(28):
                if large.lookup(NOISE[location:][:64], location, copy=False) is None:
                    large.put(NOISE[location:][:64], NOISE, location)
        gone = [entry for entry in early if not entry.stored]
        del early
        assert len(gone) > 45 and trims.called
        assert np.median([sys.getrefcount(gone[i]) for i in range(len(gone))]) == 2


def test_the_backlogs_of_all_subscribers_together_stay_within_a_share_of_the_memory():
    async def dropped(megabytes):
        service, sessions = CacheService(b"secret", 64 << 20), [Mock() for _ in megabytes]
        for number, (session, size) in enumerate(zip(sessions, megabytes, strict=True)):
            session.transport.is_closing.return_value = False
            session.transport.get_write_buffer_size.return_value = size << 20
            service.subscribers[topic := ("j", b"%d" % number)] = {session}
            service._changes[topic] = protocol.Changes([], [])
        service._push_changes()
        return [session.transport.abort.called for session in sessions]

    assert asyncio.run(dropped([0, 3, 6, 4, 7])) == [False, False, True, False, True]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they go straight to the store")
def test_small_unchecked_results_that_never_hit_are_soon_not_stored():
    with connect(iterations=400, memory="64M") as cache:
        operator = cache.operator("f", solver="unchecked")
        for i in range(400):
            for p in range(CHUNKS):
                if operator.lookup(x := NOISE[CHUNKS * i + p :][: 1 << 14], p) is None:
                    operator.put(x, 2 * x, p)
            cache.next_iteration()
        assert cache.stats()["bypassed"]
