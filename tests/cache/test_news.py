"""Keys and results that travel before a solve asks for them."""

import os
from itertools import count

import numpy as np
import pytest

import nearhit
from benchmarks.cache import lockstep, slow_nodes
from nearhit.cache.local.entry import DEADLINE, Entry, Holder
from nearhit.cache.remote.transport import protocol
from nearhit.cache.server.shard import Shard
from nearhit.cluster.options import Programs
from tests.cache.joining import joining
from tests.cache.remote_rig import COUNT, MB
from tests.cache.solvers import declared_as
from tests.cache.storage_rig import costing, eventually, floats, get, scope, scrape


def test_a_shards_news_is_bounded_however_many_clients_store_at_one_location():
    shard = Shard(64 * MB, lambda *_: None)

    def store(number, result):
        holder = Holder("n", number % 1000, 1, 1)
        shard.add("job", [Entry(number, scope(0), b"", b"", 0, holder, 7, sums=b"%d" % result)])

    for client in range(1000):
        store(client, 0)
    entries, cursor = shard.newest("job", protocol.Since(0, 8, arena=999))
    assert [entry.id for entry in entries] == [998]
    for client in range(1000):
        store(1000 + client, 1 + client)
    entries, cursor = shard.newest("job", protocol.Since(cursor, 8, arena=999))
    assert [entry.id for entry in entries] == list(range(1991, 1999))
    assert shard.newest("job", protocol.Since(cursor, 8, arena=999)) == ([], cursor)
    assert shard.newest("another", protocol.Since(0, 8, arena=999))[0] == []


def test_a_solve_gets_new_results_in_time_over_a_network_too_slow_to_ask(tmp_path, monkeypatch):
    monkeypatch.setenv(slow_nodes.SETTING, "2 0.02 1e9")
    monkeypatch.setenv("PYTHONPATH", str(lockstep.ROOT), prepend=os.pathsep)
    programs = Programs(cache=f"{slow_nodes.__name__}:serve")
    with joining(tmp_path, monkeypatch, 2, programs=programs) as (_, join):
        maker, user, usage, inputs = join(0), join(1), costing(1.0), count()

        def look(i):
            return get(user, scope(0), floats(i), COUNT, 0.0, DEADLINE, usage=usage, reach="paying")

        def hits_at_the_first_asking():
            i = next(inputs)
            entry = maker.put(scope(0), floats(i), floats(i, COUNT), usage=costing(1.0))
            assert maker.flush(20)
            remote = user._remote  # the solver is busy with other inputs meanwhile
            place = remote.deferred._found if remote._expected else remote._news._index
            try:
                eventually(lambda: look(10**6) or place.get(entry.id), 6)
            except AssertionError:  # a fetch ahead is tried only once, so this input is a miss
                return False
            return np.array_equal(look(i), floats(i, COUNT))

        for _ in range(3):
            eventually(hits_at_the_first_asking)


@pytest.mark.parametrize("solver", [None, "fixed-step"])
def test_a_solve_takes_anothers_result_for_its_very_input_once(tmp_path, monkeypatch, solver):
    """Its own last result is within the tolerance, but no gate lets that hit so early."""
    for module in ("operator_entries", "split.stream"):
        monkeypatch.setattr(f"nearhit.cache.{module}.DEADLINE", 10.0)
    options = {"job": "j", "geometry": {}, "tolerance": 0.1, "cost_rule": False}
    x, computed = floats(0, COUNT), []
    with (
        joining(tmp_path, monkeypatch, 2) as (cluster, _),
        nearhit.connect(cluster, node="node0", **options) as first,
        nearhit.connect(cluster, node="node1", **options) as second,
    ):
        operators = [cache.operator("f", True, **declared_as(solver)) for cache in (first, second)]
        one, other = (each.wrap(lambda x: computed.append(x) or 2 * x) for each in operators)
        other(x, location=0)
        second.next_iteration()
        one(x := x + np.float32(0.01) * floats(1, COUNT), location=0)
        assert first.flush(20)
        operators[1]._entries.usage.recompute = 100.0  # so that any wait pays
        before = len(computed)
        assert all(np.array_equal(other(x, location=0), 2 * x) for _ in range(3))
        assert len(computed) == before == 2
        assert scrape(cluster.members()[0])["fetches"] == 1
        assert (second.stats()["hits_remote"], second.stats()["hits_local"]) == (1, 2)


def test_fetching_ahead_stops_until_what_it_brings_has_hit(tmp_path, monkeypatch):
    with joining(tmp_path, monkeypatch, 1) as (_, join):
        remote, fetched = join(0)._remote, []
        monkeypatch.setattr(remote.deferred, "fetch_ahead", fetched.append)

        def fetches_of_a_thousand():
            fetched.clear()
            for i in range(1000):
                remote._expected[scope(0)] = 0
                holder = Holder("elsewhere", 1, 1, 1)
                remote._take_news(Entry(i, scope(0), b"", b"", 64 << 10, holder, 7, cost=0.002))
            return len(fetched)

        assert 0 < fetches_of_a_thousand() < 30
        assert fetches_of_a_thousand() == 0
        remote.note_hits(100, 0.002)
        assert fetches_of_a_thousand() > 50


@pytest.mark.parametrize(("seconds", "pays"), [(0.002, False), (0.02, True)])
def test_prompt_news_is_tried_only_where_a_fetch_could_pay(tmp_path, monkeypatch, seconds, pays):
    with joining(tmp_path, monkeypatch, 1) as (_, join):
        store, usage, trials = join(0), costing(seconds), []
        monkeypatch.setattr(store._remote.publisher, "try_harder", trials.append)
        for i in range(2):
            get(store, scope(i), floats(i), MB, usage=usage, reach="paying")
            store.put(scope(i), floats(i), floats(i, MB), usage=usage)
            store.next_iteration()
        assert [each > 0 for each in trials] == [pays]
