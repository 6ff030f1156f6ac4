"""No message is believed if a bit of it has changed, on one machine or between machines."""

import hashlib
import socket
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest

from nearhit import NearhitError
from nearhit.cluster.membership.member import Member
from nearhit.jobs.client import reaching
from nearhit.jobs.worker.listener import Listener
from nearhit.team.mesh import Mesh, MeshBroken
from nearhit.wire import Unauthenticated, WireError, frames, handshake
from nearhit.wire.connection import Connection
from tests.wire.echo import SECRET, Note, frame, until_hang_up
from tests.wire.proxy import flipping
from tests.wire.sealing import sealed

HANDSHAKE = 56
HOSTS = ["127.0.0.1", "127.0.0.2"]
"""A caller of the second has another address than its peer, as between machines."""


@pytest.mark.parametrize("host", HOSTS)
@pytest.mark.parametrize("towards_server", [True, False])
def test_a_flipped_bit_anywhere_in_a_frame_ends_the_connection(address, host, towards_server):
    payload = bytes(range(40))
    for at in range(HANDSHAKE + frames.PREFIX.size, HANDSHAKE + len(frame(Note("Note"), payload))):
        with (
            flipping(address, at, towards_server, host) as way,
            Connection.open(way, SECRET, timeout=30) as connection,
            pytest.raises(WireError),
        ):
            connection.send(Note("Note"), payload)
            connection.receive(Note)
            connection.receive_bytes()


def test_the_last_byte_of_a_payload_that_is_read_in_parts_is_checked_too(address):
    with (
        flipping(address, 90_000, towards_server=False) as way,
        Connection.open(way, SECRET, timeout=30) as connection,
    ):
        connection.send(Note(""), bytes(100_000))
        connection.receive(Note)
        connection.receive_into(bytearray(99_999))
        with pytest.raises(WireError, match="damaged"):
            connection.receive_into(bytearray(1))


def test_a_frame_cannot_be_repeated_or_moved_to_another_connection(address):
    with Connection.open(address, SECRET, 30) as first, Connection.open(address, SECRET) as second:
        first.socket.sendall(recorded := sealed(first, frame(Note("once"))))
        assert first.receive(Note)[0] == Note("Note")
        for connection in (first, second):
            connection.socket.sendall(recorded)
            assert until_hang_up(connection.socket) == b""


@pytest.mark.parametrize("host", HOSTS)
@pytest.mark.parametrize("at", [200, 5_000, 300_000])
@pytest.mark.parametrize("expected", [False, True])
def test_a_damaged_message_between_workers_ends_the_epoch(host, at, expected):
    doors = [Listener("127.0.0.1", "127.0.0.1", SECRET) for _ in range(2)]
    meshes, tag = [Mesh(rank, ["node0", "node1"]) for rank in range(2)], ("rows", 0, 0)
    with flipping(doors[1].endpoint.address, at, host=host) as way:
        endpoints = [doors[0].endpoint, msgspec.structs.replace(doors[1].endpoint, address=way)]
        for door, mesh in zip(doors, meshes, strict=True):
            door.open_mesh(1, mesh, endpoints)
        try:
            with pytest.raises(MeshBroken):
                if expected:
                    meshes[1].expect(0, tag, [np.empty(100_000, "f4")])
                meshes[0].post(1, tag, np.ones(100_000, "f4"))
                meshes[1].receive(0, tag)
            assert at < 5_000 or "damaged" in meshes[1].ending.reason
        finally:
            for mesh in meshes:
                mesh.end("the test is over")


def test_a_wrong_secret_is_named_to_the_caller(address):
    with pytest.raises(Unauthenticated, match="different cluster secret"):
        Connection.open(address, b"t" * 32, timeout=30)


def test_a_guess_at_a_short_secret_takes_the_stretching(monkeypatch):
    monkeypatch.setattr(hashlib, "scrypt", lambda *_, **__: 1 / 0)
    with pytest.raises(ZeroDivisionError):
        handshake.Handshake(b"a secret of few words", client=True)


class Roster:
    spec = "the cluster"

    def __init__(self, *members):
        self.members = lambda: members


def test_a_running_node_of_another_release_is_named_and_a_stale_row_is_not(address):
    def answer_as_version_1():
        with old.accept()[0] as sock:
            sock.sendall(sock.recv(24, socket.MSG_WAITALL) + bytes(32))

    stale = Member(name="stale", control=address)  # a node of today's has its port by now
    current = Member(name="new", control=address, protocol=handshake.VERSION)
    reaching.check_releases(Roster(stale, current))
    with socket.create_server(("127.0.0.1", 0)) as old, ThreadPoolExecutor() as pool:
        pool.submit(answer_as_version_1)
        running = Member(name="node7", control=old.getsockname(), up=False)
        with pytest.raises(NearhitError, match=r"another release .*: node7\. Stop"):
            reaching.check_releases(Roster(stale, running, current))


def test_a_command_needs_a_route_to_only_one_node(monkeypatch):
    def look_up(host, *rest, real=socket.getaddrinfo, **options):
        if host == "gone":
            raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")
        return real(host, *rest, **options)

    monkeypatch.setattr(socket, "getaddrinfo", look_up)
    near, gone = Member(name="a", agent=("127.0.0.1", 9)), Member(name="b", agent=("gone", 9))
    assert reaching.facing([near, gone]) == "127.0.0.1"
    with pytest.raises(NearhitError, match="node b is at gone: Name or service not known"):
        reaching.facing([gone])
