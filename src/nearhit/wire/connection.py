"""A blocking, authenticated connection that carries frames."""

import socket
import struct
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Self

from nearhit.wire import frames
from nearhit.wire.frames import (
    Address,
    Buffer,
    NotListening,
    Unauthenticated,
    WireError,
    WireTimeout,
)
from nearhit.wire.handshake import Handshake
from nearhit.wire.seal import PayloadCheck, leaves_machine

_SLICES = 8
"""A timeout is waited out in this many parts, so that a pause of this process uses up only one."""
_ROUND_TRIP = struct.Struct("=148xI")  # the shortest so far, in microseconds
_MOVED = struct.Struct("=120xQQ")  # bytes that were acknowledged, and received
_TRICKLE_RATE = 320e6
"""Bytes a second that the window allows at the shortest round trip. Under load it is a quarter."""
_LEAST_WINDOW, _MOST_WINDOW = 128 << 10, 416 << 10  # Linux's usual limit on what may be asked for
_CONNECT_ERRORS = {TimeoutError: WireTimeout, ConnectionRefusedError: NotListening}


class Connection:
    """Any threads may send; one thread at a time receives.

    The timeout bounds a wait without progress, not a whole transfer. It is kept by the kernel, so
    the socket stays blocking and a whole buffer moves in one call without the GIL. Time in which
    this process was paused or had no core doesn't count. A `WireError` closes the connection, since
    its place in the stream is no longer known.
    """

    seals: Handshake
    _payload: PayloadCheck

    def __init__(self, sock: socket.socket, peer: Address) -> None:
        sock.setblocking(True)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.socket = sock
        self.peer = peer
        self._timeout: float | None = None
        self._unread = 0
        self._sending = threading.RLock()
        self._receiving = threading.RLock()

    @classmethod
    def open(cls, address: Address, secret: bytes, timeout: float = 5.0) -> Self:
        """Connect and authenticate. `timeout` stays in force until `settimeout`."""
        host, port = address
        try:
            connection = cls(socket.create_connection((host, port), timeout), (host, port))
        except OSError as error:
            kind = _CONNECT_ERRORS.get(type(error), WireError)
            raise kind(f"cannot connect to {host}:{port}: {error}") from None
        encrypts = leaves_machine(connection.socket)
        connection.authenticate(Handshake(secret, client=True, encrypts=encrypts), timeout)
        connection.settimeout(timeout)
        return connection

    def authenticate(self, handshake: Handshake, timeout: float) -> None:
        """Run a handshake within `timeout` in all, however slowly the peer's bytes arrive."""
        self.settimeout(timeout)
        left = timeout

        def receive_some(views: list[memoryview]) -> int:
            nonlocal left
            if left <= 0:
                raise BlockingIOError
            began = time.monotonic()
            try:
                return self.socket.recv_into(views[0])
            finally:
                left -= min(time.monotonic() - began, timeout / _SLICES)

        def send_some(views: list[memoryview]) -> int:
            return self.socket.send(views[0], socket.MSG_NOSIGNAL)

        def send(message: bytes) -> None:
            self._move(frames.byte_views([message]), send_some, self._sending, "sending to")

        send(handshake.opening)
        while handshake.wanted:
            message = bytearray(handshake.wanted)
            self._move([memoryview(message)], receive_some, self._receiving, "authenticating with")
            try:
                answer = handshake.feed(bytes(message))
            except Unauthenticated as error:
                with suppress(WireError):
                    send(error.answer)
                raise self._failure(error, "authenticating with") from None
            send(answer)
        self.seals = handshake
        self.settimeout(None)

    def settimeout(self, seconds: float | None) -> None:
        self._timeout = seconds
        microseconds = 0 if seconds is None else max(1, round(seconds * 1e6 / _SLICES))
        timeval = struct.pack("ll", *divmod(microseconds, 1_000_000))
        with suppress(OSError):  # if it is closed, the next transfer says so
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, timeval)
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, timeval)

    def trickle(self) -> None:
        """Keep so little on its way to another machine that others' messages don't queue behind it.

        It still takes what the link has to spare. Where round trips exceed a millisecond or so
        that would take a larger window than we may ask for, and nothing changes.
        See journal/decisions/saving/less-to-redo.md.
        """
        with suppress(OSError, struct.error):  # it is closed, or the kernel is older than 4.6
            info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _ROUND_TRIP.size)
            window = max(round(_ROUND_TRIP.unpack(info)[0] * 1e-6 * _TRICKLE_RATE), _LEAST_WINDOW)
            if window <= _MOST_WINDOW and leaves_machine(self.socket):
                self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, window // 2)  # doubled

    def bytes_moved(self) -> int:
        """What has arrived at either end, read or not. 0 once it is closed."""
        with suppress(OSError, struct.error):
            info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _MOVED.size)
            return sum(_MOVED.unpack(info))
        return 0

    def send(self, header: Any, *buffers: Buffer) -> None:
        """Send one frame whose payload is the C-contiguous buffers, one after another."""
        views = frames.byte_views(buffers)
        head = frames.encode_head(header, sum(map(len, views)))
        digest = self.seals.sending.digest(views)
        with self._sending:
            views.insert(0, memoryview(head + self.seals.sending.mark(head, digest)))
            self._move(views, self._send_some, self._sending, "sending to")

    def receive(self, kind: Any) -> tuple[Any, int]:
        """The next header and its payload's size. Read all of the payload before the next one."""
        if self._unread:
            raise self._failure(WireError("the last payload was not read"), "receiving from")
        prefix = self._receive_exactly(frames.PREFIX.size)
        header_size, payload_size = self._checked(frames.decode_prefix, prefix)
        rest = memoryview(self._receive_exactly(header_size + self.seals.receiving.mark_size))
        encoded, mark = rest[:header_size], rest[header_size:]
        self._payload = self._checked(self.seals.receiving.check, prefix + encoded, mark)
        header = self._checked(frames.decode_header, encoded, kind)
        self._unread = payload_size
        return header, payload_size

    def receive_into(self, *buffers: Buffer) -> None:
        """Fill the buffers with the next bytes of the current payload. Its end verifies it."""
        views = frames.byte_views(buffers)
        if (size := sum(map(len, views))) > self._unread:
            problem = WireError(f"expected {size} bytes, but the payload has {self._unread} left")
            raise self._failure(problem, "receiving from")
        self._move(list(views), self._receive_some, self._receiving, "receiving from")
        self._unread -= size
        if size:
            self._checked(self._payload.update if self._unread else self._payload.finish, *views)

    def receive_bytes(self, limit: int = 1 << 30) -> bytearray:
        """The rest of the current payload in a new buffer, unless it is over `limit`."""
        if self._unread > limit:
            problem = WireError(f"a payload of {self._unread} bytes is over the limit of {limit}")
            raise self._failure(problem, "receiving from")
        payload = bytearray(self._unread)
        self.receive_into(payload)
        return payload

    def fileno(self) -> int:
        return self.socket.fileno()

    def close(self) -> None:
        """Safe from any thread: blocked transfers wake with a `WireError`."""
        with suppress(OSError):
            self.socket.shutdown(socket.SHUT_RDWR)
        with self._sending, self._receiving:  # the descriptor must not be reused under a transfer
            self.socket.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _receive_exactly(self, size: int) -> bytearray:
        data = bytearray(size)
        self._move([memoryview(data)], self._receive_some, self._receiving, "receiving from")
        return data

    def _receive_some(self, views: list[memoryview]) -> int:
        return self.seals.receiving.receive(self.socket, views, socket.MSG_WAITALL)

    def _send_some(self, views: list[memoryview]) -> int:
        return self.seals.sending.send(self.socket, views)

    def _move(
        self, views: list[memoryview], step: Callable[[Any], int], lock: Any, action: str
    ) -> None:
        try:
            with lock:
                while views:
                    if not (count := _patiently(step, views)):
                        raise WireError("the connection was closed")
                    frames.drop_front(views, count)
        except OSError as error:
            raise self._failure(error, action) from None

    def _checked(self, decode: Callable[..., Any], *arguments: Any) -> Any:
        try:
            return decode(*arguments)
        except WireError as error:
            raise self._failure(error, "receiving from") from None

    def _failure(self, cause: OSError, action: str) -> WireError:
        self.close()
        where = f"{action} {self.peer[0]}:{self.peer[1]}"
        if isinstance(cause, BlockingIOError):
            return WireTimeout(f"{where}: nothing moved for {self._timeout or 0:.3g} s")
        return (type(cause) if isinstance(cause, WireError) else WireError)(f"{where}: {cause}")


def _patiently(transfer: Callable[..., int], *arguments: Any) -> int:
    """Repeat a transfer that times out until all slices of the timeout have passed."""
    for _ in range(_SLICES - 1):
        try:
            return transfer(*arguments)
        except BlockingIOError:
            continue
    return transfer(*arguments)
