"""Stores on a real local cluster."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import msgspec
import numpy as np
import psutil
import pytest

import nearhit
from nearhit.cache.remote.fetch import SOCKETS_ONLY_VARIABLE
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.peers import RoundTrip
from nearhit.cache.store import EntryStore, StoreUsage
from nearhit.cluster.launch import local
from nearhit.errors import NearhitError
from nearhit.wire import WireError, WireTimeout, frames
from nearhit.wire.connection import Connection
from tests.cache.remote_rig import COUNT, MB, fill, hits, paused
from tests.cache.storage_rig import costing, eventually, floats, get, scope, scrape, soon
from tests.wire.sealing import sealed


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    with local.private(tmp_path_factory.mktemp("cluster"), 3, cache_memory=512 * MB) as cluster:
        yield cluster


@pytest.fixture
def own_cluster(tmp_path):
    with local.private(tmp_path, 3, cache_memory=64 * MB) as cluster:
        yield cluster


@pytest.fixture
def join(request, monkeypatch):
    """Opens stores of this test's job, which reach other nodes over sockets."""
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, "1")
    own = "own_cluster" in request.fixturenames
    cluster = request.getfixturevalue("own_cluster" if own else "shared_cluster")
    with contextlib.ExitStack() as stack:

        def open_store(node, job=request.node.name, memory=None):
            store = EntryStore(cluster, job, f"node{node}", memory)
            stack.callback(store.close)
            return store

        yield open_store


def misses_in_time(cache, x):
    """Whether the index answered any of 50 lookups, none of which may hit.

    After one late answer the rest are late at once, for as long as that answer is outstanding.
    """
    look, late = cache.operator("f").lookup, cache.stats()["late"]
    assert all(look(x, location=7) is None for _ in range(50))
    return cache.stats()["late"] - late < 50


@pytest.mark.parametrize("sockets", ["", "1"])
def test_a_result_is_reused_on_another_node_but_not_by_another_job_or_geometry(
    shared_cluster, monkeypatch, sockets
):
    monkeypatch.setenv(SOCKETS_ONLY_VARIABLE, sockets)
    x, y = floats(1, 4096), floats(2, COUNT)

    def connect(node, job="scan", tilt=20):
        return nearhit.connect(
            shared_cluster.spec,
            job=job + sockets,
            geometry={"tilt": tilt},
            tolerance=0.01,
            node=node,
        )

    with connect("node0") as maker, connect("node1") as user:
        maker.operator("f").put(x, y, location=7)
        assert maker.flush(20)
        for other in (connect("node1", job="other"), connect("node0", tilt=21)):
            with other:
                eventually(partial(misses_in_time, other, x))
        look = user.operator("f", solver="unchecked").lookup
        (result,) = eventually(lambda: [r for r in [look(x * 1.001, location=7)] if r is not None])
        assert np.array_equal(result, y)
        stats = user.stats()  # a payload that came too late to count is kept, and hits next time
        kept = stats["late"] and stats["store"]["entries"] == 1
        counted = {(each["hits_remote"], each["hits_local"]) for each in (stats, stats["store"])}
        assert counted == {(1, 0)} or (kept and counted == {(0, 1)}), stats
        assert look(x * 1.02, location=7) is None
        assert look(x, location=8) is None


@pytest.mark.parametrize("count", [0, 10, COUNT, 2560 * 2560 * 2])
def test_payloads_of_any_size_cross_nodes(join, count):
    fill(join(0), [1], count)
    assert hits(join(1), [1], count) == 1


def test_keys_spread_over_all_shards_and_one_batch_finds_them(join, shared_cluster):
    before = [scrape(member)["keys_published"] for member in shared_cluster.members()]
    fill(join(0), range(900), 2000)
    after = [scrape(member)["keys_published"] for member in shared_cluster.members()]
    assert min(np.subtract(after, before)) > 200
    user, keys = join(1), np.array([floats(i) for i in range(1000)])
    found = user.find_many([scope(i) for i in range(1000)], keys, 0.0, 1, soon())
    assert [len(entries) for entries in found] == [1] * 900 + [0] * 100
    outs = np.empty((200, 2000), np.float32)
    assert all(user.read_many([entries[0] for entries in found[:200]], list(outs), soon()))
    assert np.array_equal(outs, [floats(i + 1, 2000) for i in range(200)])


