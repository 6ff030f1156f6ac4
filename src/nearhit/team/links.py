"""The two ends of connections that never block, and the thread that serves many of them.

A message is a head of fixed size and then its bytes. So on one machine the read that ends a message
can also fetch the next head, and no byte passes through a buffer on its way to its array. A message
counts as arrived only once the connection's `Seal` has verified it.
"""

import fcntl
import os
import select
import socket
import struct
import termios
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import dataclass

import numpy as np

from nearhit.clock import awake
from nearhit.team.window import GRANT_BYTES, Window
from nearhit.wire.frames import Damaged, WireError, byte_views, drop_front
from nearhit.wire.seal import PayloadCheck, Seal

Tag = tuple[str, int, int]
Landing = tuple[list[memoryview], Callable[[], None]]
"""Where a message's bytes go, and what to call once they are there."""

_KIND_BYTES = 40
_HEAD = struct.Struct(f"<{_KIND_BYTES}sqqQ")  # the tag, and the size of the rest
_TURN_BYTES = 1 << 20
"""Once a connection has moved this much, the others that are ready get their turn."""
_TCP_INFO = struct.Struct("=BxBB20xI28xI")
"""The state, retries, probes, unacknowledged segments, and milliseconds since the last answer."""
_TCP_TIMES = struct.Struct("=168xQQ")
"""Microseconds with data to deliver, and those of them in which the peer's reader was behind."""
_TCP_BYTES = struct.Struct("=100xI96xQQI")
"""Segments sent again, bytes sent, bytes sent again, and segments that the peer got twice."""
_TCP_RTO_MIN_US, _LEAST_RETRY_MICROSECONDS = 45, 50_000
"""The whole team waits for a message's lost last packet, by default for 200 ms. This is just over
the time for which an acknowledgement may be delayed."""
_ESTABLISHED = 1
_WRITABLE = select.EPOLLOUT | select.EPOLLRDHUP
_SENT: Future[None] = Future()
_SENT.set_result(None)


@dataclass
class _Watched:
    sock: socket.socket
    reader: Callable[[], None] | None = None
    writer: Callable[[int], None] | None = None
    writer_events: int = 0

    @property
    def events(self) -> int:
        return self.writer_events | (select.EPOLLIN if self.reader else 0)


class Poller:
    """A thread that calls a socket's handlers whenever the socket is ready, until `close`.

    An exception of a handler goes to `failed`. The thread closes the sockets as it ends.
    """

    def __init__(self, name: str, failed: Callable[[Exception], None]) -> None:
        self._failed, self._epoll, self._bell = failed, select.epoll(), os.eventfd(0)
        self._watched: dict[int, _Watched] = {}
        self._lock, self._closed = threading.Lock(), False
        self._epoll.register(self._bell, select.EPOLLIN)
        threading.Thread(target=self._run, name=name, daemon=True).start()

    def watch(
        self,
        sock: socket.socket,
        reader: Callable[[], None] | None = None,
        writer: Callable[[int], None] | None = None,
    ) -> None:
        """A socket may get one of each. The `writer` is given the events."""
        with self._lock:
            if self._closed:
                return sock.close()
            is_new = sock.fileno() not in self._watched
            watched = self._watched.setdefault(sock.fileno(), _Watched(sock))
            watched.reader = reader or watched.reader
            if writer:
                watched.writer, watched.writer_events = writer, _WRITABLE
            (self._epoll.register if is_new else self._epoll.modify)(sock, watched.events)

    def change(self, sock: socket.socket, events: int) -> None:
        """Set the events that its writer waits for."""
        with self._lock:
            if not self._closed:
                watched = self._watched[sock.fileno()]
                watched.writer_events = events
                self._epoll.modify(sock, watched.events)

    def close(self) -> None:
        """Peers hear of it at once, even if the thread is held up in a handler."""
        with self._lock:
            if not self._closed:
                self._closed = True
                os.eventfd_write(self._bell, 1)
                for watched in self._watched.values():
                    with suppress(OSError):
                        watched.sock.shutdown(socket.SHUT_RDWR)

    def _run(self) -> None:
        while not self._closed:
            for descriptor, events in self._epoll.poll():
                if self._closed:
                    break
                try:
                    watched = self._watched[descriptor]
                    if watched.reader and events != select.EPOLLOUT:
                        watched.reader()
                    if watched.writer and events != select.EPOLLIN:
                        watched.writer(events & ~select.EPOLLIN)
                except Exception as error:
                    self._failed(error)
        with self._lock:
            while self._watched:
                self._watched.popitem()[1].sock.close()
            self._epoll.close()
            os.close(self._bell)


