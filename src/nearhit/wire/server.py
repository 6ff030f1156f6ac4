"""A server that gives each authenticated connection a thread."""

import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Self

from nearhit.wire import handshake
from nearhit.wire.connection import Connection
from nearhit.wire.frames import Address, WireError
from nearhit.wire.seal import leaves_machine

MAX_STRANGERS = 256  # connections that have yet to prove themselves
_BACKLOG = 4096
_ENDING_SECONDS = 10.0  # for handlers to end; one may be waiting for a stalled disk
_KEEPALIVE = {"TCP_KEEPIDLE": 60, "TCP_KEEPINTVL": 10, "TCP_KEEPCNT": 6}


def listen(host: str, port: int = 0) -> socket.socket:
    """A listening socket whose connections end within minutes of their peer vanishing."""
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    listener = socket.create_server((host, port), family=family, backlog=_BACKLOG)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in _KEEPALIVE.items():
        listener.setsockopt(socket.IPPROTO_TCP, getattr(socket, option), value)
    return listener


class Server:
    """Calls `handler` with each connection, which has no timeout, and closes it on return.

    A `WireError` that escapes the handler just ends that connection.
    """

    def __init__(
        self, host: str, secret: bytes, handler: Callable[[Connection], None], port: int = 0
    ) -> None:
        self._listener = listen(host, port)
        self.address: Address = (host, self._listener.getsockname()[1])
        self.accepted = 0
        self.refused = 0
        self._secret = secret
        self._handler = handler
        self._lock = threading.Lock()
        self._connections: set[Connection] = set()
        self._strangers: dict[Connection, None] = {}  # oldest first
        self._threads: list[threading.Thread] = []
        self._closed = False
        self._acceptor = threading.Thread(target=self._accept, name="accept", daemon=True)
        self._acceptor.start()

    @property
    def open_connections(self) -> int:
        return len(self._connections)

    def close(self) -> None:
        """Stop listening and close every connection, and wait for the handlers that this wakes.

        A thread that is left at the interpreter's exit keeps its objects, which crashes HDF5.
        """
        self._closed = True
        with suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)
        self._acceptor.join()
        self._listener.close()
        with self._lock:
            connections = list(self._connections)
        for connection in connections:
            connection.close()
        deadline = time.monotonic() + _ENDING_SECONDS
        for thread in set(self._threads) - {threading.current_thread()}:
            thread.join(deadline - time.monotonic())

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _accept(self) -> None:
        while not self._closed:
            try:
                sock, peer = self._listener.accept()
                connection = Connection(sock, peer[:2])
            except OSError:  # closed, or out of descriptors for now
                if not self._closed:
                    time.sleep(0.05)
                continue
            with self._lock:
                self._connections.add(connection)
                self._strangers[connection] = None
                if len(self._strangers) > MAX_STRANGERS:  # silent ones must not lock others out
                    oldest = next(iter(self._strangers))
                    del self._strangers[oldest]
                    oldest.close()
            if len(self._threads) > 2 * len(self._connections):
                self._threads = [thread for thread in self._threads if thread.is_alive()]
            thread = threading.Thread(target=self._serve, args=(connection,), daemon=True)
            try:
                thread.start()
                self._threads.append(thread)
            except RuntimeError:  # out of threads for now
                self._drop(connection)

    def _drop(self, connection: Connection) -> None:
        connection.close()
        with self._lock:
            self._connections.discard(connection)
            self._strangers.pop(connection, None)

    def _serve(self, connection: Connection) -> None:
        try:
            if self._admit(connection):
                self._handler(connection)
        except WireError:
            pass
        finally:
            self._drop(connection)

    def _admit(self, connection: Connection) -> bool:
        admitted = False
        with suppress(WireError):
            encrypts = leaves_machine(connection.socket)
            proof = handshake.Handshake(self._secret, client=False, encrypts=encrypts)
            connection.authenticate(proof, handshake.TIMEOUT)
            admitted = True
        with self._lock:
            self._strangers.pop(connection, None)
            self.accepted += admitted
            self.refused += not admitted
        return admitted