def test_a_blend_may_mix_own_and_distant_entries(join):
    fill(join(0), [1])
    user, out = join(1), np.empty(COUNT, np.float32)
    (distant,) = user.find(scope(1), floats(1), 0.0, 1, soon())
    own = user.put(scope(1), floats(5), floats(6, COUNT))
    assert user.blend([own, distant], [2.0, -1.0], out, soon())
    np.testing.assert_allclose(out, 2 * floats(6, COUNT) - floats(2, COUNT), atol=1e-6)


def test_an_overwritten_entry_is_a_miss_and_leaves_the_index(join):
    maker, user = join(0), join(1)
    fill(maker, [1])
    (proposed,) = user.find(scope(1), floats(1), 0.0, 1, soon())
    maker.supersede(maker.find(scope(1), floats(1), 0.0, 1, soon())[0])
    fill(maker, [2])
    assert not user.read(proposed, np.empty(COUNT, np.float32), soon())
    assert user.find(scope(1), floats(1), 0.0, 1, soon()) == []


@pytest.mark.parametrize("field", ["scope", "key_bytes", "metadata", "size"])
def test_a_lying_index_costs_only_hits(join, shared_cluster, request, field):
    maker, user = join(0), join(1)
    entry = maker.put(scope(1), floats(1), floats(2, COUNT), b"note")
    assert maker.flush(20)
    lie = {"scope": scope(2), "key_bytes": floats(2).tobytes(), "metadata": b"", "size": 4}[field]
    forged = msgspec.structs.replace(entry, id=1, **{field: lie})
    forged.bucket = int.from_bytes(forged.scope[:8], "little") % 2**63
    if field in ("scope", "key_bytes"):
        forged.seal = forged.description_sum()
    for member in shared_cluster.members():
        with Connection.open(member.cache, shared_cluster.secret) as link:
            link.send(protocol.Publish(request.node.name, [forged], [(b"", entry.id)]))
            link.receive(protocol.Done)
    assert get(user, forged.scope, forged.key, COUNT) is None


def test_a_node_serves_an_arena_only_to_its_job(join):
    maker = join(0)
    fill(maker, [1])
    (entry,) = join(1).find(scope(1), floats(1), 0.0, 1, soon())
    assert not join(1, job="another").read(entry, np.empty(COUNT, np.float32), soon())


def test_entries_outlive_their_client(join):
    maker = join(0)
    fill(maker, range(5))
    maker.close()
    assert hits(join(1), range(5)) == 5


def test_a_fetched_payload_is_kept_and_so_fetched_once(join):
    fill(join(0), [1])
    user = join(1)
    eventually(lambda: hits(user, [1]) and user.stats()["entries"])
    assert hits(user, [1], reach="local") == 1


def test_a_hot_scope_is_mirrored_and_the_mirror_follows_changes(join):
    maker, user = join(0), join(1)
    keys = np.array([floats(i) for i in range(300)])
    entries = maker.put_many([scope(0)] * 200, keys[:200], keys[:200, :8].copy())
    assert maker.flush(20)

    def found():
        answers = user.find_many([scope(0)] * 300, keys, 0.0, 1, soon())
        return [i for i, answer in enumerate(answers) if answer]

    eventually(lambda: found() == list(range(200)) and user.stats()["mirrored"])
    maker.supersede(entries[0])
    maker.put(scope(0), keys[250], floats(0))
    assert maker.flush(20)
    assert found() == [*range(1, 200), 250]
    requests = user.stats()["requests"]
    assert all(found() for _ in range(100))
    assert user.stats()["requests"] - requests < 50