class Outbox:
    """The messages for one peer, in order. They wait until it has been given a connection.

    Whoever posts sends what the kernel takes at once, and `poller` sends the rest. With a
    `window`, they send only what that allows.
    """

    def __init__(
        self, poller: Poller, lost: Callable[[OSError], None], window: Window | None = None
    ) -> None:
        self._window, self._granted, self._has_asked = window, 0, False
        self.posted = self.sent = 0
        """Bytes, without the heads."""
        self.calling: socket.socket | None = None
        """The socket on which the connection is being made."""
        self._poller, self._lost = poller, lost
        self._socket: socket.socket | None = None
        self._seal: Seal | None = None
        self._queue: deque[tuple[list[memoryview], Future[None]]] = deque()
        self._lock = threading.Lock()
        self._error: Callable[[], Exception] | None = None
        self._head_size = self._head_left = 0
        self._used = True
        self._unanswered_since: float | None = None

    def connect(self, sock: socket.socket, seal: Seal) -> None:
        with suppress(OSError):  # before Linux 6.15
            sock.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MIN_US, _LEAST_RETRY_MICROSECONDS)
        with self._lock:
            for views, _ in self._queue:
                head = bytes(views[0])
                views[0] = memoryview(head + seal.mark(head, seal.digest(views[1:])))
            self._head_size = self._head_left = _HEAD.size + seal.mark_size
            self._socket, self._seal, self._unanswered_since = sock, seal, None
            self._poller.watch(sock, writer=self._on_ready)

    def post(self, tag: Tag, payload: tuple[np.ndarray, ...]) -> Future[None]:
        """Most messages go at once, and then cost no future of their own."""
        kind, size, count = tag[0].encode(), sum([part.nbytes for part in payload]), 0
        if len(kind) > _KIND_BYTES:
            raise ValueError(f"the kind {tag[0]!r} is longer than {_KIND_BYTES} bytes")
        head, views = _HEAD.pack(kind, tag[1], tag[2], size), byte_views(payload)
        digest = self._seal.digest(views) if self._seal else None  # slow, so not under the lock
        with self._lock:
            if self._seal:
                head += self._seal.mark(head, digest or self._seal.digest(views))
            parts = [memoryview(head), *views]
            if self._socket and self._seal and not (self._queue or self._error):
                self._used = True
                try:
                    count = self._send_some(self._socket, self._seal, parts)
                except OSError:  # the poller tries again, and reports a broken connection
                    count = 0
                if count == self._head_size + size:
                    self.posted += size
                    self.sent += size
                    return _SENT
            future: Future[None] = Future()
            future.set_running_or_notify_cancel()
            if self._error:
                future.set_exception(self._error())
                return future
            self._queue.append((parts, future))
            self.posted += size
            if self._socket and len(self._queue) == 1:
                self._note_sent(count)
                self._await_room(self._socket)
            return future

    def outstanding(self) -> int:
        with suppress(OSError, ValueError):  # it has been closed
            queued = fcntl.ioctl(self._socket or -1, termios.TIOCOUTQ, bytes(4))
            return self._granted + int(struct.unpack("i", queued)[0])
        return 0

    def grant(self, size: int) -> None:
        """The window is locked meanwhile, so this must not wait for the outbox's lock."""
        self._granted, self._has_asked = size, False
        if self._socket:
            self._poller.change(self._socket, _WRITABLE)

    def unanswered(self) -> float:
        """For how long the peer's machine has been called or sent data, and has not answered.

        A worker that is paused or behind doesn't count, since its kernel still answers.
        """
        with self._lock:
            sock = self._socket or self.calling
            if sock and self._used and not self._error:
                state, retries, probes, in_flight, quiet = _tcp_info(sock, _TCP_INFO)
                self._used = bool(in_flight or probes or self._queue)
                since = self._unanswered_since or awake()
                if state != _ESTABLISHED:
                    self._unanswered_since = since
                elif retries or probes > 1:
                    self._unanswered_since = max(since, awake() - quiet / 1000)
                else:
                    self._unanswered_since = None
            return 0.0 if self._unanswered_since is None else awake() - self._unanswered_since

    def seconds_in_transit(self) -> float:
        """For how long so far the network has been carrying its bytes, by the kernel's count."""
        busy, unread = _tcp_info(self._socket, _TCP_TIMES) if self._socket else (0, 0)
        return (busy - unread) / 1e6

    def bytes_and_repeats(self) -> tuple[int, ...]:
        """The kernel's counts so far, as `_TCP_BYTES` lists them."""
        return _tcp_info(self._socket, _TCP_BYTES) if self._socket else (0, 0)

    def close(self, error: Callable[[], Exception]) -> None:
        """Call it before the poller's `close`, which takes the socket away."""
        with self._lock:
            self._error, unsent, self._queue = error, self._queue, deque()
        for _, future in unsent:
            future.set_exception(error())

    def _on_ready(self, events: int) -> None:
        done: list[Future[None]] = []
        try:
            if events != select.EPOLLOUT:
                raise WireError("the connection was closed")
            with self._lock:
                if self._socket and self._seal and not self._error:
                    self._send(self._socket, self._seal, done)
        except BlockingIOError:
            pass
        except OSError as error:
            self._lost(error)
        for future in done:
            future.set_result(None)

    def _send(self, sock: socket.socket, seal: Seal, done: list[Future[None]]) -> None:
        queue, turn_ends, self._used = self._queue, self.sent + _TURN_BYTES, True
        while queue:
            views, future = queue[0]
            self._note_sent(self._send_some(sock, seal, views))
            if views:
                return self._await_room(sock) if self._has_asked else None
            done.append(future)
            queue.popleft()
            self._head_left = self._head_size
            if queue and self.sent >= turn_ends:
                return
        self._poller.change(sock, select.EPOLLRDHUP)

    def _send_some(self, sock: socket.socket, seal: Seal, views: list[memoryview]) -> int:
        if not self._window:
            return seal.send(sock, views)
        if self._has_asked:
            return 0
        views, size = _front(views, GRANT_BYTES)
        if not self._granted:
            self._has_asked = True  # first, since the grant may come at any moment
            if not self._window.ask(self, size):
                return 0
            self._granted, self._has_asked = size, False
        count = seal.send(sock, views)
        self._granted = 0 if count == size else max(self._granted - count, 0)
        return count

    def _await_room(self, sock: socket.socket) -> None:
        """In the window, if it has asked for that, or else in the kernel."""
        if self._has_asked:
            self._poller.change(sock, select.EPOLLRDHUP)
        if not self._has_asked:  # or the grant has just come
            self._poller.change(sock, _WRITABLE)

    def _note_sent(self, count: int) -> None:
        """Of the first message in the queue."""
        of_head = min(count, self._head_left)
        self._head_left -= of_head
        self.sent += count - of_head
        drop_front(self._queue[0][0], count)


