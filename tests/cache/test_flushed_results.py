"""What `flush` has confirmed, other clients see: also later, and after its client has closed."""

import copy
import os
import signal
import socket
import time
from contextlib import closing

import msgspec
import numpy as np
import pytest

import nearhit
from nearhit.cache.local.entry import Entry, Holder
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cache.remote.publisher import sealed
from nearhit.cache.remote.shard_ring import ShardRing
from nearhit.cache.remote.transport import protocol
from nearhit.cache.store import EntryStore
from nearhit.cluster.launch import local
from nearhit.cluster.membership.member import Member
from nearhit.cluster.registry.base import RegistryUnavailable
from nearhit.wire.connection import Connection
from tests.cache.joining import joining
from tests.cache.remote_rig import COUNT, MB, fill, hits
from tests.cache.storage_rig import eventually, floats, get, scope, scrape

SAME_KEY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="both have the same key")


@pytest.fixture
def pair(tmp_path, monkeypatch):
    with joining(tmp_path, monkeypatch, 2) as (cluster, join):
        eventually(lambda: all(member.cache for member in cluster.members()))
        yield cluster, join


def tell(cluster, node, request):
    address = next(member.cache for member in cluster.members() if member.name == node)
    with Connection.open(address, cluster.secret) as link:
        link.send(request)
        link.receive(protocol.Reply)


def shard_of(store, entry):
    return store._remote.placement.ring.owners([entry.bucket])[0].name


@pytest.mark.parametrize("put_first", [False, True])
def test_flush_is_false_while_a_shard_has_no_memory_and_mends_that_afterwards(pair, put_first):
    cluster, join = pair
    writer = join(0)
    if put_first:
        fill(writer, range(40), 10)
    with Connection.open(cluster.members()[1].cache, cluster.secret) as job:
        job.send(protocol.Claim(MB, MB))
        job.receive(protocol.Done)
        for i in range(40 * (not put_first)):
            assert writer.put(scope(i), floats(i), floats(i + 1, 10))
        assert not writer.flush(1)
    assert writer.flush(20)
    assert hits(join(0), range(40), 10) == 40


def test_a_node_without_cache_memory_holds_no_keys():
    members = [Member(name=f"n{i}", cache=("127.0.0.1", 1), cache_memory=i) for i in range(2)]
    assert [peer.name for peer in ShardRing(members, b"", "n0", "job").ring.peers] == ["n1"]


@pytest.mark.parametrize("copies", [4, 70])
@pytest.mark.parametrize("node", ["node1", "a node that has left"])
def test_copies_that_are_gone_hide_no_live_result(pair, copies, node):
    cluster, join = pair
    fill(writer := join(0), range(5))
    for entry in writer._own_entries.policy.entries:
        holders = [Holder(node, arena, 0, 0) for arena in range(1, 1 + copies)]
        dead = [
            msgspec.structs.replace(entry, id=entry.id - 9 * h.arena, holder=h) for h in holders
        ]
        tell(cluster, shard_of(writer, entry), protocol.Publish("job", dead, []))
    reader = join(1, memory=0)
    eventually(lambda: hits(reader, range(5)) == 5)


def test_a_mirror_whose_feed_has_fallen_silent_hides_no_result(pair):
    _, join = pair
    writer, reader = join(0), join(1)
    fill(writer, [0], 10)
    eventually(lambda: hits(reader, [0] * 20, 10) and reader.stats()["mirrored"])
    mirror = reader._remote._mirrors.scopes[scope(0)]
    (feed,) = mirror.feeds.values()
    time.sleep(3)
    eventually(lambda: mirror.is_fed(time.monotonic()) and feed in mirror.feeds.values())
    silent, other_end = socket.socketpair()
    with silent, other_end:
        silent.setblocking(False)
        os.dup2(silent.fileno(), feed.socket.fileno())  # as if the shard's reset had been lost
        assert writer.put(scope(0), floats(7), floats(8, 10)) and writer.flush(20)
        eventually(lambda: get(reader, scope(0), floats(7), 10) is not None)