def test_a_partitioned_scope_spreads_and_near_keys_are_found(join, shared_cluster):
    usage, random = StoreUsage(spread=0.07), np.random.default_rng(0)
    keys = random.standard_normal((1500, 512), np.float32)
    maker, user = join(0), join(1)
    before = [scrape(member)["keys_published"] for member in shared_cluster.members()]
    maker.put_many([scope(0)] * 1500, keys, keys[:, :8].copy(), usage=usage)
    assert maker.flush(20)
    after = [scrape(member)["keys_published"] for member in shared_cluster.members()]
    assert min(np.subtract(after, before)) > 300
    radii = 0.07 * np.linalg.norm(keys, axis=1)
    change = random.standard_normal(keys.shape)
    near = keys + change * (0.99 * radii / np.linalg.norm(change, axis=1))[:, None]
    for store in (maker, user):
        found = store.find_many([scope(0)] * 1500, near, radii, 1, soon(), usage)
        assert sum(map(bool, found)) >= 0.95 * 1500


def test_searches_that_find_nothing_dwindle_and_come_back_with_hits(join):
    usage, user = costing(0.001), join(1)
    assert hits(user, range(3000), usage=usage, reach="paying") == 0
    assert user.stats()["requests"] < 1000
    fill(join(0), range(200), 10)
    usage.recompute = 0.5
    assert hits(user, range(200), 10, usage=usage, reach="paying") > 150


def test_a_fetch_that_costs_more_than_recomputing_is_not_made(join, monkeypatch):
    monkeypatch.setattr(RoundTrip, "within", lambda *_: True)  # which alone would rule it out
    fill(join(0), range(40), MB)
    user, usage = join(1, memory=0), costing(1e-5)
    fetched = 0
    for i in range(40):
        usage.searches.record(saved=1.0)
        fetched += hits(user, [i], MB, usage=usage, reach="paying")
    assert 1 <= fetched <= 3
    assert hits(user, range(40), MB) == 40


@pytest.mark.parametrize("more_cores", [False, True])
def test_a_lookup_brings_in_no_new_memory_to_keep_what_it_fetched(join, monkeypatch, more_cores):
    maker, user, touchers = join(0), join(1), set()
    fill(maker, range(20))
    user._own_entries.arena._has_more_cores = more_cores
    monkeypatch.setattr(
        "nearhit.libc.populate_huge", lambda *_: touchers.add(threading.get_ident())
    )
    eventually(lambda: hits(user, range(20)) == user.stats()["entries"] == 20)
    assert touchers and threading.get_ident() not in touchers


def test_a_paused_shard_gets_one_request_in_all_unless_a_chore_overlaps_it(
    own_cluster, join, monkeypatch
):
    maker, user = join(0), join(1)
    fill(maker, range(60), 10)
    victim, first_wait_ended = user._remote.placement.peers["node2"], threading.Event()
    ready, failed, caller = victim.ready, victim.failed, threading.get_ident()

    def holding_chores(patient=False):
        if threading.get_ident() != caller:
            first_wait_ended.wait(60)
        return ready(patient)

    monkeypatch.setattr(victim, "ready", holding_chores)
    assert hits(user, range(60), 10) == 60
    monkeypatch.setattr(victim, "failed", lambda link: (failed(link), first_wait_ended.set()))
    with paused(own_cluster.members()[2].pids.cache):
        asked = victim.requests
        assert 20 < hits(user, range(60), 10, seconds=0.2) < 60
        eventually(lambda: hits(user, range(60), 10, seconds=0.2) == 60)
        assert victim.requests == asked + 1


