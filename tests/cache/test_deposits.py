"""Payloads left on real cache-only nodes."""

import os
import signal
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from nearhit.cache.remote.deposits import Deposits
from nearhit.cache.remote.transport import protocol
from nearhit.cluster.launch import local
from nearhit.wire import WireError
from nearhit.wire.connection import Connection
from tests.cache.storage_rig import eventually, floats, scrape

MB, COUNT = 1 << 20, 1 << 16
NEVER = threading.Event()


@pytest.fixture
def cluster(tmp_path):
    with local.private(tmp_path, 0, cache_memory=16 * MB, cache_nodes=1) as cluster:
        yield cluster


@pytest.fixture
def join(cluster):
    with ExitStack() as stack:

        def join(job="job"):
            stack.callback((deposits := Deposits(cluster, job)).close)
            eventually(lambda: deposits.available)
            return deposits

        yield join


def put(deposits, names, version=0):
    for name in names:
        deposits.put({name: floats([name, version], COUNT).data.cast("B")}, NEVER)


def found(deposits, names, version=0, give_up=NEVER):
    """The names that come back. Each must be right."""
    buffers = {name: memoryview(bytearray(4 * COUNT)) for name in names}
    names = deposits.get(buffers, give_up)
    assert all(buffers[name] == floats([name, version], COUNT).tobytes() for name in names)
    return names


def test_each_client_gets_its_own_last_payloads(join):
    clients = join(), join(), join("other")
    for version, deposits in enumerate(clients):
        put(deposits, range(8), 9)
        put(deposits, range(8), version)
    for version, deposits in enumerate(clients):
        assert found(deposits, range(10), version) == set(range(8))


def test_idle_links_keep_no_buffers(join):
    put(deposits := join(), [0])
    watched = weakref.ref(buffer := floats(0, COUNT))
    assert deposits.get({0: buffer.data.cast("B")}, NEVER)
    del buffer
    assert watched() is None


def test_a_payload_that_has_changed_on_its_node_is_absent(join, cluster):
    put(deposits := join(), range(3))
    with Connection.open(cluster.members()[0].cache, cluster.secret) as link:
        link.send(protocol.Deposit("job", deposits._salted([1]), [4 * COUNT]), bytes(4 * COUNT))
        assert link.receive(protocol.Payloads)[0].present == [True]
        link.send(protocol.Deposit("job", [5], [8]), bytes(4))
        with pytest.raises(WireError):
            link.receive(protocol.Payloads)
    assert found(deposits, range(3)) == {0, 2} and not deposits.holds(1)


def test_a_cycle_that_does_not_fit_keeps_a_stable_part(join, cluster):
    deposits, kept = join(), []
    for version in range(3):
        put(deposits, range(128), version)  # twice the node's memory
        kept.append(found(deposits, range(128), version))
    assert kept[0] == kept[2] and 56 <= len(kept[2]) <= 64
    (node,) = cluster.members()
    eventually(lambda: 14 * MB <= scrape(node)["arena_bytes"] <= 16 * MB)
    deposits.close()
    eventually(lambda: not scrape(node)["arena_bytes"])


def test_a_paused_node_is_waited_for_once_and_then_used_again(join, cluster):
    put(deposits := join(), range(4))
    os.kill(pid := cluster.members()[0].pids.cache, signal.SIGSTOP)
    try:
        with ThreadPoolExecutor(1) as pool:
            first = pool.submit(found, deposits, range(4), 0, give_up := threading.Event())
            eventually(lambda: deposits._nodes.ring.peers[0].requests > 4)
            give_up.set()
            assert first.result(5) == set()
            assert pool.submit(found, deposits, range(4)).result(5) == set()
    finally:
        os.kill(pid, signal.SIGCONT)
    eventually(lambda: len(found(deposits, range(4))) == 4)
