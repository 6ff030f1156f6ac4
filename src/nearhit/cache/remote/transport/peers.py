"""Requests to cache processes, each behind a circuit breaker.

A process that lets a request run past its deadline gets no other until it has answered that one,
so a paused or vanished process costs each client one deadline in all. One that answers, but late
again and again, is left alone for longer each time.
"""

import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

from nearhit.cache.remote.transport import link as links
from nearhit.cache.remote.transport import protocol
from nearhit.cache.remote.transport.addresses import Addresses
from nearhit.cache.remote.transport.link import Link, Sinks
from nearhit.cache.remote.transport.pool import LinkPool
from nearhit.wire import Address, Buffer

_FORGIVEN = 3  # late answers in a row before a pause
_FIRST_PAUSE, _LONGEST_PAUSE = 0.02, 4.0
_RETRY = 3.0  # seconds after which an unanswered link is replaced
_IDLE = 60.0
_SPARE_LINKS = 4
_WORTH_DRAINING = 1 << 20
_RISE = 0.1
_CONNECTING = 4  # round trips that a link's first request takes
_FIRST_WAIT = 2  # times the usual, that a lookup waits for such a request


class RoundTrip:
    """How long a small request takes. Until it is measured, it follows from `like`, or is 0."""

    def __init__(self, like: "RoundTrip | None" = None) -> None:
        self.seconds = 0.0
        self.like = like
        self.doubted = False  # it has kept a lookup from waiting, and is to be measured again

    def record(self, seconds: float, patient: bool) -> None:
        """A background thread also waits for the interpreter, so its times are upper bounds."""
        if self.like is not None:
            self.like.record(seconds, patient)
        if not self.seconds or (patient and seconds < self.seconds):
            self.seconds = seconds
        elif not patient:
            self.seconds += _RISE * (seconds - self.seconds)

    def within(self, seconds: float) -> bool:
        short = (self.seconds or (self.like.seconds if self.like else 0.0)) <= seconds
        self.doubted |= not short
        return short

    def failed_to_connect(self, seconds: float) -> None:
        """After a few of these, no lookup connects to others like it until one is measured."""
        if self.like is not None and seconds > self.like.seconds:
            self.like.record(seconds, patient=False)


class Peer:
    """One life of a node's cache process. Thread-safe; connects when first used."""

    def __init__(
        self, name: str, address: Address, addresses: Addresses, secret: bytes, pool: LinkPool
    ) -> None:
        self.name = name
        self.silent_since: float | None = None
        self.used_at = 0.0
        self.requests = self.connections = 0
        self.address = address
        self.round_trip = RoundTrip()
        self._lives: set[int] = set()  # that have answered
        self._addresses = addresses
        self._secret = secret
        self._lock = threading.Lock()
        self._idle: list[Link] = []
        self._posted: set[Link] = set()  # whose answers nobody waits for
        self._pool = pool
        self._overdue: Link | None = None
        self._retry_at = self._paused_until = 0.0
        self._late_in_a_row = 0
        self._closed = False

    @property
    def has_restarted(self) -> bool:
        """Whether a process that knows nothing answers in its place."""
        return len(self._lives) > 1

    def ready(self, patient: bool = False) -> bool:
        """Whether a request is worth sending. A patient one can bear a slow answer."""
        if self.silent_since is not None:
            self.tend()
        return self.silent_since is None and (patient or time.monotonic() >= self._paused_until)

    def answers_within(self, seconds: float, may_connect: bool = True) -> bool:
        """Whether a small request is expected to take no longer.

        If only a link is lacking, one is opened without waiting, for the next time.
        """
        if not self.round_trip.within(seconds):
            return False
        self._pool.advance()
        first = seconds * _FIRST_WAIT / _CONNECTING
        if self._idle or (may_connect and self.round_trip.within(first)):
            return True
        if not self._posted:
            self.post(Call(self, protocol.Ping()))
        return False

    def connect(self, deadline: float) -> Link:
        host, port = self.address
        link = Link((self._addresses.of(host, deadline), port), self._secret)
        self.connections += 1
        return link

    def borrow(self, deadline: float) -> Link:
        self.used_at = time.monotonic()
        self.requests += 1
        self._pool.advance()
        return self._pool.take(self._idle) or self.connect(deadline)

    def post(self, call: "Call") -> bool:
        """Send a call if that takes no waiting. Its reply is set if that comes, some time later."""
        self._pool.advance()
        if len(self._posted) >= _SPARE_LINKS or not (self._pool.can_post and self.ready()):
            return False
        link = None
        try:
            link = self.borrow(0)
            link.send(call.request, call.payload)
        except OSError:
            _broke(call, link)
            return False
        self._posted.add(link)
        self._pool.follow(link, partial(self._end_post, call, link))
        return True

    def answered(self, link: Link, patient: bool) -> None:
        if not patient:
            self._late_in_a_row = 0
        self._keep(link)

    def note_life(self, life: int) -> None:
        if life:
            self._lives.add(life)

    def failed(self, link: Link | None) -> None:
        """A request ran out of time on `link`, or broke it."""
        now = time.monotonic()
        with self._lock:
            self._late_in_a_row += 1
            if (excess := self._late_in_a_row - _FORGIVEN) >= 0:
                self._paused_until = now + min(_FIRST_PAUSE * 2 ** min(excess, 16), _LONGEST_PAUSE)
            if link is not None and link.unread > _WORTH_DRAINING:
                link.close()  # the peer is answering, so only this link is given up
                return
            self.silent_since = self.silent_since or now
            if link is not None and self._overdue is None and not self._closed:
                link.abandon()
                self._overdue, self._retry_at = link, now + _RETRY
            elif link is not None:
                link.close()

    def tend(self) -> None:
        """Look, without waiting, for the sign of life that closes the breaker."""
        if not self._lock.acquire(blocking=False):
            return
        now = time.monotonic()
        try:
            if self._overdue is not None and self._overdue.advance(now + 0.0002) is not None:
                self._keep(self._overdue)
                self._overdue = self.silent_since = None
                self._retry_at = 0.0
            elif self.silent_since and now >= self._retry_at:
                self._drop_links()
                self._retry_at = now + _RETRY
                self._overdue = self.connect(now)
                self._overdue.send(protocol.Ping())
            elif not self.silent_since and now - self.used_at > _IDLE:
                self._drop_links()
        except OSError:
            self._drop_links()
            self._retry_at = now + _RETRY / 20
        finally:
            self._lock.release()

    def hang_up(self) -> None:
        """Close the links that are idle."""
        while link := self._pool.take(self._idle):
            link.close()

    def close(self) -> None:
        with self._lock:
            self._closed = True
            self._retry_at = float("inf")
            self._drop_links()

    def _end_post(self, call: "Call", link: Link, reply: protocol.Reply | None) -> None:
        self._posted.discard(link)
        call.reply = reply
        if isinstance(reply, protocol.Done):
            self.note_life(reply.life)
        if reply is None:
            link.close()
            self.silent_since = self.silent_since or time.monotonic()
        else:
            self._keep(link)

    def _keep(self, link: Link) -> None:
        self._pool.keep(link, self._idle)
        is_spare = self._closed or len(self._idle) > _SPARE_LINKS
        if is_spare and (spare := self._pool.take(self._idle)):
            spare.close()

    def _drop_links(self) -> None:
        self.hang_up()
        if self._overdue is not None:
            self._overdue.close()
            self._overdue = None