def test_a_paused_shard_is_asked_once_and_then_moves(own_cluster, join, monkeypatch):
    maker, user = join(0), join(1)
    fill(maker, range(60), 10)
    assert hits(user, range(60), 10) == 60
    victim = user._remote.placement.peers["node2"]
    borrow, askers = victim.borrow, []

    def noting(deadline):
        askers.append(threading.current_thread())
        return borrow(deadline)

    with paused(own_cluster.members()[2].pids.cache):
        monkeypatch.setattr(victim, "borrow", noting)
        assert 20 < hits(user, range(60), 10, seconds=0.2) < 60
        # A background chore may ask too, before the first wait has ended. But none asks again.
        assert threading.current_thread() in askers and len(askers) == len(set(askers))
        with ThreadPoolExecutor(1) as other:  # nor does one that had not asked yet
            assert other.submit(hits, user, range(60), 10, seconds=0.2).result() > 20
            assert other.submit(threading.current_thread).result() not in askers
        eventually(lambda: hits(user, range(60), 10, seconds=0.2) == 60)
    eventually(lambda: len(user._remote.placement.ring.peers) == 3)
    eventually(lambda: hits(user, range(60), 10) == 60)


def test_a_client_needs_nothing_of_its_own_cache_process(own_cluster, join):
    with paused(own_cluster.members()[0].pids.cache):
        store = join(0)
        for i in range(30):
            assert store.put(scope(i), floats(i), floats(i + 1, COUNT))
        assert not store.flush(0.05)
        assert hits(store, range(30)) == 30


def test_a_killed_cache_process_is_refilled(own_cluster, join):
    maker, user = join(0), join(1, memory=0)
    fill(maker, range(30))
    assert hits(user, range(30)) == 30
    for member in own_cluster.members():
        os.kill(member.pids.cache, signal.SIGKILL)
    eventually(lambda: hits(user, range(30), seconds=0.2) == 30)


