"""Tagged messages to and from all peers, over one set of connections and with one thread."""

import socket
import threading
from collections.abc import Callable, Container, Sequence
from concurrent.futures import Future
from functools import partial

import numpy as np

from nearhit.team.links import Inbox, Landing, Outbox, Poller, Tag
from nearhit.team.window import Window
from nearhit.wire.frames import byte_views
from nearhit.wire.handshake import Handshake

Handler = Callable[[int, Tag, np.ndarray], None]
_NOTHING = np.empty(0, np.uint8)


class Lane:
    """Its first message for a peer calls `dial(peer)`, which must in time lead to `connect`.

    `lost(peer, error)` hears of a connection that has ended, and `failed` of any other error.
    """

    def __init__(
        self,
        name: str,
        dial: Callable[[int], None],
        lost: Callable[[int, OSError], None],
        failed: Callable[[Exception], None],
    ) -> None:
        self.outboxes: dict[int, Outbox] = {}
        self.inboxes: dict[int, Inbox] = {}
        self.is_two_way = False
        """Whether a peer that has called is answered on its own connection. Alike on all nodes."""
        self._window: Window | None = None
        self._far: Container[int] = ()
        self._dialled: set[int] = set()
        self._dial, self._lost, self._poller = dial, lost, Poller(name, failed)
        self._lock, self._delivering = threading.Lock(), threading.RLock()
        self._error: Callable[[], Exception] | None = None
        self._messages: dict[tuple[int, Tag], Future[np.ndarray]] = {}
        """Those that have arrived or are awaited."""
        self._repeats: dict[tuple[int, Tag], list[np.ndarray]] = {}
        """Further ones with the same tag, which wait for their kind's handler."""
        self._expected: dict[tuple[int, Tag], Sequence[np.ndarray]] = {}
        self._handlers: dict[str, Handler] = {}

    def limit(self, far: Container[int], size: int) -> None:
        """Before the first message. Keep at most `size` bytes on their way to these peers."""
        self._window, self._far = Window(size), far

    def connect(self, peer: int, sock: socket.socket, seals: Handshake) -> None:
        """Take over a connection that this node has made."""
        self.outboxes[peer].connect(sock, seals.sending)
        if self.is_two_way:
            self._listen(peer, sock, seals)

    def accept(self, peer: int, sock: socket.socket, seals: Handshake) -> None:
        """Take over a connection that the peer has made."""
        if self.is_two_way:
            outbox = self.open_outbox(peer, dial=False)
            if peer not in self._dialled:
                outbox.connect(sock, seals.sending)
        self._listen(peer, sock, seals)

    def post(self, peer: int, tag: Tag, *payload: np.ndarray) -> Future[None]:
        return (self.outboxes.get(peer) or self.open_outbox(peer)).post(tag, payload)

    def expect(self, peer: int, tag: Tag, into: Sequence[np.ndarray]) -> None:
        with self._lock:
            if (peer, tag) not in self._messages:
                self._expected[peer, tag] = into

    def message(self, peer: int, tag: Tag) -> Future[np.ndarray]:
        """The same future until `forget`."""
        with self._lock:
            if (future := self._messages.get((peer, tag))) is None:
                future = self._messages[peer, tag] = Future()
                if self._error:
                    future.set_exception(self._error())
            return future

    def forget(self, peer: int, tag: Tag) -> None:
        with self._lock:
            self._messages.pop((peer, tag), None)
            self._expected.pop((peer, tag), None)

    def awaited(self, kind: str) -> list[int]:
        with self._lock:
            return [p for (p, tag), f in self._messages.items() if tag[0] == kind and not f.done()]

    def on_message(self, kind: str, handler: Handler) -> None:
        with self._delivering:
            with self._lock:
                if self._error:
                    return
                self._handlers[kind] = handler
                early = {k: f for k, f in self._messages.items() if k[1][0] == kind and f.done()}
            for (peer, tag), future in early.items():
                self.forget(peer, tag)
                for message in future.result(), *self._repeats.pop((peer, tag), ()):
                    handler(peer, tag, message)

    def close(self, error: Callable[[], Exception]) -> None:
        """Every future that isn't done, and every later one, fails with a new `error()`."""
        with self._lock:
            self._error, outboxes = error, list(self.outboxes.values())
            for future in self._messages.values():
                if not future.done():
                    future.set_exception(error())
            # They would keep the epoch's arrays for as long as anything keeps the mesh.
            self._messages, self._repeats, self._expected, self._handlers = {}, {}, {}, {}
        for outbox in outboxes:
            outbox.close(error)
        if self._window:
            self._window.close()
        self._poller.close()

    def open_outbox(self, peer: int, dial: bool = True) -> Outbox:
        """Unless there is one. Without `dial`, its messages wait for the peer to call."""
        with self._lock:
            if peer not in self.outboxes:
                window = self._window if peer in self._far else None
                outbox = Outbox(self._poller, partial(self._lost, peer), window)
                if self._error:
                    outbox.close(self._error)
                self.outboxes[peer] = outbox
                if dial and not self._error:
                    self._dialled.add(peer)
                    self._dial(peer)
            return self.outboxes[peer]

    def _listen(self, peer: int, sock: socket.socket, seals: Handshake) -> None:
        land, lost = partial(self._land, peer), partial(self._lost, peer)
        self.inboxes[peer] = Inbox(
            sock, seals.receiving, self._poller, land, lost, peer in self._far
        )

    def _land(self, peer: int, tag: Tag, size: int) -> Landing:
        if size and (into := self._expected.pop((peer, tag), None)):
            message, views = _NOTHING, byte_views(into)
            if size != (room := sum(map(len, views))):
                raise ValueError(f"a message {tag} has {size} bytes, and {room} were expected")
        else:
            message = np.empty(size, np.uint8)
            views = [message.data] if size else []
        return views, partial(self._deliver, peer, tag, message)

    def _deliver(self, peer: int, tag: Tag, message: np.ndarray) -> None:
        with self._delivering:
            if handler := self._handlers.get(tag[0]):
                return handler(peer, tag, message)
            future = self.message(peer, tag)
            with self._lock:
                if not future.done():
                    future.set_result(message)
                elif not self._error:
                    self._repeats.setdefault((peer, tag), []).append(message)