@dataclass(slots=True)
class Call:
    """One request to a cache process, and what has come of it."""

    peer: Peer
    request: protocol.Request
    payload: Buffer = b""
    sinks: Sinks | None = None
    reply: protocol.Reply | None = None
    """Set once its header has arrived; `received` bytes of its payload have."""
    received: int = 0
    seconds: float = 0.0
    """How long it took, not counting a call that had to connect first."""


def exchange(calls: Sequence[Call], deadline: float, *, patient: bool = False) -> None:
    """Make all calls at once, and return when they have been answered or at the deadline."""
    _exchange(calls, deadline, patient)
    for call in calls:
        if isinstance(call.reply, protocol.Done | protocol.Quota):
            call.peer.note_life(call.reply.life)
        if call.seconds and isinstance(call.request, protocol.Query | protocol.Ping):
            trip = call.peer.round_trip
            if call.reply is not None:
                trip.record(call.seconds, patient)
            elif 2 * call.seconds > trip.seconds:
                trip.record(2 * call.seconds, patient)


def _exchange(calls: Sequence[Call], deadline: float, patient: bool) -> None:
    started = time.monotonic()
    waiting: dict[int, tuple[Call, Link, bool]] = {}
    for call in calls:
        if time.monotonic() < deadline and call.peer.ready(patient):
            link = None
            try:
                link = call.peer.borrow(deadline)
                link.send(call.request, call.payload, call.sinks)
                waiting[link.socket.fileno()] = call, link, link.fresh
            except OSError:
                _broke(call, link)
    urgent = not patient
    try:
        while waiting and (ready := links.wait([w[1] for w in waiting.values()], deadline, urgent)):
            for file in ready:
                call, link, was_fresh = waiting[file]
                try:
                    reply = link.advance(deadline)
                except OSError:
                    _broke(call, waiting.pop(file)[1])
                    continue
                call.reply, call.received = reply or link.header, link.received
                if reply is not None:
                    call.seconds = 0.0 if was_fresh else time.monotonic() - started
                    del waiting[file]
                    call.peer.answered(link, patient)
    finally:
        for call, link, was_fresh in waiting.values():
            call.seconds = 0.0 if was_fresh else time.monotonic() - started
            if was_fresh:
                call.peer.round_trip.failed_to_connect(time.monotonic() - started)
            call.peer.failed(link)
            call.peer.tend()  # the answer may be there, if it was this process that was held up


def _broke(call: Call, link: Link | None) -> None:
    if link is not None:
        link.close()
    call.peer.failed(None)
