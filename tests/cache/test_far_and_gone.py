"""Stores whose other nodes are slow or many, and entries whose client has gone."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

from benchmarks.cache import slow_nodes
from nearhit.cache.remote import cluster_side, publisher
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cache.store import DEADLINE, EntryStore
from nearhit.cluster.launch import local
from nearhit.cluster.options import Programs
from tests.cache.joining import joining
from tests.cache.remote_rig import COUNT, MB, fill, hits, paused
from tests.cache.storage_rig import costing, eventually, floats, get, scope, scrape

ROOT = str(Path(__file__).resolve().parents[2])


@pytest.fixture
def slow(tmp_path, monkeypatch):
    """Two nodes that answer 20 ms late."""
    monkeypatch.setenv(slow_nodes.SETTING, "2 0.02 1e9")
    monkeypatch.setenv("PYTHONPATH", ROOT, prepend=os.pathsep)
    programs = Programs(cache=f"{slow_nodes.__name__}:serve")
    with joining(tmp_path, monkeypatch, 2, programs=programs) as both:
        yield both


def measured(store):
    hits(store, range(900, 920), reach="paying")
    return all(peer.round_trip.seconds for peer in store._remote.placement.peers.values())


def test_no_lookup_waits_for_a_round_trip_that_cannot_pay(slow):
    _, join = slow
    fill(join(0), range(50))
    user = join(1)
    eventually(lambda: measured(user))
    for recompute, seconds in [(1.0, DEADLINE), (0.002, 5.0)]:
        usage, asked = costing(recompute), sum(scrape(m)["lookups"] for m in slow[0].members())
        assert hits(user, range(50), seconds=seconds, usage=usage, reach="paying") == 0
        assert sum(scrape(m)["lookups"] for m in slow[0].members()) == asked
    assert hits(user, range(5), usage=costing(1.0), reach="paying") == 5


def test_what_a_lookup_could_not_wait_for_arrives_in_the_background(slow):
    _, join = slow
    fill(join(0), range(5))
    user = join(1)
    eventually(lambda: hits(user, range(5), seconds=DEADLINE) == 5)


def test_publishing_stays_within_its_budget_unless_flushed(slow, monkeypatch):
    monkeypatch.setattr(publisher, "_WAITING_WORTH", 0.0)  # only its entries earn
    cluster, join = slow
    maker, usage = join(0), costing(1e-6)
    for i in range(100):
        maker.put(scope(i), floats(i), floats(i + 1, COUNT), usage=usage)
        maker.next_iteration()
    eventually(lambda: maker._remote.tenancy.up_to_date)
    assert sum(scrape(member)["keys"] for member in cluster.members()) == 0
    assert maker.flush(20)
    assert hits(join(1), range(0, 100, 10)) == 10


CRASHING = """
import sys, time, numpy
from nearhit.cache.store import EntryStore
from nearhit.cluster.handle import Cluster
from tests.cache.storage_rig import eventually, floats, scope
store = EntryStore(Cluster.open(sys.argv[1]), "job", "node0")
for i in range(int(sys.argv[2])):
    assert store.put(scope(i), floats(i), floats(i + 1, int(sys.argv[3])))
eventually(lambda: not store._remote.tenancy._unlisted)
time.sleep(0.6)
print(flush=True)
time.sleep(100)
"""


def crash(cluster, entries, count):
    line = [sys.executable, "-c", CRASHING, cluster.spec, str(entries), str(count)]
    with subprocess.Popen(line, stdout=subprocess.PIPE, cwd=ROOT) as client:
        assert client.stdout.readline()
        client.send_signal(signal.SIGKILL)


def test_a_restarted_client_needs_no_network_for_what_it_had(slow):
    cluster, join = slow
    crash(cluster, 300, COUNT)
    heir, stranger = join(0), join(0, job="another")
    eventually(lambda: len(heir._remote.tenancy.inherited) == 300)
    first, second = (member.pids.cache for member in cluster.members())
    with paused(first), paused(second):
        assert hits(heir, range(300)) == 300
    assert get(stranger, scope(1), floats(1), COUNT) is None
    assert hits(join(1), range(3)) == 3


def test_a_crashed_clients_entries_give_way_bit_by_bit(tmp_path, monkeypatch):
    with joining(tmp_path, monkeypatch, 1) as (cluster, join):
        crash(cluster, 60, MB // 4)
        heir, (member,) = join(0), cluster.members()
        eventually(lambda: hits(heir, range(60), MB // 4) == 60)
        fill(heir, range(100, 110), MB // 4)
        eventually(lambda: len(heir._remote.tenancy.inherited) < 50)
        assert 36 <= hits(heir, range(60), MB // 4) < 50
        files = Path(f"/proc/{member.pids.cache}/fd").iterdir()
        arenas = [each for each in files if "memfd:nearhit" in str(each.resolve())]
        assert sum(each.stat().st_blocks * 512 for each in arenas) <= 64 * MB


def test_a_put_ends_an_idle_clients_long_wait(tmp_path, monkeypatch):
    monkeypatch.setattr(cluster_side, "_IDLE_TICK", 1e6)
    with joining(tmp_path, monkeypatch, 1) as (_, join):
        store = join(0)
        eventually(lambda: not store._remote._active)
        time.sleep(0.6)  # its next wait is an idle one
        assert store.put(scope(0), floats(0), floats(1, COUNT))
        eventually(lambda: store._remote.tenancy.up_to_date)


def test_flush_is_false_while_a_shard_that_was_told_earlier_is_paused(tmp_path, monkeypatch):
    with joining(tmp_path, monkeypatch, 3) as (cluster, join):
        fill(maker := join(0), range(60))
        placement = maker._remote.placement
        monkeypatch.setattr("nearhit.cache.remote.shard_ring._SILENCE", np.inf)  # none is dropped
        eventually(lambda: len(placement.ring.peers) == 3)
        assert maker.flush(20)
        with paused(cluster.members()[2].pids.cache):
            assert not maker.flush(2)


def test_flush_is_false_while_this_client_alone_avoids_a_shard(tmp_path, monkeypatch):
    with joining(tmp_path, monkeypatch, 3) as (cluster, join):
        eventually(lambda: all(member.cache for member in cluster.members()))
        members = cluster.members()
        monkeypatch.setattr(cluster, "members", lambda *_: members)  # none is marked down
        fill(maker := join(0), range(60))
        with paused(members[2].pids.cache):
            eventually(lambda: not maker.flush(0.1) and len(maker._remote.placement.ring.peers) < 3)
            assert not maker.flush(0.3)
        assert maker.flush(20)


def test_a_closed_clients_results_outlast_the_joining_of_nodes(tmp_path, monkeypatch):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    cluster = local.up(folder := tmp_path / "cluster", 2, cache_memory=64 * MB)
    try:
        with contextlib.closing(EntryStore(cluster, "job", "node0")) as maker:
            fill(maker, range(60))
        local.up(folder, 4, cache_memory=64 * MB)
        with contextlib.closing(EntryStore(cluster, "job", "node1")) as user:
            eventually(lambda: len(user._remote.placement.ring.peers) == 4)
            eventually(lambda: hits(user, range(60)) == 60)
    finally:
        local.down(folder)
