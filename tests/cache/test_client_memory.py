"""What a client keeps beside its entries: results in place after it closes, and its locations."""

import os
import threading
import time
import tracemalloc

import numpy as np
import pytest

import nearhit
from nearhit import libc
from nearhit.cache.local.arena import view_arena
from nearhit.cache.store import EntryStore
from tests.cache.solvers import COARSE
from tests.cache.storage_rig import eventually, floats, scope

MB = 1 << 20
COUNT = 100_003  # floats, so that results share pages


def filled():
    store = EntryStore(None, "j", memory=16 * MB)
    entries = [store.put(scope(i), floats(i), floats(i, COUNT)) for i in range(30)]
    return store, entries, store._own_entries.arena.memory


def resident(memory):
    return 4096 * sum(libc.is_resident(memory, at) for at in range(0, len(memory), 4096))


def test_kept_results_keep_only_their_own_pages_once_nobody_reads_the_arena():
    store, entries, memory = filled()
    kept = {i: store.pin(entries[i]).view(np.float32) for i in (3, 4, 20)}
    store.supersede(entries[20])
    node = view_arena(entries[0].holder)
    store.close()
    assert np.array_equal(np.frombuffer(node, np.float32, COUNT), floats(0, COUNT))
    del node
    eventually(lambda: resident(memory) < 3.1 * 4 * COUNT)
    del kept[3]
    eventually(lambda: resident(memory) < 2.1 * 4 * COUNT)
    assert all(np.array_equal(y, floats(i, COUNT)) for i, y in kept.items())


def test_a_page_that_is_being_brought_in_at_the_close_is_freed_too(monkeypatch):
    store, entries, memory = filled()
    arena, populate = store._own_entries.arena, libc.populate_huge
    eventually(lambda: not arena._touching)
    arena.release_above(16 * MB - libc.HUGE_PAGE)
    kept, began = store.pin(entries[3]), threading.Event()
    monkeypatch.setattr(
        libc, "populate_huge", lambda *span: began.set() or time.sleep(0.2) or populate(*span)
    )
    arena._has_more_cores = True
    arena.reserve(16 * MB)
    assert began.wait(20)
    store.close()
    eventually(lambda: not arena._touching)
    eventually(lambda: resident(memory) < 1.1 * kept.nbytes, 5)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_that_drops_a_kept_result_leaves_the_parents_whole():
    store, entries, memory = filled()
    kept = store.pin(entries[3])
    store.close()
    eventually(lambda: resident(memory) < 1.1 * 4 * COUNT)
    if not (child := os.fork()):
        del kept
        os._exit(0)
    os.waitpid(child, 0)
    assert np.array_equal(kept.view(np.float32), floats(3, COUNT))


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_that_closes_the_store_frees_nothing_of_the_parents():
    store, entries, memory = filled()
    kept, before = store.pin(entries[3]), resident(memory)
    eventually(lambda: not store._own_entries.arena._touching)
    if not (child := os.fork()):
        store.close()
        for thread in set(threading.enumerate()) - {threading.current_thread()}:
            thread.join(10)
        os._exit(0)
    os.waitpid(child, 0)
    assert resident(memory) >= before and len(kept)
    store.close()


@pytest.mark.parametrize("marked", [False, True])
def test_no_more_locations_are_followed_than_fit_and_old_ones_give_way(monkeypatch, marked):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    monkeypatch.setattr("nearhit.cache.solve.admission.MAX_LOCATIONS", 1000)
    options = {"job": "j", "geometry": {}, "tolerance": 0.01, "cost_rule": False}
    with nearhit.connect(None, memory=4 * MB, **options) as cache:
        operator = cache.operator("f")
        double = operator.wrap(lambda x: 2 * x)

        def hits(locations):
            before = operator.stats()["hits_local"]
            for p in locations:
                assert np.array_equal(double(np.full(8, p + 1.0), location=p), [2 * p + 2] * 8)
            if marked:
                cache.next_iteration()
            return operator.stats()["hits_local"] - before

        assert min([hits(range(300)) for _ in range(3)][1:]) > 120
        assert len(operator._driver.admission.places) == 128
        assert 2 * MB < cache.stats()["store"]["bytes"] <= 4 * MB
        assert [hits(range(1000, 1100)) for _ in range(18)][-1] > 90


