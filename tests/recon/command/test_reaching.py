"""Nodes reach the command that serves them, and only nodes of one release run together."""

import socket
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import nearhit
from nearhit.cluster.handle import Cluster
from nearhit.cluster.launch import local
from nearhit.cluster.membership import roster
from nearhit.cluster.membership.member import Member
from nearhit.jobs.client import reaching
from tests.recon.jobs import TILT, read, simulate
from tests.recon.killed_commands import BLIND, at_start

ANOTHER_SCAN = """
from nearhit.recon.job import scan_stamp
scan_stamp.file_status = lambda path: (0, 0, 0)
"""
ROUTES = {"far": "192.0.2.1", "here": "127.0.0.1", "127.0.0.1": "127.0.0.1"}
"""The address from which each host is reached. Debian gives a machine's own name to loopback."""


@pytest.fixture
def at(monkeypatch):
    class Routed(socket.socket):
        def connect(self, address):
            self.getsockname = lambda: (ROUTES[address[0]], 0)

    monkeypatch.setattr(socket, "socket", Routed)
    monkeypatch.setattr(socket, "getaddrinfo", lambda *address, **_: [(socket.AF_INET, address)])
    return lambda *hosts: [Member(name=h, agent=(h, 1), control=(h, 2)) for h in hosts]


def test_the_command_faces_the_nodes_on_other_machines(at):
    assert reaching.facing(at("far", "here")) == reaching.facing(at("here", "far")) == ROUTES["far"]


@pytest.mark.parametrize("host", ["here", "127.0.0.1"])
def test_beside_its_own_machines_nodes_it_goes_by_their_name(at, host):
    with reaching.serve(at(host), bytes(32), print) as server:
        assert server.address[0] == host
        assert (server._listener.getsockname()[0] == "127.0.0.1") == (host == "127.0.0.1")


def test_cluster_up_adds_no_node_to_those_of_another_release(tmp_path):
    def answer_as_version_1():
        with old.accept()[0] as sock:
            sock.sendall(sock.recv(24, socket.MSG_WAITALL) + bytes(32))

    cluster = Cluster.open(tmp_path / "c", create=True)
    with socket.create_server(("127.0.0.1", 0)) as old, ThreadPoolExecutor() as pool:
        old.settimeout(60)
        pool.submit(answer_as_version_1)
        cluster.registry.publish(roster.joined([Member(name="old", control=old.getsockname())]))
        try:
            with pytest.raises(nearhit.NearhitError, match="runs another release"):
                local.up(cluster.spec, 2)
            assert len(cluster.members()) == 1
        finally:
            local.down(cluster.spec)


@pytest.fixture(scope="module")
def limited(tmp_path_factory):
    """Two nodes under a memory limit that see none of the command's files, and a wide scan."""
    folder = tmp_path_factory.mktemp("limited")
    simulate(folder / "wide.h5", sample_width=2)
    with pytest.MonkeyPatch.context() as patch:
        at_start(folder, patch, BLIND + ANOTHER_SCAN)
        local.up(folder / "c", 2, memory=600 << 20)
    yield folder
    local.down(folder / "c")


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"reconstruction_type": "fbp"},
        {"ray_weights": "counts", "rotation_axis_roll": 1.0, "detector_blur": 0.5},
        {"region": "8:24,8:24"},
    ],
)
def test_nodes_with_a_memory_limit_and_no_shared_files_solve_a_wide_scan(
    limited, tmp_path, options
):
    given = {"lamino_angle": TILT, "slices": 8, "iterations": 3, "no_cache": True} | options
    given |= {"scan": limited / "wide.h5", "no_checks": True}
    nearhit.reconstruct(out=tmp_path / "served.h5", cluster=limited / "c", **given)
    assert nearhit.reconstruct(out=tmp_path / "own.h5", nodes=1, **given).parameters["grid"] > 64
    np.testing.assert_array_equal(read(tmp_path / "served.h5"), read(tmp_path / "own.h5"))