def test_a_mirror_forgets_a_key_whose_removal_it_has_missed(pair):
    _, join = pair
    writer, reader = join(0), join(1)
    own = writer.put(scope(0), floats(0), floats(1, 10))
    assert writer.flush(20)
    eventually(lambda: hits(reader, [0] * 20, 10) and reader.stats()["mirrored"])
    stale = msgspec.convert(msgspec.to_builtins(own), Entry)
    stale.id, stale.sums = own.id + 1, bytes(8)
    with (mirror := reader._remote._mirrors.scopes[scope(0)]).lock:
        mirror.index.add(stale)
    eventually(lambda: hits(reader, [0], 10), 5)


def test_flush_is_false_without_the_registry_since_nodes_may_have_joined(pair, monkeypatch):
    cluster, join = pair
    fill(writer := join(0), [0])

    def down(max_age=0.0):
        raise RegistryUnavailable("down")

    with monkeypatch.context() as patch:
        patch.setattr(writer._remote._membership, "cluster", cut_off := copy.copy(cluster))
        patch.setattr(cut_off, "members", down)
        eventually(lambda: writer._remote._membership._error)
        assert not writer.flush()
    assert writer.flush(20)


def test_a_key_that_reached_the_wrong_shard_is_moved_even_if_a_hand_over_is_lost(pair, monkeypatch):
    monkeypatch.setattr("nearhit.cache.remote.strays._REST", 0.0, raising=False)
    cluster, join = pair
    fill(writer := join(0, "another"), [0], 10)
    entry = sealed(writer._own_entries.policy.entries[0], writer._own_entries)
    strays = (reader := join(1))._remote._strays
    eventually(lambda: not hits(reader, [0], 10) and strays._ring and not strays._unasked)
    (wrong,) = {"node0", "node1"} - {shard_of(reader, entry)}
    tell(cluster, wrong, protocol.Publish("job", [entry], []))
    tell(cluster, wrong, protocol.HandOver("job", []))
    eventually(lambda: hits(reader, [0], 10))


def test_the_results_of_many_closed_clients_stay(tmp_path, monkeypatch):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    with local.private(tmp_path, 2, cache_memory=1024 * MB) as cluster:
        eventually(lambda: all(member.cache for member in cluster.members()))
        for i in range(140):
            with closing(EntryStore(cluster, "job", "node0", MB)) as writer:
                fill(writer, [i], 2048)
        with closing(EntryStore(cluster, "job", "node1")) as reader:
            assert hits(reader, range(140), 2048) == 140


@pytest.mark.parametrize("keeps_one", [False, True])
def test_a_client_that_closes_with_a_full_cache_leaves_most_of_it(pair, keeps_one):
    cluster, join = pair
    writer, count = join(0), MB // 4
    eventually(lambda: writer.capacity > 59 * MB)
    entries = [writer.put(scope(i), floats(i), floats(i + 1, count)) for i in range(50)]
    assert all(entries) and writer.flush(20)
    kept = writer.pin(entries[-1]) if keeps_one else None
    writer._remote._resize = lambda: None  # it closes before it has heard of its smaller quota
    with Connection.open(cluster.members()[0].cache, cluster.secret) as job:
        job.send(protocol.Claim(0, 48 * MB))
        job.receive(protocol.Done)
        writer.close()
        assert scrape(cluster.members()[0])["arena_bytes"] <= 48 * MB
        assert hits(join(1, memory=0), range(49, -1, -1), count) >= 40
    assert kept is None or np.array_equal(kept.view(np.float32), floats(50, count))


def test_inherited_keys_count_in_a_clients_memory_and_the_index_finds_the_rest(pair):
    _, join = pair
    fill(writer := join(0), range(600), 1100)
    writer.close()
    heir = join(0, memory=MB)
    eventually(lambda: heir.stats()["bytes"] > MB / 8, 5)
    inherited = heir._remote.tenancy.inherited.items(None, 600)
    assert sum(entry.overhead for entry in inherited) <= MB / 4
    assert hits(heir, range(600), 1100) == 600