def _front(views: list[memoryview], most: int) -> tuple[list[memoryview], int]:
    """Their first bytes, and how many those are."""
    size = 0
    for number, view in enumerate(views):
        if size + len(view) >= most:
            return [*views[:number], view[: most - size]], most
        size += len(view)
    return views, size


def _tcp_info(sock: socket.socket, fields: struct.Struct) -> tuple[int, ...]:
    """Zeros for what the kernel doesn't tell, as after a call that has failed."""
    try:
        info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, fields.size)
    except OSError:
        info = b""
    return fields.unpack(info.ljust(fields.size, b"\0"))


class Inbox:
    """Reads one peer's messages on `poller`'s thread. `land` says where each is to go.

    If it `is_prompt`, the kernel acknowledges them at once, for the peer's `Window`.
    """

    def __init__(
        self,
        sock: socket.socket,
        seal: Seal,
        poller: Poller,
        land: Callable[[Tag, int], Landing],
        lost: Callable[[OSError], None],
        is_prompt: bool = False,
    ) -> None:
        self.heard, self._is_prompt = awake(), is_prompt
        self._socket, self._seal, self._land, self._lost = sock, seal, land, lost
        self._head = memoryview(bytearray(_HEAD.size + seal.mark_size))
        self._views = [self._head]
        """The rest of the message that is arriving, and then the next head."""
        self._arriving: tuple[PayloadCheck, Landing] | None = None
        poller.watch(sock, reader=self._on_ready)

    def has_unread(self) -> bool:
        with suppress(OSError):
            return bool(self._socket.recv(1, socket.MSG_PEEK))
        return False

    def _on_ready(self) -> None:
        if self._is_prompt:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
        try:
            self._read()
        except Damaged as error:
            self._lost(error)

    def _read(self) -> None:
        self.heard, moved, views = awake(), 0, self._views
        while moved < _TURN_BYTES or self._seal.holds_unread:
            try:
                if not (count := self._seal.receive(self._socket, views)):
                    raise WireError("the connection was closed")
            except BlockingIOError:
                return
            except OSError as error:
                return self._lost(error)
            moved += count
            drop_front(views, count)
            if self._arriving and len(views) <= 1:
                (check, (into, arrived)), self._arriving = self._arriving, None
                check.finish(*into)
                arrived()
            if views:
                return
            check = self._seal.check(self._head[: _HEAD.size], self._head[_HEAD.size :])
            kind, first, second, size = _HEAD.unpack_from(self._head)
            into, arrived = self._land((kind.rstrip(b"\0").decode(), first, second), size)
            views += [*into, self._head]
            if size:
                self._arriving = check, (into, arrived)
            else:
                arrived()
