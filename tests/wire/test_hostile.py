"""Bytes that no node would send, against both kinds of server."""

import os
import socket
import time
import tracemalloc
from contextlib import ExitStack, suppress

import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from nearhit.wire import Unauthenticated, frames, handshake
from nearhit.wire.connection import Connection
from nearhit.wire.handshake import Handshake
from nearhit.wire.server import MAX_STRANGERS
from tests.wire.echo import LIMIT, SECRET, Note, Other, frame, until_hang_up
from tests.wire.sealing import sealed


def exchange(sock, data):
    with suppress(OSError):  # it may hang up before it has heard everything
        sock.sendall(data)
        sock.shutdown(socket.SHUT_WR)
    return until_hang_up(sock)


def still_serves(address):
    with Connection.open(address, SECRET, timeout=30) as connection:
        connection.send(Other(), b"payload")
        return (connection.receive(Note)[0], connection.receive_bytes()) == (
            Note("Other"),
            b"payload",
        )


@st.composite
def damaged_frames(draw):
    headers = st.builds(Note, st.text(max_size=20), st.lists(st.integers(0, 2**63), max_size=5))
    pieces = draw(
        st.lists(st.builds(frame, headers, st.binary(max_size=30)), min_size=1, max_size=3)
    )
    data = bytearray(b"".join(pieces))
    for _ in range(draw(st.integers(0, 4))):
        start = draw(st.integers(0, len(data)))
        data[start : start + draw(st.integers(0, 4))] = draw(st.binary(max_size=4))
    return bytes(data[: draw(st.integers(0, len(data)) | st.none())])


def raw_frame(header):
    return frames.PREFIX.pack(len(header), 0) + header


@settings(max_examples=int(os.environ.get("NEARHIT_FUZZ_EXAMPLES", 400)))
@given(data=damaged_frames() | st.binary(max_size=200) | st.binary(max_size=50).map(raw_frame))
@example(data=raw_frame(b"\x82\xa4type\xa5Other\xa8anything\x81\xa1a" + b"\x91" * 100_000))
@example(data=raw_frame(b"\x82\xa4type\xa4Note\xa7numbers\xdd\xff\xff\xff\xff"))
@example(data=raw_frame(b"\x82\xa4type\xa4Note\xa4text\xa2\xff\xfe"))
@example(data=raw_frame(b"\x82\xa4type\xa5Other\xa8anything\x81\xa1a\x81\x80\x00"))
@example(data=raw_frame(b"\x82\xa4type\xa5Other\xa8anything\x81\xa1a\xd7\xff" + b"\xff" * 8))
def test_any_bytes_from_a_member_end_in_answers_or_a_hang_up(address, data):
    with Connection.open(address, SECRET, timeout=30) as connection:
        exchange(connection.socket, sealed(connection, data))
    assert still_serves(address)


@given(st.booleans(), st.binary(max_size=100))
def test_a_stranger_gets_at_most_a_challenge(address, polite, data):
    opening = Handshake(b"guess", client=True).opening if polite else b""
    with socket.create_connection(address) as sock:
        answer = exchange(sock, opening + data + frame(Note("let me in")))
    assert len(answer) <= 56
    assert not any(answer[24:]), "a proof would let it guess the secret at leisure"


def test_frames_split_at_every_byte_are_reassembled(address):
    with Connection.open(address, SECRET, timeout=30) as connection:
        for byte in sealed(connection, frame(Note("a"), b"one") + frame(Other(), b"two")):
            connection.socket.send(bytes([byte]))
            time.sleep(0.001)
        for expected in [(Note("Note"), b"one"), (Note("Other"), b"two")]:
            assert (connection.receive(Note)[0], connection.receive_bytes()) == expected


@pytest.mark.parametrize(
    "data",
    [
        frames.PREFIX.pack(2**32 - 1, 0),
        frames.PREFIX.pack(0, 0),
        frames.PREFIX.pack(1, 2**64 - 1),
        frames.encode_head(Note(""), LIMIT + 1),
        raw_frame(b"\x82\xa4type\xa4Note\xa7numbers\xdd\x7f\xff\xff\xff"),
    ],
)
def test_sizes_that_are_too_large_are_refused_before_they_arrive_or_are_allocated(address, data):
    with Connection.open(address, SECRET, timeout=30) as connection:
        tracemalloc.start()
        connection.socket.sendall(sealed(connection, data))
        answer = until_hang_up(connection.socket)
        _, peak = tracemalloc.get_traced_memory()
        tracemalloc.stop()
    assert answer == b""
    assert peak < LIMIT


def test_a_recorded_handshake_cannot_be_replayed_or_reflected(address):
    client = Handshake(SECRET, client=True)
    with socket.create_connection(address) as sock:
        sock.sendall(client.opening)
        recorded = client.feed(sock.recv(client.wanted, socket.MSG_WAITALL))
        servers = sock.sendall(recorded) or sock.recv(32, socket.MSG_WAITALL)
    for proof in (recorded, servers):
        with socket.create_connection(address) as sock:
            sock.sendall(client.opening)
            sock.recv(24, socket.MSG_WAITALL)
            assert not any(exchange(sock, proof + frame(Other())))


def test_a_stranger_that_trickles_is_dropped_at_the_deadline(address, monkeypatch):
    monkeypatch.setattr(handshake, "TIMEOUT", 0.2)
    with socket.create_connection(address) as sock, pytest.raises(ConnectionError):
        for byte in Handshake(SECRET, client=True).opening + bytes(31):
            sock.send(bytes([byte]))
            time.sleep(0.1)


def test_silent_strangers_do_not_lock_members_out(address):
    with ExitStack() as stack:
        for _ in range(MAX_STRANGERS + 50):
            stack.enter_context(socket.create_connection(address))
        assert still_serves(address)


def test_another_protocol_version_is_named():
    opening = bytearray(Handshake(SECRET, client=True).opening)
    opening[7] += 1
    with pytest.raises(Unauthenticated, match=r"another release .* version 8, not 7"):
        Handshake(SECRET, client=False).feed(bytes(opening))
