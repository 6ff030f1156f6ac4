import asyncio
import socket
import threading
import time

import msgspec
import numpy as np
import pytest
import uvloop

from nearhit.wire import Unauthenticated, WireError, WireTimeout
from nearhit.wire.connection import Connection
from nearhit.wire.server import Server
from nearhit.wire.stream import FrameProtocol

SECRET = b"s" * 32


class Note(msgspec.Struct, tag=True):
    text: str


def echo(connection):
    while True:
        header, _ = connection.receive(Note)
        connection.send(header, connection.receive_bytes())


@pytest.fixture
def server():
    with Server("127.0.0.1", SECRET, echo) as server:
        yield server


def test_arrays_make_the_round_trip(server):
    rng = np.random.default_rng(0)
    sent = [rng.normal(size=shape).astype(np.complex64) for shape in [(900, 1100), (0, 3), (7,)]]
    sent += [rng.normal(size=3) for _ in range(2500)]  # more than one system call takes
    got = [np.empty_like(array) for array in sent]
    with Connection.open(server.address, SECRET) as connection:
        connection.send(Note("a"), *sent)
        assert connection.receive(Note) == (Note("a"), sum(array.nbytes for array in sent))
        connection.receive_into(*got)
    assert all(np.array_equal(a, b) for a, b in zip(sent, got, strict=True))


def test_a_payload_past_32_bits_arrives_whole():
    block = np.arange(1 << 20, dtype=np.uint32)

    def count(connection):
        _, size = connection.receive(Note)
        into = np.empty_like(block)
        connection.receive_into(*[into] * (size // into.nbytes))
        connection.send(Note(f"{size} {np.array_equal(into, block)}"))

    with Server("127.0.0.1", SECRET, count) as server:
        connection = Connection.open(server.address, SECRET, timeout=60)
        connection.send(Note(""), *[block] * 1025)
        assert connection.receive(Note)[0].text == f"{1025 << 22} True"
        connection.close()


def test_another_secret_is_refused(server):
    with pytest.raises(Unauthenticated, match="secret"):
        Connection.open(server.address, b"other")
    assert server.accepted == 0


def test_silence_times_out_and_names_the_peer(server):
    connection = Connection.open(server.address, SECRET)
    connection.settimeout(0.05)
    with pytest.raises(WireTimeout, match=str(server.address[1])):
        connection.receive(Note)


def test_close_wakes_a_blocked_reader(server):
    connection = Connection.open(server.address, SECRET, timeout=60)
    threading.Timer(0.05, connection.close).start()
    with pytest.raises(WireError) as caught:
        connection.receive(Note)
    assert not isinstance(caught.value, WireTimeout)


def test_reading_past_a_payload_is_an_error(server):
    with Connection.open(server.address, SECRET) as connection:
        connection.send(Note(""), b"abc")
        connection.receive(Note)
        with pytest.raises(WireError, match="3 left"):
            connection.receive_into(bytearray(4))


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
def test_event_loop_server_stops_working_for_a_peer_that_does_not_read(run):
    answer = bytes(range(256)) * 4096
    handled = []

    class Answerer(FrameProtocol):
        def frame_received(self, header, payload):
            handled.append(bytes(payload))
            self.send(header, answer)

    def client(address):
        with Connection.open(address, SECRET, timeout=30) as connection:
            for number in range(100):
                connection.send(Note(str(number)), bytes([number]))
            time.sleep(0.2)
            assert len(handled) < 50
            for number in range(100):
                assert connection.receive(Note)[0].text == str(number)
                assert connection.receive_bytes() == answer
            connection.send(Note("large"), answer)
            connection.receive(Note)

    async def main():
        loop = asyncio.get_running_loop()
        server = await loop.create_server(lambda: Answerer(SECRET, Note), "127.0.0.1", 0)
        await asyncio.to_thread(client, server.sockets[0].getsockname())
        server.close()

    run(main())
    assert handled == [bytes([number]) for number in range(100)] + [answer]


def test_event_loop_client_talks_to_a_threaded_server(server):
    async def main():
        loop = asyncio.get_running_loop()
        answer = loop.create_future()

        class Asker(FrameProtocol):
            def authenticated(self):
                self.send(Note("hello"), b"ab", b"c")

            def frame_received(self, header, payload):
                answer.set_result((header, bytes(payload)))
                self.transport.close()

        await loop.create_connection(lambda: Asker(SECRET, Note, client=True), *server.address)
        return await asyncio.wait_for(answer, 30)

    assert uvloop.run(main()) == (Note("hello"), b"abc")


@pytest.mark.parametrize(("host", "trickles"), [("127.0.0.1", False), ("127.0.0.2", True)])
def test_only_a_connection_to_another_address_trickles(host, trickles):
    with Server(host, SECRET, echo) as server, Connection.open(server.address, SECRET) as link:
        before = link.socket.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF)
        link.trickle()
        link.send(Note("a"), payload := bytes(range(256)) * 8192)
        assert (link.receive(Note)[0], link.receive_bytes()) == (Note("a"), payload)
        assert (link.socket.getsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF) < before) == trickles
