"""A connection to a cache process that never blocks, so that any wait can end on time."""

import errno
import os
import select
import socket
import time
from collections.abc import Callable, Iterable

from nearhit.cache.local.entry import DEADLINE
from nearhit.cache.remote.transport import protocol
from nearhit.wire import Address, Buffer, WireError, frames
from nearhit.wire.handshake import Handshake
from nearhit.wire.seal import PayloadCheck, leaves_machine

Sinks = Callable[[protocol.Reply], list[memoryview]]
"""Given a reply, the buffers that its payload is to fill."""

_SPIN = 0.0004  # seconds
_READ = 1 << 14
_DISCARD = memoryview(bytearray(1 << 18))

# Builds the decoder, which would take half of the first lookup's time.
frames.decode_header(frames.encode_head(protocol.Done(), 0)[frames.PREFIX.size :], protocol.Reply)


class Link:
    """A connection to a cache process, for one thread at a time. Close it after any `OSError`."""

    _payload: PayloadCheck

    def __init__(self, address: Address, secret: bytes) -> None:
        self.socket = socket.socket(socket.AF_INET6 if ":" in address[0] else socket.AF_INET)
        self.socket.setblocking(False)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if (error := self.socket.connect_ex(address)) not in (0, errno.EINPROGRESS):
            self.socket.close()
            raise OSError(error, os.strerror(error))
        self.header: protocol.Reply | None = None  # of the reply that is arriving
        self.received = 0  # bytes of its payload that may be used
        self._handshake = Handshake(secret, client=True, encrypts=leaves_machine(self.socket))
        self._outgoing = [memoryview(self._handshake.opening)]
        self._held: list[list[memoryview]] = []  # requests that wait for the handshake
        self._incoming, self._room = bytearray(), memoryview(bytearray(_READ))
        self.unread = self._size = 0
        self._choose_sinks: Sinks | None = None
        self._sinks: list[memoryview] = []

    @property
    def events(self) -> int:
        return select.POLLIN | select.POLLOUT if self._outgoing else select.POLLIN

    @property
    def fresh(self) -> bool:
        return bool(self._handshake.wanted)

    def send(
        self, request: protocol.Request, payload: Buffer = b"", sinks: Sinks | None = None
    ) -> None:
        """`payload` is a buffer, or a list of them."""
        views = frames.byte_views(payload if isinstance(payload, list) else [payload])
        head = memoryview(frames.encode_head(request, sum(map(len, views))))
        if self.fresh:
            self._held.append([head, *views])
        else:
            self._queue(head, *views)
        self._choose_sinks, self.received = sinks, 0
        self._write()

    def abandon(self) -> None:
        """Stop using the caller's buffers. The rest of the reply will be discarded."""
        self._choose_sinks, self._sinks = None, []
        for unsent in (self._outgoing, *self._held):
            unsent[:] = [memoryview(bytes(view)) for view in unsent]

    def advance(self, until: float = float("inf")) -> protocol.Reply | None:
        """Do what can be done without waiting, and return a reply once it is whole."""
        self._write()
        try:
            while self.header is None:
                if not self._parse():
                    self._read_more()
            while self.unread:
                self._fill()
                can_pause = self.unread and not self._handshake.receiving.holds_unread
                if can_pause and time.monotonic() > until:
                    return None
        except BlockingIOError:
            return None
        self._payload.finish()
        reply, self.header, self.received = self.header, None, self._size
        self._choose_sinks = None  # or an idle link would keep the caller's buffers in memory
        return reply

    def close(self) -> None:
        self.socket.close()

    def _queue(self, head: memoryview, *views: memoryview) -> None:
        seal = self._handshake.sending
        self._outgoing += [head, memoryview(seal.mark(head, seal.digest(views))), *views]

    def _write(self) -> None:
        while self._outgoing:
            try:
                if self.fresh:
                    sent = self.socket.send(self._outgoing[0], socket.MSG_NOSIGNAL)
                else:
                    sent = self._handshake.sending.send(self.socket, self._outgoing)
            except BlockingIOError:
                return
            frames.drop_front(self._outgoing, sent)

    def _read_more(self) -> None:
        if self.fresh:
            count = self.socket.recv_into(self._room, self._handshake.wanted - len(self._incoming))
        else:
            count = self._handshake.receiving.receive(self.socket, [self._room])
        self._incoming += self._room[: self._checked(count)]

    def _parse(self) -> bool:
        incoming = self._incoming
        if wanted := self._handshake.wanted:
            if len(incoming) < wanted:
                return False
            proof = self._handshake.feed(bytes(incoming[:wanted]))
            del incoming[:wanted]
            self._outgoing += frames.byte_views([proof])
            while self._held and not self.fresh:
                self._queue(*self._held.pop(0))
            self._write()
            return True
        if len(incoming) < frames.PREFIX.size:
            return False
        size, unread = frames.decode_prefix(incoming)
        mark_size = self._handshake.receiving.mark_size
        if len(incoming) < (end := frames.PREFIX.size + size) + mark_size:
            return False
        mark = incoming[end : end + mark_size]
        self._payload = self._handshake.receiving.check(incoming[:end], mark)
        header = frames.decode_header(incoming[frames.PREFIX.size : end], protocol.Reply)
        del incoming[: end + mark_size]
        if self._choose_sinks is not None:
            self._sinks = [sink for sink in self._choose_sinks(header) if sink]
            if sum(map(len, self._sinks)) != unread:
                raise WireError("the payload is not of the size that was asked for")
        self.header, self.unread, self._size = header, unread, unread
        return True

    def _fill(self) -> None:
        sink = self._sinks[0] if self._sinks else _DISCARD[: self.unread]
        if count := min(len(sink), len(self._incoming)):
            sink[:count] = self._incoming[:count]
            del self._incoming[:count]
        else:
            count = self._checked(self._handshake.receiving.receive(self.socket, [sink]))
        self.unread -= count
        self._payload.update(sink[:count])
        self.received += 0 if self._payload.is_needed else count
        if self._sinks:
            self._sinks[:1] = [sink[count:]] if count < len(sink) else []

    @staticmethod
    def _checked(received: int) -> int:
        if not received:
            raise WireError("the connection was closed")
        return received


def wait(links: Iterable[Link], deadline: float, is_urgent: bool = False) -> set[int]:
    """The descriptors of the links that can advance; empty after the deadline.

    An urgent wait keeps its core at first: on a busy machine, getting one back takes milliseconds.
    After that it gives way to others, but does not let the core fall idle, since a virtual machine
    can take as long to wake one. A process with only one core sleeps, as its node needs that core.
    """
    began, poll = time.monotonic(), select.poll()
    for link in links:
        poll.register(link.socket, link.events)
    awake = is_urgent * (DEADLINE if len(os.sched_getaffinity(0)) > 1 else _SPIN)
    while (left := deadline - (now := time.monotonic())) > 0:
        may_sleep = now - began >= awake
        # Milliseconds are rounded down, since a timer must not overshoot.
        if ready := poll.poll(may_sleep * int(left * 1000)):
            return {file for file, _ in ready}
        if may_sleep and left < 0.001:
            time.sleep(0.00005)
        elif now - began > _SPIN:
            os.sched_yield()
    return set()
