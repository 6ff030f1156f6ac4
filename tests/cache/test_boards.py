"""Exact results that the clients on one machine share without the index."""

import resource
from itertools import count

import numpy as np
import pytest

import nearhit
from nearhit.cache.remote.cluster_side import Remote
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cache.store import EntryStore, StoreUsage
from nearhit.cluster.launch import local
from tests.cache.remote_rig import COUNT, MB
from tests.cache.storage_rig import costing, eventually, floats, get, scope, soon


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local.private(tmp_path_factory.mktemp("boards"), 2, cache_memory=64 * MB) as up:
        yield up


@pytest.fixture
def pair(cluster, request):
    stores = [EntryStore(cluster, request.node.name, f"node{node}") for node in range(2)]
    for store, other in (stores, stores[::-1]):
        store._remote.boards.meet(other._own_entries.arena.holder)
    yield stores
    for store in stores:
        store.close()


def show(store, i):
    store.show_neighbours(entry := store.put(scope(i), floats(i), floats(i + 1, COUNT)))
    return entry


def shown(store, where, i):
    out = np.empty(COUNT, np.float32)
    found = store.neighbours(scope(where), floats(i).tobytes(), StoreUsage())
    return out if found and store.read(found[0], out, soon()) else None


def test_an_entry_is_found_at_once_under_its_own_scope_and_key_until_it_goes(pair):
    maker, user = pair
    entry = show(maker, 0)
    assert np.array_equal(shown(user, 0, 0), floats(1, COUNT))
    assert shown(user, 1, 0) is None and shown(user, 0, 1) is None
    maker.supersede(entry)
    assert shown(user, 0, 0) is None and not user.stats()["corrupt"]


def test_a_board_counts_in_the_clients_memory_and_reuses_its_records(pair):
    maker, _ = pair
    maker.supersede(show(maker, 0))
    held = maker.stats()["bytes"]
    for i in range(3000):
        maker.supersede(show(maker, i))
    assert maker.stats()["bytes"] == held > 64 << 10


def test_no_damage_to_a_record_gives_a_wrong_hit(pair):
    maker, user = pair
    show(maker, 0)
    record, misses = maker._remote.boards._own.record(0), 0
    for place in range(len(record)):
        for bit in (1, 32, 128):
            record[place] ^= bit
            result = shown(user, 0, 0)
            assert result is None or np.array_equal(result, floats(1, COUNT))
            misses += result is None
            record[place] ^= bit
    assert misses > 3 * floats(0).nbytes


def test_a_departed_neighbours_board_is_let_go(pair):
    maker, user = pair
    maker.close()
    eventually(lambda: not user._remote.boards._neighbours)


def test_a_client_under_a_limit_on_file_sizes_does_without_a_board(cluster, pair):
    before = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (4 * MB, before[1]))
    try:
        limited = EntryStore(cluster, "limited", "node0")
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, before)
    limited._remote.boards.meet(pair[0]._own_entries.arena.holder)
    show(limited, 0)
    assert np.array_equal(get(limited, scope(0), floats(0), COUNT), floats(1, COUNT))
    limited.close()


def test_another_machines_clients_are_no_neighbours(cluster, monkeypatch):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    maker, user = (EntryStore(cluster, "apart", f"node{node}") for node in range(2))

    def has_news():
        maker.put(scope(0), floats(0), floats(1, COUNT))
        get(user, scope(0), floats(0), COUNT, usage=costing(1.0), reach="paying")
        return user._remote._news.size

    eventually(has_news)
    assert not user._remote.boards._neighbours
    maker.close()
    user.close()


def test_solves_that_have_met_share_an_iterations_results_without_searching(cluster, monkeypatch):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    options, computed, inputs = {"geometry": {}, "tolerance": 0.1, "cost_rule": False}, [], count()

    def double(x):
        computed.append(x)
        return 2 * x

    with (
        nearhit.connect(cluster, job="same", node="node0", **options) as one,
        nearhit.connect(cluster, job="same", node="node1", **options) as two,
        nearhit.connect(cluster, job="other", node="node1", **options) as stranger,
    ):

        def computations():
            computed.clear()
            x = floats(next(inputs), COUNT)
            for cache in (one, two, stranger):
                assert np.array_equal(cache.operator("f").wrap(double)(x, location=0), 2 * x)
                cache.next_iteration()
            return len(computed)

        boards = [cache._context.store._remote.boards for cache in (one, two)]
        eventually(lambda: computations() and all(each._neighbours for each in boards))
        monkeypatch.setattr(Remote, "find", lambda *_, **__: [[]])
        assert [computations() for _ in range(20)] == [2] * 20