def test_jobs_share_a_nodes_memory_equally_however_many_clients_they_have(own_cluster, join):
    greedy = [join(0, job="greedy") for _ in range(3)]
    modest = join(0, job="modest")
    for store in (*greedy, modest):
        for i in range(70):
            store.put(scope(i), floats(i), np.zeros(MB, np.uint8))
    eventually(lambda: modest.capacity == 32 * MB)
    eventually(lambda: all(store.capacity == 32 * MB // 3 for store in greedy))
    eventually(lambda: greedy[0].stats()["bytes"] <= 32 * MB // 3)
    for store in greedy:
        store.close()
    eventually(lambda: modest.capacity == 64 * MB)


def test_a_killed_clients_memory_is_freed_when_another_needs_it(own_cluster, join):
    code = (
        "import sys, time, numpy, nearhit\n"
        "cache = nearhit.connect(sys.argv[1], job='a', geometry=1, tolerance=0.1, node='node0')\n"
        "cache.operator('f').put(numpy.ones(9), numpy.ones(5_000_000))\n"
        "time.sleep(100)"
    )
    member = own_cluster.members()[0]

    def arenas():
        maps = psutil.Process(member.pids.cache).memory_maps()
        return sum("memfd:nearhit" in each.path for each in maps)

    with subprocess.Popen([sys.executable, "-c", code, own_cluster.spec]) as client:
        try:
            eventually(lambda: scrape(member)["arena_bytes"] > 30 * MB)
        finally:
            client.kill()
    assert arenas() == 1
    store = join(0)
    eventually(lambda: store.capacity == 64 * MB and scrape(member)["keys"] >= 0)
    fill(store, range(20), MB // 4)
    eventually(lambda: 0 < scrape(member)["arena_bytes"] < 30 * MB)
    assert arenas() == 1


@pytest.mark.parametrize(
    ("request_", "payload"),
    [
        (protocol.Query("job", 1.0, b"", [[1], [2]], [1.0], 1), bytes(16)),
        (protocol.Query("job", 1.0, b"", [[1]], [1.0], 1), bytes(3)),
        (protocol.Query("job", 1.0, b"", [[1]], [1.0], 0), bytes(4)),
        (protocol.Query("job", 1.0, b"", [[1]] * 300, [1.0] * 300, 1), bytes(1200)),
        ({"not": "a request"}, b""),
    ],
)
def test_a_malformed_request_ends_only_its_own_link(shared_cluster, request_, payload):
    member = shared_cluster.members()[0]
    with Connection.open(member.cache, shared_cluster.secret) as link, pytest.raises(WireError):
        link.send(request_, payload)
        link.receive(protocol.Reply)
    assert scrape(member)["connections_refused"] >= 1


def test_an_expired_query_is_shed(shared_cluster):
    with Connection.open(shared_cluster.members()[0].cache, shared_cluster.secret) as link:
        link.send(protocol.Query("job", -1.0, b"", [[1]], [1.0], 1), bytes(4))
        assert link.receive(protocol.Reply) == (protocol.Shed(), 0)


def test_an_unknown_node_is_refused(shared_cluster):
    with pytest.raises(NearhitError, match=r"no node 'node9'.*node0"):
        EntryStore(shared_cluster, "job", "node9")


def test_a_closed_store_leaves_no_thread_or_descriptor(join):
    def held():
        return psutil.Process().num_fds(), psutil.Process().num_threads()

    time.sleep(0.6)  # for those of earlier tests to end
    files, threads = held()
    maker, user = join(0), join(1)
    fill(maker, range(10))
    assert hits(user, range(10)) == 10
    assert hits(user, [99] * 40) == 0
    maker.close()
    user.close()
    eventually(lambda: held()[0] <= files + 2 and held()[1] <= threads)


def test_the_cache_process_loads_nothing_heavy():
    code = "import sys, nearhit.cache.server.service; print({'numpy', 'scipy'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "set()\n"


def test_an_arena_that_its_node_has_yet_to_hear_of_keeps_its_entries_in_the_index(join):
    fill(join(0), [1])
    user = join(1)
    (entry,) = user.find(scope(1), floats(1), 0.0, 1, soon())
    unheard = msgspec.structs.replace(entry, holder=msgspec.structs.replace(entry.holder, arena=1))
    assert not user.read(unheard, np.empty(COUNT, np.float32), soon())
    assert user.flush(20)
    assert hits(user, [1]) == 1


def test_damaged_requests_leave_the_cache_process_serving(own_cluster, join):
    maker, member = join(0), own_cluster.members()[0]
    entry, random = maker.put(scope(0), floats(0, 4), floats(0, COUNT)), np.random.default_rng(0)
    requests = [
        protocol.Query("x", 1.0, b"", [[entry.bucket]], [1.0], 1),
        protocol.Publish("x", [entry], [(b"", 5)]),
        protocol.Subscribe("x", entry.scope, entry.bucket, 1 << 20),
        protocol.Fetch("x", 1.0, [(entry.holder.arena, entry.extents, entry.size)]),
    ]
    for request in requests * 100:
        frame = bytearray(frames.encode_head(request, 16) + bytes(16))
        frame[random.integers(frames.PREFIX.size, len(frame))] = random.integers(256)
        with Connection.open(member.cache, own_cluster.secret) as link:
            link.socket.sendall(sealed(link, frame))
            try:
                link.receive(protocol.Reply)
            except WireError as error:
                assert not isinstance(error, WireTimeout)
    fill(maker, range(1, 10))
    assert hits(join(1), range(1, 10)) == 9
    assert own_cluster.members()[0].pids.cache == member.pids.cache


def test_closed_clients_leave_no_descriptors_and_few_mappings_behind(own_cluster):
    processes = psutil.Process(), psutil.Process(own_cluster.members()[0].pids.cache)

    def come_and_go(jobs):
        for job in jobs:
            store = EntryStore(own_cluster, f"job{job}", "node0", 64 << 10)
            fill(store, [job], 10)
            store.close()

    come_and_go([0])
    before = [process.num_fds() for process in processes]
    come_and_go(range(1, 160))
    eventually(lambda: all(p.num_fds() <= n + 3 for p, n in zip(processes, before, strict=True)))
    assert sum("memfd:nearhit" in each.path for each in processes[1].memory_maps()) <= 128