def test_the_answers_of_a_long_iteration_count_in_the_clients_memory():
    memory, inputs = 4 << 20, np.random.default_rng(0).random((800, 256))
    options = {"tolerance": 0.1, "memory": memory, "cost_rule": False}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        double = cache.operator("double").wrap(lambda x: 2 * x)
        cache.next_iteration()
        tracemalloc.start()
        try:
            for x in inputs:
                for location in range(4):
                    double(x, location=location)
            held = tracemalloc.get_traced_memory()[0]
        finally:
            tracemalloc.stop()
    assert held < memory


@pytest.mark.parametrize(("operators", "locations"), [(256, 1), (16, 64)])
def test_many_operators_keep_within_the_clients_memory_together(operators, locations):
    memory, x = 4 * MB, np.random.default_rng(0).random(1024, np.float32)
    options = {"tolerance": 0.1, "memory": memory, "cost_rule": False}
    with nearhit.connect(None, job="j", geometry={}, **options) as cache:
        cache.operator("first").wrap(np.negative)(x)  # it makes what all of them share
        tracemalloc.start()
        try:
            each = [
                cache.operator(str(i), linear=True, solver="fixed-step", detail=COARSE).wrap(
                    lambda x: 2 * x
                )
                for i in range(operators)
            ]
            for i in range(5):
                for double in each:
                    for p in range(locations):
                        double(x * (1 + i / 100), location=p)
                cache.next_iteration()
            held = tracemalloc.get_traced_memory()[0]
        finally:
            tracemalloc.stop()
    assert held < 1.5 * memory  # the first 64 locations and operators are not charged


def test_the_locations_of_an_operator_that_is_no_longer_called_give_way(monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    options = {"job": "j", "geometry": {}, "tolerance": 0.01, "cost_rule": False}
    with nearhit.connect(None, memory=4 * MB, **options) as cache:
        for name in "ab":
            double = cache.operator(name).wrap(lambda x: 2 * x)
            for _ in range(12):
                before = cache.stats()["hits_local"]
                for p in range(128):
                    double(np.full(8, p + 1.0), location=p)
                cache.next_iteration()
            assert cache.stats()["hits_local"] - before > 120


def test_any_number_of_operators_keep_within_the_clients_memory():
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, memory=MB) as cache:
        for i in range(256):
            cache.operator(str(i))
        assert cache.stats()["store"]["bytes"] <= MB


def test_an_operator_that_finds_no_room_computes_and_says_why(caplog):
    x = np.arange(8.0)
    with nearhit.connect(None, job="j", geometry={}, tolerance=0.1, memory=MB) as cache:
        tracemalloc.start()
        try:
            *_, last = (cache.operator(str(i)) for i in range(2000))
            assert tracemalloc.get_traced_memory()[0] < 2 * MB  # 64 are not charged
        finally:
            tracemalloc.stop()
        assert np.array_equal(last.wrap(lambda x: 2 * x)(x, location=3), 2 * x)
        assert np.array_equal(last.wrap(lambda x, location: location * x)(x, location=3), 3 * x)
        with last.putting(x, 8, float) as y:
            y[...] = 2 * x
        assert not last.put(x, y) and last.lookup(x) is None and last.lookup_many([x]) == [None]
        assert last.stats().keys() == cache.operator("0").stats().keys()
        assert last.stats()["bypassed"] == 4 and "memory=" in last.stats()["stepped_aside"]
    assert caplog.text.count("no room for more operators") == 1


def test_memory_may_be_given_as_a_size():
    options = {"job": "j", "geometry": {}, "tolerance": 0.1}
    with nearhit.connect(None, memory="32M", **options) as cache:
        assert cache._context.store.room_for_records == 16 << 20
    with pytest.raises(nearhit.NearhitError, match="not a size"):
        nearhit.connect(None, memory="plenty", **options)
