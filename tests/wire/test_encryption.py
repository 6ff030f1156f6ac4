"""Between machines nothing can be read, changed, repeated or moved, and no nonce comes twice."""

import hmac
import os
import random
import socket
import struct
from contextlib import suppress

import msgspec
import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from nearhit.jobs.worker.listener import Listener
from nearhit.team.mesh import Mesh
from nearhit.wire import Unauthenticated, WireError, encryption
from nearhit.wire.connection import Connection
from nearhit.wire.encryption import RECORD_SIZE, EncryptingSeal
from nearhit.wire.frames import Damaged, byte_views, drop_front
from nearhit.wire.handshake import Handshake
from tests.wire.echo import SECRET, Note
from tests.wire.proxy import flipping

ELSEWHERE = "127.0.0.2"
"""Its caller has another address, as between machines."""
PRIVATE = b"a private sample"


def shake_hands(client_asks=True, server_asks=True, tamper=lambda message: message):
    client = Handshake(SECRET, client=True, encrypts=client_asks)
    server = Handshake(SECRET, client=False, encrypts=server_asks)
    hello = server.feed(tamper(client.opening))
    client.feed(server.feed(client.feed(hello)))
    return client, server, client.opening + hello


def records(seal, *messages):
    return [b"".join(batch) for each in messages for batch in seal.pack([memoryview(each)])]


def test_records_are_as_the_manual_describes_them(monkeypatch):
    monkeypatch.setattr(encryption, "RECORDS_A_KEY", 2)
    client, server, hellos = shake_hands()
    for end, label in ((client, b"from client"), (server, b"from server")):
        key = hmac.digest(SECRET, label + hellos, "sha256")
        for number, record in enumerate(records(end.sending, *[PRIVATE] * 5), 1):
            assert record[:8] == struct.pack("<Ii", len(PRIVATE), ~len(PRIVATE))
            nonce = number.to_bytes(12, "little")
            assert AESGCM(key).decrypt(nonce, record[8:], record[:8]) == PRIVATE
            key = key if number % 2 else hmac.digest(key, b"next key", "sha256")


@pytest.mark.parametrize("misuse", ["repeated", "skipped", "reflected", "moved"])
def test_a_record_counts_only_in_its_own_place(misuse):
    client, server, _ = shake_hands()
    first, second = records(client.sending, b"one", b"two")
    reader, data = {
        "repeated": (server, first + first),
        "skipped": (server, second),
        "reflected": (client, first),
        "moved": (shake_hands()[1], first),
    }[misuse]
    for _ in range(2):
        with pytest.raises(Damaged):
            reader.receiving.unpack(data)


def test_any_flipped_bit_of_a_record_shows_without_waiting_for_more():
    for bit in range(8 * (8 + 3 + 16)):
        client, server, _ = shake_hands()
        record = bytearray(records(client.sending, b"one")[0])
        record[bit // 8] ^= 1 << bit % 8
        with pytest.raises(Damaged):
            server.receiving.unpack(record)


def test_either_end_can_insist_and_nobody_between_can_turn_it_off():
    for asks in ((True, False), (False, True)):
        assert all(isinstance(end.sending, EncryptingSeal) for end in shake_hands(*asks)[:2])
    with pytest.raises(Unauthenticated):
        shake_hands(True, False, lambda hello: hello[:8] + b"\0" + hello[9:])


def test_a_forked_process_cannot_repeat_its_parents_nonces(monkeypatch):
    client, _, _ = shake_hands()
    monkeypatch.setattr(os, "getpid", lambda: 0)
    with pytest.raises(WireError, match="forked"):
        records(client.sending, b"one")


@pytest.mark.parametrize("seed", range(5))
def test_buffers_of_any_sizes_cross_a_socket_that_takes_little_at_a_time(seed):
    chance, (client, server, _) = random.Random(seed), shake_hands()
    sizes = chance.choices([1, 70, 5000, 70_000, RECORD_SIZE, 2 * RECORD_SIZE + 1], k=12)
    sent = [chance.randbytes(size) for size in sizes]
    received = [bytearray(size) for size in chance.sample(sizes, len(sizes))]
    unsent, unfilled = byte_views(sent), byte_views(received)
    near, far = socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    with near, far:
        near.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 5000)
        while unfilled:
            with suppress(BlockingIOError):
                drop_front(unsent, client.sending.send(near, unsent))
            with suppress(BlockingIOError):
                drop_front(unfilled, server.receiving.receive(far, unfilled[:2]))
    assert b"".join(received) == b"".join(sent)


@pytest.mark.parametrize(("host", "is_readable"), [("127.0.0.1", True), (ELSEWHERE, False)])
def test_frames_between_machines_cannot_be_overheard(address, host, is_readable):
    overheard, payload = bytearray(), PRIVATE * 50_000
    with (
        flipping(address, -1, host=host, overheard=overheard) as way,
        Connection.open(way, SECRET, 30) as connection,
    ):
        connection.send(Note(PRIVATE.decode()), payload)
        assert (connection.receive(Note)[0], connection.receive_bytes()) == (Note("Note"), payload)
    assert (PRIVATE in overheard, b"Note" in overheard) == (is_readable, is_readable)


def test_nor_can_the_messages_of_workers():
    doors = [Listener("127.0.0.1", "127.0.0.1", SECRET) for _ in range(2)]
    meshes, overheard = [Mesh(rank, ["node0", "node1"]) for rank in range(2)], bytearray()
    messages = [np.frombuffer(PRIVATE * count, np.uint8) for count in (1, 0, 300_000, 9, 65_536)]
    with flipping(doors[1].endpoint.address, -1, host=ELSEWHERE, overheard=overheard) as way:
        endpoints = [doors[0].endpoint, msgspec.structs.replace(doors[1].endpoint, address=way)]
        for door, mesh in zip(doors, meshes, strict=True):
            door.open_mesh(1, mesh, endpoints)
        try:
            for number, message in enumerate(messages):
                meshes[0].post(1, ("rows", number, 0), message)
            for number, message in enumerate(messages):
                np.testing.assert_array_equal(meshes[1].receive(0, ("rows", number, 0)), message)
        finally:
            for mesh in meshes:
                mesh.end("the test is over")
    assert len(overheard) > 5e6 and PRIVATE not in overheard