@pytest.mark.parametrize("tolerance", [0.01, 0.3])
def test_a_client_with_another_tolerance_sees_the_same_results(pair, monkeypatch, tolerance):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 60.0)
    xs, job = floats(0, 20 * 400).reshape(20, -1), {"job": "job", "geometry": {}}
    with (
        nearhit.connect(pair[0], tolerance=0.1, **job) as writer,
        nearhit.connect(pair[0], tolerance=tolerance, **job) as reader,
    ):
        assert all(writer.operator("f", per_location=False).put(x, 2 * x) for x in xs)
        assert writer.flush(20)
        assert np.array_equal(reader.operator("f", per_location=False).lookup_many(xs), 2 * xs)


@pytest.mark.parametrize("many", [False, True])
@pytest.mark.parametrize("factor", [1.01, pytest.param(1 + 1e-13, marks=SAME_KEY)])
def test_an_own_near_result_does_not_hide_an_identical_one(pair, monkeypatch, many, factor):
    monkeypatch.setattr("nearhit.cache.operator_entries.DEADLINE", 10.0)
    job, x = {"job": "job", "geometry": {}, "tolerance": 0.1}, np.linspace(1, 2, 300)
    with (
        nearhit.connect(pair[0], node="node0", **job) as writer,
        nearhit.connect(pair[0], node="node1", **job) as reader,
    ):
        operator = reader.operator("f")
        assert operator.put(x, 1)
        assert writer.operator("f").put(factor * x, 2) and writer.flush(20)
        look_up = (lambda x: operator.lookup_many([x])[0]) if many else operator.lookup
        eventually(lambda: look_up(factor * x) == 2, 20 if factor > 1.001 else 1)
        assert look_up(1.02 * x) is None


@pytest.mark.parametrize("count", [COUNT, 10])
def test_a_closed_clients_keys_return_once_their_shard_has_memory_again(pair, monkeypatch, count):
    monkeypatch.setattr("nearhit.cache.remote.strays._REST", 0.0)
    cluster, join = pair
    fill(writer := join(0), range(20), count)
    writer.close()
    tell(cluster, "node1", protocol.Claim(MB, MB))
    reader = join(1)
    eventually(lambda: hits(reader, range(20), count) == 20)


@pytest.mark.parametrize("count", [COUNT, 10])
def test_a_closed_clients_results_outlast_the_restart_of_another_node(pair, count):
    cluster, join = pair
    fill(writer := join(0), range(20), count)
    writer.close()
    os.kill(old := cluster.members()[1].pids.cache, signal.SIGKILL)
    eventually(lambda: cluster.members()[1].pids.cache not in (old, None))
    reader = join(1)
    eventually(lambda: hits(reader, range(20), count) == 20)


def test_flush_is_false_with_no_node_up(pair, monkeypatch):
    cluster, join = pair
    fill(writer := join(0), [0], 10)
    with monkeypatch.context() as patch:
        patch.setattr(cluster, "members", lambda *_: [])
        eventually(lambda: not writer._remote.placement.ring.peers)
        assert not writer.flush(1)


def test_closing_publishes_a_backlog_however_long_that_takes(pair, monkeypatch):
    _, join = pair
    writer = join(0)
    publisher, send = writer._remote.publisher, writer._remote.publisher._send
    monkeypatch.setattr(publisher, "_may_send", lambda: publisher._flushing > 0)
    monkeypatch.setattr(publisher, "_send", lambda *batch: time.sleep(0.1) or send(*batch))
    for i in range(1200):
        assert writer.put(scope(i), floats(i), floats(i + 1, 10))
    writer.close()
    assert hits(join(1), range(0, 1200, 10), 10) == 120
