"""Servers of both kinds that send each payload back."""

import threading
from contextlib import contextmanager, suppress

import msgspec
import uvloop

from nearhit.wire import WireError, frames
from nearhit.wire.server import Server
from nearhit.wire.stream import FrameProtocol

SECRET = b"s" * 32
LIMIT = 1 << 20


class Note(msgspec.Struct, tag=True):
    text: str
    numbers: list[int] = []


class Other(msgspec.Struct, tag=True):
    anything: dict[str, object] = {}


Header = Note | Other


def frame(header, payload=b""):
    return frames.encode_head(header, len(payload)) + payload


@contextmanager
def threaded(crashes):
    def echo(connection):
        try:
            while True:
                header, _ = connection.receive(Header)
                connection.send(Note(type(header).__name__), connection.receive_bytes(LIMIT))
        except WireError:
            raise
        except Exception as error:
            crashes.append(error)

    with Server("127.0.0.1", SECRET, echo) as server:
        yield server.address


@contextmanager
def looped(crashes):
    class Echo(FrameProtocol):
        def frame_received(self, header, payload):
            self.send(Note(type(header).__name__), payload)

    loop = uvloop.new_event_loop()
    loop.set_exception_handler(lambda _, context: crashes.append(context))
    server = loop.run_until_complete(
        loop.create_server(lambda: Echo(SECRET, Header, max_payload=LIMIT), "127.0.0.1", 0)
    )
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    yield server.sockets[0].getsockname()
    loop.call_soon_threadsafe(server.close)
    loop.call_soon_threadsafe(loop.stop)
    thread.join()
    loop.close()


def until_hang_up(sock):
    """Everything that the server sends. Fails if the server keeps the connection open."""
    sock.settimeout(30)
    received = b""
    with suppress(ConnectionResetError):
        while chunk := sock.recv(1 << 16):
            received += chunk
    return received
